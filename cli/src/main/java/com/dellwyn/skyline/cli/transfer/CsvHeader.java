package com.dellwyn.skyline.cli.transfer;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/**
 * The header of a CSV file: the first line that names the truck id and another column, under one of the separators.
 *
 * @param lineNumber 0 for a file without a header, whose columns are named by their positions
 * @param columns the column of each name, or null where it is not read
 * @param skippedLineCount the number of lines with text above the header
 */
record CsvHeader(
        CSVFormat format, long lineNumber, List<String> names, List<@Nullable Column> columns, int skippedLineCount) {

    private static final int MAX_LINE_NUMBER = 100;

    private static final CharMatcher NUMBER_CHARACTERS = CharMatcher.anyOf("0123456789+-.,");

    private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');
    private static final Splitter ANY_SEPARATOR = Splitter.on(CharMatcher.anyOf(",;\t|"));

    /** The width of a spreadsheet. Each unknown name is compared with all known ones. */
    private static final int MAX_COLUMN_COUNT = 16_384;

    private static final List<CSVFormat> FORMATS = List.of(",", ";", "\t", "|").stream()
            .map(separator -> CSVFormat.RFC4180
                    .builder()
                    .setDelimiter(separator)
                    .setIgnoreSurroundingSpaces(!separator.equals("\t"))
                    .get())
            .toList();

    /** Consumes the lines up to and including the header. */
    static CsvHeader readHeader(BufferedReader reader, ImportOptions options) throws IOException {
        ColumnMapping mapping = options.columns();
        // By separator, the preceding lines from the one on which a quoted cell is left open.
        Map<CSVFormat, String> openTexts = new HashMap<>();
        String firstLine = "";
        int skippedLineCount = 0;
        // A line with known names but no truck id is a title if a header follows, and otherwise the faulty header.
        Optional<Runnable> fallback = Optional.empty();
        for (int lineNumber = 1; lineNumber <= MAX_LINE_NUMBER; lineNumber++) {
            String line = reader.readLine();
            if (line == null) {
                break;
            }
            for (CSVFormat format : FORMATS) {
                String joinedText = openTexts.merge(format, line, (openText, _) -> openText + "\n" + line);
                boolean isClosed = joinedText.isEmpty()
                        || !splitLine(joinedText, lineNumber, format).isEmpty();
                if (isClosed) {
                    openTexts.remove(format);
                }
                String text = isClosed ? joinedText : line;
                List<String> names = splitLine(text, lineNumber, format);
                int continuedLineCount = CharMatcher.is('\n').countIn(text);
                List<Column> columns = names.stream()
                        .map(mapping::findColumn)
                        .filter(Objects::nonNull)
                        .toList();
                boolean hasId = columns.contains(Column.TRUCK_ID);
                if (hasId ? columns.size() > 1 : !columns.isEmpty() && mapping.getTruckId() != null) {
                    if (continuedLineCount > 0 && !options.allowsLineBreaks()) {
                        throw CsvRows.createLineBreakError(lineNumber - continuedLineCount);
                    }
                    return createHeader(format, lineNumber, names, skippedLineCount - continuedLineCount, mapping);
                }
                if (fallback.isEmpty() && !columns.isEmpty() && names.size() > 1) {
                    int fallbackLineNumber = lineNumber;
                    fallback = Optional.of(() -> createHeader(format, fallbackLineNumber, names, 0, mapping));
                }
            }
            if (!Column.normalizeName(line).isEmpty()) {
                firstLine = skippedLineCount++ == 0 ? line : firstLine;
            }
        }
        // This throws if it can name a fault of that line.
        fallback.ifPresent(Runnable::run);
        throw new IllegalArgumentException(describeMissingHeader(firstLine));
    }

    /** Takes the separator from the first line that has the mapped positions, and consumes nothing. */
    static CsvHeader createPositional(BufferedReader reader, ColumnMapping mapping) throws IOException {
        int minCellCount = mapping.countMappedPositions();
        reader.mark(MAX_LINE_NUMBER * (LineLimitReader.MAX_LINE_LENGTH + 2));
        List<String> lines = reader.lines().limit(MAX_LINE_NUMBER).toList();
        reader.reset();
        // Ends the mark, for which the reader's buffer would otherwise grow.
        reader.mark(0);
        for (int index = 0; index < lines.size(); index++) {
            String line = lines.get(index);
            // The comma is last, because it may be a decimal separator.
            for (CSVFormat format : FORMATS.reversed()) {
                int cellCount = splitLine(line, index + 1, format).size();
                if (cellCount >= minCellCount && !Column.normalizeName(line).isEmpty()) {
                    List<String> names = IntStream.rangeClosed(1, cellCount)
                            .mapToObj(Integer::toString)
                            .toList();
                    return createHeader(format, 0, names, 0, mapping);
                }
            }
        }
        throw new IllegalArgumentException(
                "none of the first %d lines has the %d cells that --columns requires, separated by comma, semicolon, tab or |"
                        .formatted(MAX_LINE_NUMBER, minCellCount));
    }

    /** Returns the names of the columns that are not read. */
    List<String> listIgnoredNames() {
        return IntStream.range(0, names.size())
                .filter(this::isIgnored)
                .mapToObj(names::get)
                .toList();
    }

    /** Returns the column of the cell at {@code index}, or null if that cell is not read. */
    @Nullable
    Column getColumn(int index) {
        return index < columns.size() ? columns.get(index) : null;
    }

    boolean isIgnored(int index) {
        return index < names.size()
                && columns.get(index) == null
                && !names.get(index).isEmpty();
    }

    /** Returns whether {@code row} repeats this header, as in concatenated files. */
    boolean isRepeatedBy(List<String> row) {
        for (int index = 0; index < Math.max(names.size(), row.size()); index++) {
            String cell = index < row.size() ? SpreadsheetText.trimCell(row.get(index)) : "";
            if (!cell.equals(index < names.size() ? names.get(index) : "")) {
                return false;
            }
        }
        return lineNumber > 0;
    }

    /**
     * Returns the header that {@code row} is, or null. Data can hold words such as Truck, so a row that {@code isValidData}
     * accepts is a header only if its id cell is a column name.
     */
    @Nullable
    CsvHeader findNextHeader(
            List<String> row, long rowLineNumber, ColumnMapping mapping, Predicate<List<String>> isValidData) {
        if (lineNumber == 0
                || row.size() > MAX_COLUMN_COUNT
                || row.stream().anyMatch(cell -> !cell.isEmpty() && NUMBER_CHARACTERS.matchesAllOf(cell))) {
            return null;
        }
        List<String> rowNames = row.stream().map(SpreadsheetText::trimCell).toList();
        int idIndex = columns.indexOf(Column.TRUCK_ID);
        String idCell = idIndex >= 0 && idIndex < rowNames.size() ? rowNames.get(idIndex) : "";
        boolean repeatsIdName =
                idIndex >= 0 && Column.normalizeName(idCell).equals(Column.normalizeName(names.get(idIndex)));
        List<Column> namedColumns = rowNames.stream()
                .map(mapping::findColumn)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
        boolean isHeader = mapping.findColumn(idCell) != null
                ? (repeatsIdName && row.size() > 1) || namedColumns.size() > 1 || !isValidData.test(row)
                : namedColumns.size() > 1
                        && !DIGITS.matchesAnyOf(idCell)
                        && !Collections.disjoint(namedColumns, columns)
                        && !isValidData.test(row);
        return isHeader ? createHeader(format, rowLineNumber, rowNames, 0, mapping) : null;
    }

    /**
     * Returns whether {@code row}, which is neither valid data nor a header, may hold the header of the rows below it:
     * one that follows a row without a line ending, or has unknown names or another separator.
     */
    boolean mayHoldHeader(List<String> row, ColumnMapping mapping) {
        if (lineNumber == 0 || row.size() > MAX_COLUMN_COUNT) {
            return false;
        }
        if (row.size() == 1) {
            return ANY_SEPARATOR
                            .splitToStream(row.getFirst())
                            .filter(cell -> mapping.findColumn(cell) != null)
                            .count()
                    > 1;
        }
        boolean hasMisplacedName = false;
        int nameCount = 0;
        for (int index = 0; index < row.size(); index++) {
            String cell = row.get(index);
            Column column = getColumn(index);
            Column namedColumn = mapping.findColumn(cell);
            boolean excludesText = column != null ? !column.isText() : !isIgnored(index);
            hasMisplacedName |= excludesText && namedColumn != null && namedColumn != column;
            // The last cell of a file without a final line ending is joined to the first name of the next file.
            boolean mayBeName = excludesText || (index == names.size() - 1 && row.size() > names.size());
            if (namedColumn != null
                    || (mayBeName && Arrays.stream(Column.values()).anyMatch(known -> known.isResembledBy(cell)))) {
                nameCount++;
            }
        }
        return hasMisplacedName && nameCount > 1;
    }

    private static String describeMissingHeader(String firstLine) {
        if (firstLine.isEmpty()) {
            return "the file is empty; expected a CSV header or JSON Lines";
        }
        if (firstLine.indexOf('\0') >= 0 || firstLine.startsWith("PK\3\4")) {
            return "the file is not text in the expected encoding; save it as CSV in UTF-8, or pass --encoding";
        }
        return "no header was found in the first " + MAX_LINE_NUMBER + " lines; expected truck_id and other columns of "
                + Column.listNames() + ", separated by comma, semicolon, tab or |; the file starts with "
                + BadValueException.quoteValue(firstLine)
                + "; for other names pass --columns, and for none also --no-header";
    }

    private static List<String> splitLine(String line, int lineNumber, CSVFormat format) throws IOException {
        try (CSVParser parser = CSVParser.parse(line, format)) {
            List<String> cells = parser.stream()
                    .flatMap(CSVRecord::stream)
                    .map(SpreadsheetText::trimCell)
                    .toList();
            if (cells.size() > MAX_COLUMN_COUNT) {
                throw new IllegalArgumentException("line %d: it has %d columns; expected at most %d"
                        .formatted(lineNumber, cells.size(), MAX_COLUMN_COUNT));
            }
            return cells;
        } catch (UncheckedIOException e) {
            // The quotes do not fit this separator.
            return List.of();
        }
    }

    private static CsvHeader createHeader(
            CSVFormat format, long lineNumber, List<String> names, int skippedLineCount, ColumnMapping mapping) {
        try {
            return new CsvHeader(format, lineNumber, names, mapping.resolveNames(names), skippedLineCount);
        } catch (BadValueException e) {
            throw new IllegalArgumentException(
                    (lineNumber == 0 ? "" : "line " + lineNumber + ": ") + e.getMessage(), e);
        }
    }
}
