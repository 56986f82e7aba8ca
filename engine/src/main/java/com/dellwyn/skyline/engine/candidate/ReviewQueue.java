package com.dellwyn.skyline.engine.candidate;

import static com.dellwyn.skyline.engine.candidate.TruckStates.NEEDS_SEARCH;
import static com.dellwyn.skyline.engine.candidate.TruckStates.NEW_BOUNDS;
import static com.dellwyn.skyline.engine.candidate.TruckStates.QUEUED;
import static com.dellwyn.skyline.engine.candidate.TruckStates.REACHES_OUTER_ZONE;
import static com.dellwyn.skyline.engine.candidate.TruckStates.WIDE;

import com.dellwyn.skyline.engine.feedback.DistanceScale;
import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.index.RowKind;
import com.dellwyn.skyline.engine.index.TruckIndex;
import com.dellwyn.skyline.engine.index.TruckTable;
import com.dellwyn.skyline.engine.model.Criteria;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.ToDoubleFunction;

/**
 * Keeps the bounds of a pruner's trucks around them, and queues the trucks that a batch must <em>review</em>: those that left their
 * bounds, the dependents that this affects, and a few others whose reach may have become too large.
 */
final class ReviewQueue {
    /**
     * A new witness causes no review, since a large reach is only wasteful. A sweep searches again instead, among this many
     * rows for each truck with new bounds and for each inserted one.
     */
    private static final double SWEEP_PER_CHANGE = 0.25;

    private static final double SWEEP_PER_INSERTION = 4;

    private static final int RETAINED_ROW_COUNT = 1 << 10;

    /** The rows with the flag {@link TruckStates#QUEUED}. The pruner empties it. */
    final IntArrayList rows = new IntArrayList();

    private final TruckIndex index;
    private final TruckTable table;
    private final TruckStates states;
    private final WitnessTable witnesses;
    private final ToDoubleFunction<Ball> borderDistances;

    /** The trucks that left their safe regions or the index, and those whose worst criteria may be worse than before. */
    private final IntArrayList movedRows = new IntArrayList();

    private final IntArrayList weakenedRows = new IntArrayList();
    private final IntArrayList dependents = new IntArrayList();
    private int sweepRow;
    private double sweepCredit;

    /** {@code borderDistances} gives the distance from a cloud to the nearest border of a zone. */
    ReviewQueue(TruckIndex index, TruckStates states, WitnessTable witnesses, ToDoubleFunction<Ball> borderDistances) {
        this.index = index;
        this.states = states;
        this.witnesses = witnesses;
        this.borderDistances = borderDistances;
        table = index.getTrucks();
    }

    /** Empties {@code list}, and releases the memory that a large batch has left. */
    static void clearList(IntArrayList list) {
        list.clear();
        list.trim(RETAINED_ROW_COUNT);
    }

    /** Changes the bounds of a present truck, unless they still contain it. */
    void updateBounds(int row, long criteria, Ball cloud) {
        boolean isIndexed = table.contains(row);
        // The ball of a wide cloud is no safe region, because filters were tested only against its fixes.
        boolean isInRegion =
                isIndexed && !states.hasFlag(row, WIDE) && SafeRegions.containsCloud(table.getBall(row), cloud);
        long bestCriteria = states.getBestCriteria(row);
        if (isIndexed && Criteria.isNoWorse(bestCriteria, criteria)) {
            long worstCriteria = table.getCriteria(row);
            if (SafeRegions.isDrift(worstCriteria, criteria)) {
                index.setCriteria(row, SafeRegions.addDriftSlack(criteria));
                weakenedRows.add(row);
            }
        }
        boolean isInRange = isIndexed
                && Criteria.isNoWorse(bestCriteria, criteria)
                && Criteria.isNoWorse(criteria, table.getCriteria(row));
        if (isInRegion && isInRange) {
            return;
        }
        if (!isInRange) {
            witnesses.reserveRows(row + 1);
            if (isIndexed) {
                if (!Criteria.isNoWorse(criteria, table.getCriteria(row))) {
                    weakenedRows.add(row);
                }
                index.setCriteria(row, criteria);
            }
            // Worse criteria may give the truck new witnesses.
            queueRow(row, isIndexed && Criteria.isNoWorse(criteria, bestCriteria) ? 0 : NEEDS_SEARCH);
        }
        states.setBestCriteria(row, criteria);
        if (!isInRegion) {
            replaceRegion(row, isInRange ? table.getCriteria(row) : criteria, cloud, isIndexed);
        }
        queueRow(row, NEW_BOUNDS);
        sweepCredit += isIndexed ? SWEEP_PER_CHANGE : SWEEP_PER_INSERTION;
    }

    /** The caller must queue the row with {@link TruckStates#NEW_BOUNDS}. */
    void replaceRegion(int row, long worstCriteria, Ball cloud, boolean hasMoved) {
        boolean isWide = cloud.radius() > DistanceScale.MAX_BALL_RADIUS;
        Ball region = isWide
                ? cloud
                : SafeRegions.createRegion(
                        cloud, (float) borderDistances.applyAsDouble(cloud), hasMoved ? table.getBall(row) : null);
        if (table.contains(row)) {
            movedRows.add(row);
        }
        index.put(row, worstCriteria, region, RowKind.TRUCK);
        states.setFlags(row, WIDE, isWide);
    }

    void removeFromIndex(int row) {
        if (table.contains(row)) {
            index.remove(row);
            movedRows.add(row);
        }
        queueRow(row, NEW_BOUNDS);
    }

    void queueRow(int row, int flags) {
        if (!states.hasFlag(row, QUEUED)) {
            rows.add(row);
        }
        states.setFlags(row, QUEUED | flags, true);
    }

    /** Omits the sweep for the changes so far, because every truck is queued. */
    void cancelSweep() {
        sweepCredit = 0;
    }

    /** Ends a batch: adds the dependents of its changes, and the rows of the sweep. */
    void queueAffectedRows() {
        queueDependents();
        for (sweepCredit = Math.min(sweepCredit, states.getRowLimit()); sweepCredit >= 1; sweepCredit--) {
            sweepRow = (sweepRow + 1) % states.getRowLimit();
            if (states.hasFlag(sweepRow, REACHES_OUTER_ZONE)) {
                queueRow(sweepRow, NEEDS_SEARCH);
            }
        }
    }

    private void queueDependents() {
        for (int position = 0; position < movedRows.size(); position++) {
            witnesses.collectDependents(movedRows.getInt(position), dependents);
            for (int rank = 0; rank < dependents.size(); rank++) {
                queueRow(dependents.getInt(rank), 0);
            }
        }
        for (int position = 0; position < weakenedRows.size(); position++) {
            long criteria = table.getCriteria(weakenedRows.getInt(position));
            witnesses.collectDependents(weakenedRows.getInt(position), dependents);
            for (int rank = 0; rank < dependents.size(); rank++) {
                if (!Criteria.isNoWorse(criteria, states.getBestCriteria(dependents.getInt(rank)))) {
                    queueRow(dependents.getInt(rank), 0);
                }
            }
        }
        clearList(movedRows);
        clearList(weakenedRows);
        clearList(dependents);
    }
}
