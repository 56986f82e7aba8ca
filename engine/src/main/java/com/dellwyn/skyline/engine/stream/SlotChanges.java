package com.dellwyn.skyline.engine.stream;

import com.dellwyn.skyline.engine.model.Candidate;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * A growable buffer of changes to the slots of one candidate stream. From a partition, a change
 * gives a slot a candidate or empties it, and ends the slot's filter. From a coordinator, changes are feedback: a filter
 * is an offer, and an empty slot is the retraction of that slot's filter.
 *
 * <p>Little-endian encoding of a change: the slot (4 bytes), a length (2), then that many bytes of candidate. The
 * length is 0 for an empty slot, and -1 before the 24 bytes of a filter and the 4 of its change count.
 */
public final class SlotChanges {
    public static final byte[] NONE = {};

    private static final int HEADER_BYTES = Integer.BYTES + Short.BYTES;
    private static final int FILTER_BYTES = Long.BYTES + 4 * Float.BYTES + Integer.BYTES;
    private static final short FILTER_TAG = -1;
    private static final int RETAINED_CAPACITY = 1 << 14;

    /** Receives decoded changes. */
    public interface Visitor {
        void onCandidate(int slot, byte[] truck);

        /** The zone had received {@code changeCount} changes of the stream, modulo 2^32, when it made the offer. */
        void onFilter(int slot, Filter filter, int changeCount);

        void onEmpty(int slot);
    }

    private ByteBuffer buffer = wrap(NONE);

    public void addCandidate(int slot, byte[] truck) {
        addHeader(slot, (short) truck.length, truck.length).put(truck);
    }

    public void addFilter(int slot, Filter filter, int changeCount) {
        addHeader(slot, FILTER_TAG, FILTER_BYTES)
                .putLong(filter.criteria())
                .putFloat(filter.chord0())
                .putFloat(filter.chord1())
                .putFloat(filter.chord2())
                .putFloat(filter.chord3())
                .putInt(changeCount);
    }

    public void addEmpty(int slot) {
        addHeader(slot, (short) 0, 0);
    }

    public boolean isEmpty() {
        return buffer.position() == 0;
    }

    /** Returns the encoding and empties this buffer. */
    public byte[] drain() {
        byte[] changes = isEmpty() ? NONE : new byte[buffer.position()];
        buffer.get(0, changes);
        buffer = buffer.capacity() > RETAINED_CAPACITY ? wrap(NONE) : buffer.clear();
        return changes;
    }

    public static void decode(byte[] changes, Visitor visitor) {
        ByteBuffer input = wrap(changes);
        while (input.hasRemaining()) {
            requireBytes(input, HEADER_BYTES);
            int slot = input.getInt();
            short length = input.getShort();
            requireBytes(input, length == FILTER_TAG ? FILTER_BYTES : length);
            if (length == FILTER_TAG) {
                visitor.onFilter(
                        slot,
                        new Filter(
                                input.getLong(),
                                input.getFloat(),
                                input.getFloat(),
                                input.getFloat(),
                                input.getFloat()),
                        input.getInt());
            } else if (length == 0) {
                visitor.onEmpty(slot);
            } else {
                byte[] truck = new byte[length];
                input.get(truck);
                visitor.onCandidate(slot, truck);
            }
        }
    }

    private static void requireBytes(ByteBuffer input, int byteCount) {
        if (byteCount < 0 || byteCount > Math.min(input.remaining(), Candidate.MAX_BYTE_COUNT)) {
            throw new IllegalArgumentException("the change at offset %d of %d bytes needs %d bytes"
                    .formatted(input.position(), input.limit(), byteCount));
        }
    }

    private ByteBuffer addHeader(int slot, short tag, int bodyLength) {
        if (buffer.remaining() < HEADER_BYTES + bodyLength) {
            buffer = wrap(new byte[2 * buffer.position() + HEADER_BYTES + bodyLength])
                    .put(buffer.flip());
        }
        return buffer.putInt(slot).putShort(tag);
    }

    private static ByteBuffer wrap(byte[] bytes) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }
}
