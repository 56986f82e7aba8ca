package com.dellwyn.skyline.engine.certificate;

import static com.dellwyn.skyline.engine.certificate.TileBlock.ALL;
import static com.dellwyn.skyline.engine.certificate.TileBlock.WIDTH;

import it.unimi.dsi.fastutil.ints.IntArrays;
import org.jspecify.annotations.Nullable;

/**
 * Classifies one truck for the blocks on a path down a tree of tiles. A block tests only the rivals that its parent tile
 * left undecided, so a deep block costs few tests however long the list is. Mutable and reused.
 */
public final class TileDescent {
    private static final int PRUNED = -1;

    public final TileBlock tiles = new TileBlock();

    private Certificate certificate = new Certificate();

    /** A stack of ranges, one per level: indices in the certificate's list, and their verdicts for the level's block. */
    private int[] listIndices = new int[64];

    private int[] verdicts = new int[64];

    /** The top range. The start is PRUNED below a tile in which the truck is pruned. */
    private int start;

    private int end;
    private int reachedLanes;

    /** The verdicts of the overlapping rivals, which are the same for all tiles. In a crowd, those are most of a list. */
    private int baseVerdicts;

    /** Starts at a top block, with the first {@code rivalCount} rivals. A null certificate is pruned everywhere. */
    public void reset(@Nullable Certificate newCertificate, int rivalCount) {
        start = newCertificate == null ? PRUNED : 0;
        // A store of a reference costs a write barrier.
        if (newCertificate != null && !newCertificate.equals(certificate)) {
            certificate = newCertificate;
        }
        reserve(rivalCount);
        int keptCount = 0;
        for (int index = 0; index < rivalCount; index++) {
            listIndices[keptCount] = index;
            keptCount += certificate.isOverlapping(index) ? 0 : 1;
        }
        end = keptCount;
        baseVerdicts = keptCount == rivalCount ? TileBlock.ALL_CERTAIN : 0;
    }

    /** Loads {@link #tiles} and returns those that the truck may reach. If there are none, they may not be loaded. */
    public int projectTiles(float[] blocks, int offset) {
        reachedLanes = start == PRUNED ? 0 : tiles.project(certificate.frame, certificate.getReach(), blocks, offset);
        return reachedLanes;
    }

    /** Returns the verdicts of the projected block, of which those of {@code neededLanes} are valid. */
    public int classifyTiles(int neededLanes) {
        int combined = baseVerdicts | (~reachedLanes & ALL);
        for (int position = start; (neededLanes & ~combined) != 0 && position < end; position++) {
            verdicts[position] = certificate.decideRival(listIndices[position], tiles);
            combined = TileBlock.combineVerdicts(combined, verdicts[position]);
        }
        return combined;
    }

    /**
     * Moves to the children of a needed lane of the block whose result was {@code blockVerdicts}. Returns the argument
     * for {@link #leaveTile}.
     */
    public long enterTile(int blockVerdicts, int lane) {
        long parentRange = (long) start << 32 | end;
        if ((blockVerdicts & 1 << lane) != 0) {
            start = PRUNED;
            return parentRange;
        }
        reserve(2 * end - start);
        int childEnd = end;
        for (int position = start; position < end; position++) {
            listIndices[childEnd] = listIndices[position];
            childEnd += ~verdicts[position] >>> (WIDTH + lane) & 1;
        }
        start = end;
        end = childEnd;
        return parentRange;
    }

    public void leaveTile(long parentRange) {
        start = (int) (parentRange >> 32);
        end = (int) parentRange;
    }

    private void reserve(int size) {
        if (listIndices.length < size) {
            listIndices = IntArrays.grow(listIndices, size);
            verdicts = IntArrays.grow(verdicts, listIndices.length);
        }
    }
}
