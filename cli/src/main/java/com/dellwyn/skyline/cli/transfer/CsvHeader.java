package com.dellwyn.skyline.cli.transfer;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/**
 * The header of a CSV file: the first line that names the truck id and another column, under one of the separators.
 *
 * @param columnIndexes the index of each column that is present
 * @param ignoredIndexes the columns that the user asked to skip
 * @param skippedLineCount the number of lines with text above the header
 */
record CsvHeader(
        CSVFormat format,
        long lineNumber,
        List<String> names,
        Map<Column, Integer> columnIndexes,
        Set<Integer> ignoredIndexes,
        int skippedLineCount) {

    private static final int MAX_LINE_NUMBER = 100;
    private static final List<CSVFormat> FORMATS = List.of(",", ";", "\t", "|").stream()
            .map(separator -> CSVFormat.RFC4180
                    .builder()
                    .setDelimiter(separator)
                    .setIgnoreSurroundingSpaces(!separator.equals("\t"))
                    .get())
            .toList();

    /** Consumes the lines up to and including the header. */
    static CsvHeader readHeader(BufferedReader reader, ImportOptions options) throws IOException {
        String firstLine = "";
        int skippedLineCount = 0;
        for (int lineNumber = 1; lineNumber <= MAX_LINE_NUMBER; lineNumber++) {
            String line = reader.readLine();
            if (line == null) {
                break;
            }
            for (CSVFormat format : FORMATS) {
                List<String> names = splitLine(line, format);
                List<Column> columns = names.stream()
                        .map(Column::findByName)
                        .filter(Objects::nonNull)
                        .toList();
                if (columns.size() > 1 && columns.contains(Column.TRUCK_ID)) {
                    return mapColumns(format, lineNumber, names, skippedLineCount, options);
                }
            }
            if (!Column.normalizeName(line).isEmpty()) {
                firstLine = skippedLineCount++ == 0 ? line : firstLine;
            }
        }
        throw new IllegalArgumentException(describeMissingHeader(firstLine));
    }

    /** Returns whether {@code row} repeats this header, as in concatenated files. */
    boolean isRepeatedBy(CSVRecord row) {
        for (int index = 0; index < names.size(); index++) {
            String cell = index < row.size() ? SpreadsheetText.trimCell(row.get(index)) : "";
            if (!cell.equals(names.get(index))) {
                return false;
            }
        }
        return true;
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
                + BadValueException.quoteValue(firstLine);
    }

    private static List<String> splitLine(String line, CSVFormat format) throws IOException {
        try (CSVParser parser = CSVParser.parse(line, format)) {
            return parser.stream()
                    .flatMap(CSVRecord::stream)
                    .map(SpreadsheetText::trimCell)
                    .toList();
        } catch (UncheckedIOException e) {
            // The quotes do not fit this separator.
            return List.of();
        }
    }

    private static CsvHeader mapColumns(
            CSVFormat format, long lineNumber, List<String> names, int skippedLineCount, ImportOptions options) {
        Map<Column, Integer> columnIndexes = new EnumMap<>(Column.class);
        Map<Column, String> namesByField = new EnumMap<>(Column.class);
        Set<Integer> ignoredIndexes = new HashSet<>();
        for (int index = 0; index < names.size(); index++) {
            String name = names.get(index);
            String prefix = "line " + lineNumber + ": column " + BadValueException.quoteValue(name);
            Column column = Column.findByName(name);
            if (options.isIgnored(name)) {
                ignoredIndexes.add(index);
            } else if (column != null) {
                String earlierName = namesByField.put(column.getField(), name);
                if (earlierName != null) {
                    throw new IllegalArgumentException(prefix + " sets the same field as column \"" + earlierName
                            + "\"; remove one, or name it in --ignore-columns");
                }
                columnIndexes.put(column, index);
            } else if (!name.isEmpty()) {
                throw new IllegalArgumentException(prefix + " is unknown; rename it to one of " + Column.listNames()
                        + ", or name it in --ignore-columns");
            }
        }
        return new CsvHeader(format, lineNumber, names, columnIndexes, ignoredIndexes, skippedLineCount);
    }
}
