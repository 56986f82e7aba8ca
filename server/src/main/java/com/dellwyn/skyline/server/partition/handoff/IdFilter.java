package com.dellwyn.skyline.server.partition.handoff;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import it.unimi.dsi.fastutil.longs.LongList;

/** A Bloom filter of truck ids with two probes, which answers about one in 40 absent ids wrongly. */
record IdFilter(ByteString bits) {
    private static final int BITS_PER_ID = 12;

    /** {@code hashes} are those of {@link TruckIds#computeHash}. */
    static IdFilter create(LongList hashes) {
        byte[] bits = new byte[1 + hashes.size() * BITS_PER_ID / Byte.SIZE];
        hashes.forEach((long hash) -> {
            for (int probe = 0; probe < 2; probe++) {
                int index = findBitIndex(hash, probe, bits.length);
                bits[index / Byte.SIZE] |= (byte) (1 << (index % Byte.SIZE));
            }
        });
        return new IdFilter(UnsafeByteOperations.unsafeWrap(bits));
    }

    boolean mayContain(long hash) {
        return isBitSet(findBitIndex(hash, 0, bits.size())) && isBitSet(findBitIndex(hash, 1, bits.size()));
    }

    private boolean isBitSet(int index) {
        return (bits.byteAt(index / Byte.SIZE) & (1 << (index % Byte.SIZE))) != 0;
    }

    private static int findBitIndex(long hash, int probe, int byteCount) {
        return (int) ((Integer.toUnsignedLong((int) (hash >>> (probe * Integer.SIZE))) * byteCount * Byte.SIZE)
                >>> Integer.SIZE);
    }
}
