package com.dellwyn.skyline.engine.stream;

import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.storage.TruckStore;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * A growable buffer of changes to the slots of one candidate stream. A change gives a slot a candidate or empties it.
 *
 * <p>Little-endian encoding of a change: the slot (4 bytes), a length (2), then that many bytes of candidate. The
 * length is 0 for an empty slot.
 */
public final class SlotChanges {
    public static final byte[] NONE = {};

    private static final int HEADER_BYTES = Integer.BYTES + Short.BYTES;

    /** A buffer is kept for the next batch if it is this small, or if it is no larger than the maximum and two batches filled a quarter of it. */
    private static final int RETAINED_CAPACITY = 1 << 14;

    private static final int MAX_RETAINED_CAPACITY = 1 << 19;

    /** Receives decoded changes. */
    public interface Visitor {
        void onCandidate(int slot, byte[] truck);

        void onEmpty(int slot);
    }

    private ByteBuffer buffer = wrap(NONE);
    private int previousLength;

    public void addCandidate(int slot, byte[] truck) {
        addHeader(slot, truck.length).put(truck);
    }

    /** The same for the truck that {@code trucks} has in {@code slot}. */
    public void addCandidate(int slot, TruckStore trucks) {
        trucks.writeTruck(slot, addHeader(slot, trucks.getByteCount(slot)));
    }

    public long countBytes() {
        return buffer.capacity();
    }

    public void addEmpty(int slot) {
        addHeader(slot, 0);
    }

    public boolean isEmpty() {
        return buffer.position() == 0;
    }

    /** Returns the encoding and empties this buffer. */
    public byte[] drain() {
        byte[] changes = isEmpty() ? NONE : new byte[buffer.position()];
        buffer.get(0, changes);
        int maxCapacity =
                Math.clamp(4L * Math.min(previousLength, changes.length), RETAINED_CAPACITY, MAX_RETAINED_CAPACITY);
        previousLength = changes.length;
        buffer = buffer.capacity() > maxCapacity ? wrap(NONE) : buffer.clear();
        return changes;
    }

    public static void decode(byte[] changes, Visitor visitor) {
        ByteBuffer input = wrap(changes);
        while (input.hasRemaining()) {
            requireBytes(input, HEADER_BYTES);
            int slot = input.getInt();
            short length = input.getShort();
            requireBytes(input, length);
            if (length == 0) {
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

    private ByteBuffer addHeader(int slot, int bodyLength) {
        if (buffer.remaining() < HEADER_BYTES + bodyLength) {
            buffer = wrap(new byte[2 * buffer.position() + HEADER_BYTES + bodyLength])
                    .put(buffer.flip());
        }
        return buffer.putInt(slot).putShort((short) bodyLength);
    }

    private static ByteBuffer wrap(byte[] bytes) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }
}
