package com.dellwyn.skyline.cli.transfer;

import com.dellwyn.skyline.api.FieldTimes;
import com.dellwyn.skyline.api.Update;
import java.util.regex.Pattern;

/** Converts the exported updates that have no {@code field_times_ms}. They may hold times and fixes that are refused in other files. */
final class LegacyExports {
    private static final String STRING = "\"[^\"\\\\]*+(?:\\\\.[^\"\\\\]*+){0,256}+\"";
    private static final String TIME = ",\"observed_at_ms\":\\d++";
    private static final Pattern TOMBSTONE_LINE = Pattern.compile(
            "\\{\"truck_id\":" + STRING + "(?:,\"remove\":true" + TIME + "|" + TIME + ",\"remove\":true)[ \t]*+}");

    private LegacyExports() {}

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
