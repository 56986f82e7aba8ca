package com.dellwyn.skyline.engine.zone;

import static com.dellwyn.skyline.engine.certificate.TileBlock.FLOAT_COUNT;
import static com.dellwyn.skyline.engine.certificate.TileBlock.WIDTH;

import com.dellwyn.skyline.engine.certificate.Certificate;
import com.dellwyn.skyline.engine.certificate.Events;
import com.dellwyn.skyline.engine.certificate.TileBlock;
import com.dellwyn.skyline.engine.certificate.Verdict;
import com.dellwyn.skyline.engine.index.TruckTable;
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

    /** Far above the difference that the order of its factors makes to a probability. */
    private static final double MAX_ROUNDING_ERROR = 1e-12;

    private final Evaluator evaluator;
    private final QuerySet queries;
    private final BatchChanges changes;
    private final DirtyPairs dirty;
    private final TileBlock tilesBefore = new TileBlock();
    private final TileBlock tilesAfter = new TileBlock();

    // The comparison in progress.
    private Mode mode = Mode.COMPARE;
    private int owner;

    /** The owner, or a cohort of its trucks. */
    private int reportedOwner;

    private @Nullable Certificate before;
    private @Nullable Certificate after;
    private boolean isTruckChanged;

    /** Negative unless the certificates differ only by events. */
    private int commonRivalCount;

    /** Filled at its first use in a comparison. */
    private final RivalChanges rivalChanges;

    private boolean hasRivalChanges;

    // By lane of the evaluator's block, which has the plain queries of one pickup.
    private final int[] firstPendingQueries = new int[WIDTH];
    private final int[] endPendingQueries = new int[WIDTH];
    private int pendingVerdictsBefore;
    private int pendingVerdictsAfter;
    private final double[] valuesBefore = new double[WIDTH];
    private final double[] valuesAfter = new double[WIDTH];

    AnswerTracker(Evaluator evaluator, TruckTable rows, QuerySet queries, BatchChanges changes, DirtyPairs dirty) {
        this.evaluator = evaluator;
        this.queries = queries;
        this.changes = changes;
        this.dirty = dirty;
        rivalChanges = new RivalChanges(rows);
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
        if (queries.getQueryCount() == 0 || (before == null && after == null)) {
            return;
        }
        mode = newMode;
        commonRivalCount = events == null ? -1 : events.getCommonRivalCount();
        hasRivalChanges = false;
        if (events != null && !events.isRebuilt() && after != null) {
            compareChangedRivals(queries.getTree(), 0, after, events);
        } else {
            compareAllRivals(queries.getTree(), 0, events);
        }
        if (evaluator.pickups.size > 0) {
            comparePending(queries.getTree());
        }
    }

    /** The two certificates differ only by {@code events}, so one test of their common rivals serves both. */
    private void compareChangedRivals(TileTree tree, int block, Certificate certificate, Events events) {
        int lanes = tree.usedLanes[block] & certificate.projectTiles(tilesAfter, tree.balls, block * FLOAT_COUNT);
        lanes &= events.matchAffected(tilesAfter);
        if (lanes == 0) {
            return;
        }
        int common = certificate.classifyTiles(tilesAfter, events.getCommonRivalCount(), lanes);
        int verdictsBefore = TileBlock.combineVerdicts(common, events.getVerdictsBefore());
        int verdictsAfter = TileBlock.combineVerdicts(common, events.getVerdictsAfter());
        for (lanes = compareTiles(tree, block, lanes, verdictsBefore, verdictsAfter); lanes != 0; lanes &= lanes - 1) {
            compareChangedRivals(
                    tree, tree.childBlocks[block * WIDTH + Integer.numberOfTrailingZeros(lanes)], certificate, events);
        }
    }

    private void compareAllRivals(TileTree tree, int block, @Nullable Events events) {
        int reachedBefore = before == null ? 0 : before.projectTiles(tilesBefore, tree.balls, block * FLOAT_COUNT);
        int reachedAfter = after == null ? 0 : after.projectTiles(tilesAfter, tree.balls, block * FLOAT_COUNT);
        int lanes = (mode == Mode.RESEND_DETAILS ? tree.specialLanes : tree.usedLanes)[block]
                & (reachedBefore | reachedAfter);
        if (events != null) {
            lanes &= events.matchAffected(before != null ? tilesBefore : tilesAfter);
        }
        if (lanes == 0) {
            return;
        }
        int verdictsBefore = classifyTiles(before, tilesBefore, lanes & reachedBefore);
        int verdictsAfter = classifyTiles(after, tilesAfter, lanes & reachedAfter);
        for (lanes = compareTiles(tree, block, lanes, verdictsBefore, verdictsAfter); lanes != 0; lanes &= lanes - 1) {
            compareAllRivals(tree, tree.childBlocks[block * WIDTH + Integer.numberOfTrailingZeros(lanes)], events);
        }
    }

    /** Returns verdicts in which the truck is pruned outside {@code lanes}. */
    private static int classifyTiles(@Nullable Certificate certificate, TileBlock tiles, int lanes) {
        return (certificate == null ? 0 : certificate.classifyTiles(tiles, certificate.getRivalCount(), lanes))
                | (~lanes & TileBlock.ALL);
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
        int decided = (verdictsBefore | verdictsBefore >>> WIDTH) & (verdictsAfter | verdictsAfter >>> WIDTH);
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
        if (evaluator.pickups.size == WIDTH) {
            comparePending(tree);
        }
        // The first query has the lowest cutoff, so its evaluation serves all.
        int lane = evaluator.pickups.appendQuery(tree.queries[first]);
        firstPendingQueries[lane] = first;
        endPendingQueries[lane] = endPlain;
        pendingVerdictsBefore |= TileBlock.encodeVerdict(verdictBefore, lane);
        pendingVerdictsAfter |= TileBlock.encodeVerdict(verdictAfter, lane);
    }

    private void comparePending(TileTree tree) {
        if (!tryCompareChangedRivals(tree)) {
            evaluator.evaluatePickups(owner, true, before, pendingVerdictsBefore, valuesBefore);
            evaluator.evaluatePickups(owner, false, after, pendingVerdictsAfter, valuesAfter);
        }
        for (int lane = 0; lane < evaluator.pickups.size; lane++) {
            if (valuesBefore[lane] != valuesAfter[lane] || isTruckChanged) {
                changes.addAtPickup(
                        tree,
                        firstPendingQueries[lane],
                        endPendingQueries[lane],
                        reportedOwner,
                        valuesBefore[lane],
                        valuesAfter[lane]);
            }
        }
        evaluator.pickups.clear();
        pendingVerdictsBefore = 0;
        pendingVerdictsAfter = 0;
    }

    /** Evaluates the pending block with one product over the common rivals. Returns false if it must be evaluated in full. */
    private boolean tryCompareChangedRivals(TileTree tree) {
        if (commonRivalCount < 0
                || evaluator.pickups.size < Evaluator.MIN_BLOCK_SIZE
                || before == null
                || after == null) {
            return false;
        }
        if (!hasRivalChanges && !rivalChanges.tryCompare(before, after, commonRivalCount)) {
            commonRivalCount = -1;
            return false;
        }
        hasRivalChanges = true;
        evaluator.comparePickups(owner, rivalChanges, valuesBefore, valuesAfter);
        // A window counts its members, so no rounding may decide a membership otherwise than a scan would.
        for (int lane = 0; lane < evaluator.pickups.size && tree.windowQueries.length > 0; lane++) {
            if (isNearMembership(tree, lane, valuesBefore[lane]) || isNearMembership(tree, lane, valuesAfter[lane])) {
                return false;
            }
        }
        return true;
    }

    private boolean isNearMembership(TileTree tree, int lane, double value) {
        int first = firstPendingQueries[lane];
        int end = endPendingQueries[lane];
        return tree.findFirstAbove(first, end, value - MAX_ROUNDING_ERROR, QueryParameters.TRACKING_MARGIN)
                < tree.findFirstAbove(first, end, value + MAX_ROUNDING_ERROR, QueryParameters.TRACKING_MARGIN);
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
