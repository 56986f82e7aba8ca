package com.dellwyn.skyline.cli.transfer;

import com.dellwyn.skyline.api.FieldTimes;
import com.dellwyn.skyline.api.Update;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Reads one update per line, in the form of the HTTP API or with a plain lat and lon, and passes each on at once. */
final class JsonLinesReader {
    private static final JsonFactory JSON = new JsonFactory();
    private static final String FIXES_KEY = "fixes";
    private static final String FIELD_TIMES_KEY = "field_times_ms";
    private static final Set<Column> FIX_COLUMNS =
            EnumSet.of(Column.LAT, Column.LON, Column.WEIGHT, Column.ACCURACY_METERS);
    private static final Set<Column> BOOLEAN_COLUMNS =
            EnumSet.of(Column.REMOVE, Column.AVAILABLE, Column.EXPIRED, Column.HELD);

    private final ColumnMapping mapping;
    private final RowParser rowParser;
    private final UpdateSink sink;

    JsonLinesReader(ColumnMapping mapping, RowParser rowParser, UpdateSink sink) {
        this.mapping = mapping;
        this.rowParser = rowParser;
        this.sink = sink;
    }

    /** Returns the number of lines that hold data. */
    long readLines(BufferedReader reader) throws IOException {
        long rowCount = 0;
        long lineNumber = 0;
        var markers = new ExportMarkers();
        for (String line = reader.readLine(); line != null; line = reader.readLine()) {
            lineNumber++;
            String text = SpreadsheetText.trimCell(line);
            if (text.isEmpty()) {
                continue;
            }
            if (text.equals("{") || text.startsWith("[")) {
                throw new IllegalArgumentException("line " + lineNumber + ": a JSON array or a multi-line object starts"
                        + " here; expected JSON Lines, with one object per line");
            }
            if (ExportMarkers.isCutLine(text)) {
                continue;
            }
            markers.addLine(text);
            rowCount++;
            try (JsonParser parser = JSON.createParser(text)) {
                if (LegacyExports.matchesLine(text)) {
                    sink.onPossibleExport(lineNumber, 1, parseUpdate(parser));
                } else {
                    sink.onUpdate(lineNumber, 1, parseUpdate(parser));
                }
            } catch (BadValueException e) {
                sink.onError(lineNumber, e.getMessage());
            } catch (JsonProcessingException e) {
                String position = e.getLocation() == null
                        ? ""
                        : " at column " + e.getLocation().getColumnNr();
                sink.onError(
                        lineNumber,
                        "malformed JSON" + position + ": "
                                + e.getOriginalMessage()
                                        .replaceFirst("(?s)( \\((start marker|for )|: enable `).*", ""));
            }
        }
        Optional<String> error = markers.findError();
        if (error.isPresent()) {
            sink.onError(lineNumber, error.get());
        } else if (markers.hasLineCount()) {
            sink.onCountVerified();
        }
        return rowCount;
    }

    private Update parseUpdate(JsonParser parser) throws IOException, BadValueException {
        if (parser.nextToken() != JsonToken.START_OBJECT) {
            throw new BadValueException("the line is not a JSON object");
        }
        rowParser.startRow();
        Set<Column> seenFields = EnumSet.noneOf(Column.class);
        boolean hasFixes = false;
        for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
            parser.nextToken();
            if (key.equalsIgnoreCase(FIELD_TIMES_KEY)) {
                parseFieldTimes(parser);
            } else if (!key.equalsIgnoreCase(FIXES_KEY)) {
                parseField(parser, key, seenFields, false);
            } else if (hasFixes) {
                throw new BadValueException("fixes is given twice");
            } else if (parser.currentToken() != JsonToken.VALUE_NULL) {
                hasFixes = true;
                parseFixes(parser);
            }
        }
        if (hasFixes && (seenFields.contains(Column.LAT) || seenFields.contains(Column.LON))) {
            throw new BadValueException("the line has both fixes and a plain lat or lon; expected one of them");
        }
        if (parser.nextToken() != null) {
            throw new BadValueException("text follows the object; expected one object per line");
        }
        return rowParser.finishRow().build();
    }

    private void parseFixes(JsonParser parser) throws IOException, BadValueException {
        if (parser.currentToken() == JsonToken.START_ARRAY) {
            int fixCount = 0;
            while (parser.nextToken() == JsonToken.START_OBJECT) {
                Set<Column> seenFields = EnumSet.noneOf(Column.class);
                for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
                    parser.nextToken();
                    parseField(parser, key, seenFields, true);
                }
                rowParser.finishFix();
                if (rowParser.getPartialRow().getFixesCount() != ++fixCount) {
                    throw new BadValueException("fixes[" + (fixCount - 1) + "] is empty; a fix needs lat and lon");
                }
            }
            if (parser.currentToken() == JsonToken.END_ARRAY && fixCount > 0) {
                return;
            }
        }
        throw new BadValueException("fixes is malformed; expected an array of 1 to 32 objects with lat and lon");
    }

    private void parseFieldTimes(JsonParser parser) throws IOException, BadValueException {
        if (parser.currentToken() == JsonToken.VALUE_NULL) {
            return;
        }
        if (parser.currentToken() != JsonToken.START_OBJECT
                || rowParser.getPartialRow().hasFieldTimesMs()) {
            throw new BadValueException(FIELD_TIMES_KEY + " is malformed; expected one object with a time per field");
        }
        FieldTimes.Builder times = FieldTimes.newBuilder();
        for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
            parser.nextToken();
            FieldTimesText.setTime(times, key, parser.getText());
        }
        rowParser.getPartialRow().setFieldTimesMs(times);
    }

    private void parseField(JsonParser parser, String key, Set<Column> seenFields, boolean isInFix)
            throws IOException, BadValueException {
        if (mapping.isIgnored(key)) {
            parser.skipChildren();
            return;
        }
        Column column = mapping.findColumn(key);
        if (column == null || (isInFix ? !FIX_COLUMNS.contains(column) : column == Column.WEIGHT)) {
            throw new BadValueException("field " + BadValueException.quoteValue(key) + " is unknown "
                    + (isInFix ? "in a fix" : "in an update")
                    + "; correct it, or name it in --columns or --ignore-columns");
        }
        if (parser.currentToken() == JsonToken.VALUE_NULL) {
            return;
        }
        if (!seenFields.add(column.getField())) {
            throw new BadValueException(column.fieldName + " is given twice");
        }
        if (column == Column.TAGS && parser.currentToken() == JsonToken.START_ARRAY) {
            rowParser.getPartialRow().setTags(TagsText.readArray(parser));
            return;
        }
        boolean isText = column.isText();
        String text = isText ? parser.getText() : SpreadsheetText.trimCell(parser.getText());
        boolean isMisplacedBoolean = parser.currentToken().isBoolean() && !BOOLEAN_COLUMNS.contains(column);
        if (!parser.currentToken().isScalarValue() || isMisplacedBoolean || (text.isEmpty() && !isText)) {
            throw new BadValueException(column.fieldName, text, "expected " + (isText ? "a string" : "a single value"));
        }
        if (column == Column.TRUCK_ID) {
            mapping.checkIdColumn(key, List.of());
        }
        if (isText && parser.currentToken().isNumeric()) {
            RowParser.checkNameIsExact(column, text);
        }
        rowParser.setValue(column, text);
    }
}
