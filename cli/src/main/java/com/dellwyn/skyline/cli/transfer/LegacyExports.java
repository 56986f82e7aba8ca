package com.dellwyn.skyline.cli.transfer;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Recognizes the exact text of the exports that have one time per truck: those of version 0.1.0, and CSV of 0.2.0. That time
 * is the newest of any field, so such a row can undo a later update of another field. A user's own file may have the same text.
 */
final class LegacyExports {
    static final String REFUSAL =
            "the row has the exact form of an export of version 0.1.0 or 0.2.0, and would change a truck"
                    + " that has reached its time, so it may undo later updates; use 'skyline restore --only-missing' for such an"
                    + " export, and otherwise pass --no-old-export";

    private static final String STRING = "\"[^\"\\\\]*+(?:\\\\.[^\"\\\\]*+){0,256}+\"";
    private static final String TIME = ",\"observed_at_ms\":\\d++";
    private static final String DOUBLE = "-?\\d++\\.\\d++(?:E-?\\d++)?+";
    private static final String FIX = "\\{\"lat\":" + DOUBLE + ",\"lon\":" + DOUBLE + ",\"weight\":" + DOUBLE + "}";
    private static final String FIXES = ",\"fixes\":\\[" + FIX + "(?:," + FIX + "){0,31}+]";
    private static final String EQUIPMENT = "(?:,\"equipment\":" + STRING + ")?+";

    /** The alternatives are the field orders of the command and of the HTTP API. */
    private static final Pattern TRUCK_LINE = Pattern.compile("\\{\"truck_id\":" + STRING
            + ",\"price_per_mile\":" + DOUBLE + ",\"rating\":" + DOUBLE + ",\"hours_left\":" + DOUBLE
            + "(?:" + EQUIPMENT + TIME + FIXES + "|" + FIXES + TIME + ",\"remove\":false" + EQUIPMENT + ")}");

    private static final Pattern CSV_HEADER = Pattern.compile(
            "truck_id,price_per_mile,rating,hours_left,equipment,observed_at,lat,lon,weight(,available,expired)?");
    private static final Pattern DOUBLE_CELL = Pattern.compile(DOUBLE);
    private static final Pattern TIME_CELL = Pattern.compile("\\d{4}-\\d\\d-\\d\\dT\\d\\d:\\d\\d:\\d\\d(\\.\\d{3})?Z");
    private static final int TIME_CELL_INDEX = 5;

    private LegacyExports() {}

    static boolean matchesLine(String line) {
        return TRUCK_LINE.matcher(line).matches();
    }

    static boolean matchesCsvHeader(CsvHeader header) {
        return header.format().getDelimiterString().equals(",")
                && CSV_HEADER.matcher(String.join(",", header.names())).matches();
    }

    /** {@link #matchesCsvHeader} must accept {@code header}. */
    static boolean matchesCsvRow(CsvHeader header, List<String> cells) {
        return cells.size() == header.names().size()
                && TIME_CELL.matcher(cells.get(TIME_CELL_INDEX)).matches()
                && IntStream.of(1, 2, 3, 6, 7, 8)
                        .allMatch(index -> DOUBLE_CELL.matcher(cells.get(index)).matches());
    }
}
