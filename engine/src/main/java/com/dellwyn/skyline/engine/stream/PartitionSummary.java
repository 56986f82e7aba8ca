package com.dellwyn.skyline.engine.stream;

import java.nio.ByteBuffer;

/**
 * What a loading zone needs to order the partitions. Neither value affects an answer.
 *
 * @param truckCount an estimate
 * @param chord the mean chord from the zone's centre to a sample of the trucks
 */
public record PartitionSummary(int truckCount, float chord) {
    private static final int BYTE_COUNT = Integer.BYTES + Float.BYTES;

    public byte[] encode() {
        return ByteBuffer.allocate(BYTE_COUNT)
                .putInt(truckCount)
                .putFloat(chord)
                .array();
    }

    public static PartitionSummary decode(byte[] bytes) {
        if (bytes.length != BYTE_COUNT) {
            throw new IllegalArgumentException(
                    "a partition's summary has %d bytes instead of %d".formatted(bytes.length, BYTE_COUNT));
        }
        ByteBuffer input = ByteBuffer.wrap(bytes);
        return new PartitionSummary(input.getInt(), input.getFloat());
    }
}
