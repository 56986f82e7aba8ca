package com.dellwyn.skyline.engine.feedback;

import com.dellwyn.skyline.engine.geometry.Area;
import it.unimi.dsi.fastutil.chars.CharArrays;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;

/** The trucks that a partition hides from one zone, each with the cells of the filters that cover it. */
public final class HiddenTrucks {
    /** A generation that changes more than one cell in this many is worth testing against all shipped trucks. */
    private static final int LARGE_CHANGE_DIVISOR = 8;

    /** For each element of the capacity of {@code slots}, with its share of {@code indicesBySlot}. */
    private static final int BYTES_PER_SLOT = 18;

    private final Area area;
    private final BitSet isHidden = new BitSet();
    private final Int2IntOpenHashMap indicesBySlot = new Int2IntOpenHashMap();
    private final IntArrayList slots = new IntArrayList();
    private final char[] foundCells = new char[FilterSet.MAX_DEPTH];

    /** By index in {@code slots}, as many cells as the depth of the filters. */
    private char[] coveringCells = {};

    private FilterSet filters = FilterSet.EMPTY;
    private DistanceScale scale;

    public HiddenTrucks(Area area) {
        this.area = area;
        scale = new DistanceScale(area, filters.getReference());
    }

    public long getGeneration() {
        return filters.getGeneration();
    }

    /** Returns the heap usage, without the filters, which the partitions of a node share. */
    public long countBytes() {
        return isHidden.size() / Byte.SIZE
                + (long) BYTES_PER_SLOT * slots.elements().length
                + (long) Character.BYTES * coveringCells.length;
    }

    public boolean contains(int slot) {
        return isHidden.get(slot);
    }

    /**
     * Changes to the generation {@code next}, and adds to {@code exposedSlots} the hidden trucks that the caller must
     * then pass to {@link #tryHide}. Returns whether so much changed that many other trucks may be covered now.
     */
    public boolean replaceFilters(FilterSet next, IntArrayList exposedSlots) {
        FilterSet previous = filters;
        filters = next;
        int depth = next.getDepth();
        if (depth != previous.getDepth()
                || next.cells.getChunkCount() != previous.cells.getChunkCount()
                || !next.getReference().equals(previous.getReference())) {
            scale = new DistanceScale(area, next.getReference());
            // Cell 0 stands in for each filter, and tryHide takes no cell twice.
            coveringCells = new char[slots.size() * depth];
            exposedSlots.addAll(slots);
            return true;
        }
        FilterSet.Changes changes = next.compareCells(previous);
        long[] isRetracted = changes.isRetracted();
        char[] cells = coveringCells;
        for (int position = 0, end = slots.size() * depth; position < end; position++) {
            if ((isRetracted[cells[position] >>> 6] >>> cells[position] & 1) != 0) {
                exposedSlots.add(slots.getInt(position / depth));
            }
        }
        return changes.cellCount() > next.cells.getCellCount() / LARGE_CHANGE_DIVISOR;
    }

    /** Makes the candidate {@code truck} in {@code slot} hidden if enough filters cover it, and otherwise not hidden. */
    public boolean tryHide(int slot, byte[] truck) {
        if (filters.cells.getChunkCount() == 0) {
            removeSlot(slot);
            return false;
        }
        long key = scale.computeHidingKey(truck);
        int depth = filters.getDepth();
        int index = isHidden.get(slot) ? indicesBySlot.get(slot) : -1;
        if (index >= 0 && filters.cells.areCovering(coveringCells, index * depth, depth, key)) {
            return true;
        }
        if (filters.cells.findCovering(key, depth, foundCells) < depth) {
            removeSlot(slot);
            return false;
        }
        if (index < 0) {
            index = slots.size();
            slots.add(slot);
            isHidden.set(slot);
            indicesBySlot.put(slot, index);
            coveringCells = CharArrays.grow(coveringCells, slots.size() * depth);
        }
        System.arraycopy(foundCells, 0, coveringCells, index * depth, depth);
        return true;
    }

    /** Returns whether the truck in {@code slot} was hidden. */
    public boolean removeSlot(int slot) {
        if (!isHidden.get(slot)) {
            return false;
        }
        isHidden.clear(slot);
        int index = indicesBySlot.remove(slot);
        int lastSlot = slots.popInt();
        if (lastSlot != slot) {
            int depth = filters.getDepth();
            slots.set(index, lastSlot);
            indicesBySlot.put(lastSlot, index);
            System.arraycopy(coveringCells, slots.size() * depth, coveringCells, index * depth, depth);
        }
        return true;
    }
}
