package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.geometry.Point;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ProductBlock}s of one truck with a partial certificate. Between batches, each query group that admits the truck has
 * a lane, unless the certificate lists a witness for it.
 */
final class TruckProducts {
    private static final int FIXED_BYTES = 300;
    private static final int SPARE_TRIAL_COUNT = 4;

    final int owner;
    final int part;
    final List<ProductBlock> blocks = new ArrayList<>(1);

    final List<SearchedRegion> regions = new ArrayList<>(0);

    /** The recent sum of the {@link SavingEstimates}. */
    int savings;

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

    /** By block, the coordinates of its first pickup. */
    private final IntArrayList anchors = new IntArrayList(0);

    /** The block that takes a pickup whose nearest block is full. */
    private int spareIndex;

    private int fixCount;

    TruckProducts(int owner, int part) {
        this.owner = owner;
        this.part = part;
    }

    /** Extrapolates from one block, because a move must not read them all. */
    long countBytes() {
        return FIXED_BYTES
                + (long) SearchedRegion.BYTE_COUNT * regions.size()
                + (blocks.isEmpty()
                        ? 0
                        : blocks.size() * blocks.get(blocks.size() / 2).countBytes(fixCount));
    }

    int getLaneCount() {
        return blocksByGroup.size();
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

    /** Visits the groups with a positive value, which include every query that stores a value for the truck. */
    void visitTrackingGroups(Consumer<QueryGroup> visitor) {
        for (ProductBlock block : blocks) {
            for (int rest = block.usedLanes; rest != 0; rest &= rest - 1) {
                int lane = Integer.numberOfTrailingZeros(rest);
                if (block.numbers[ProductBlock.VALUE + lane] > 0) {
                    visitor.accept(block.getGroup(lane));
                }
            }
        }
    }

    /** There must be a block. */
    private ProductBlock findNearestBlock(Point pickup) {
        int nearestIndex = 0;
        long nearestSquaredChord = Long.MAX_VALUE;
        for (int index = 0; index < blocks.size(); index++) {
            long squaredChord = pickup.computeSquaredChord(
                    anchors.getInt(3 * index), anchors.getInt(3 * index + 1), anchors.getInt(3 * index + 2));
            if (squaredChord < nearestSquaredChord) {
                nearestSquaredChord = squaredChord;
                nearestIndex = index;
            }
        }
        return blocks.get(nearestIndex);
    }

    /** Gives {@code group} a lane: in the nearest block if that has a free one, or else in another. */
    ProductBlock addLane(QueryGroup group) {
        Point pickup = group.disc.pickup();
        // The blocks of a rebuild fill one after another, so only the last has a free lane.
        ProductBlock block = blocks.isEmpty() ? null : isOutdated ? blocks.getLast() : selectBlock(pickup);
        if (block == null || block.isFull()) {
            block = new ProductBlock(fixCount);
            blocks.add(block);
            anchors.addAll(IntList.of(pickup.x(), pickup.y(), pickup.z()));
        }
        block.addLane(group);
        blocksByGroup.put(group, block);
        return block;
    }

    void removeLane(ProductBlock block, int lane) {
        blocksByGroup.remove(block.getGroup(lane));
        block.removeLane(lane);
    }

    void removeEmptyBlock(int index) {
        blocks.remove(index);
        anchors.removeElements(3 * index, 3 * index + 3);
        spareIndex = 0;
    }

    void clearBlocks(int newFixCount) {
        fixCount = newFixCount;
        blocks.clear();
        anchors.clear();
        spareIndex = 0;
        blocksByGroup.clear();
    }

    /** Returns a block that is full only if a new one is due. After a short move, the nearest has the lane that the query has left. */
    private ProductBlock selectBlock(Point pickup) {
        ProductBlock nearest = findNearestBlock(pickup);
        if (tryFreeLane(nearest)) {
            return nearest;
        }
        // Each block gets its turn, so the lanes of queries that have left cannot pile up.
        for (int count = 0; count < SPARE_TRIAL_COUNT && !tryFreeLane(blocks.get(spareIndex)); count++) {
            spareIndex = (spareIndex + 1) % blocks.size();
        }
        return blocks.get(spareIndex);
    }

    /** Frees the lanes whose queries have all moved or closed, and returns whether the block has a free lane. */
    private boolean tryFreeLane(ProductBlock block) {
        for (int rest = block.usedLanes; rest != 0; rest &= rest - 1) {
            int lane = Integer.numberOfTrailingZeros(rest);
            if (block.getGroup(lane).isEmpty()) {
                removeLane(block, lane);
            }
        }
        return !block.isFull();
    }
}
