package com.dellwyn.skyline.cli.transfer;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.List;
import java.util.Locale;
import java.util.function.IntBinaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses RFC 3339 and epoch times. It refuses a time that has more than one reading. Not thread-safe. */
final class TimeParser {
    /** A refused time that is complete and legible, so its row cannot be part of an update with a valid time. */
    static final class DistinctTimeException extends BadValueException {
        DistinctTimeException(Column column, String text, String expectation) {
            super(column.fieldName, text, expectation);
        }
    }

    private static final Pattern ZERO_DATE = Pattern.compile("0++[-/.]0++[-/.]0[0:.TZ ]*+");
    private static final Pattern NUMBER = Pattern.compile("-?\\d{1,18}([.,]\\d{1,9})?([eE]\\+?\\d{1,2})?");
    private static final Pattern UTC_INSTANT =
            Pattern.compile("\\d{4}-\\d\\d-\\d\\dT\\d\\d:\\d\\d:\\d\\d(\\.\\d{3})?Z");
    // yyyyMMddHHmm, yyMMddHHmmss, or a spreadsheet's serial date with a time of day.
    private static final Pattern DATE_AS_NUMBER =
            Pattern.compile("20\\d\\d%1$s|\\d\\d%1$s[0-5]\\d|\\d{5}[.,]0*+[1-9]\\d*+"
                    .formatted("(?:0[1-9]|1[0-2])(?:0[1-9]|[12]\\d|3[01])(?:[01]\\d|2[0-3])[0-5]\\d"));
    // Smaller numbers are spreadsheet serial dates or yyyymmdd more often than times before 1973.
    private static final double MIN_EPOCH_SECONDS = 1e8;
    private static final double MAX_EPOCH_SECONDS = 1e11;
    // A number of 12 digits is yyyyMMddHHmm or yyMMddHHmmss more often than a time before September 2001.
    private static final double MIN_EPOCH_MS = 1e12;
    private static final DateTimeFormatter YEAR_FIRST = new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .appendValue(ChronoField.YEAR, 4)
            .appendPattern("[-M-d][/M/d][.M.d]['T'][ ]H:mm[:ss]")
            .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
            .appendPattern("[ ]['UTC']['GMT'][XXX][XX][X]")
            .toFormatter(Locale.US)
            .withResolverStyle(ResolverStyle.STRICT);

    private final DateTimeFormatter formatter;
    private final @Nullable String pattern;
    private final @Nullable ZoneId defaultZone;
    private final ZoneNames zoneNames = new ZoneNames();
    // Consecutive rows of one truck repeat their time.
    private @Nullable String lastText;
    private long lastTimeMs;

    TimeParser(@Nullable String pattern, @Nullable ZoneId defaultZone) {
        this.pattern = pattern;
        this.defaultZone = defaultZone;
        formatter = pattern == null ? YEAR_FIRST : createFormatter(pattern);
    }

    long parseTimeMs(Column column, String text) throws BadValueException {
        if (pattern == null && text.indexOf(':') < 0 && NUMBER.matcher(text).matches()) {
            return parseEpoch(column, text);
        }
        if (!text.equals(lastText)) {
            lastTimeMs = parseDateTime(column, text);
            lastText = text;
        }
        return lastTimeMs;
    }

    /** Refuses a cell of {@code observed_at_ms} that a spreadsheet or a tracker has probably filled with a date. */
    static void checkIsNoDate(String text) throws BadValueException {
        if (DATE_AS_NUMBER.matcher(text).matches()) {
            throw new BadValueException(
                    Column.OBSERVED_AT_MS.fieldName,
                    text,
                    "expected epoch milliseconds, but it has the form of a date; rename the column to observed_at and pass --time-format, or write RFC 3339");
        }
    }

    private static long parseEpoch(Column column, String text) throws BadValueException {
        var number = new BigDecimal(text.replace(',', '.'));
        if (number.scale() < 0 || number.abs().doubleValue() > 1e18) {
            throw new BadValueException(
                    column.fieldName, text, "its last digits are missing; save the column as text or as an integer");
        }
        if (column == Column.OBSERVED_AT_MS || number.doubleValue() >= MIN_EPOCH_MS) {
            return number.longValue();
        }
        if (number.doubleValue() >= MAX_EPOCH_SECONDS) {
            throw new BadValueException(
                    column.fieldName,
                    text,
                    "as epoch milliseconds it is before 2002; for a date without separators pass --time-format, such as yyyyMMddHHmm");
        }
        if (number.doubleValue() < MIN_EPOCH_SECONDS) {
            String expectation = "expected RFC 3339, or epoch seconds or milliseconds after 1973";
            // A tracker without a clock writes 0 or -1. Another small number may be a valid time that has lost digits.
            throw number.signum() <= 0
                    ? new DistinctTimeException(column, text, expectation)
                    : new BadValueException(column.fieldName, text, expectation);
        }
        return number.movePointRight(3).longValue();
    }

    private long parseDateTime(Column column, String text) throws BadValueException {
        try {
            if (pattern == null && UTC_INSTANT.matcher(text).matches()) {
                // The form that export writes. The general formatter copies its state at each optional section.
                return parseUtcInstant(text);
            }
            TemporalAccessor parsed = formatter.parse(text);
            var localTime = LocalDateTime.of(LocalDate.from(parsed), LocalTime.from(parsed));
            ZoneOffset offset = parsed.query(TemporalQueries.offset());
            ZoneId zone = offset != null ? offset : parsed.query(TemporalQueries.zone());
            if (zone != null) {
                zone = zoneNames.resolveZone(column, text, zone, localTime);
            } else {
                String upperCase = text.toUpperCase(Locale.ROOT);
                zone = upperCase.endsWith("UTC") || upperCase.endsWith("GMT") ? ZoneOffset.UTC : defaultZone;
            }
            if (zone == null) {
                throw new BadValueException(
                        column.fieldName, text, "it has no UTC offset: add one, or pass --time-zone");
            }
            List<ZoneOffset> offsets = zone.getRules().getValidOffsets(localTime);
            if (offsets.size() != 1) {
                throw new DistinctTimeException(
                        column, text, "it falls in a clock change of " + zone + ": add a UTC offset");
            }
            return localTime.toInstant(offsets.getFirst()).toEpochMilli();
        } catch (DateTimeException | ArithmeticException e) {
            String expectation = pattern != null
                    ? "expected a date and a time in the pattern " + pattern
                    : "expected RFC 3339, such as 2026-01-31T08:15:00Z, or an epoch time; for another form pass"
                            + " --time-format";
            throw ZERO_DATE.matcher(text).matches()
                    ? new DistinctTimeException(column, text, expectation)
                    : new BadValueException(column.fieldName, text, expectation);
        }
    }

    /** {@code text} matches {@link #UTC_INSTANT}. */
    private static long parseUtcInstant(String text) {
        IntBinaryOperator digits = (start, end) -> Integer.parseInt(text, start, end, 10);
        LocalDateTime time = LocalDateTime.of(
                digits.applyAsInt(0, 4),
                digits.applyAsInt(5, 7),
                digits.applyAsInt(8, 10),
                digits.applyAsInt(11, 13),
                digits.applyAsInt(14, 16),
                digits.applyAsInt(17, 19));
        return time.toEpochSecond(ZoneOffset.UTC) * 1_000 + (text.charAt(19) == '.' ? digits.applyAsInt(20, 23) : 0);
    }

    private static DateTimeFormatter createFormatter(String pattern) {
        try {
            return new DateTimeFormatterBuilder()
                    .parseCaseInsensitive()
                    .appendPattern(pattern)
                    .parseDefaulting(ChronoField.ERA, 1)
                    .toFormatter(Locale.US)
                    .withResolverStyle(ResolverStyle.STRICT);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("--time-format is \"" + pattern + "\": " + e.getMessage(), e);
        }
    }
}
