package com.dellwyn.skyline.server.fuzz;

import com.google.common.primitives.Bytes;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.Random;

/** Runs seeded cases. The system properties {@code fuzz.firstSeed} and {@code fuzz.seeds} select other seeds. */
public final class Fuzz {
    /** One case, which takes all its randomness from {@code random}. */
    public interface Case {
        void run(Random random) throws Exception;
    }

    private Fuzz() {}

    public static void runSeeds(int defaultSeedCount, Case fuzzCase) {
        long firstSeed = Long.getLong("fuzz.firstSeed", 0);
        long endSeed = firstSeed + Integer.getInteger("fuzz.seeds", defaultSeedCount);
        for (long seed = firstSeed; seed < endSeed; seed++) {
            try {
                // The first values of Random are nearly equal for consecutive seeds.
                fuzzCase.run(new Random(HashCommon.murmurHash3(seed)));
            } catch (Exception | AssertionError e) {
                throw new AssertionError("seed " + seed + ": " + e, e);
            }
        }
    }

    public static byte[] createBytes(Random random, int minLength, int maxLength) {
        byte[] bytes = new byte[random.nextInt(minLength, maxLength + 1)];
        random.nextBytes(bytes);
        return bytes;
    }

    /** Returns a copy with up to three truncations, extensions, bit flips and overwritten ranges. */
    public static byte[] corruptBytes(byte[] original, Random random) {
        byte[] bytes = original.clone();
        for (int count = random.nextInt(1, 4); count > 0 && bytes.length > 0; count--) {
            int start = random.nextInt(bytes.length);
            int length = Math.min(bytes.length - start, 1 + random.nextInt(1 << random.nextInt(8)));
            switch (random.nextInt(6)) {
                case 0 -> bytes = Arrays.copyOf(bytes, start);
                case 1 -> bytes = Bytes.concat(bytes, createBytes(random, 1, 40));
                case 2 -> bytes[start] ^= (byte) (1 << random.nextInt(Byte.SIZE));
                case 3 -> Arrays.fill(bytes, start, start + length, (byte) 0);
                case 4 -> Arrays.fill(bytes, start, start + length, (byte) (random.nextBoolean() ? 0x7f : 0xff));
                default -> System.arraycopy(createBytes(random, length, length), 0, bytes, start, length);
            }
        }
        return bytes;
    }
}
