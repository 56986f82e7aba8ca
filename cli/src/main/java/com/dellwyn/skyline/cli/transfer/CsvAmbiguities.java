package com.dellwyn.skyline.cli.transfer;

import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.server.model.Quantity;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds rows that are well-formed CSV, but have another valid reading if a quote is missing or stray. */
final class CsvAmbiguities {
    private static final int MAX_READING_COUNT = 64;
    private static final CharMatcher LINE_BREAKS = CharMatcher.anyOf("\r\n");
    private static final CharMatcher LETTERS = CharMatcher.forPredicate(Character::isLetter);
    private static final Pattern INTEGER = Pattern.compile("[-+$]{0,2}\\d[\\d,]*+");
    private static final Pattern NUMBER = Pattern.compile("\\s*+[-+$]{0,2}\\d[\\d.,]*+\\s*+");
    private static final Pattern UNSIGNED_INTEGER = Pattern.compile("\\d++");
    private static final Pattern NUMBER_TAIL = Pattern.compile("\\d++|\\d{3}\\.\\d++");
    private static final Splitter LINE_SPLITTER = Splitter.onPattern("\r\n|[\r\n]");

    private record LineCell(String text, boolean isQuoted) {}

    private final CsvHeader header;
    private final CsvRowParser parser;
    private final String separator;
    private final Pattern paddedSeparator;
    private final Pattern unpaddedSeparator;

    /** Each check overwrites the last result of {@code parser}. */
    CsvAmbiguities(CsvHeader header, CsvRowParser parser) {
        this.header = header;
        this.parser = parser;
        separator = header.format().getDelimiterString();
        paddedSeparator = Pattern.compile(Pattern.quote(separator) + " ");
        unpaddedSeparator = Pattern.compile(Pattern.quote(separator) + "(?![ \r\n])");
    }

    /**
     * Returns whether a quoted cell spans lines of which at least two are valid rows without the quotes. Ids and addresses
     * may hold line breaks and separators, so two such lines must have the header's width, or one must take a number, a
     * time or a flag from between the quotes. A cell is prose if white space follows each of its separators, unlike those
     * between the cells, and it gives no line more than one value. Unless the cell is padded like prose, two invalid lines
     * suffice too, if each has the header's width and a number, and one such number is between the quotes.
     *
     * @param source the row as it is written in the file, if it spans lines
     */
    boolean hasEnclosedRows(List<String> cells, String source) {
        int quotedIndex = Iterables.indexOf(cells, LINE_BREAKS::matchesAnyOf);
        if (quotedIndex < 0) {
            return false;
        }
        int width = header.names().size();
        boolean allowsShortRows =
                header.isIgnored(quotedIndex) && countSeparatorsOfLastLine(cells.get(quotedIndex)) == quotedIndex;
        int validCount = 0;
        int fullWidthCount = 0;
        boolean hasQuotedValue = false;
        boolean isPadded = isPadded(cells, source);
        boolean hasProsePadding = !isPadded
                && cells.stream().filter(LINE_BREAKS::matchesAnyOf).noneMatch(unpaddedSeparator.asPredicate());
        boolean isProse = hasProsePadding;
        int numericRowCount = 0;
        boolean hasQuotedNumber = false;
        for (List<LineCell> line : splitIntoLines(cells)) {
            List<LineCell> row = line;
            if (line.size() > width && quotedIndex < width && !isValidLine(line)) {
                // The quote may have been meant for a text with separators.
                row = new ArrayList<>(line);
                row.subList(quotedIndex + 1, quotedIndex + 1 + line.size() - width)
                        .clear();
            }
            if (!hasProsePadding && row.size() == width) {
                List<LineCell> numbers = listNumbers(row);
                numericRowCount += numbers.isEmpty() ? 0 : 1;
                hasQuotedNumber |= numbers.stream().anyMatch(LineCell::isQuoted);
            }
            if ((allowsShortRows || row.size() >= width) && isValidLine(row)) {
                validCount++;
                fullWidthCount += line.size() == width ? 1 : 0;
                List<String> values = listQuotedValues(row);
                boolean mayBeHouseNumber =
                        !isPadded && values.size() == 1 && values.getFirst().startsWith(" ") && line.size() < width;
                hasQuotedValue |= !values.isEmpty() && !mayBeHouseNumber;
                isProse &= values.size() <= 1;
            }
        }
        return (!isProse && (fullWidthCount >= 2 || (validCount >= 2 && hasQuotedValue)))
                || (numericRowCount >= 2 && hasQuotedNumber);
    }

    /**
     * Returns an error if {@code cells} is wider than the header, and gives another valid update once split values are
     * joined. Empty cells at the end are no fault by themselves, because some programs end each row with a separator.
     */
    @Nullable
    BadValueException findSplitValue(List<String> cells) {
        if (cells.size() <= header.names().size()) {
            return null;
        }
        CsvRowParser.Result literal = parser.parseCells(cells);
        if (literal.failure() != null) {
            return null;
        }
        Update literalUpdate = literal.values().build();
        Set<List<String>> readings = new HashSet<>();
        Queue<List<String>> pending = new ArrayDeque<>(List.of(cells));
        for (List<String> row;
                (row = pending.poll()) != null && row.size() > header.names().size(); ) {
            for (int index = 0; index < header.names().size() && readings.size() < MAX_READING_COUNT; index++) {
                if (!mayBeOneValue(index, row.get(index), row.get(index + 1))) {
                    continue;
                }
                List<String> joined = new ArrayList<>(row);
                joined.set(index, row.get(index) + separator + joined.remove(index + 1));
                Update update = parseValidRow(joined);
                if (update != null && !update.equals(literalUpdate)) {
                    return new BadValueException(
                            "the row has %d cells and the header %d, so %s may be one value: quote it, or delete the separator at the end of the row"
                                    .formatted(
                                            cells.size(),
                                            header.names().size(),
                                            BadValueException.quoteValue(joined.get(index))));
                }
                if (readings.add(joined)) {
                    pending.add(joined);
                }
            }
        }
        return null;
    }

    /** Returns the lines of a row as they are read if the quotes around its line breaks are stray. */
    private List<List<LineCell>> splitIntoLines(List<String> cells) {
        List<List<LineCell>> lines = new ArrayList<>();
        lines.add(new ArrayList<>());
        for (String cell : cells) {
            if (!LINE_BREAKS.matchesAnyOf(cell)) {
                lines.getLast().add(new LineCell(cell, false));
                continue;
            }
            for (String line : LINE_SPLITTER.split(cell)) {
                Splitter.on(separator)
                        .split(line)
                        .forEach(text -> lines.getLast().add(new LineCell(text, true)));
                lines.add(new ArrayList<>());
            }
            lines.removeLast();
        }
        return lines;
    }

    /** Returns whether a space follows at least half of the separators between {@code cells}. */
    private boolean isPadded(List<String> cells, String source) {
        long paddedCount = countPaddedSeparators(source)
                - cells.stream().mapToLong(this::countPaddedSeparators).sum();
        return 2 * paddedCount >= cells.size() - 1;
    }

    private long countPaddedSeparators(String text) {
        return paddedSeparator.matcher(text).results().count();
    }

    private boolean isValidLine(List<LineCell> row) {
        return parseRowInRange(row.stream().map(LineCell::text).toList()) != null;
    }

    private List<LineCell> listNumbers(List<LineCell> row) {
        return IntStream.range(0, row.size())
                .filter(index -> !holdsFreeText(index))
                .mapToObj(row::get)
                .filter(cell -> NUMBER.matcher(cell.text()).matches())
                .toList();
    }

    private List<String> listQuotedValues(List<LineCell> row) {
        return IntStream.range(0, row.size())
                .filter(index -> row.get(index).isQuoted()
                        && !holdsFreeText(index)
                        && !row.get(index).text().isBlank())
                .mapToObj(index -> row.get(index).text())
                .toList();
    }

    private int countSeparatorsOfLastLine(String cell) {
        return CharMatcher.anyOf(separator).countIn(cell.substring(LINE_BREAKS.lastIndexIn(cell)));
    }

    private boolean mayBeOneValue(int index, String first, String second) {
        if (!LETTERS.matchesAnyOf(first)) {
            return separator.equals(",")
                    && INTEGER.matcher(first).matches()
                    && NUMBER_TAIL.matcher(second).matches();
        }
        return LETTERS.matchesAnyOf(second)
                ? holdsFreeText(index) && holdsFreeText(index + 1)
                : header.isIgnored(index) && UNSIGNED_INTEGER.matcher(second).matches();
    }

    private boolean holdsFreeText(int index) {
        Column column = header.getColumn(index);
        return column == null || column.isText();
    }

    /** Returns null unless the row has values, all are in range, and its equipment is a name and not a number. */
    private @Nullable Update parseValidRow(List<String> cells) {
        Update update = parseRowInRange(cells);
        return update != null && (!update.hasEquipment() || LETTERS.matchesAnyOf(update.getEquipment()))
                ? update
                : null;
    }

    private @Nullable Update parseRowInRange(List<String> cells) {
        CsvRowParser.Result result = parser.parseCells(cells);
        if (result.failure() != null) {
            return null;
        }
        Update update = result.values().build();
        boolean isValid = Quantity.PRICE.isInRange(update.getPricePerMile())
                && Quantity.RATING.isInRange(update.getRating())
                && Quantity.HOURS.isInRange(update.getHoursLeft())
                && update.getFixesList().stream()
                        .allMatch(fix ->
                                Quantity.LATITUDE.isInRange(fix.getLat()) && Quantity.LONGITUDE.isInRange(fix.getLon()))
                && update.getAllFields().size() > 1;
        return isValid ? update : null;
    }
}
