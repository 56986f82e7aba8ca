package com.dellwyn.skyline.engine.feedback;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntConsumer;

/**
 * The keys of filters in numbered cells, with a search for those that cover a key. Sixteen cells form a leaf, and
 * sixteen leaves a chunk; each leaf and chunk has the minimum of its keys. A copy shares the chunks that it does not
 * change, so a generation costs only its differences. Searches may be concurrent.
 */
final class FilterCells {
    static final int FANOUT = 16;
    static final int CHUNK_SIZE = FANOUT * FANOUT;

    /** A cell's number fits in a char. */
    static final int MAX_CHUNK_COUNT = (Character.MAX_VALUE + 1) / CHUNK_SIZE;

    /** A chunk is its cells, and then the minima of its leaves. */
    private static final long[] EMPTY_CHUNK = createEmptyKeys(CHUNK_SIZE + FANOUT);

    private final long[][] chunks;
    private final long[] chunkMinima;
    private final BitSet isOwned = new BitSet();

    FilterCells(int chunkCount) {
        chunks = new long[chunkCount][];
        Arrays.fill(chunks, EMPTY_CHUNK);
        chunkMinima = createEmptyKeys(Math.ceilDiv(chunkCount, FANOUT) * FANOUT);
    }

    /** Copies {@code original}, which must not change afterwards. */
    FilterCells(FilterCells original) {
        chunks = original.chunks.clone();
        chunkMinima = original.chunkMinima.clone();
    }

    int getChunkCount() {
        return chunks.length;
    }

    int getCellCount() {
        return chunks.length * CHUNK_SIZE;
    }

    /** Returns {@link Keys#NONE} for an empty cell. */
    long getKey(int cell) {
        return chunks[cell / CHUNK_SIZE][cell % CHUNK_SIZE];
    }

    void setKey(int cell, long key) {
        int chunkIndex = cell / CHUNK_SIZE;
        if (!isOwned.get(chunkIndex)) {
            isOwned.set(chunkIndex);
            chunks[chunkIndex] = chunks[chunkIndex].clone();
        }
        long[] chunk = chunks[chunkIndex];
        int leaf = cell % CHUNK_SIZE / FANOUT;
        boolean wasEmpty = chunk[cell % CHUNK_SIZE] == Keys.NONE;
        chunk[cell % CHUNK_SIZE] = key;
        chunk[CHUNK_SIZE + leaf] =
                wasEmpty ? Keys.selectBest(chunk[CHUNK_SIZE + leaf], key) : computeMinimum(chunk, leaf * FANOUT);
        chunkMinima[chunkIndex] =
                wasEmpty ? Keys.selectBest(chunkMinima[chunkIndex], key) : computeMinimum(chunk, CHUNK_SIZE);
    }

    /** Writes up to {@code maxCount} cells whose keys cover {@code key} to {@code result}, and returns their number. */
    int findCovering(long key, int maxCount, char[] result) {
        int count = 0;
        for (int firstChunk = 0; firstChunk < chunks.length; firstChunk += FANOUT) {
            for (int chunkMask = Keys.matchCovering(chunkMinima, firstChunk, key);
                    chunkMask != 0;
                    chunkMask &= chunkMask - 1) {
                int chunkIndex = firstChunk + Integer.numberOfTrailingZeros(chunkMask);
                long[] chunk = chunks[chunkIndex];
                for (int leaves = Keys.matchCovering(chunk, CHUNK_SIZE, key); leaves != 0; leaves &= leaves - 1) {
                    int offset = Integer.numberOfTrailingZeros(leaves) * FANOUT;
                    for (int lanes = Keys.matchCovering(chunk, offset, key); lanes != 0; lanes &= lanes - 1) {
                        result[count++] =
                                (char) (chunkIndex * CHUNK_SIZE + offset + Integer.numberOfTrailingZeros(lanes));
                        if (count == maxCount) {
                            return count;
                        }
                    }
                }
            }
        }
        return count;
    }

    /** Returns whether {@code count} of {@code cells} from {@code offset} rise, as those of a search do, and cover {@code key}. */
    boolean areCovering(char[] cells, int offset, int count, long key) {
        int previousCell = -1;
        for (int position = offset; position < offset + count; position++) {
            int cell = cells[position];
            if (cell <= previousCell || cell >= getCellCount() || !Keys.covers(getKey(cell), key)) {
                return false;
            }
            previousCell = cell;
        }
        return true;
    }

    /** Visits the cells whose keys differ from those of {@code other}, which has as many cells. */
    @SuppressWarnings("ReferenceEquality") // A shared chunk has no difference.
    void visitDifferences(FilterCells other, IntConsumer visitor) {
        for (int chunkIndex = 0; chunkIndex < chunks.length; chunkIndex++) {
            long[] chunk = chunks[chunkIndex];
            long[] otherChunk = other.chunks[chunkIndex];
            for (int offset = 0; chunk != otherChunk && offset < CHUNK_SIZE; offset++) {
                int equalCount = Arrays.mismatch(chunk, offset, CHUNK_SIZE, otherChunk, offset, CHUNK_SIZE);
                if (equalCount < 0) {
                    break;
                }
                offset += equalCount;
                visitor.accept(chunkIndex * CHUNK_SIZE + offset);
            }
        }
    }

    private static long computeMinimum(long[] keys, int offset) {
        long minimum = Keys.NONE;
        for (int lane = 0; lane < FANOUT; lane++) {
            minimum = Keys.selectBest(minimum, keys[offset + lane]);
        }
        return minimum;
    }

    private static long[] createEmptyKeys(int count) {
        long[] keys = new long[count];
        Arrays.fill(keys, Keys.NONE);
        return keys;
    }
}
