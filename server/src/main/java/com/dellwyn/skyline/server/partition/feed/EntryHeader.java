package com.dellwyn.skyline.server.partition.feed;

import com.dellwyn.skyline.server.partition.state.Effects;
import com.dellwyn.skyline.server.proto.partition.Command;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a feed block records of its log entry. Stored as the complement of the time (8 bytes), which is negative and so differs
 * from the version of a change, the number of dependencies (2), and the partition (2) and the sequence (8) of each.
 *
 * @param timeMs the leader's time
 * @param dependencies by partition, those that exceed the dependencies of all earlier entries
 */
public record EntryHeader(long timeMs, Map<Integer, Long> dependencies) {
    /** Takes no bytes. A replay of an earlier format must write the blocks that its release wrote. */
    public static final EntryHeader ABSENT = new EntryHeader(-1, Map.of());

    private static final int FIRST_FORMAT_VERSION = 7;
    private static final int FIELD_BYTES = Long.BYTES + Character.BYTES;

    public static EntryHeader describeEntry(Command command, Effects effects) {
        return command.getFormatVersion() < FIRST_FORMAT_VERSION
                ? ABSENT
                : new EntryHeader(Math.max(0, command.getTimeMs()), effects.getDependencies());
    }

    public boolean isPresent() {
        return timeMs >= 0;
    }

    int computeLength() {
        return isPresent() ? FIELD_BYTES * (1 + dependencies.size()) : 0;
    }

    void writeTo(ByteBuffer buffer) {
        if (isPresent()) {
            buffer.putLong(~timeMs).putChar((char) dependencies.size());
            new TreeMap<>(dependencies)
                    .forEach((partition, sequence) ->
                            buffer.putChar((char) partition.intValue()).putLong(sequence));
        }
    }

    /** {@code offset} is that of a header or of a change. */
    static boolean isPresent(ByteBuffer buffer, int offset) {
        return buffer.getLong(offset) < 0;
    }

    /** {@code buffer} has the rest of one block. */
    static EntryHeader readFrom(ByteBuffer buffer) {
        if (!buffer.hasRemaining() || !isPresent(buffer, buffer.position())) {
            return ABSENT;
        }
        long timeMs = ~buffer.getLong();
        Map<Integer, Long> dependencies = new TreeMap<>();
        for (int count = buffer.getChar(); count > 0; count--) {
            dependencies.put((int) buffer.getChar(), buffer.getLong());
        }
        return new EntryHeader(timeMs, dependencies);
    }
}
