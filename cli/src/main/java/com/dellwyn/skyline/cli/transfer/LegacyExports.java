package com.dellwyn.skyline.cli.transfer;

import com.dellwyn.skyline.api.FieldTimes;
import com.dellwyn.skyline.api.Update;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Converts the exported updates that have no {@code field_times_ms}. They may hold times and fixes that are refused in other
 * files. Their serialization rules out most other files, but does not prove that a file is an export.
 */
final class LegacyExports {
    private static final String STRING = "\"[^\"\\\\]*+(?:\\\\.[^\"\\\\]*+){0,256}+\"";
    private static final String TIME = ",\"observed_at_ms\":\\d++";
    private static final Pattern TOMBSTONE_LINE = Pattern.compile(
            "\\{\"truck_id\":" + STRING + "(?:,\"remove\":true" + TIME + "|" + TIME + ",\"remove\":true)[ \t]*+}");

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

    static boolean matchesTruckLine(String line) {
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

    /** Returns the error of a row that may be of an export, for the cluster's {@code message}. */
    static String explainRefusal(String message) {
        return message.contains("must_be_newest")
                ? "the row has the exact form of an export of version 0.1.0 or 0.2.0, and would change a truck that has"
                        + " reached its time, so it may undo later updates; pass --old-export if the file is such an export,"
                        + " and otherwise --no-old-export"
                : message + "; if the file is an export of version 0.1.0 or 0.2.0, pass --old-export";
    }

    /** Returns whether {@code line} is a removal without values, as versions 0.2.0 and 0.3.0 exported it. */
    static boolean matchesTombstoneLine(String line) {
        return TOMBSTONE_LINE.matcher(line).matches();
    }

    /**
     * Returns {@code update} as an exported one. A truck of version 0.1.0, or in CSV of 0.2.0, has only its newest time, and
     * the same text as a user's own full update. A column mapping may have made it partial.
     */
    static Update addFieldTimes(Update update) {
        if (!update.hasObservedAtMs() || update.hasFieldTimesMs()) {
            return update;
        }
        FieldTimes.Builder times = FieldTimes.newBuilder();
        if (!update.getRemove()) {
            times.setFullUpdate(update.getObservedAtMs()).setUpperBound(update.getObservedAtMs());
        }
        Update.Builder restored = update.toBuilder().setFieldTimesMs(times);
        FieldTimesText.clearUnusedTimes(restored);
        return restored.build();
    }
}
