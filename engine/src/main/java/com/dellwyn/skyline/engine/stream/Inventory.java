package com.dellwyn.skyline.engine.stream;

import com.dellwyn.skyline.engine.model.TruckRecord;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The trucks that a zone holds of one partition, each as its slot there (4 bytes) and a digest of its record (8). A new
 * stream sends only what differs, whichever replica, term or coordinator the trucks came from. Two different records
 * have the same digest with a probability of 2^-64; see journal/shared-feedback.md. The key of the digests (8 bytes) precedes
 * the entries, unless it is {@link #NO_KEY}.
 */
public final class Inventory {
    /** Selects the digests of cluster version 7, for which a writer can compute records that collide. */
    public static final long NO_KEY = 0;

    private static final int ENTRY_BYTES = Integer.BYTES + Long.BYTES;

    /** Receives decoded entries. */
    public interface Visitor {
        void onEntry(int slot, long digest);
    }

    private final ByteBuffer buffer;

    public Inventory(int entryCount, long key) {
        buffer = wrap(new byte[(key == NO_KEY ? 0 : Long.BYTES) + entryCount * ENTRY_BYTES]);
        if (key != NO_KEY) {
            buffer.putLong(key);
        }
    }

    public void addEntry(int slot, long digest) {
        buffer.putInt(slot).putLong(digest);
    }

    /** All entries must have been added. */
    @SuppressWarnings("ByteBufferBackingArray") // The buffer wraps a whole array.
    public byte[] encode() {
        return buffer.array();
    }

    public static long decodeKey(byte[] inventory) {
        return inventory.length % ENTRY_BYTES == Long.BYTES ? wrap(inventory).getLong() : NO_KEY;
    }

    public static void decode(byte[] inventory, Visitor visitor) {
        int keyBytes = inventory.length % ENTRY_BYTES;
        if (keyBytes != 0 && keyBytes != Long.BYTES) {
            throw new IllegalArgumentException(
                    "an inventory has %d bytes, which is no multiple of %d, with or without a key"
                            .formatted(inventory.length, ENTRY_BYTES));
        }
        for (ByteBuffer input = wrap(inventory).position(keyBytes); input.hasRemaining(); ) {
            int slot = input.getInt();
            if (slot < 0) {
                throw new IllegalArgumentException("an inventory has the negative slot " + slot);
            }
            visitor.onEntry(slot, input.getLong());
        }
    }

    public static long computeDigest(byte[] truck, long key) {
        int length = TruckRecord.getByteCount(truck);
        if (key != NO_KEY) {
            return SipHash.computeHash(key, truck, length);
        }
        ByteBuffer record = wrap(truck);
        long digest = length;
        for (int offset = 0; offset < length; offset += Long.BYTES) {
            // The last word overlaps the one before it.
            digest = HashCommon.murmurHash3(digest + record.getLong(Math.min(offset, length - Long.BYTES)));
        }
        return digest;
    }

    private static ByteBuffer wrap(byte[] bytes) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }
}
