package com.dellwyn.skyline.engine.index;

import com.dellwyn.skyline.engine.geometry.Ball;
import java.util.Arrays;

/**
 * The blocks of one {@link Level} that a breadth-first search has reached, each with a mask of its matching lanes. Each
 * test is one loop without branches over all blocks, so that their cache misses overlap. Mutable and reused.
 */
public final class Frontier {
    int[] blocks = new int[Level.WIDTH];
    int size;
    private int[] masks = new int[Level.WIDTH];
    private int[] spare = new int[Level.WIDTH];

    /** Starts at the top block. */
    void reset() {
        blocks[0] = 0;
        size = 1;
    }

    void keepNoWorse(Level level, long criteria) {
        for (int position = 0; position < size; position++) {
            masks[position] = level.matchNoWorse(blocks[position], criteria);
        }
        dropEmptyBlocks();
    }

    void keepNoBetter(Level level, long criteria) {
        for (int position = 0; position < size; position++) {
            masks[position] = level.matchNoBetter(blocks[position], criteria);
        }
        dropEmptyBlocks();
    }

    /** Narrows the masks to the summaries whose ball in {@code radiusField} meets {@code ball}. */
    void keepOverlappingSummaries(Level level, int radiusField, Ball ball) {
        for (int position = 0; position < size; position++) {
            masks[position] &= level.matchOverlap(blocks[position], radiusField, ball);
        }
    }

    /** Below the leaves, keeps the trucks whose ball in {@code radiusField} meets {@code ball}, or the others. */
    void keepOverlappingTrucks(Level leaves, int radiusField, Ball ball, boolean isInverted) {
        int inversion = isInverted ? 1 : 0;
        int keptCount = 0;
        for (int position = 0; position < size; position++) {
            masks[position] = leaves.countOverlap(blocks[position], radiusField, ball) ^ inversion;
        }
        for (int position = 0; position < size; position++) {
            blocks[keptCount] = blocks[position];
            keptCount += masks[position];
        }
        size = keptCount;
    }

    /** Replaces the blocks with their matching items, which are the blocks of the level below. */
    void descend() {
        dropEmptyBlocks();
        int itemCount = 0;
        for (int position = 0; position < size; position++) {
            if (itemCount + Level.WIDTH > spare.length) {
                spare = Arrays.copyOf(spare, 2 * spare.length);
            }
            int firstItem = blocks[position] * Level.WIDTH;
            for (int mask = masks[position]; mask != 0; mask &= mask - 1) {
                spare[itemCount++] = firstItem + Integer.numberOfTrailingZeros(mask);
            }
        }
        int[] items = spare;
        spare = blocks;
        blocks = items;
        size = itemCount;
        if (masks.length < size) {
            masks = new int[blocks.length];
        }
    }

    private void dropEmptyBlocks() {
        int keptCount = 0;
        for (int position = 0; position < size; position++) {
            int mask = masks[position];
            blocks[keptCount] = blocks[position];
            masks[keptCount] = mask;
            keptCount += (mask | -mask) >>> 31;
        }
        size = keptCount;
    }
}
