package com.dellwyn.skyline.engine.zone;

import static com.dellwyn.skyline.engine.certificate.TileBlock.FLOAT_COUNT;
import static com.dellwyn.skyline.engine.certificate.TileBlock.WIDTH;

import com.dellwyn.skyline.engine.certificate.Certificate;
import com.dellwyn.skyline.engine.certificate.CertifiedFleet;
import com.dellwyn.skyline.engine.certificate.Events;
import com.dellwyn.skyline.engine.certificate.Verdict;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Turns changes of certificates into changes of answers. It descends the tile tree only
 * where the two certificates of a truck may disagree, which is along the curves that moved.
 */
final class AnswerTracker {
    /** The result of {@link Certificate#classifyTiles} for a truck that is absent. */
    private static final int ALL_PRUNED = (1 << WIDTH) - 1;

    private final CertifiedFleet fleet;
    private final Evaluator evaluator;
    private final QuerySet queries;
    private final ChangeLog changes;

    // The comparison in progress.
    private int slot;
    private @Nullable Certificate before;
    private @Nullable Certificate after;
    private @Nullable Events events;
    private boolean isTruckChanged;

    AnswerTracker(CertifiedFleet fleet, QuerySet queries, ChangeLog changes) {
        this.fleet = fleet;
        this.queries = queries;
        this.changes = changes;
        evaluator = new Evaluator(fleet);
    }

    /** Records how the answers differ between two certificates of a truck. With {@code newEvents} it is unchanged. */
    void compareCertificates(
            int newSlot, @Nullable Certificate newBefore, @Nullable Certificate newAfter, @Nullable Events newEvents) {
        before = newBefore == null || newBefore.isClosed() ? null : newBefore;
        after = newAfter == null || newAfter.isClosed() ? null : newAfter;
        if (queries.getQueryCount() == 0 || (before == null && after == null)) {
            return;
        }
        slot = newSlot;
        events = newEvents;
        isTruckChanged = events == null && fleet.getTruck(slot) != fleet.getPreviousTruck(slot);
        compareBlock(queries.getTree(), 0);
    }

    private void compareBlock(TileTree tree, int block) {
        int reachedBefore = before == null ? 0 : before.projectTiles(tree.balls, block * FLOAT_COUNT);
        int lanes = tree.usedLanes[block];
        if (events != null && before != null) {
            lanes &= before.matchAffectedTiles(events);
            if (after == null || after.getReach() <= before.getReach()) {
                lanes &= reachedBefore;
            }
            if (lanes == 0) {
                return;
            }
        }
        int reachedAfter = after == null ? 0 : after.projectTiles(tree.balls, block * FLOAT_COUNT);
        lanes &= reachedBefore | reachedAfter;
        if (lanes == 0) {
            return;
        }
        int verdictsBefore = before == null ? ALL_PRUNED : before.classifyTiles(lanes);
        int verdictsAfter = after == null ? ALL_PRUNED : after.classifyTiles(lanes);
        int alike = verdictsBefore & verdictsAfter;
        // A member that stays certain is still sent to the queries that depend on its record.
        int settled = alike | (alike >>> WIDTH & (isTruckChanged ? ~tree.specialLanes[block] : -1));
        for (lanes &= ~settled; lanes != 0; lanes &= lanes - 1) {
            int lane = Integer.numberOfTrailingZeros(lanes);
            int tile = block * WIDTH + lane;
            Verdict verdictBefore = Certificate.getVerdict(verdictsBefore, lane);
            Verdict verdictAfter = Certificate.getVerdict(verdictsAfter, lane);
            boolean isDecided = verdictBefore != Verdict.UNDECIDED && verdictAfter != Verdict.UNDECIDED;
            if (!isDecided && tree.childBlocks[tile] != 0) {
                compareBlock(tree, tree.childBlocks[tile]);
            } else if (isDecided) {
                compareDecided(tree, tile, verdictBefore, verdictAfter);
            } else {
                compareAtPickup(tree, tile, verdictBefore, verdictAfter);
            }
        }
    }

    private void compareDecided(TileTree tree, int tile, Verdict verdictBefore, Verdict verdictAfter) {
        for (int index = tree.firstQueries[tile]; index < tree.endQueries[tile]; index++) {
            if (!tree.isPlain[index]) {
                compareSpecial(tree, index, verdictBefore, verdictAfter);
            } else if (verdictBefore != verdictAfter) {
                changes.addChange(index, slot, verdictAfter == Verdict.CERTAIN ? 1 : 0);
            }
        }
    }

    /** Plain queries at one pickup share their values, which are exact above the cutoff that they were computed for. */
    private void compareAtPickup(TileTree tree, int tile, Verdict verdictBefore, Verdict verdictAfter) {
        double sharedCutoff = Double.POSITIVE_INFINITY;
        double sharedBefore = 0;
        double sharedAfter = 0;
        for (int index = tree.firstQueries[tile]; index < tree.endQueries[tile]; index++) {
            if (!tree.isPlain[index]) {
                compareSpecial(tree, index, verdictBefore, verdictAfter);
                continue;
            }
            QueryParameters parameters = tree.queries[index].parameters;
            double cutoff = parameters.getCutoff();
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
        boolean resends = isTruckChanged
                && parameters.includesDetails()
                && !Arrays.equals(fleet.getTruck(slot), fleet.getPreviousTruck(slot));
        if (Evaluator.isChange(valueBefore, valueAfter, resends)) {
            changes.addChange(index, slot, valueAfter);
        }
    }
}
