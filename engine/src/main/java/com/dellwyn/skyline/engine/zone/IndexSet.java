package com.dellwyn.skyline.engine.zone;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** A set of few large indices that is cleared often. {@link java.util.BitSet} would scan its words whenever its highest bit is cleared. */
final class IndexSet {
    private final IntArrayList usedWords = new IntArrayList();
    private long[] words = {};

    boolean contains(int index) {
        return index >>> 6 < words.length && (words[index >>> 6] & 1L << index) != 0;
    }

    /** Returns false if the set has {@code index} already. */
    boolean add(int index) {
        if (contains(index)) {
            return false;
        }
        words = LongArrays.grow(words, (index >>> 6) + 1);
        words[index >>> 6] |= 1L << index;
        usedWords.add(index >>> 6);
        return true;
    }

    boolean isEmpty() {
        return usedWords.isEmpty();
    }

    void clear() {
        for (int position = 0; position < usedWords.size(); position++) {
            words[usedWords.getInt(position)] = 0;
        }
        usedWords.clear();
    }
}
