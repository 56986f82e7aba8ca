package com.dellwyn.skyline.cli.transfer;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.UpdateOrBuilder;
import com.google.common.base.Splitter;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What a row's {@code field_times_ms} cell says of the truck as it was exported, which shows what has been edited since.
 *
 * @param fixCount the number of the truck's rows, or {@link #UNKNOWN_FIX_COUNT} in an export of version 0.7.0 or earlier
 * @param expiredCenter the unweighted mean of the fixes if they were expired
 */
record ExportOrigin(long timeMs, int fixCount, @Nullable Center expiredCenter) {
    static final int UNKNOWN_FIX_COUNT = 0;

    private static final String TIME_PREFIX = Column.OBSERVED_AT.fieldName + "=";
    private static final String FIX_COUNT_PREFIX = "fix_count=";
    private static final String CENTER_PREFIX = "expired_center=";

    record Center(double lat, double lon) {
        /** Exceeds the rounding of a coordinate to the 6 decimals that a spreadsheet may keep. */
        private static final double TOLERANCE_DEGREES = 1e-6;

        static Center of(List<Fix> fixes) {
            return new Center(
                    fixes.stream().mapToDouble(Fix::getLat).average().orElseThrow(),
                    fixes.stream().mapToDouble(Fix::getLon).average().orElseThrow());
        }

        boolean isNear(Center other) {
            return Math.abs(lat - other.lat) <= TOLERANCE_DEGREES && Math.abs(lon - other.lon) <= TOLERANCE_DEGREES;
        }
    }

    /** Returns the first assignments of the cell of {@code truck}. */
    static String formatAssignments(UpdateOrBuilder truck) {
        String text = TIME_PREFIX + truck.getObservedAtMs() + " " + FIX_COUNT_PREFIX + truck.getFixesCount();
        if (!truck.getExpired()) {
            return text;
        }
        Center center = Center.of(truck.getFixesList());
        return text + String.format(Locale.ROOT, " %s%.7f/%.7f", CENTER_PREFIX, center.lat, center.lon);
    }

    /** Removes the assignments of {@link #formatAssignments} from the start of {@code assignments}, which is not empty. */
    static ExportOrigin takeAssignments(List<String> assignments) throws BadValueException {
        String first = assignments.getFirst();
        try {
            long timeMs = Long.parseLong(takeValue(assignments, TIME_PREFIX, ""));
            int fixCount = Integer.parseInt(takeValue(assignments, FIX_COUNT_PREFIX, "" + UNKNOWN_FIX_COUNT));
            String center = takeValue(assignments, CENTER_PREFIX, "");
            return new ExportOrigin(timeMs, fixCount, center.isEmpty() ? null : parseCenter(center));
        } catch (NumberFormatException e) {
            throw new BadValueException(
                    Column.FIELD_TIMES_MS.fieldName, first, "expected the text that an export wrote, or an empty cell");
        }
    }

    /** Returns whether {@code fixes} are another position than the expired one that was exported. */
    boolean isExpiredPositionReplacedBy(List<Fix> fixes) {
        return expiredCenter != null && !fixes.isEmpty() && !expiredCenter.isNear(Center.of(fixes));
    }

    private static Center parseCenter(String text) {
        List<String> degrees = Splitter.on('/').limit(2).splitToList(text);
        return new Center(Double.parseDouble(degrees.getFirst()), Double.parseDouble(degrees.getLast()));
    }

    private static String takeValue(List<String> assignments, String prefix, String defaultValue) {
        return !assignments.isEmpty() && assignments.getFirst().startsWith(prefix)
                ? assignments.removeFirst().substring(prefix.length())
                : defaultValue;
    }
}
