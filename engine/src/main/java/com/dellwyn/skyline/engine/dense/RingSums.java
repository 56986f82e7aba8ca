package com.dellwyn.skyline.engine.dense;

import static com.dellwyn.skyline.engine.dense.RingTiles.RING_COUNT;
import static com.dellwyn.skyline.engine.dense.RingTiles.TILES_PER_GROUP;
import static com.dellwyn.skyline.engine.geometry.Species.INTS;

import java.util.Arrays;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;

/** One truck's sums of the {@link RingTiles} terms of its first listed rivals. They are integers, so updates do not drift. */
final class RingSums {
    /** The rivals at lower positions of the list are summed. Up to 257 terms fit a sum. */
    static final int SUMMED_COUNT = 64;

    private static final int EVEN_BYTES = 0x00FF_00FF;
    private static final int ONE_BITS = Float.floatToRawIntBits(1);
    private static final int BITS_PER_TERM = (1 << 23) / RingTiles.TERM_SCALE;

    /** Keeps the bounds, and their products with weights, away from subnormal numbers. */
    private static final int MAX_SUM = 40 * RingTiles.TERM_SCALE;

    private static final RingTiles NO_TILES = new RingTiles();

    /** Per group, the rings of its even tiles and then those of its odd ones, two tiles in each int. */
    private int[] sums = {};

    private RingTiles tiles = NO_TILES;
    private int tileCount;

    long countBytes() {
        return (long) Integer.BYTES * sums.length;
    }

    boolean coversTiles(RingTiles currentTiles) {
        return tiles.equals(currentTiles) && tileCount == currentTiles.getTileCount();
    }

    /** Ignores all rivals until {@link #extendSums}. */
    void clear() {
        tileCount = 0;
    }

    /** Computes the missing sums for {@code currentTiles}. The list must be current. */
    void extendSums(RingTiles currentTiles, RivalList list, CloudCache clouds) {
        if (coversTiles(currentTiles)) {
            return;
        }
        int firstGroup = tiles.equals(currentTiles) ? tileCount / TILES_PER_GROUP : 0;
        tiles = currentTiles;
        tileCount = tiles.getTileCount();
        int length = 2 * RING_COUNT * tiles.getGroupCapacity();
        sums = sums.length == length ? sums : Arrays.copyOf(sums, length);
        Arrays.fill(sums, 2 * RING_COUNT * firstGroup, 2 * RING_COUNT * tiles.getGroupCount(), 0);
        for (int position = 0; position < Math.min(list.size, SUMMED_COUNT); position++) {
            if (list.slots[position] != RivalList.GAP) {
                addTerms(tiles.getTerms(clouds.getCloud(list.slots[position])), firstGroup, 1);
            }
        }
    }

    void applyRival(Cloud rival, boolean arrives) {
        if (tileCount > 0) {
            addTerms(tiles.getTerms(rival), 0, arrives ? 1 : -1);
        }
    }

    /** Sets {@code result} to the float bits of an upper bound, by ring, on the chance that no rival is inside it. */
    void computeBounds(int tileIndex, int[] result) {
        int offset = getOffset(tileIndex);
        for (int ring = 0; ring < RING_COUNT; ring += INTS.length()) {
            // Subtracting from the bits interpolates linearly between powers of two, which lies above the convex 2^-x.
            IntVector.fromArray(INTS, sums, offset + ring)
                    .lanewise(VectorOperators.LSHR, (tileIndex & 2) * Byte.SIZE)
                    .and(0xFFFF)
                    .min(MAX_SUM)
                    .mul(-BITS_PER_TERM)
                    .add(ONE_BITS)
                    .intoArray(result, ring);
        }
    }

    /** Returns any element of a tile's sums; see {@link TruckPrefetcher}. */
    int readTile(int tileIndex) {
        int offset = getOffset(tileIndex);
        return tileIndex < tileCount ? sums[offset] + sums[offset + RING_COUNT - 1] : 0;
    }

    private static int getOffset(int tileIndex) {
        return (tileIndex / TILES_PER_GROUP * 2 + (tileIndex & 1)) * RING_COUNT;
    }

    private void addTerms(int[] terms, int firstGroup, int sign) {
        int end = Math.min(terms.length, tiles.getGroupCount() * RING_COUNT);
        for (int index = firstGroup * RING_COUNT; index < end; index += INTS.length()) {
            IntVector packed = IntVector.fromArray(INTS, terms, index);
            int offset = index + (index & -RING_COUNT);
            IntVector.fromArray(INTS, sums, offset)
                    .add(packed.and(EVEN_BYTES).mul(sign))
                    .intoArray(sums, offset);
            IntVector.fromArray(INTS, sums, offset + RING_COUNT)
                    .add(packed.lanewise(VectorOperators.LSHR, Byte.SIZE)
                            .and(EVEN_BYTES)
                            .mul(sign))
                    .intoArray(sums, offset + RING_COUNT);
        }
    }
}
