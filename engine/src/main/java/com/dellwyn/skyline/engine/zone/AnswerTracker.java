package com.dellwyn.skyline.engine.zone;

import static com.dellwyn.skyline.engine.certificate.TileBlock.FLOAT_COUNT;
import static com.dellwyn.skyline.engine.certificate.TileBlock.WIDTH;

import com.dellwyn.skyline.engine.certificate.Certificate;
import com.dellwyn.skyline.engine.certificate.Events;
import com.dellwyn.skyline.engine.certificate.TileBlock;
import com.dellwyn.skyline.engine.certificate.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * Turns changes of certificates into changes of answers. It descends the tile tree only
 * where the two certificates of a truck may disagree, which is along the curves that moved.
 */
final class AnswerTracker {
    private final ZoneTrucks trucks;
    private final Evaluator evaluator;
    private final QuerySet queries;
    private final ChangeLog changes;
    private final TileBlock tilesBefore = new TileBlock();
    private final TileBlock tilesAfter = new TileBlock();

    // The comparison in progress.
    private int slot;
    private @Nullable Certificate before;
    private @Nullable Certificate after;
    private boolean isTruckChanged;

    AnswerTracker(ZoneTrucks trucks, QuerySet queries, ChangeLog changes) {
        this.trucks = trucks;
        this.queries = queries;
        this.changes = changes;
        evaluator = new Evaluator(trucks);
    }

    /** Records how the answers differ between two certificates of a truck. With {@code events} it is unchanged. */
    void compareCertificates(
            int newSlot, @Nullable Certificate newBefore, @Nullable Certificate newAfter, @Nullable Events events) {
        before = newBefore == null || newBefore.isClosed() ? null : newBefore;
        after = newAfter == null || newAfter.isClosed() ? null : newAfter;
        if (queries.getQueryCount() == 0 || (before == null && after == null)) {
            return;
        }
        slot = newSlot;
        isTruckChanged = events == null && trucks.isChanged(slot);
        if (events != null && !events.isRebuilt() && after != null) {
            compareChangedRivals(queries.getTree(), 0, after, events);
        } else {
            compareAllRivals(queries.getTree(), 0, events);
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
        int lanes = tree.usedLanes[block] & (reachedBefore | reachedAfter);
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
        int bothCertain = bothPruned >>> WIDTH & ~(verdictsBefore | verdictsAfter);
        // A member that stays certain is still sent to the queries that depend on its record.
        int unsettled = lanes & ~(bothPruned | (bothCertain & (isTruckChanged ? ~tree.specialLanes[block] : -1)));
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

    private void compareDecided(TileTree tree, int tile, Verdict verdictBefore, Verdict verdictAfter) {
        int firstPlain = tree.firstQueries[tile];
        while (firstPlain < tree.endQueries[tile]) {
            int endPlain = Math.min(tree.nextSpecialQueries[firstPlain], tree.endQueries[tile]);
            if (verdictBefore != verdictAfter && firstPlain < endPlain) {
                changes.addChanges(firstPlain, endPlain, slot, verdictAfter == Verdict.CERTAIN ? 1 : 0);
            }
            if (endPlain < tree.endQueries[tile]) {
                compareSpecial(tree, endPlain, verdictBefore, verdictAfter);
            }
            firstPlain = endPlain + 1;
        }
    }

    /** Plain queries at one pickup share their values, which are exact above the cutoff that they were computed for. */
    private void compareAtPickup(TileTree tree, int tile, Verdict verdictBefore, Verdict verdictAfter) {
        double sharedCutoff = Double.POSITIVE_INFINITY;
        double sharedBefore = 0;
        double sharedAfter = 0;
        for (int index = tree.firstQueries[tile]; index < tree.endQueries[tile]; index++) {
            if (tree.nextSpecialQueries[index] == index) {
                compareSpecial(tree, index, verdictBefore, verdictAfter);
                continue;
            }
            QueryParameters parameters = tree.queries[index].parameters;
            double cutoff = tree.queries[index].cutoff;
            if (cutoff < sharedCutoff) {
                sharedCutoff = cutoff;
                sharedBefore = evaluator.evaluate(slot, true, before, verdictBefore, parameters);
                sharedAfter = evaluator.evaluate(slot, false, after, verdictAfter, parameters);
            }
            double valueAfter = sharedAfter < cutoff ? 0 : sharedAfter;
            if (Evaluator.isChange(sharedBefore < cutoff ? 0 : sharedBefore, valueAfter, false)) {
                changes.addChange(index, slot, valueAfter);
            }
        }
    }

    private void compareSpecial(TileTree tree, int index, Verdict verdictBefore, Verdict verdictAfter) {
        QueryParameters parameters = tree.queries[index].parameters;
        double valueBefore = evaluator.evaluate(slot, true, before, verdictBefore, parameters);
        double valueAfter = evaluator.evaluate(slot, false, after, verdictAfter, parameters);
        boolean resends = isTruckChanged && parameters.includesDetails();
        if (Evaluator.isChange(valueBefore, valueAfter, resends)) {
            changes.addChange(index, slot, valueAfter);
        }
    }
}
