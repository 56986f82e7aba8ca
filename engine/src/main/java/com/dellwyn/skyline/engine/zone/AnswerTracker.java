package com.dellwyn.skyline.engine.zone;

import static com.dellwyn.skyline.engine.certificate.TileBlock.FLOAT_COUNT;
import static com.dellwyn.skyline.engine.certificate.TileBlock.WIDTH;

import com.dellwyn.skyline.engine.certificate.BoxBlocks;
import com.dellwyn.skyline.engine.certificate.Certificate;
import com.dellwyn.skyline.engine.certificate.ChartedCurves;
import com.dellwyn.skyline.engine.certificate.Events;
import com.dellwyn.skyline.engine.certificate.TileBlock;
import com.dellwyn.skyline.engine.certificate.Verdict;
import com.dellwyn.skyline.engine.geometry.Species;
import com.dellwyn.skyline.engine.index.TruckTable;
import com.dellwyn.skyline.engine.storage.Bits;
import org.jspecify.annotations.Nullable;

/**
 * Turns changes of certificates into changes of answers. It descends the tile tree only
 * where the two certificates of a truck may disagree, which is along the curves that moved.
 */
final class AnswerTracker {
    /** What a descent does in the tiles in which the truck is not pruned both before and after. */
    private enum Mode {
        COMPARE,
        /** Compares only for the queries with details, and reports each member to them. */
        RESEND_DETAILS,
        MARK_DIRTY
    }

    private final Evaluator evaluator;
    private final ComparisonQueue queue;
    private final TruckTable rows;
    private final QuerySet queries;
    private final BatchChanges changes;
    private final DirtyPairs dirty;
    private final ChartedCurves curvesBefore = new ChartedCurves();
    private final ChartedCurves curvesAfter = new ChartedCurves();

    // The comparison in progress.
    private Mode mode = Mode.COMPARE;
    private int owner;

    /** The owner, or a cohort of its trucks. */
    private int reportedOwner;

    private @Nullable Certificate before;
    private @Nullable Certificate after;
    private boolean isTruckChanged;

    /** Not null if the certificates differ only by these events. */
    private @Nullable Events onlyEvents;

    // By row, the blocks of one level of the tree, their lanes to compare and the verdicts of these.
    private int[] blocks = new int[WIDTH];
    private int[] childBlocks = new int[WIDTH];
    private int[] rowLanes = new int[WIDTH];
    private int[] rowsBefore = new int[WIDTH];
    private int[] rowsAfter = new int[WIDTH];

    /** The pickups of the queue's next comparison, as one block. */
    private final float[] pendingBoxes = new float[FLOAT_COUNT];

    /** By rival of one vector, the pending lanes in which it is undecided. All are 0 between uses. */
    private final int[] lanesByRival = new int[WIDTH];

    AnswerTracker(
            Evaluator evaluator,
            ComparisonQueue queue,
            TruckTable rows,
            QuerySet queries,
            BatchChanges changes,
            DirtyPairs dirty) {
        this.evaluator = evaluator;
        this.queue = queue;
        this.rows = rows;
        this.queries = queries;
        this.changes = changes;
        this.dirty = dirty;
    }

    /** Logs the changes that still wait for their probabilities. It must run before the trucks or their parts change again. */
    void flush() {
        queue.flush(queries.getTree());
    }

    /**
     * Records how the answers differ between two certificates of a part of {@code newOwner}: as changes for those that are
     * sufficient, and as dirty pairs for the others. With {@code events} the part is unchanged.
     */
    void compareCertificates(
            int newOwner,
            boolean hasNewRecord,
            @Nullable Certificate first,
            @Nullable Certificate second,
            @Nullable Events events) {
        owner = newOwner;
        reportedOwner = newOwner;
        isTruckChanged = hasNewRecord;
        boolean isFirstSufficient = first == null || first.isSufficient();
        boolean isSecondSufficient = second == null || second.isSufficient();
        if (isFirstSufficient && isSecondSufficient) {
            descend(Mode.COMPARE, first, second, events);
            return;
        }
        // A new build drops the proofs, so more than the changed rivals may differ.
        descend(
                Mode.MARK_DIRTY,
                isFirstSufficient ? null : first,
                isSecondSufficient ? null : second,
                events == null || events.isRebuilt() ? null : events);
        descend(Mode.COMPARE, isFirstSufficient ? first : null, isSecondSufficient ? second : null, null);
    }

    /** Records that {@code cohort} leaves the answers that the sufficient {@code certificate} gave before the batch. */
    void reportDeparture(TruckOwners.Cohort cohort, Certificate certificate) {
        selectCohort(cohort);
        descend(Mode.COMPARE, certificate, null, null);
    }

    /** Records an upsert of {@code cohort} wherever it is a member now, or with {@code isForDetails} where its record is sent too. */
    void reportMemberships(TruckOwners.Cohort cohort, Certificate certificate, boolean isForDetails) {
        selectCohort(cohort);
        descend(isForDetails ? Mode.RESEND_DETAILS : Mode.COMPARE, null, certificate, null);
    }

    private void selectCohort(TruckOwners.Cohort cohort) {
        owner = cohort.owner();
        reportedOwner = cohort.trucks();
        isTruckChanged = false;
    }

    private void descend(
            Mode newMode, @Nullable Certificate first, @Nullable Certificate second, @Nullable Events events) {
        before = first == null || first.isClosed() ? null : first;
        after = second == null || second.isClosed() ? null : second;
        if (queries.getQueryCount() == 0
                || (before == null && after == null)
                || (events != null && events.getExposedCount() == 0)) {
            return;
        }
        mode = newMode;
        onlyEvents = events != null && !events.isRebuilt() && after != null ? events : null;
        TileTree tree = queries.getTree();
        if (before != null && onlyEvents == null) {
            curvesBefore.load(before, tree.chart);
        }
        if (after != null) {
            curvesAfter.load(after, tree.chart);
        }
        if (events != null) {
            events.chartCurves(after != null ? curvesAfter : curvesBefore);
        }
        // Level by level, so that the tests of different blocks overlap, and no branch waits for the last one.
        blocks[0] = 0;
        for (int rowCount = 1; rowCount > 0; rowCount = compareRows(tree, rowCount)) {
            if (onlyEvents != null) {
                classifyChangedRivals(tree, rowCount, onlyEvents);
            } else {
                classifyAllRivals(tree, rowCount, events);
            }
        }
        if (queue.getNext().laneCount > 0) {
            submitPending(tree);
        }
    }

    /** The two certificates differ only by {@code events}, so one test of their common rivals serves both. */
    private void classifyChangedRivals(TileTree tree, int rowCount, Events events) {
        for (int row = 0; row < rowCount; row++) {
            rowLanes[row] = tree.usedLanes[blocks[row]] & events.matchAffected(curvesAfter, tree.boxes, blocks[row]);
            rowsBefore[row] = events.getVerdictsBefore();
            rowsAfter[row] = events.getVerdictsAfter();
        }
        for (int row = 0; row < rowCount; row++) {
            if (rowLanes[row] != 0) {
                int lanes = rowLanes[row] & curvesAfter.measureBlock(tree.boxes, blocks[row], row);
                int common =
                        curvesAfter.classifyTiles(tree.boxes, blocks[row], row, events.getCommonRivalCount(), lanes);
                rowLanes[row] = lanes;
                rowsBefore[row] = TileBlock.combineVerdicts(common, rowsBefore[row]);
                rowsAfter[row] = TileBlock.combineVerdicts(common, rowsAfter[row]);
            }
        }
    }

    private void classifyAllRivals(TileTree tree, int rowCount, @Nullable Events events) {
        int[] selectedLanes = mode == Mode.RESEND_DETAILS ? tree.specialLanes : tree.usedLanes;
        for (int row = 0; row < rowCount; row++) {
            // The reached tiles, until the verdicts replace them.
            rowsBefore[row] = before == null ? 0 : curvesBefore.measureBlock(tree.boxes, blocks[row], row);
            rowsAfter[row] = after == null ? 0 : curvesAfter.measureBlock(tree.boxes, blocks[row], row);
            rowLanes[row] = selectedLanes[blocks[row]] & (rowsBefore[row] | rowsAfter[row]);
        }
        for (int row = 0; row < rowCount && events != null; row++) {
            rowLanes[row] &= events.matchAffected(after != null ? curvesAfter : curvesBefore, tree.boxes, blocks[row]);
        }
        for (int row = 0; row < rowCount; row++) {
            rowsBefore[row] = classifyTiles(before, curvesBefore, tree, row, rowLanes[row] & rowsBefore[row]);
            rowsAfter[row] = classifyTiles(after, curvesAfter, tree, row, rowLanes[row] & rowsAfter[row]);
        }
    }

    /** Returns verdicts in which the truck is pruned outside {@code lanes}. */
    private int classifyTiles(
            @Nullable Certificate certificate, ChartedCurves curves, TileTree tree, int row, int lanes) {
        if (certificate == null || lanes == 0) {
            return TileBlock.ALL;
        }
        return curves.classifyTiles(tree.boxes, blocks[row], row, certificate.getRivalCount(), lanes)
                | (~lanes & TileBlock.ALL);
    }

    /** Handles the classified rows, replaces them with the blocks below that need a comparison, and returns their number. */
    private int compareRows(TileTree tree, int rowCount) {
        if (childBlocks.length < WIDTH * rowCount + Long.SIZE) {
            childBlocks = new int[2 * WIDTH * rowCount + Long.SIZE];
        }
        int childCount = 0;
        for (int row = 0; row < rowCount; row++) {
            int lanes = compareTiles(tree, blocks[row], rowLanes[row], rowsBefore[row], rowsAfter[row]);
            childCount = Bits.appendIndices(lanes, blocks[row] * WIDTH, childBlocks, childCount);
        }
        if (blocks.length < childCount) {
            blocks = new int[2 * childCount];
            rowLanes = new int[blocks.length];
            rowsBefore = new int[blocks.length];
            rowsAfter = new int[blocks.length];
        }
        curvesBefore.reserveRows(childCount);
        curvesAfter.reserveRows(childCount);
        for (int row = 0; row < childCount; row++) {
            blocks[row] = tree.childBlocks[childBlocks[row]];
        }
        return childCount;
    }

    /** Records the changes in the decided tiles and single pickups of {@code lanes}, and returns the other lanes. */
    private int compareTiles(TileTree tree, int block, int lanes, int verdictsBefore, int verdictsAfter) {
        int bothPruned = verdictsBefore & verdictsAfter;
        if (mode != Mode.COMPARE) {
            return visitPickups(tree, block, lanes & ~bothPruned, verdictsAfter);
        }
        int bothCertain = bothPruned >>> WIDTH & ~(verdictsBefore | verdictsAfter);
        // A member that stays certain is still sent to the queries that depend on its record.
        int unsettled = lanes
                & ~(bothPruned
                        | (bothCertain
                                & (isTruckChanged ? ~(tree.specialLanes[block] | tree.windowLanes[block]) : -1)));
        int decided = TileBlock.maskDecided(verdictsBefore) & TileBlock.maskDecided(verdictsAfter);
        int deferred = unsettled & ~decided & tree.innerLanes[block];
        for (int rest = unsettled & ~deferred; rest != 0; rest &= rest - 1) {
            int lane = Integer.numberOfTrailingZeros(rest);
            Verdict verdictBefore = TileBlock.getVerdict(verdictsBefore, lane);
            Verdict verdictAfter = TileBlock.getVerdict(verdictsAfter, lane);
            if ((decided & 1 << lane) != 0) {
                compareDecided(tree, block * WIDTH + lane, verdictBefore, verdictAfter);
            } else {
                compareAtPickup(tree, block * WIDTH + lane, verdictBefore, verdictAfter);
            }
        }
        return deferred;
    }

    /** Handles the single pickups of {@code lanes} in the other modes, and returns the other lanes. */
    private int visitPickups(TileTree tree, int block, int lanes, int verdictsAfter) {
        for (int rest = lanes & ~tree.innerLanes[block]; rest != 0; rest &= rest - 1) {
            int lane = Integer.numberOfTrailingZeros(rest);
            int tile = block * WIDTH + lane;
            if (mode == Mode.MARK_DIRTY) {
                dirty.addPairs(owner, tree.firstQueries[tile], tree.endQueries[tile]);
                continue;
            }
            for (int index = tree.firstQueries[tile]; index < tree.endQueries[tile]; index++) {
                if (tree.queries[index].includesDetails) {
                    compareSpecial(tree, index, Verdict.PRUNED, TileBlock.getVerdict(verdictsAfter, lane));
                }
            }
        }
        return lanes & tree.innerLanes[block];
    }

    private void compareDecided(TileTree tree, int tile, Verdict verdictBefore, Verdict verdictAfter) {
        int firstPlain = tree.firstQueries[tile];
        while (firstPlain < tree.endQueries[tile]) {
            int endPlain = Math.min(tree.nextSpecialQueries[firstPlain], tree.endQueries[tile]);
            if (firstPlain < endPlain) {
                changes.addCertain(
                        tree,
                        firstPlain,
                        endPlain,
                        reportedOwner,
                        verdictBefore == Verdict.CERTAIN,
                        verdictAfter == Verdict.CERTAIN);
            }
            if (endPlain < tree.endQueries[tile]) {
                compareSpecial(tree, endPlain, verdictBefore, verdictAfter);
            }
            firstPlain = endPlain + 1;
        }
    }

    /** Plain queries wait until their block is full or the descent ends. */
    private void compareAtPickup(TileTree tree, int tile, Verdict verdictBefore, Verdict verdictAfter) {
        int first = tree.firstQueries[tile];
        int endPlain = Math.min(tree.nextSpecialQueries[first], tree.endQueries[tile]);
        for (int index = endPlain; index < tree.endQueries[tile]; index++) {
            compareSpecial(tree, index, verdictBefore, verdictAfter);
        }
        if (first == endPlain) {
            return;
        }
        if (queue.getNext().laneCount == WIDTH) {
            submitPending(tree);
        }
        PickupComparison pending = queue.getNext();
        int lane = pending.laneCount++;
        BoxBlocks.copyBox(tree.boxes, tile, pendingBoxes, lane);
        pending.firstQueries[lane] = first;
        pending.endQueries[lane] = endPlain;
        pending.verdictsBefore |= TileBlock.encodeVerdict(verdictBefore, lane);
        pending.verdictsAfter |= TileBlock.encodeVerdict(verdictAfter, lane);
    }

    /** Lists the undecided rivals of the pending pickups. It overwrites row 0 of the curves, whose verdicts must be known. */
    private void submitPending(TileTree tree) {
        PickupComparison pending = queue.getNext();
        pending.owner = owner;
        pending.reportedOwner = reportedOwner;
        pending.isTruckChanged = isTruckChanged;
        pending.canShareProduct = onlyEvents != null;
        int lanesBefore = pending.maskUndecided(pending.verdictsBefore);
        int lanesAfter = pending.maskUndecided(pending.verdictsAfter);
        int commonCount = onlyEvents == null ? 0 : onlyEvents.getCommonRivalCount();
        if (after != null) {
            var _ = curvesAfter.measureBlock(pendingBoxes, 0, 0);
        }
        pending.firstCommonRival = queue.getRivalCount();
        addUndecidedRivals(after, curvesAfter, 0, commonCount, lanesBefore | lanesAfter);
        pending.firstRivalBefore = queue.getRivalCount();
        if (onlyEvents != null) {
            addDepartedRivals(pending, onlyEvents, lanesBefore);
        } else if (before != null) {
            var _ = curvesBefore.measureBlock(pendingBoxes, 0, 0);
            addUndecidedRivals(before, curvesBefore, 0, before.getRivalCount(), lanesBefore);
        }
        pending.firstRivalAfter = queue.getRivalCount();
        addUndecidedRivals(after, curvesAfter, commonCount, after == null ? 0 : after.getRivalCount(), lanesAfter);
        pending.endRival = queue.getRivalCount();
        queue.submitNext(tree);
    }

    private void addDepartedRivals(PickupComparison pending, Events events, int lanes) {
        for (int event = 0; event < events.getExposedCount(); event++) {
            int rival = events.getRivalSlot(event);
            // Another part of its truck may be among the common rivals.
            pending.canShareProduct &= !rows.isPart(rival);
            int undecidedLanes = lanes & events.matchUncertainBefore(curvesAfter, pendingBoxes, event);
            if (undecidedLanes != 0) {
                queue.addRival(rival, undecidedLanes);
            }
        }
    }

    /** Adds the rivals with a list index in [from, to) that may dominate a fix in some of the pending {@code lanes}. */
    private void addUndecidedRivals(
            @Nullable Certificate certificate, ChartedCurves curves, int from, int to, int lanes) {
        int step = Species.FLOATS.length();
        for (int first = from & -step; first < to && certificate != null; first += step) {
            int selected = (int) (Species.maskLanes(to - first) & ~Species.maskLanes(Math.max(0, from - first)));
            int undecided = 0;
            for (int rest = lanes; rest != 0; rest &= rest - 1) {
                int matches =
                        selected & curves.matchUncertain(pendingBoxes, Integer.numberOfTrailingZeros(rest), first);
                undecided |= matches;
                for (; matches != 0; matches &= matches - 1) {
                    lanesByRival[Integer.numberOfTrailingZeros(matches)] |= Integer.lowestOneBit(rest);
                }
            }
            for (; undecided != 0; undecided &= undecided - 1) {
                int index = Integer.numberOfTrailingZeros(undecided);
                queue.addRival(certificate.getRivalSlot(first + index), lanesByRival[index]);
                lanesByRival[index] = 0;
            }
        }
    }

    private void compareSpecial(TileTree tree, int index, Verdict verdictBefore, Verdict verdictAfter) {
        QueryParameters parameters = tree.queries[index].parameters;
        double valueBefore = evaluator.evaluate(owner, true, before, verdictBefore, parameters);
        double valueAfter = evaluator.evaluate(owner, false, after, verdictAfter, parameters);
        boolean resends = isTruckChanged && parameters.includesDetails();
        if (Evaluator.isChange(valueBefore, valueAfter, resends)) {
            changes.addChange(tree.queries[index], reportedOwner, valueBefore, valueAfter);
        }
    }
}
