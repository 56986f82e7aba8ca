package com.dellwyn.skyline.cli.transfer;

import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.TimeZone;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Gives a name such as MST its fixed offset. The JDK parses it as a region, whose offset depends on the date. Not thread-safe. */
final class ZoneNames {
    /** India, Ireland or Israel; Britain or Bangladesh. An abbreviation of North America means its zone there. */
    private static final Pattern AMBIGUOUS_NAMES = compileWord("IST|BST");

    private static final int DAYLIGHT_SAVING_SECONDS = 3_600;

    private record Names(Pattern standard, Pattern daylight) {}

    private final Map<ZoneId, Names> namesByZone = new HashMap<>();

    /** Returns the offset that {@code text} names, or {@code zone}, which was parsed from it, if it names the region. */
    ZoneId resolveZone(Column column, String text, ZoneId zone, LocalDateTime time) throws BadValueException {
        if (zone.getRules().isFixedOffset()) {
            return zone;
        }
        Matcher ambiguous = AMBIGUOUS_NAMES.matcher(text);
        if (ambiguous.find()) {
            throw new BadValueException(
                    column.fieldName, text, ambiguous.group() + " names several time zones: write a UTC offset");
        }
        Names names =
                namesByZone.computeIfAbsent(zone, _ -> new Names(compileNames(zone, false), compileNames(zone, true)));
        ZoneOffset standardOffset =
                zone.getRules().getStandardOffset(time.atZone(zone).toInstant());
        if (names.standard.matcher(text).find()) {
            return standardOffset;
        }
        return names.daylight.matcher(text).find()
                ? ZoneOffset.ofTotalSeconds(standardOffset.getTotalSeconds() + DAYLIGHT_SAVING_SECONDS)
                : zone;
    }

    private static Pattern compileNames(ZoneId zone, boolean isDaylight) {
        TimeZone timeZone = TimeZone.getTimeZone(zone);
        return compileWord(Pattern.quote(timeZone.getDisplayName(isDaylight, TimeZone.SHORT, Locale.US)) + "|"
                + Pattern.quote(timeZone.getDisplayName(isDaylight, TimeZone.LONG, Locale.US)));
    }

    private static Pattern compileWord(String alternatives) {
        return Pattern.compile("(?<![a-z])(" + alternatives + ")(?![a-z])", Pattern.CASE_INSENSITIVE);
    }
}
