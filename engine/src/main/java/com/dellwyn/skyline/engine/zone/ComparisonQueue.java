package com.dellwyn.skyline.engine.zone;

import static com.dellwyn.skyline.engine.zone.PickupBlock.WIDTH;

import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.storage.Prefetcher;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * Computes the exact probabilities of {@link PickupComparison}s, and logs their changes. A product takes less time than the cache
 * misses for its trucks, so comparisons wait here until the misses of many can overlap. Each worker has one.
 */
final class ComparisonQueue {
    /** The records of this many owners and rivals stay in the L1 or L2 cache. */
    private static final int FLUSH_TRUCK_COUNT = 96;

    /** Far above the difference that the order of its factors makes to a probability. */
    private static final double MAX_ROUNDING_ERROR = 1e-12;

    private final TruckOwners owners;
    private final PartTable parts;
    private final WorkMeter meter;
    private final BatchChanges changes;

    /** The first {@code count} are complete, and the next is being filled. */
    private final List<PickupComparison> comparisons = new ArrayList<>(List.of(new PickupComparison()));

    private int count;

    /** The parts of the undecided rivals, which {@link #flush} replaces with their owners, and the lanes of each. */
    private final IntArrayList rivals = new IntArrayList();

    private final IntArrayList rivalLanes = new IntArrayList();

    private final Prefetcher prefetcher = new Prefetcher();
    private final FactorList factors;
    private final PickupBlock pickups = new PickupBlock();
    private final BlockProbability block = new BlockProbability(pickups);
    private final Probability single = new Probability();
    private final byte[] buffer = new byte[Candidate.MAX_BYTE_COUNT];
    private final double[] valuesBefore = new double[WIDTH];
    private final double[] valuesAfter = new double[WIDTH];

    ComparisonQueue(TruckOwners owners, PartTable parts, WorkMeter meter, BatchChanges changes) {
        this.owners = owners;
        this.parts = parts;
        this.meter = meter;
        this.changes = changes;
        factors = new FactorList(owners);
    }

    /** Returns the comparison that {@link #submitNext} will add. */
    PickupComparison getNext() {
        return comparisons.get(count);
    }

    int getRivalCount() {
        return rivals.size();
    }

    void addRival(int part, int lanes) {
        rivals.add(part);
        rivalLanes.add(lanes);
    }

    void submitNext(TileTree tree) {
        if (++count == comparisons.size()) {
            comparisons.add(new PickupComparison());
        }
        if (count + rivals.size() >= FLUSH_TRUCK_COUNT) {
            flush(tree);
        }
    }

    /** Evaluates all comparisons. It must run before the trucks, their parts or the queries change again. */
    void flush(TileTree tree) {
        prefetchTrucks();
        for (int position = 0; position < count; position++) {
            PickupComparison comparison = comparisons.get(position);
            evaluateComparison(comparison, tree);
            comparison.laneCount = 0;
            comparison.verdictsBefore = 0;
            comparison.verdictsAfter = 0;
        }
        count = 0;
        rivals.clear();
        rivalLanes.clear();
    }

    private void prefetchTrucks() {
        int[] elements = rivals.elements();
        for (int position = 0; position < rivals.size(); position++) {
            elements[position] = parts.getOwner(elements[position]);
        }
        for (int position = 0; position < count; position++) {
            rivals.add(comparisons.get(position).owner);
        }
        for (int position = 0; position < rivals.size(); position += Prefetcher.GROUP_SIZE) {
            owners.prefetchTrucks(prefetcher, rivals, position);
        }
    }

    private void evaluateComparison(PickupComparison comparison, TileTree tree) {
        pickups.clear();
        for (int lane = 0; lane < comparison.laneCount; lane++) {
            // The first query has the lowest cutoff, so its evaluation serves all.
            tree.appendPickup(comparison.firstQueries[lane], pickups);
            valuesBefore[lane] =
                    (comparison.verdictsBefore & ~(comparison.verdictsBefore << WIDTH)) >>> (WIDTH + lane) & 1;
            valuesAfter[lane] =
                    (comparison.verdictsAfter & ~(comparison.verdictsAfter << WIDTH)) >>> (WIDTH + lane) & 1;
        }
        int lanesBefore = comparison.maskUndecided(comparison.verdictsBefore);
        int lanesAfter = comparison.maskUndecided(comparison.verdictsAfter);
        if (!tryShareProduct(comparison, tree, lanesBefore, lanesAfter)) {
            evaluateSide(comparison, tree, true, lanesBefore, valuesBefore);
            evaluateSide(comparison, tree, false, lanesAfter, valuesAfter);
        }
        meter.addBatchWork(comparison.owner, block.takeWork() + single.takeWork());
        for (int lane = 0; lane < comparison.laneCount; lane++) {
            if (valuesBefore[lane] != valuesAfter[lane] || comparison.isTruckChanged) {
                changes.addAtPickup(
                        tree,
                        comparison.firstQueries[lane],
                        comparison.endQueries[lane],
                        comparison.reportedOwner,
                        valuesBefore[lane],
                        valuesAfter[lane]);
            }
        }
    }

    /** Applies the common rivals once for both sides. Returns false if each side must be evaluated by itself. */
    private boolean tryShareProduct(PickupComparison comparison, TileTree tree, int lanesBefore, int lanesAfter) {
        if (!comparison.canShareProduct
                || comparison.laneCount < Evaluator.MIN_BLOCK_SIZE
                || lanesBefore == 0
                || lanesAfter == 0) {
            return false;
        }
        int owner = comparison.owner;
        int lanes = lanesBefore | lanesAfter;
        selectCommonRivals(comparison, lanes);
        int openLanes = applyFactors(owner, false, resetBlock(owner, false, lanes));
        block.saveProducts();
        factors.clear();
        selectRivals(comparison.firstRivalBefore, comparison.firstRivalAfter);
        applyFactors(owner, true, openLanes & lanesBefore);
        readValues(lanesBefore, valuesBefore);
        block.restoreProducts();
        factors.clear();
        selectRivals(comparison.firstRivalAfter, comparison.endRival);
        applyFactors(owner, false, openLanes & lanesAfter);
        readValues(lanesAfter, valuesAfter);
        // A window counts its members, so no rounding may decide a membership otherwise than a scan would.
        for (int lane = 0; lane < comparison.laneCount && tree.windowQueries.length > 0; lane++) {
            if (isNearMembership(comparison, tree, lane, valuesBefore[lane])
                    || isNearMembership(comparison, tree, lane, valuesAfter[lane])) {
                return false;
            }
        }
        return true;
    }

    private static boolean isNearMembership(PickupComparison comparison, TileTree tree, int lane, double value) {
        int first = comparison.firstQueries[lane];
        int end = comparison.endQueries[lane];
        return tree.findFirstAbove(first, end, value - MAX_ROUNDING_ERROR, QueryParameters.TRACKING_MARGIN)
                < tree.findFirstAbove(first, end, value + MAX_ROUNDING_ERROR, QueryParameters.TRACKING_MARGIN);
    }

    /** Sets the {@code lanes} of {@code result} to what {@link Evaluator#evaluate} returns, or to a value below the lane's cutoff. */
    private void evaluateSide(
            PickupComparison comparison, TileTree tree, boolean isPublished, int lanes, double[] result) {
        if (lanes == 0) {
            return;
        }
        int owner = comparison.owner;
        selectCommonRivals(comparison, lanes);
        if (isPublished) {
            selectRivals(comparison.firstRivalBefore, comparison.firstRivalAfter);
        } else {
            selectRivals(comparison.firstRivalAfter, comparison.endRival);
        }
        if (Integer.bitCount(lanes) >= Evaluator.MIN_BLOCK_SIZE) {
            applyFactors(owner, isPublished, resetBlock(owner, isPublished, lanes));
            readValues(lanes, result);
        } else {
            int lane = Integer.numberOfTrailingZeros(lanes);
            single.reset(
                    owners.readTruck(owner, isPublished, buffer),
                    tree.getPickup(comparison.firstQueries[lane]),
                    Long.MAX_VALUE);
            result[lane] = factors.applyRivals(single, owner, isPublished, pickups.cutoffs[lane]);
        }
    }

    private void selectCommonRivals(PickupComparison comparison, int lanes) {
        factors.clear();
        if (TruckOwners.isGroup(comparison.owner)) {
            factors.addRival(comparison.owner, lanes);
        }
        selectRivals(comparison.firstCommonRival, comparison.firstRivalBefore);
    }

    private void selectRivals(int from, int to) {
        for (int position = from; position < to; position++) {
            factors.addRival(rivals.getInt(position), rivalLanes.getInt(position));
        }
    }

    private int resetBlock(int owner, boolean isPublished, int lanes) {
        return block.reset(owners.readTruck(owner, isPublished, buffer), Probability.ALL_FIXES, lanes, 1);
    }

    /** Applies {@link #factors} to the block, and returns those of {@code lanes} that are still not below their cutoffs. */
    private int applyFactors(int owner, boolean isPublished, int lanes) {
        int openLanes = lanes;
        if (openLanes != 0) {
            factors.sortRivals(isPublished);
        }
        for (int position = 0; position < factors.size() && openLanes != 0; ) {
            int rival = factors.getRival(position);
            int undecidedLanes = 0;
            for (; position < factors.size() && factors.getRival(position) == rival; position++) {
                undecidedLanes |= factors.getLanes(position) & openLanes;
            }
            int truckCount =
                    undecidedLanes == 0 ? 0 : owners.getTruckCount(rival, isPublished) - (rival == owner ? 1 : 0);
            if (truckCount > 0) {
                openLanes &= ~block.addRivals(owners.readTruck(rival, isPublished, buffer), truckCount, undecidedLanes);
            }
        }
        return openLanes;
    }

    private void readValues(int lanes, double[] result) {
        for (int rest = lanes; rest != 0; rest &= rest - 1) {
            int lane = Integer.numberOfTrailingZeros(rest);
            result[lane] = block.getValue(lane);
        }
    }
}
