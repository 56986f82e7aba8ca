package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.geometry.Point;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ProductBlock}s of one truck with a partial certificate. Between batches, each query group that admits the truck has
 * a lane, unless the certificate lists a witness for it.
 */
final class TruckProducts {
    private static final int FIXED_BYTES = 300;

    final int owner;
    final int part;
    final List<ProductBlock> blocks = new ArrayList<>(1);

    // What the next update must handle.

    /** The owners that have changed in a set of rivals or near a watched disc. They may be repeated. */
    final IntArrayList changedRivals = new IntArrayList(0);

    /** Whether the products are those of other fixes or criteria, or there are none yet. */
    boolean isOutdated = true;

    /** Whether arrivals may have been missed, so that no lane is complete. */
    boolean hasLostWatch;

    /** Whether the truck is among the dirty pairs. */
    boolean isPending;

    /** The heap usage that the {@link ProductTable} has counted. */
    long countedBytes;

    private final IdentityHashMap<QueryGroup, ProductBlock> blocksByGroup = new IdentityHashMap<>(ProductBlock.WIDTH);

    private int fixCount;

    TruckProducts(int owner, int part) {
        this.owner = owner;
        this.part = part;
    }

    long countBytes() {
        long byteCount = FIXED_BYTES;
        for (ProductBlock block : blocks) {
            byteCount += block.countBytes();
        }
        return byteCount;
    }

    /** Returns whether some block has at least {@code count} rivals. */
    boolean hasRivals(int count) {
        return blocks.stream().anyMatch(block -> block.rivalCount >= count);
    }

    @Nullable
    ProductBlock findBlock(QueryGroup group) {
        return blocksByGroup.get(group);
    }

    /** Returns the probability for {@code group} if that reaches its cutoff, and otherwise 0. */
    double getValue(QueryGroup group) {
        ProductBlock block = findBlock(group);
        return block == null ? 0 : block.numbers[ProductBlock.VALUE + block.findLane(group)];
    }

    /** Gives {@code group} a lane in the nearest block that has a free one, or else in a new block. */
    ProductBlock addLane(QueryGroup group) {
        Point pickup = group.disc.pickup();
        ProductBlock nearest = null;
        // The blocks of a rebuild fill one after another, so only the last has a free lane.
        for (int index = isOutdated ? Math.max(0, blocks.size() - 1) : 0; index < blocks.size(); index++) {
            ProductBlock block = blocks.get(index);
            if (block.usedLanes != ProductBlock.ALL_LANES
                    && (nearest == null || block.measureSquaredChord(pickup) < nearest.measureSquaredChord(pickup))) {
                nearest = block;
            }
        }
        if (nearest == null) {
            nearest = new ProductBlock(fixCount);
            blocks.add(nearest);
        }
        nearest.addLane(group);
        blocksByGroup.put(group, nearest);
        return nearest;
    }

    void removeLane(ProductBlock block, int lane) {
        blocksByGroup.remove(block.getGroup(lane));
        block.removeLane(lane);
    }

    /** Frees the lanes whose queries have all moved or closed. */
    void removeEmptyGroups() {
        for (ProductBlock block : blocks) {
            for (int rest = block.usedLanes; rest != 0; rest &= rest - 1) {
                int lane = Integer.numberOfTrailingZeros(rest);
                if (block.getGroup(lane).queries.isEmpty()) {
                    removeLane(block, lane);
                }
            }
        }
    }

    void clearBlocks(int newFixCount) {
        fixCount = newFixCount;
        blocks.clear();
        blocksByGroup.clear();
    }
}
