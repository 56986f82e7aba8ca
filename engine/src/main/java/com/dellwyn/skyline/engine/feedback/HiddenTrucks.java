package com.dellwyn.skyline.engine.feedback;

import com.dellwyn.skyline.engine.geometry.Area;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** The trucks that a partition hides from one zone, each with the cells of the filters that cover it. */
public final class HiddenTrucks {
    /** For each truck, its share of {@code cellsBySlot} at the mean load factor. */
    private static final int BYTES_PER_SLOT = 24;

    /** The value of {@code cellsBySlot} for a truck that is not hidden. */
    private static final long NO_CELLS = -1;

    private final Area area;

    /** As many cells as the depth of the filters, from the lowest 16 bits up. */
    private final Int2LongOpenHashMap cellsBySlot = new Int2LongOpenHashMap(0);

    private final CellIndex index = new CellIndex();
    private final char[] cells = new char[FilterSet.MAX_DEPTH];

    /** Whether {@code index} lacks some pairs, so that the next generation must build it again. */
    private boolean isIndexOutdated;

    private FilterSet filters = FilterSet.EMPTY;
    private DistanceScale scale;

    public HiddenTrucks(Area area) {
        this.area = area;
        scale = new DistanceScale(area, filters.getReference());
        cellsBySlot.defaultReturnValue(NO_CELLS);
    }

    public long getGeneration() {
        return filters.getGeneration();
    }

    /** Returns the scale of the current generation. */
    public DistanceScale getScale() {
        return scale;
    }

    /** Returns the heap usage, without the filters, which the partitions of a node share. */
    public long countBytes() {
        return (long) BYTES_PER_SLOT * cellsBySlot.size() + index.countBytes();
    }

    /**
     * Changes to the generation {@code next}, and fills the empty list {@code exposedSlots} with the hidden trucks that the caller must
     * then pass to {@link #tryHide}. Returns the share of the cells that changed.
     */
    public double replaceFilters(FilterSet next, IntArrayList exposedSlots) {
        FilterSet previous = filters;
        filters = next;
        if (next.getDepth() != previous.getDepth()
                || next.cells.getChunkCount() != previous.cells.getChunkCount()
                || !next.getReference().equals(previous.getReference())) {
            scale = new DistanceScale(area, next.getReference());
            exposedSlots.addAll(cellsBySlot.keySet());
            exposedSlots.unstableSort(null);
            cellsBySlot.clear();
            isIndexOutdated = true;
            return 1;
        }
        FilterSet.Changes changes = next.compareCells(previous);
        if (isIndexOutdated) {
            rebuildIndex();
        }
        index.collectSlots(changes, exposedSlots);
        exposedSlots.removeIf(slot -> !usesRetractedCell(cellsBySlot.get(slot), changes));
        return (double) changes.cellCount() / Math.max(1, next.cells.getCellCount());
    }

    /** Makes the truck in {@code slot} hidden if enough filters cover its {@code key} from {@link #getScale}, and otherwise not hidden. */
    public boolean tryHide(int slot, long key) {
        if (slot >= CellIndex.MAX_SLOT_COUNT) {
            return false;
        }
        int depth = filters.getDepth();
        long previousCells = cellsBySlot.get(slot);
        if (previousCells != NO_CELLS && filters.cells.areCovering(unpackCells(previousCells), 0, depth, key)) {
            return true;
        }
        if (filters.cells.findCovering(key, depth, cells) < depth) {
            if (previousCells != NO_CELLS) {
                cellsBySlot.remove(slot);
            }
            return false;
        }
        long packedCells = 0;
        for (int rank = 0; rank < depth; rank++) {
            packedCells |= (long) cells[rank] << (rank * Character.SIZE);
            if (!isIndexOutdated && (previousCells == NO_CELLS || !containsCell(previousCells, cells[rank]))) {
                isIndexOutdated = !index.tryAddPair(cells[rank], slot);
            }
        }
        cellsBySlot.put(slot, packedCells);
        return true;
    }

    /** Does nothing unless the truck in {@code slot} is hidden. */
    public void removeSlot(int slot) {
        cellsBySlot.remove(slot);
    }

    private void rebuildIndex() {
        isIndexOutdated = false;
        LongArrayList pairs = new LongArrayList(cellsBySlot.size() * filters.getDepth());
        Int2LongMaps.fastForEach(cellsBySlot, entry -> {
            for (int rank = 0; rank < filters.getDepth(); rank++) {
                pairs.add(CellIndex.packPair(getCell(entry.getLongValue(), rank), entry.getIntKey()));
            }
        });
        index.replacePairs(pairs.elements());
    }

    private boolean usesRetractedCell(long packedCells, FilterSet.Changes changes) {
        for (int rank = 0; packedCells != NO_CELLS && rank < filters.getDepth(); rank++) {
            if (changes.isRetracted(getCell(packedCells, rank))) {
                return true;
            }
        }
        return false;
    }

    private boolean containsCell(long packedCells, char cell) {
        boolean isFound = false;
        for (int rank = 0; rank < filters.getDepth(); rank++) {
            isFound |= getCell(packedCells, rank) == cell;
        }
        return isFound;
    }

    private char[] unpackCells(long packedCells) {
        for (int rank = 0; rank < cells.length; rank++) {
            cells[rank] = getCell(packedCells, rank);
        }
        return cells;
    }

    private static char getCell(long packedCells, int rank) {
        return (char) (packedCells >>> (rank * Character.SIZE));
    }
}
