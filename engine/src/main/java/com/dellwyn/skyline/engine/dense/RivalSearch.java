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

    private static final double SAMPLE_SHARE = 0.8;

    private static final double WITNESS_RADIUS_GROWTH = 4;
    private static final int WITNESS_SAMPLE_SIZE = 256;

    /** More equal trucks add little to a bound. */
    private static final int MAX_LISTED_EQUAL_COUNT = 8;

    final IntArrayList foundSlots = new IntArrayList();
    final IntArrayList foundCounts = new IntArrayList();

    /** With more rivals than this, a list is a sample. */
    private final int maxListSize;

    private final TruckIndex index;
    private final RowSlots rowSlots;
    private final IntConsumer slotCollector = this::addSlot;
    private final CloudCache clouds;
    private final Frontier frontier = new Frontier();
    private int maxSlotsPerRow;
    private boolean hasOmittedSlots;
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
        collectSlots(truck, MAX_LISTED_EQUAL_COUNT);
        list.isComplete &= !hasOmittedSlots && foundSlots.size() <= maxListSize;
        foundSlots.size(Math.min(foundSlots.size(), maxListSize));
        sortIntoList(own, list);
        truck.watchedRadius = list.radius;
    }

    /**
     * Sets {@link #foundSlots} to the rivals that may have a fix within {@code reach} of {@code pickup}, listed or not. One
     * of them stands for all that are equal, and {@link #foundCounts} has their number.
     */
    void findRivals(DenseTruck truck, Point pickup, double reach) {
        searchBall(truck.getCloud().criteria, pickup.x(), pickup.y(), pickup.z(), reach);
        collectSlots(truck, 1);
    }

    /** Returns the slot of a witness against {@code truck} for {@code pickup}, or {@link RivalList#GAP}. It may miss one. */
    int findWitness(DenseTruck truck, Point pickup) {
        Cloud own = truck.getCloud();
        double distance = own.measureDistance(pickup.x(), pickup.y(), pickup.z());
        double gap = distance - own.radius - 1;
        // The balls grow from the cloud toward the pickup, because a near witness serves more pickups.
        for (double radius = 0; radius < gap; ) {
            radius = Math.min(gap, Math.max(WITNESS_RADIUS_GROWTH * radius, Math.max(own.radius, gap / 64)));
            double share = (own.radius + radius) / distance;
            searchBall(
                    own.criteria,
                    (int) (own.centreX + share * (pickup.x() - own.centreX)),
                    (int) (own.centreY + share * (pickup.y() - own.centreY)),
                    (int) (own.centreZ + share * (pickup.z() - own.centreZ)),
                    radius);
            frontier.sampleResult(WITNESS_SAMPLE_SIZE);
            collectSlots(truck, 1);
            for (int position = 0; position < foundSlots.size(); position++) {
                Cloud rival = clouds.getCloud(foundSlots.getInt(position));
                if (rival.measureDistance(pickup.x(), pickup.y(), pickup.z()) + rival.radius < gap) {
                    return foundSlots.getInt(position);
                }
            }
        }
        return RivalList.GAP;
    }

    @Override
    public boolean visitDominators(int[] rows, int count) {
        for (int position = 0; position < count; position++) {
            int truckCount = rowSlots.visitSlots(rows[position], maxSlotsPerRow, slotCollector);
            hasOmittedSlots |= truckCount > maxSlotsPerRow;
            while (foundCounts.size() < foundSlots.size()) {
                foundCounts.add(truckCount);
            }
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
    }

    /** Visits the result of the last search. */
    private void collectSlots(DenseTruck truck, int newMaxSlotsPerRow) {
        if (searchNumbers.length < clouds.getSlotLimit() || searchNumber == Integer.MAX_VALUE) {
            searchNumbers = new int[clouds.getSlotLimit()];
            searchNumber = 0;
        }
        searchNumbers[truck.slot] = ++searchNumber;
        maxSlotsPerRow = newMaxSlotsPerRow;
        hasOmittedSlots = false;
        foundSlots.clear();
        foundCounts.clear();
        index.visitDominatorGroups(frontier, truck.getCloud().criteria, this);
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
