package com.dellwyn.skyline.engine.stream;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** SipHash-1-3, for which nobody can choose colliding inputs without the key. The key's upper 64 bits are 0. */
final class SipHash {
    private static final int FINAL_ROUND_COUNT = 3;

    private SipHash() {}

    /** Returns the hash of the first {@code length} of {@code bytes}. */
    static long computeHash(long key, byte[] bytes, int length) {
        ByteBuffer input = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        int wordCount = length / Long.BYTES;
        long lastWord = (long) length << 56;
        for (int offset = wordCount * Long.BYTES; offset < length; offset++) {
            lastWord |= (bytes[offset] & 0xffL) << (offset % Long.BYTES * Byte.SIZE);
        }
        long v0 = key ^ 0x736f6d6570736575L;
        long v1 = 0x646f72616e646f6dL;
        long v2 = key ^ 0x6c7967656e657261L;
        long v3 = 0x7465646279746573L;
        for (int round = 0; round <= wordCount + FINAL_ROUND_COUNT; round++) {
            long word = round < wordCount ? input.getLong(round * Long.BYTES) : round == wordCount ? lastWord : 0;
            v2 ^= round == wordCount + 1 ? 0xff : 0;
            v3 ^= word;
            v0 += v1;
            v2 += v3;
            v1 = Long.rotateLeft(v1, 13) ^ v0;
            v3 = Long.rotateLeft(v3, 16) ^ v2;
            v0 = Long.rotateLeft(v0, 32) + v3;
            v2 += v1;
            v1 = Long.rotateLeft(v1, 17) ^ v2;
            v3 = Long.rotateLeft(v3, 21) ^ v0;
            v2 = Long.rotateLeft(v2, 32);
            v0 ^= word;
        }
        return v0 ^ v1 ^ v2 ^ v3;
    }
}
