package com.dellwyn.skyline.engine.dense;

import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.index.Frontier;
import com.dellwyn.skyline.engine.index.TruckIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.IntConsumer;

/** Finds the rivals of one truck at a time in the truck index. Mutable and reused. */
final class RivalSearch implements TruckIndex.GroupVisitor {
    /** A list reaches this many times as far as its truck's cloud, and then grows until it has enough rivals. */
    private static final double FIRST_RADIUS_FACTOR = 4;

    private static final double MIN_RADIUS_CM = 10_000;
    private static final double RADIUS_GROWTH = 2.5;

    /** The shares of the longest list that are enough rivals, and that a sample has. */
    private static final double ENOUGH_SHARE = 0.075;

    private static final double SAMPLE_SHARE = 0.4;

    /** With more rivals than this, a list is a sample. */
    private final int maxListSize;

    private final TruckIndex index;
    private final RowSlots rowSlots;
    private final IntConsumer slotCollector = this::addSlot;
    private final CloudCache clouds;
    private final Frontier frontier = new Frontier();
    private final IntArrayList foundSlots = new IntArrayList();
    private long[] sortKeys = {};

    /** By slot, the number of the last search that must not return it again. */
    private int[] searchNumbers = {};

    private int searchNumber;

    RivalSearch(TruckIndex index, RowSlots rowSlots, CloudCache clouds, int maxListSize) {
        this.maxListSize = maxListSize;
        this.rowSlots = rowSlots;
        this.index = index;
        this.clouds = clouds;
    }

    /** Replaces the list of {@code truck}. */
    void listRivals(DenseTruck truck) {
        Cloud own = truck.getCloud();
        RivalList list = truck.rivals;
        list.radius = Math.max(MIN_RADIUS_CM, FIRST_RADIUS_FACTOR * own.radius);
        double enoughCount = ENOUGH_SHARE * maxListSize;
        int count = searchAround(own, list.radius);
        if (count < enoughCount && searchAround(own, Double.POSITIVE_INFINITY) < enoughCount) {
            list.radius = Double.POSITIVE_INFINITY;
        }
        while (count < enoughCount && list.radius < Double.POSITIVE_INFINITY) {
            list.radius *= RADIUS_GROWTH;
            count = searchAround(own, list.radius);
        }
        list.isComplete = count <= maxListSize;
        if (!list.isComplete) {
            frontier.sampleResult((int) (SAMPLE_SHARE * maxListSize));
        }
        startSearch(truck.slot);
        index.visitDominatorGroups(frontier, own.criteria, this);
        if (foundSlots.size() > maxListSize) {
            // Some rows stood for many trucks.
            list.isComplete = false;
            foundSlots.size(maxListSize);
        }
        sortIntoList(own, list);
        truck.watchedRadius = list.radius;
    }

    /** Returns the rivals outside the list that may have a fix within {@code reach} of {@code pickup}. Reused. */
    IntArrayList findUnlistedRivals(DenseTruck truck, Point pickup, double reach) {
        Cloud own = truck.getCloud();
        startSearch(truck.slot);
        for (int position = 0; position < truck.rivals.size; position++) {
            int slot = truck.rivals.slots[position];
            if (slot != RivalList.GAP) {
                searchNumbers[slot] = searchNumber;
            }
        }
        searchBall(own.criteria, pickup.x(), pickup.y(), pickup.z(), reach);
        index.visitDominatorGroups(frontier, own.criteria, this);
        return foundSlots;
    }

    @Override
    public boolean visitDominators(int[] rows, int count) {
        for (int position = 0; position < count; position++) {
            rowSlots.visitSlots(rows[position], slotCollector);
        }
        return true;
    }

    private void addSlot(int slot) {
        if (searchNumbers[slot] != searchNumber) {
            searchNumbers[slot] = searchNumber;
            foundSlots.add(slot);
        }
    }

    private void sortIntoList(Cloud own, RivalList list) {
        sortKeys = LongArrays.grow(sortKeys, foundSlots.size());
        int count = 0;
        for (int position = 0; position < foundSlots.size(); position++) {
            Cloud rival = clouds.getCloud(foundSlots.getInt(position));
            if (rival.mayLieWithin(list.radius, own.centreX, own.centreY, own.centreZ)) {
                long distance = (long) rival.measureDistance(own.centreX, own.centreY, own.centreZ);
                sortKeys[count++] = distance << Integer.SIZE | foundSlots.getInt(position);
            }
        }
        Arrays.sort(sortKeys, 0, count);
        list.reset(count);
        for (int position = 0; position < count; position++) {
            list.addRival((int) sortKeys[position]);
        }
        list.spread = count == 0 ? 0 : (double) (sortKeys[count / 2] >> Integer.SIZE);
    }

    private void startSearch(int ownSlot) {
        if (searchNumbers.length < clouds.getSlotLimit() || searchNumber == Integer.MAX_VALUE) {
            searchNumbers = new int[clouds.getSlotLimit()];
            searchNumber = 0;
        }
        searchNumbers[ownSlot] = ++searchNumber;
        foundSlots.clear();
    }

    private int searchAround(Cloud own, double radius) {
        return searchBall(own.criteria, own.centreX, own.centreY, own.centreZ, radius);
    }

    /** Returns an estimate of the number of trucks found. */
    private int searchBall(long criteria, int x, int y, int z, double radius) {
        double scale = 1 / Point.EARTH_RADIUS_CM;
        Ball ball = new Ball(
                (float) (scale * x), (float) (scale * y), (float) (scale * z), (float) Math.min(8, scale * radius));
        return index.searchDominators(frontier, criteria, index.getPlane().enclose(ball), false);
    }
}
