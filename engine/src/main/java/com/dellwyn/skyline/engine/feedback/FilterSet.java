package com.dellwyn.skyline.engine.feedback;

import com.dellwyn.skyline.engine.geometry.Direction;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * One generation of the filters that a zone feeds back to all partitions. A partition hides a truck that {@code depth}
 * of them cover. Immutable, so the partitions of a node share one.
 *
 * <p>Little-endian encoding of a difference: the generation (8 bytes), the base generation (8) or 0 for a whole set, the
 * depth (1), whether the set is awaited (1), the number of chunks (2), the reference (3 times 8), then each changed cell (2) and its key (8).
 */
public final class FilterSet {
    public static final int MAX_DEPTH = 4;

    /** Generation 0, which hides nothing. */
    public static final FilterSet EMPTY = new FilterSet(0, 1, false, new Direction(1, 0, 0), new FilterCells(0));

    private static final int HEADER_BYTES = 2 * Long.BYTES + 2 + Character.BYTES + 3 * Double.BYTES;
    private static final int CELL_BYTES = Character.BYTES + Long.BYTES;

    /** How the cells differ from those of an earlier generation: how many changed, and those that got weaker as a list and as bits. */
    @SuppressWarnings("ArrayRecordComponent") // Changes are never compared or modified.
    record Changes(long baseGeneration, int cellCount, int[] retractedCells, long[] retractedBits) {
        boolean isRetracted(char cell) {
            return (retractedBits[cell / Long.SIZE] >>> cell & 1) != 0;
        }
    }

    final FilterCells cells;

    private final long generation;
    private final int depth;
    private final boolean isAwaited;
    private final Direction reference;

    /** The last result of {@link #compareCells}. Its fields are final, so threads may race on it. */
    private @Nullable Changes lastChanges;

    /** {@code cells} must not change afterwards. */
    FilterSet(long generation, int depth, boolean isAwaited, Direction reference, FilterCells cells) {
        this.isAwaited = isAwaited;
        this.generation = generation;
        this.depth = depth;
        this.reference = reference;
        this.cells = cells;
    }

    public long getGeneration() {
        return generation;
    }

    /** Returns whether the zone holds its cut until the partitions have applied this generation. */
    public boolean isAwaited() {
        return isAwaited;
    }

    int getDepth() {
        return depth;
    }

    Direction getReference() {
        return reference;
    }

    /** Compares this set with an earlier one of the same zone that has as many cells. */
    Changes compareCells(FilterSet base) {
        Changes changes = lastChanges;
        if (changes == null || changes.baseGeneration() != base.generation) {
            IntArrayList changedCells = new IntArrayList();
            cells.visitDifferences(base.cells, changedCells::add);
            int[] retractedCells = changedCells
                    .intStream()
                    .filter(cell -> !Keys.covers(cells.getKey(cell), base.cells.getKey(cell)))
                    .toArray();
            long[] retractedBits = new long[cells.getCellCount() / Long.SIZE];
            for (int cell : retractedCells) {
                retractedBits[cell / Long.SIZE] |= 1L << cell;
            }
            changes = new Changes(base.generation, changedCells.size(), retractedCells, retractedBits);
            lastChanges = changes;
        }
        return changes;
    }

    /** Returns what turns {@code base}, which is {@link #EMPTY} or an earlier set of the same zone, into this set. */
    public byte[] encodeDifference(FilterSet base) {
        boolean isWhole = base.generation == 0 || base.cells.getChunkCount() != cells.getChunkCount();
        IntArrayList changedCells = new IntArrayList();
        cells.visitDifferences(isWhole ? new FilterCells(cells.getChunkCount()) : base.cells, changedCells::add);
        ByteBuffer output = ByteBuffer.allocate(HEADER_BYTES + changedCells.size() * CELL_BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putLong(generation)
                .putLong(isWhole ? 0 : base.generation)
                .put((byte) depth)
                .put((byte) (isAwaited ? 1 : 0))
                .putChar((char) cells.getChunkCount())
                .putDouble(reference.x())
                .putDouble(reference.y())
                .putDouble(reference.z());
        changedCells.forEach(cell -> output.putChar((char) cell).putLong(cells.getKey(cell)));
        return output.array();
    }

    /** Returns the set after {@code difference}. Throws IllegalArgumentException if that is not for this set. */
    public FilterSet applyDifference(byte[] difference) {
        require(
                difference.length >= HEADER_BYTES && (difference.length - HEADER_BYTES) % CELL_BYTES == 0,
                "length",
                difference.length);
        ByteBuffer input = ByteBuffer.wrap(difference).order(ByteOrder.LITTLE_ENDIAN);
        long newGeneration = input.getLong();
        long baseGeneration = input.getLong();
        int newDepth = input.get();
        boolean isNewAwaited = input.get() != 0;
        int chunkCount = input.getChar();
        Direction newReference = new Direction(input.getDouble(), input.getDouble(), input.getDouble());
        require(newGeneration >= generation, "generation", newGeneration);
        require(baseGeneration == 0 || baseGeneration == generation, "base generation", baseGeneration);
        require(newDepth >= 1 && newDepth <= MAX_DEPTH, "depth", newDepth);
        require(
                baseGeneration == 0 ? chunkCount <= FilterCells.MAX_CHUNK_COUNT : chunkCount == cells.getChunkCount(),
                "chunk count",
                chunkCount);
        FilterCells newCells = baseGeneration == 0 ? new FilterCells(chunkCount) : new FilterCells(cells);
        while (input.hasRemaining()) {
            int cell = input.getChar();
            long key = input.getLong();
            require(cell < newCells.getCellCount(), "cell", cell);
            require(Keys.isValid(key), "key", key);
            newCells.setKey(cell, key);
        }
        return new FilterSet(newGeneration, newDepth, isNewAwaited, newReference, newCells);
    }

    private void require(boolean isValid, String field, long value) {
        if (!isValid) {
            throw new IllegalArgumentException("a difference for the filters of generation %d has the invalid %s %d"
                    .formatted(generation, field, value));
        }
    }
}
