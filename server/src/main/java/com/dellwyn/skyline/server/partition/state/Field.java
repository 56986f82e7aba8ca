package com.dellwyn.skyline.server.partition.state;

import java.util.List;
import java.util.Locale;

/**
 * The fields of a truck, each of which has its own time. The order is part of the stored formats. A set of fields is a
 * mask of their bits.
 */
public enum Field {
    PRICE_PER_MILE,
    RATING,
    HOURS_LEFT,
    FIXES,
    EQUIPMENT,
    AVAILABLE,
    CARRIER_ID,
    TAGS;

    public static final List<Field> ALL = List.of(values());

    /** The fields whose times every row has space for. */
    public static final List<Field> FIXED = List.copyOf(ALL.subList(0, CARRIER_ID.index));

    /** The others, whose times are in a row's extension. */
    static final int LABEL_MASK = CARRIER_ID.bit | TAGS.bit;

    /** The four fields without which a truck does not exist. */
    public static final int REQUIRED_MASK = 0b1111;

    /** The name in the API. */
    public final String apiName = name().toLowerCase(Locale.ROOT);

    @SuppressWarnings("EnumOrdinal") // The order is fixed by the stored formats.
    public final int index = ordinal();

    public final int bit = 1 << index;

    public boolean isIn(int fieldMask) {
        return (fieldMask & bit) != 0;
    }

    public static List<String> listNames(int fieldMask) {
        return ALL.stream()
                .filter(field -> field.isIn(fieldMask))
                .map(field -> field.apiName)
                .toList();
    }
}
