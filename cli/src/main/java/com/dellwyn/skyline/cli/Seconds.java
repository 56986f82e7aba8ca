package com.dellwyn.skyline.cli;

import java.time.Duration;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Converts an option's number of seconds to a duration. */
final class Seconds implements ITypeConverter<Duration> {
    static final Duration UNLIMITED = Duration.ofDays(36_500);

    @Override
    public Duration convert(String text) {
        if (!text.matches("\\d{1,8}(\\.\\d{1,3})?") || Double.parseDouble(text) == 0) {
            throw new TypeConversionException("'" + text + "' is not a number of seconds in [0.001, 99999999]");
        }
        return Duration.ofMillis(Math.round(1_000 * Double.parseDouble(text)));
    }
}
