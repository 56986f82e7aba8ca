package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.model.Criteria;
import java.util.Arrays;

/**
 * A bitmap index of the rows of a {@link QueryFrontier}. Each column is divided at its quantiles, and level {@code n} of a column
 * has a bit for each row in its lowest {@code n} buckets. So four words give a superset of the rows among 64 that dominate a
 * point, or that it dominates. See journal/query-filters.md.
 */
final class FrontierIndex {
    private static final int NEAR_CHORD = Criteria.COUNT;
    private static final int FAR_CHORD = NEAR_CHORD + 1;
    private static final int COLUMN_COUNT = FAR_CHORD + 1;
    private static final int BUCKET_COUNT = 32;
    private static final int LEVEL_COUNT = BUCKET_COUNT + 1;
    private static final int MAX_SAMPLE_SIZE = 4 * BUCKET_COUNT;

    static final int BYTES_PER_ROW = Math.ceilDiv(COLUMN_COUNT * LEVEL_COUNT, Byte.SIZE);

    private final QueryFrontier frontier;
    private final int wordCount;

    /** By column and bucket, the greatest value of the bucket. The last bucket has no limit. */
    private final long[] limits = new long[COLUMN_COUNT * BUCKET_COUNT];

    /** By column, level and word. */
    private final long[] bitmaps;

    // The offsets of the selected bitmaps.
    private int firstOffset;
    private int secondOffset;
    private int thirdOffset;
    private int chordOffset;

    /** Indexes the rows of {@code frontier}, which has some. It can take rows up to the frontier's present capacity. */
    FrontierIndex(QueryFrontier frontier) {
        this.frontier = frontier;
        wordCount = Math.ceilDiv(frontier.slots.length, Long.SIZE);
        bitmaps = new long[COLUMN_COUNT * LEVEL_COUNT * wordCount];
        long[] sample = new long[Math.min(frontier.size, MAX_SAMPLE_SIZE)];
        for (int column = 0; column < COLUMN_COUNT; column++) {
            for (int index = 0; index < sample.length; index++) {
                sample[index] = getValue(column, (int) ((long) index * frontier.size / sample.length));
            }
            Arrays.sort(sample);
            for (int bucket = 0; bucket < BUCKET_COUNT - 1; bucket++) {
                limits[column * BUCKET_COUNT + bucket] = sample[(bucket + 1) * sample.length / BUCKET_COUNT];
            }
            for (int row = 0; row < frontier.size; row++) {
                bitmaps[findOffset(column, getValue(column, row)) + wordCount + row / Long.SIZE] |= 1L << row;
            }
            for (int offset = getOffset(column, 1); offset < getOffset(column, LEVEL_COUNT); offset++) {
                bitmaps[offset] |= bitmaps[offset - wordCount];
            }
        }
    }

    /** Adds {@code row} or removes it, by its present values in the frontier. */
    void toggleRow(int row) {
        for (int column = 0; column < COLUMN_COUNT; column++) {
            int endOffset = getOffset(column, LEVEL_COUNT);
            int offset = findOffset(column, getValue(column, row)) + wordCount + row / Long.SIZE;
            for (; offset < endOffset; offset += wordCount) {
                bitmaps[offset] ^= 1L << row;
            }
        }
    }

    /** Sets the point for {@link #findBetterRows}, whose rows are no worse than {@code criteria} and have a fix within {@code chord}. */
    void selectBetterRows(long criteria, long chord) {
        selectLevels(criteria, NEAR_CHORD, chord, wordCount);
    }

    /** Sets the point for {@link #findWorseRows}, whose rows are no better than {@code criteria} and have a fix from {@code chord} on. */
    void selectWorseRows(long criteria, long chord) {
        selectLevels(criteria, FAR_CHORD, chord, 0);
    }

    /** Returns a superset of the selected rows from {@code 64 * word} on, as bits. */
    long findBetterRows(int word) {
        return bitmaps[firstOffset + word]
                & bitmaps[secondOffset + word]
                & bitmaps[thirdOffset + word]
                & bitmaps[chordOffset + word];
    }

    /** Returns a superset of the selected rows from {@code 64 * word} on, as bits. It includes the rows that do not exist. */
    long findWorseRows(int word) {
        return ~(bitmaps[firstOffset + word]
                | bitmaps[secondOffset + word]
                | bitmaps[thirdOffset + word]
                | bitmaps[chordOffset + word]);
    }

    private void selectLevels(long criteria, int chordColumn, long chord, int extraOffset) {
        firstOffset = findOffset(0, Criteria.getCost(criteria, 0)) + extraOffset;
        secondOffset = findOffset(1, Criteria.getCost(criteria, 1)) + extraOffset;
        thirdOffset = findOffset(2, Criteria.getCost(criteria, 2)) + extraOffset;
        chordOffset = findOffset(chordColumn, chord) + extraOffset;
    }

    /** Returns the offset of the level that has the buckets below that of {@code value}. */
    private int findOffset(int column, long value) {
        int bucket = 0;
        for (int step = BUCKET_COUNT / 2; step > 0; step /= 2) {
            // No value is negative, so the difference cannot overflow.
            bucket += step & (int) ((limits[column * BUCKET_COUNT + bucket + step - 1] - value) >> (Long.SIZE - 1));
        }
        return getOffset(column, bucket);
    }

    private int getOffset(int column, int level) {
        return (column * LEVEL_COUNT + level) * wordCount;
    }

    private long getValue(int column, int row) {
        return switch (column) {
            case NEAR_CHORD -> frontier.nearChords[row];
            case FAR_CHORD -> frontier.farChords[row];
            default -> Criteria.getCost(frontier.criteria[row], column);
        };
    }
}
