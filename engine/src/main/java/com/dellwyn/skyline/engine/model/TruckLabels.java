package com.dellwyn.skyline.engine.model;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The carrier and the tags of a truck. In a {@link TruckRecord}, the carrier and then each tag is its length in one byte and its
 * UTF-8. No tag is empty, so zeros may follow.
 *
 * @param carrierId empty if the truck has none
 */
public record TruckLabels(String carrierId, List<String> tags) {
    public static final int MAX_CARRIER_BYTES = 64;
    public static final int MAX_TAG_BYTES = 32;
    public static final int MAX_TAG_COUNT = 16;
    public static final TruckLabels NONE = new TruckLabels("", List.of());

    /** Returns no bytes for {@link #NONE}. */
    public byte[] encode() {
        ByteBuffer bytes = ByteBuffer.allocate(1 + MAX_CARRIER_BYTES + MAX_TAG_COUNT * (1 + MAX_TAG_BYTES));
        if (!equals(NONE)) {
            writeName(carrierId, bytes);
            tags.forEach(tag -> writeName(tag, bytes));
        }
        return Arrays.copyOf(bytes.array(), bytes.position());
    }

    /** Throws IllegalArgumentException if a name exceeds {@code end}. */
    static TruckLabels decode(byte[] bytes, int start, int end) {
        List<String> names = new ArrayList<>();
        for (int offset = start; offset < end && (offset == start || bytes[offset] != 0); offset += 1 + bytes[offset]) {
            if (bytes[offset] < 0 || offset + bytes[offset] >= end) {
                throw new IllegalArgumentException("label at offset " + offset + " has the length " + bytes[offset]);
            }
            names.add(new String(bytes, offset + 1, bytes[offset], StandardCharsets.UTF_8));
        }
        return names.isEmpty() ? NONE : new TruckLabels(names.getFirst(), names.subList(1, names.size()));
    }

    private static void writeName(String name, ByteBuffer bytes) {
        byte[] encoded = name.getBytes(StandardCharsets.UTF_8);
        bytes.put((byte) encoded.length).put(encoded);
    }
}
