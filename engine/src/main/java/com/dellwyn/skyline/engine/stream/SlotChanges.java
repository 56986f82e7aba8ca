package com.dellwyn.skyline.engine.stream;

import com.dellwyn.skyline.engine.model.Candidate;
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
    private static final int RETAINED_CAPACITY = 1 << 14;

    /** Receives decoded changes. */
    public interface Visitor {
        void onCandidate(int slot, byte[] truck);

        void onEmpty(int slot);
    }

    private ByteBuffer buffer = wrap(NONE);

    public void addCandidate(int slot, byte[] truck) {
        addHeader(slot, truck.length).put(truck);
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
        buffer = buffer.capacity() > RETAINED_CAPACITY ? wrap(NONE) : buffer.clear();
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
