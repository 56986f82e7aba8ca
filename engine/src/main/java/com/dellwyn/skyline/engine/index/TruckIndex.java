package com.dellwyn.skyline.engine.index;

import static com.dellwyn.skyline.engine.index.Level.CLOUD;
import static com.dellwyn.skyline.engine.index.Level.INFLUENCE;
import static com.dellwyn.skyline.engine.index.Level.WIDTH;
import static com.dellwyn.skyline.engine.index.Level.X;
import static com.dellwyn.skyline.engine.index.Level.Y;
import static com.dellwyn.skyline.engine.index.Level.Z;

import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A 32-ary tree over the static criteria and the position of trucks, which are named by slot. It has a fixed capacity,
 * and its owner replaces it when it is degraded. Each truck has two radii: that of its cloud, and its influence, within
 * which other trucks can matter to it. Searches with different frontiers may run concurrently while nothing changes.
 */
public final class TruckIndex {
    private static final int TRUCKS_PER_LEAF = 24;
    private static final float ROUNDING_FACTOR = 1.00001f;

    /** Receives the trucks that a search finds. */
    public interface Visitor {
        /** Returns whether the search should go on. */
        boolean visitDominator(int slot, long criteria, float x, float y, float z, float radius);
    }

    private final Level[] levels;
    private final Level leaves;
    private final Router router;
    private final int capacity;

    /** By slot, one more than its item in the leaves, or 0. */
    private int[] items;

    private int truckCount;
    private int misplacedCount;
    private int changeCountSinceRefit;

    /** Indexes the non-null {@code trucks}, with the influence that they have in {@code predecessor}. */
    public TruckIndex(byte[] @Nullable [] trucks, int truckCount, @Nullable TruckIndex predecessor) {
        int leafCount = truckCount / TRUCKS_PER_LEAF + 1;
        List<Level> newLevels = new ArrayList<>(List.of(new Level(leafCount, true)));
        for (int blockCount = leafCount; blockCount > 1; ) {
            blockCount = Math.ceilDiv(blockCount, WIDTH);
            newLevels.add(new Level(blockCount, false));
        }
        levels = newLevels.toArray(Level[]::new);
        leaves = levels[0];
        capacity = leafCount * WIDTH;
        items = new int[trucks.length];
        router = new Router(leafCount);
        router.build(trucks, truckCount, (slot, leaf) -> items[slot] = occupyItem(slot, leaf) + 1);
        for (int slot = 0; slot < trucks.length; slot++) {
            byte[] truck = trucks[slot];
            if (truck != null) {
                int item = items[slot] - 1;
                writeTruck(item, TruckRecord.getCriteria(truck), Candidate.getBall(truck));
                if (predecessor != null && predecessor.containsSlot(slot)) {
                    int previousItem = predecessor.items[slot] - 1;
                    leaves.set(item, INFLUENCE, predecessor.leaves.get(previousItem, INFLUENCE));
                }
            }
        }
        refitSummaries();
    }

    /** Returns whether {@code changeCount} calls of {@link #put} would leave this index too full or too loose. */
    public boolean isDegradedBy(int changeCount, int newTruckCount) {
        return 4 * changeCount > truckCount + 2 * WIDTH
                || Math.max(truckCount, newTruckCount) + changeCount / 2 > capacity * 15L / 16
                || truckCount + changeCount > capacity
                || 16 * misplacedCount > truckCount + WIDTH
                || 4 * newTruckCount + WIDTH < capacity;
    }

    /** Inserts, replaces or, if {@code truck} is null, removes a truck. Its influence restarts at 0. */
    public void put(int slot, byte @Nullable [] truck) {
        int previousLeaf = -1;
        if (containsSlot(slot)) {
            int item = items[slot] - 1;
            previousLeaf = item / WIDTH;
            leaves.occupied[previousLeaf] &= ~(1 << item);
            items[slot] = 0;
            truckCount--;
        }
        if (truck != null) {
            long criteria = TruckRecord.getCriteria(truck);
            Ball ball = Candidate.getBall(truck);
            int idealLeaf = router.findLeaf(slot, criteria, ball);
            int leaf = findFreeLeaf(idealLeaf);
            misplacedCount += (leaf ^ idealLeaf) > 1 && leaf != previousLeaf ? 1 : 0;
            int item = occupyItem(slot, leaf);
            items = slot < items.length ? items : Arrays.copyOf(items, slot + slot / 2 + 1);
            items[slot] = item + 1;
            writeTruck(item, criteria, ball);
            widenAncestors(item);
        }
        if (++changeCountSinceRefit > truckCount / 16 + WIDTH) {
            refitSummaries();
        }
    }

    /** Sorts {@code slots} so that neighbours have similar searches, which then find their blocks in the cache. */
    public void sortByLocality(IntArrayList slots) {
        long[] keys = new long[slots.size()];
        for (int position = 0; position < keys.length; position++) {
            int slot = slots.getInt(position);
            keys[position] = (long) (slot < items.length ? items[slot] : 0) << 32 | slot;
        }
        Arrays.sort(keys);
        for (int position = 0; position < keys.length; position++) {
            slots.set(position, (int) keys[position]);
        }
    }

    /** Adds all slots, in an order in which neighbours have similar searches. */
    public void collectAll(IntArrayList result) {
        for (int item = 0; item < capacity; item++) {
            if ((leaves.occupied[item / WIDTH] & 1 << item) != 0) {
                result.add(getSlot(item));
            }
        }
    }

    public void setInfluence(int slot, float influence) {
        int item = items[slot] - 1;
        boolean grows = influence > leaves.get(item, INFLUENCE);
        leaves.set(item, INFLUENCE, influence);
        if (grows) {
            widenAncestors(item);
        }
    }

    /**
     * Visits the trucks no worse than {@code criteria} whose clouds meet {@code ball}, but not those that a search with
     * the smaller {@code skippedRadius} visits. A negative {@code skippedRadius} skips none.
     */
    public void searchDominators(Frontier frontier, long criteria, Ball ball, float skippedRadius, Visitor visitor) {
        descend(frontier, criteria, true, CLOUD, ball);
        if (skippedRadius >= 0) {
            frontier.keepOverlappingTrucks(leaves, CLOUD, ball.withRadius(skippedRadius), true);
        }
        visitFrontier(frontier, visitor);
    }

    /** Visits those of {@code slots} that hold a truck no worse than {@code criteria}. */
    public void visitDominatorsAmong(Frontier frontier, IntArrayList slots, long criteria, Visitor visitor) {
        frontier.size = 0;
        for (int position = 0; position < Math.min(slots.size(), WIDTH); position++) {
            int item = items[slots.getInt(position)] - 1;
            if (item >= 0 && Criteria.isNoWorse(leaves.best[item], criteria)) {
                frontier.blocks[frontier.size++] = item;
            }
        }
        visitFrontier(frontier, visitor);
    }

    private void visitFrontier(Frontier frontier, Visitor visitor) {
        for (int position = 0; position < frontier.size; position++) {
            int item = frontier.blocks[position];
            if (!visitor.visitDominator(
                    getSlot(item),
                    leaves.best[item],
                    leaves.get(item, X),
                    leaves.get(item, Y),
                    leaves.get(item, Z),
                    leaves.get(item, CLOUD))) {
                return;
            }
        }
    }

    /** Adds the slots of the trucks no better than {@code criteria} whose influence meets {@code ball}. */
    public void collectInfluenced(Frontier frontier, long criteria, Ball ball, IntArrayList result) {
        descend(frontier, criteria, false, INFLUENCE, ball);
        for (int position = 0; position < frontier.size; position++) {
            result.add(getSlot(frontier.blocks[position]));
        }
    }

    /** Leaves in the frontier the trucks on one side of {@code criteria} whose ball in the field meets {@code ball}. */
    private void descend(Frontier frontier, long criteria, boolean findsDominators, int radiusField, Ball ball) {
        frontier.reset();
        for (int depth = levels.length - 1; depth >= 0; depth--) {
            if (findsDominators) {
                frontier.keepNoWorse(levels[depth], criteria);
            } else {
                frontier.keepNoBetter(levels[depth], criteria);
            }
            if (depth > 0) {
                frontier.keepOverlappingSummaries(levels[depth], radiusField, ball);
            }
            frontier.descend();
        }
        frontier.keepOverlappingTrucks(leaves, radiusField, ball, false);
    }

    private int getSlot(int item) {
        return (int) leaves.get(item, Level.SLOT);
    }

    private boolean containsSlot(int slot) {
        return slot < items.length && items[slot] != 0;
    }

    /** Returns the leaf with a free lane that shares the smallest subtree with {@code idealLeaf}. */
    private int findFreeLeaf(int idealLeaf) {
        for (int distance = 0; ; distance++) {
            int leaf = idealLeaf ^ distance;
            if (leaf < leaves.occupied.length && leaves.occupied[leaf] != -1) {
                return leaf;
            }
        }
    }

    private int occupyItem(int slot, int leaf) {
        int item = leaf * WIDTH + Integer.numberOfTrailingZeros(~leaves.occupied[leaf]);
        leaves.occupied[leaf] |= 1 << item;
        leaves.set(item, Level.SLOT, (float) slot);
        truckCount++;
        return item;
    }

    private void writeTruck(int item, long criteria, Ball ball) {
        resetItem(leaves, item, criteria, ball.x(), ball.y(), ball.z());
        leaves.set(item, CLOUD, ball.radius());
    }

    private static void resetItem(Level level, int item, long criteria, float x, float y, float z) {
        level.best[item] = criteria;
        level.worst[item] = criteria;
        level.set(item, X, x);
        level.set(item, Y, y);
        level.set(item, Z, z);
        level.set(item, CLOUD, 0);
        level.set(item, INFLUENCE, 0);
    }

    private void widenAncestors(int leafItem) {
        for (int depth = 1, child = leafItem; depth < levels.length; depth++, child /= WIDTH) {
            widenParent(levels[depth - 1], child, levels[depth]);
        }
    }

    private static void widenParent(Level children, int child, Level parents) {
        int parent = child / WIDTH;
        float x = children.get(child, X);
        float y = children.get(child, Y);
        float z = children.get(child, Z);
        if ((parents.occupied[parent / WIDTH] & 1 << parent) == 0) {
            parents.occupied[parent / WIDTH] |= 1 << parent;
            resetItem(parents, parent, children.best[child], x, y, z);
        }
        parents.best[parent] = Criteria.selectBest(parents.best[parent], children.best[child]);
        parents.worst[parent] = Criteria.selectWorst(parents.worst[parent], children.worst[child]);
        float chord = parents.computeChord(parent, x, y, z);
        for (int field = CLOUD; field <= INFLUENCE; field++) {
            float radius = (chord + children.get(child, field)) * ROUNDING_FACTOR;
            if (radius > parents.get(parent, field)) {
                parents.set(parent, field, radius);
            }
        }
    }

    /** Shrinks the summaries, which changes only widen. */
    private void refitSummaries() {
        changeCountSinceRefit = 0;
        for (int depth = 1; depth < levels.length; depth++) {
            Level children = levels[depth - 1];
            Arrays.fill(levels[depth].occupied, 0);
            for (int block = 0; block < children.occupied.length; block++) {
                if (children.occupied[block] != 0) {
                    refitSummary(children, block, levels[depth]);
                }
            }
        }
    }

    private static void refitSummary(Level children, int block, Level parents) {
        int mask = children.occupied[block];
        parents.occupied[block / WIDTH] |= 1 << block;
        resetItem(
                parents,
                block,
                children.best[block * WIDTH + Integer.numberOfTrailingZeros(mask)],
                findMidrange(children, block, X),
                findMidrange(children, block, Y),
                findMidrange(children, block, Z));
        for (; mask != 0; mask &= mask - 1) {
            widenParent(children, block * WIDTH + Integer.numberOfTrailingZeros(mask), parents);
        }
    }

    private static float findMidrange(Level level, int block, int field) {
        float minimum = 1;
        float maximum = -1;
        for (int mask = level.occupied[block]; mask != 0; mask &= mask - 1) {
            float value = level.get(block * WIDTH + Integer.numberOfTrailingZeros(mask), field);
            minimum = Math.min(minimum, value);
            maximum = Math.max(maximum, value);
        }
        return (minimum + maximum) / 2;
    }
}
