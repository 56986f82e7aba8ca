package com.dellwyn.skyline.cli.transfer;

import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.server.model.Quantity;
import com.google.common.base.CharMatcher;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds rows that have another valid reading if a value with a separator lacks its quotes. */
final class SplitValueDetector {
    private static final int MAX_READING_COUNT = 64;
    private static final CharMatcher LETTERS = CharMatcher.forPredicate(Character::isLetter);
    private static final Pattern INTEGER = Pattern.compile("[-+$]{0,2}\\d[\\d,]*+");
    private static final Pattern UNSIGNED_INTEGER = Pattern.compile("\\d++");
    private static final Pattern NUMBER_TAIL = Pattern.compile("\\d++|\\d{3}\\.\\d++");

    private final CsvHeader header;
    private final CsvRowParser parser;
    private final String separator;

    /** Each check overwrites the last result of {@code parser}. */
    SplitValueDetector(CsvHeader header, CsvRowParser parser) {
        this.header = header;
        this.parser = parser;
        separator = header.format().getDelimiterString();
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
