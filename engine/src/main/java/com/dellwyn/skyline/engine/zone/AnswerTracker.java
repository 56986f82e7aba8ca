package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.certificate.Certificate;
import com.dellwyn.skyline.engine.certificate.CertifiedFleet;
import com.dellwyn.skyline.engine.certificate.Events;
import com.dellwyn.skyline.engine.certificate.Verdict;
import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Turns changes of certificates and of pickups into changes of answers. It stores no answer: a probability is a pure
 * function of the trucks and the pickup, so evaluating the earlier state gives exactly the value that was last sent.
 */
final class AnswerTracker {
    private final CertifiedFleet fleet;
    private final List<Query> queries = new ArrayList<>();
    private final Certificate certificate = new Certificate();
    private final Probability probability = new Probability();
    private final IntArrayList rivalSlots = new IntArrayList();
    private final IntArrayList reachingSlots = new IntArrayList();
    private @Nullable TileTree tiles;
    public long nTiles, nEval, nReaching, nRivals;

    AnswerTracker(CertifiedFleet fleet) {
        this.fleet = fleet;
    }

    int getQueryCount() {
        return queries.size();
    }

    Query openQuery(QueryParameters parameters, AnswerSink sink) {
        Query query = new Query(parameters, sink);
        query.listIndex = queries.size();
        queries.add(query);
        tiles = null;
        collectReaching(query.direction, query.direction);
        for (int position = 0; position < reachingSlots.size(); position++) {
            int slot = reachingSlots.getInt(position);
            fleet.loadCertificate(slot, certificate);
            double value = evaluate(slot, false, certificate, classify(query.direction), parameters);
            sendChange(sink, slot, 0, value, false);
        }
        return query;
    }

    void moveQuery(Query query, QueryParameters parameters) {
        QueryParameters previous = query.parameters;
        Direction origin = query.direction;
        query.setParameters(parameters);
        tiles = null;
        boolean isPlain = previous.isPlain() && parameters.isPlain();
        boolean resends = parameters.includesDetails() && !parameters.pickup().equals(previous.pickup());
        collectReaching(origin, query.direction);
        for (int position = 0; position < reachingSlots.size(); position++) {
            int slot = reachingSlots.getInt(position);
            fleet.loadCertificate(slot, certificate);
            Verdict verdictBefore = classify(origin);
            Verdict verdictAfter = classify(query.direction);
            if (verdictBefore != verdictAfter || verdictAfter == Verdict.UNDECIDED || !isPlain) {
                double valueBefore = evaluate(slot, false, certificate, verdictBefore, previous);
                double valueAfter = evaluate(slot, false, certificate, verdictAfter, parameters);
                sendChange(query.sink, slot, valueBefore, valueAfter, resends);
            }
        }
    }

    void closeQuery(Query query) {
        Query last = queries.removeLast();
        if (last != query) {
            last.listIndex = query.listIndex;
            queries.set(last.listIndex, last);
        }
        tiles = null;
    }

    /**
     * Descends the tile tree only where the two certificates of a truck may disagree, which is along the curves that
     * moved. With {@code events}, the truck itself is unchanged.
     */
    void compareCertificates(
            int slot, @Nullable Certificate before, @Nullable Certificate after, @Nullable Events events) {
        boolean wasClosed = before == null || before.isClosed();
        if (queries.isEmpty() || (wasClosed && (after == null || after.isClosed()))) {
            return;
        }
        TileTree tree = tiles != null ? tiles : new TileTree(queries);
        tiles = tree;
        boolean isTruckChanged = events == null && fleet.getTruck(slot) != fleet.getPreviousTruck(slot);
        for (int tile = 0; tile < tree.tileCount; ) {
            nTiles++;
            double x = tree.balls[4 * tile];
            double y = tree.balls[4 * tile + 1];
            double z = tree.balls[4 * tile + 2];
            float radius = (float) tree.balls[4 * tile + 3];
            int successor = tree.successors[tile];
            boolean wasOutOfReach = before == null || before.isOutOfReach(x, y, z, radius);
            boolean isOutOfReach = after == null || after.isOutOfReach(x, y, z, radius);
            if ((wasOutOfReach && isOutOfReach)
                    || (events != null && before != null && before.isUnaffected(events, x, y, z, radius))) {
                tile = successor;
                continue;
            }
            Verdict verdictBefore = before == null || wasOutOfReach ? Verdict.PRUNED : before.classify(x, y, z, radius);
            if (verdictBefore == Verdict.UNDECIDED && radius > 0) {
                tile++;
                continue;
            }
            Verdict verdictAfter = after == null || isOutOfReach ? Verdict.PRUNED : after.classify(x, y, z, radius);
            if (verdictAfter == Verdict.UNDECIDED && radius > 0) {
                tile++;
                continue;
            }
            int firstQuery = tree.firstQueries[tile];
            int endQuery = tree.firstQueries[successor];
            boolean isSame = verdictBefore == verdictAfter && verdictAfter != Verdict.UNDECIDED;
            if (!isSame || (verdictAfter == Verdict.CERTAIN && isTruckChanged && !tree.isPlain(firstQuery, endQuery))) {
                compareQueries(slot, before, verdictBefore, after, verdictAfter, tree, firstQuery, endQuery);
            }
            tile = successor;
        }
    }

    private void compareQueries(
            int slot,
            @Nullable Certificate before,
            Verdict verdictBefore,
            @Nullable Certificate after,
            Verdict verdictAfter,
            TileTree tree,
            int firstQuery,
            int endQuery) {
        boolean isDecided = verdictBefore != Verdict.UNDECIDED && verdictAfter != Verdict.UNDECIDED;
        byte[] truck = fleet.getTruck(slot);
        byte[] previousTruck = fleet.getPreviousTruck(slot);
        // Plain queries at one pickup share their values, which are exact above the cutoff that they were computed for.
        QueryParameters shared = null;
        double sharedBefore = 0;
        double sharedAfter = 0;
        for (int index = firstQuery; index < endQuery; index++) {
            if (!tree.isPlain(index, index + 1)) {
                Query query = tree.queries[index];
                sendChange(
                        query.sink,
                        slot,
                        evaluate(slot, true, before, verdictBefore, query.parameters),
                        evaluate(slot, false, after, verdictAfter, query.parameters),
                        query.parameters.includesDetails() && !Arrays.equals(truck, previousTruck));
            } else if (isDecided) {
                if (verdictBefore != verdictAfter) {
                    boolean enters = verdictAfter == Verdict.CERTAIN;
                    sendChange(tree.queries[index].sink, slot, enters ? 0 : 1, enters ? 1 : 0, false);
                }
            } else {
                Query query = tree.queries[index];
                double cutoff = query.parameters.getCutoff();
                if (shared == null
                        || cutoff < shared.getCutoff()
                        || !shared.pickup().equals(query.parameters.pickup())) {
                    shared = query.parameters;
                    sharedBefore = evaluate(slot, true, before, verdictBefore, shared);
                    sharedAfter = evaluate(slot, false, after, verdictAfter, shared);
                }
                sendChange(
                        query.sink,
                        slot,
                        sharedBefore < cutoff ? 0 : sharedBefore,
                        sharedAfter < cutoff ? 0 : sharedAfter,
                        false);
            }
        }
    }

    /** Returns the probability of a member, or 0 for any other truck, before or after the current batch. */
    private double evaluate(
            int slot, boolean isPrevious, @Nullable Certificate rivals, Verdict verdict, QueryParameters parameters) {
        if (verdict == Verdict.PRUNED || rivals == null) {
            return 0;
        }
        byte[] truck = getTruck(slot, isPrevious);
        if (parameters.worstCriteria() != Criteria.WORST
                && !Criteria.isNoWorse(TruckRecord.getCriteria(truck), parameters.worstCriteria())) {
            return 0;
        }
        if (verdict == Verdict.CERTAIN && parameters.maxSquaredChord() == Long.MAX_VALUE) {
            return 1;
        }
        nEval++;
        rivalSlots.clear();
        if (verdict == Verdict.UNDECIDED) {
            Direction pickup = parameters.pickup().toDirection();
            rivals.collectUndecided(pickup.x(), pickup.y(), pickup.z(), rivalSlots);
            // A fixed order of the factors makes the rounding independent of the certificate's history.
            Arrays.sort(rivalSlots.elements(), 0, rivalSlots.size());
        }
        probability.reset(truck, parameters.pickup(), parameters.maxSquaredChord());
        double value = probability.getValue();
        for (int position = 0; position < rivalSlots.size() && value >= parameters.getCutoff(); position++) {
            nRivals++;
            probability.addRival(getTruck(rivalSlots.getInt(position), isPrevious));
            value = probability.getValue();
        }
        return value >= parameters.getCutoff() ? value : 0;
    }

    private void sendChange(AnswerSink sink, int slot, double valueBefore, double valueAfter, boolean resends) {
        if (valueAfter > 0 && (resends || valueAfter != valueBefore)) {
            sink.onUpsert(getTruck(slot, false), valueAfter);
        } else if (valueAfter == 0 && valueBefore > 0) {
            sink.onRemoval(getTruck(slot, true));
        }
    }

    private byte[] getTruck(int slot, boolean isPrevious) {
        return Objects.requireNonNull(isPrevious ? fleet.getPreviousTruck(slot) : fleet.getTruck(slot));
    }

    private Verdict classify(Direction pickup) {
        return certificate.classify(pickup.x(), pickup.y(), pickup.z(), 0);
    }

    private void collectReaching(Direction first, Direction second) {
        reachingSlots.clear();
        fleet.getIndex().collectReaching(Ball.encloseDirection(first), Ball.encloseDirection(second), reachingSlots);
        nReaching += reachingSlots.size();
    }
}
