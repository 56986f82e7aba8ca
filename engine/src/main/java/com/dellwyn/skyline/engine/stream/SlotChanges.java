package com.dellwyn.skyline.engine.stream;

import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.storage.TruckStore;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.LongPredicate;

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

    private final LongPredicate reservation;
    private ByteBuffer buffer = wrap(NONE);
    private int previousLength;
    private long refusedBytes;

    public SlotChanges() {
        this(_ -> true);
    }

    /** {@code reservation} gets the bytes that a larger buffer and its drained copy add, and returns whether they fit. */
    public SlotChanges(LongPredicate reservation) {
        this.reservation = reservation;
    }

    public void addCandidate(int slot, byte[] truck) {
        if (tryAddHeader(slot, truck.length)) {
            buffer.put(truck);
        }
    }

    /** The same for the truck that {@code trucks} has in {@code slot}. */
    public void addCandidate(int slot, TruckStore trucks) {
        if (tryAddHeader(slot, trucks.getByteCount(slot))) {
            trucks.writeTruck(slot, buffer);
        }
    }

    /** Returns the capacity that did not fit, or 0. From then on all changes are discarded, so the stream must end. */
    public long getRefusedBytes() {
        return refusedBytes;
    }

    public long countBytes() {
        return buffer.capacity();
    }

    public void addEmpty(int slot) {
        tryAddHeader(slot, 0);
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

    private boolean tryAddHeader(int slot, int bodyLength) {
        if (buffer.remaining() < HEADER_BYTES + bodyLength && !tryGrowBuffer(HEADER_BYTES + bodyLength)) {
            return false;
        }
        buffer.putInt(slot).putShort((short) bodyLength);
        return true;
    }

    private boolean tryGrowBuffer(int byteCount) {
        if (refusedBytes > 0) {
            return false;
        }
        int capacity = 2 * buffer.position() + byteCount;
        if (capacity > RETAINED_CAPACITY && !reservation.test(2L * (capacity - buffer.capacity()))) {
            refusedBytes = capacity;
            buffer = wrap(NONE);
            return false;
        }
        buffer = wrap(new byte[capacity]).put(buffer.flip());
        return true;
    }

    private static ByteBuffer wrap(byte[] bytes) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }
}
