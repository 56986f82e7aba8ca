package com.dellwyn.skyline.server.model;

import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.regex.Pattern;

/** Equipment names. "Dry Van", "dry-van" and "dry_van" are the same equipment. */
public final class Equipment {
    private static final int MAX_BYTE_COUNT = 32;
    private static final Pattern SEPARATORS = Pattern.compile("[\\s_-]+");

    private Equipment() {}

    /** Returns the stored form of {@code name}, or throws INVALID_ARGUMENT. The empty string means no equipment. */
    public static String normalize(String name) {
        String normalized =
                SEPARATORS.matcher(name.strip().toLowerCase(Locale.ROOT)).replaceAll("_");
        int byteCount = normalized.getBytes(StandardCharsets.UTF_8).length;
        if (byteCount > MAX_BYTE_COUNT) {
            throw Statuses.createInvalidArgument(
                    "equipment has %d bytes of UTF-8, but must have at most %d".formatted(byteCount, MAX_BYTE_COUNT));
        }
        return normalized;
    }
}
