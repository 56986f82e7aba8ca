package com.dellwyn.skyline.cli.transfer;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A column of a CSV file or a key of a JSON line. Names match without regard to case, spaces and punctuation. */
enum Column {
    TRUCK_ID("truck id"),
    PRICE_PER_MILE("price"),
    RATING(""),
    HOURS_LEFT("hours"),
    EQUIPMENT(""),
    LAT("latitude"),
    LON("longitude lng long"),
    WEIGHT(""),
    ACCURACY_METERS("accuracy"),
    AVAILABLE(""),
    EXPIRED(""),
    OBSERVED_AT("time timestamp"),
    OBSERVED_AT_MS(""),
    REMOVE("");

    private static final Pattern IGNORED_CHARACTERS = Pattern.compile("[^\\p{L}\\p{N}]");
    private static final Map<String, Column> COLUMNS_BY_NAME = new HashMap<>();

    static {
        for (Column column : values()) {
            COLUMNS_BY_NAME.put(column.fieldName, column);
            COLUMNS_BY_NAME.put(normalizeName(column.fieldName), column);
            column.aliases
                    .lines()
                    .flatMap(line -> Arrays.stream(line.split(" ")))
                    .forEach(alias -> COLUMNS_BY_NAME.put(alias, column));
        }
    }

    final String fieldName = name().toLowerCase(Locale.ROOT);
    private final String aliases;

    /** {@code aliases} are separated by spaces. */
    Column(String aliases) {
        this.aliases = aliases;
    }

    static @Nullable Column findByName(String name) {
        Column column = COLUMNS_BY_NAME.get(name);
        return column != null ? column : COLUMNS_BY_NAME.get(normalizeName(name));
    }

    static String normalizeName(String name) {
        return IGNORED_CHARACTERS.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
    }

    static String listNames() {
        return Arrays.stream(values()).map(column -> column.fieldName).collect(Collectors.joining(", "));
    }

    /** Returns the field that the column sets. The two time columns set the same one. */
    Column getField() {
        return this == OBSERVED_AT ? OBSERVED_AT_MS : this;
    }
}
