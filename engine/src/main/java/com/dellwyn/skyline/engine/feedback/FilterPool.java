package com.dellwyn.skyline.engine.feedback;

import it.unimi.dsi.fastutil.chars.CharArrays;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The live filters of a zone. Each is the key of one candidate, its <em>supporter</em>, with some slack in distance. A
 * candidate has a filter while fewer than {@code depth} others cover it, so the filters hide all that the candidates could.
 *
 * <p>Invariant after {@link #reviewSlots}: each filter's supporter still supports it. Exactness needs nothing else, so a
 * candidate that gains or loses cover is reviewed only at its next change or by a sweep.
 */
final class FilterPool {
    /** A support key is this much weaker than its candidate, so that most small moves need no review. */
    private static final int KEY_SLACK_LEVEL_COUNT = 96;

    /** With that, a supporter may drive 3 km at an excess of 10 km, and 27 km at 1,000 km, before its filter is replaced. */
    private static final int SLACK_LEVEL_COUNT = 2 * KEY_SLACK_LEVEL_COUNT;

    private static final int CHANGES_PER_SWEPT_SLOT = 2;

    private record Filter(int cell, long firstGeneration) {}

    private final Retractions retractions;
    private final Int2ObjectOpenHashMap<Filter> filtersBySlot = new Int2ObjectOpenHashMap<>();
    private final BitSet hasFilter = new BitSet();
    private final BitSet isQueued = new BitSet();
    private final IntArrayList queuedSlots = new IntArrayList();
    private final char[] foundCells = new char[FilterSet.MAX_DEPTH + 1];

    /** By slot, a filter that its candidate supports, nearly the strongest, or {@link Keys#NONE}. */
    private final LongArrayList supportKeys = new LongArrayList();

    /** By slot without a filter, the cells that covered it at its last review. Testing them first saves most searches. */
    private char[] coveringCells = {};

    private CellAllocator allocator = new CellAllocator(new long[0]);
    private FilterCells cells = new FilterCells(allocator.getChunkCount());
    private long publishedGeneration;
    private boolean hasChanges;
    private int sweepSlot;

    FilterPool(Retractions retractions) {
        this.retractions = retractions;
    }

    int getFilterCount() {
        return filtersBySlot.size();
    }

    FilterCells getCells() {
        return cells;
    }

    /** Sets the key of the candidate in {@code slot}, or {@link Keys#NONE} if it has none. */
    void setSupportKey(int slot, long key) {
        while (supportKeys.size() <= slot) {
            supportKeys.add(Keys.NONE);
        }
        long previousKey = supportKeys.getLong(slot);
        if (previousKey != Keys.NONE && fitsFilter(key, previousKey, 2 * KEY_SLACK_LEVEL_COUNT)) {
            return;
        }
        coveringCells = CharArrays.grow(coveringCells, supportKeys.size() * FilterSet.MAX_DEPTH);
        supportKeys.set(slot, Keys.addLevels(key, KEY_SLACK_LEVEL_COUNT));
        queueSlot(slot);
    }

    /** Queues the candidates whose filters would satisfy {@code condition} for the next review. */
    void queueSlots(LongPredicate condition) {
        for (int slot = 0; slot < supportKeys.size(); slot++) {
            long key = supportKeys.getLong(slot);
            if (key != Keys.NONE && condition.test(Keys.addLevels(key, SLACK_LEVEL_COUNT))) {
                queueSlot(slot);
            }
        }
    }

    /** Issues and retracts the filters of the queued candidates. A {@code depth} of 0 issues none. */
    void reviewSlots(int depth) {
        for (int count = Math.ceilDiv(queuedSlots.size(), CHANGES_PER_SWEPT_SLOT); count > 0; count--) {
            sweepSlot = (sweepSlot + 1) % supportKeys.size();
            queueSlot(sweepSlot);
        }
        long[] keys = new long[queuedSlots.size()];
        long[] slots = new long[keys.length];
        int searchCount = 0;
        for (int position = 0; position < keys.length; position++) {
            int slot = queuedSlots.getInt(position);
            long key = supportKeys.getLong(slot);
            isQueued.clear(slot);
            if (hasFilter.get(slot) && !fitsFilter(key, getFilterKey(slot), 3 * SLACK_LEVEL_COUNT)) {
                retractFilter(slot);
            }
            if (key != Keys.NONE
                    && (hasFilter.get(slot)
                            || !cells.areCovering(
                                    coveringCells,
                                    slot * FilterSet.MAX_DEPTH,
                                    depth,
                                    Keys.addLevels(key, SLACK_LEVEL_COUNT)))) {
                keys[searchCount] = key;
                slots[searchCount++] = slot;
            }
        }
        queuedSlots.clear();
        queuedSlots.trim(1 << 12);
        // In this order, no filter is issued before one that covers it.
        LongArrays.radixSort(keys, slots, 0, searchCount);
        for (int position = 0; position < searchCount; position++) {
            reviewSlot((int) slots[position], keys[position], depth);
        }
        if (allocator.isDegraded(getFilterCount())) {
            reallocateCells();
        }
    }

    /** Retracts all filters at once. */
    void clearFilters() {
        if (publishedGeneration > 0) {
            retractions.retractGenerations(publishedGeneration);
        }
        filtersBySlot.clear();
        queueSlots(_ -> true);
        hasFilter.clear();
        reallocateCells();
    }

    /** Returns the cells of the next generation, or null if nothing changed and {@code isForced} is false. */
    @Nullable
    FilterCells publishCells(boolean isForced) {
        if (!hasChanges && !isForced) {
            return null;
        }
        FilterCells published = cells;
        cells = new FilterCells(published);
        hasChanges = false;
        publishedGeneration++;
        return published;
    }

    long getPublishedGeneration() {
        return publishedGeneration;
    }

    private void queueSlot(int slot) {
        if (!isQueued.get(slot)) {
            isQueued.set(slot);
            queuedSlots.add(slot);
        }
    }

    /** Returns whether {@code supportKey} supports {@code filterKey}, and is at most {@code levelCount} levels stronger. */
    private static boolean fitsFilter(long supportKey, long filterKey, int levelCount) {
        return Keys.covers(supportKey, filterKey) && Keys.covers(filterKey, Keys.addLevels(supportKey, levelCount));
    }

    private void reviewSlot(int slot, long supportKey, int depth) {
        if (hasFilter.get(slot)) {
            // The filter covers itself.
            if (cells.findCovering(getFilterKey(slot), depth + 1, foundCells) > depth) {
                retractFilter(slot);
            }
            return;
        }
        long key = Keys.addLevels(supportKey, SLACK_LEVEL_COUNT);
        if (depth > 0 && cells.findCovering(key, depth, foundCells) == depth) {
            System.arraycopy(foundCells, 0, coveringCells, slot * FilterSet.MAX_DEPTH, depth);
        } else if (depth > 0 && getFilterCount() < CellAllocator.MAX_FILTER_COUNT) {
            if (allocator.isFull(getFilterCount())) {
                reallocateCells();
            }
            hasFilter.set(slot);
            placeFilter(slot, key, publishedGeneration + 1);
        }
    }

    private long getFilterKey(int slot) {
        return cells.getKey(filtersBySlot.get(slot).cell());
    }

    private void placeFilter(int slot, long key, long firstGeneration) {
        Filter filter = new Filter(allocator.allocateCell(key), firstGeneration);
        filtersBySlot.put(slot, filter);
        cells.setKey(filter.cell(), key);
        hasChanges = true;
    }

    private void retractFilter(int slot) {
        Filter filter = filtersBySlot.remove(slot);
        retractions.addRetraction(cells.getKey(filter.cell()), filter.firstGeneration(), publishedGeneration);
        hasFilter.clear(slot);
        cells.setKey(filter.cell(), Keys.NONE);
        allocator.freeCell(filter.cell());
        hasChanges = true;
    }

    private void reallocateCells() {
        int[] slots = hasFilter.stream().toArray();
        long[] keys = Arrays.stream(slots).mapToLong(this::getFilterKey).toArray();
        allocator = new CellAllocator(keys.clone());
        cells = new FilterCells(allocator.getChunkCount());
        for (int index = 0; index < slots.length; index++) {
            placeFilter(
                    slots[index], keys[index], filtersBySlot.get(slots[index]).firstGeneration());
        }
        hasChanges = true;
    }
}
