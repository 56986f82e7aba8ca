package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.certificate.Certificate;
import com.dellwyn.skyline.engine.certificate.CertifiedFleet;
import com.dellwyn.skyline.engine.certificate.Parallelism;
import com.dellwyn.skyline.engine.certificate.Scope;
import com.dellwyn.skyline.engine.certificate.WorkLimits;
import com.dellwyn.skyline.engine.dense.DenseWork;
import com.dellwyn.skyline.engine.geometry.Area;
import com.dellwyn.skyline.engine.geometry.Tile;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the answers of a zone's queries exact over a set of candidates, and knows nothing of partitions or cuts. A batch
 * is any number of calls of {@link #putTruck} and then {@link #updateAnswers}. Queries open and move between batches.
 * Not thread-safe.
 */
public final class ZoneEvaluator {
    private static final int OPENINGS_PER_WORKER = 4;

    /** Later openings reuse the proofs of the rounds before. */
    private static final int OPENINGS_PER_ROUND = 64;

    final ZoneTrucks trucks = new ZoneTrucks();

    private final TruckOwners owners = new TruckOwners(trucks);
    private final CertifiedFleet partFleet;
    private final PartTable parts;
    private final QuerySet queries = new QuerySet();
    private final VerdictMap verdictMap;
    private final StoredAnswers stored;
    private final DenseDelegate dense;
    private final List<PickupScanner> scanners;
    private final List<BatchObserver> observers;
    private final AnswerWriter writer = new AnswerWriter(trucks);
    private final Certificate view = new Certificate();
    private final Parallelism parallelism;
    private boolean usesEvents = true;

    public ZoneEvaluator(Tile tile, Parallelism parallelism) {
        this(tile, parallelism, WorkLimits.DEFAULT);
    }

    public ZoneEvaluator(Tile tile, Parallelism parallelism, WorkLimits limits) {
        this.parallelism = parallelism;

        partFleet = new CertifiedFleet(new Scope.Inside(new Area(tile), limits), parallelism);
        parts = new PartTable(partFleet, owners, limits);
        verdictMap = new VerdictMap(tile, partFleet.getTrucks());
        WorkMeter meter = new WorkMeter(limits.maxTruckWork());
        stored = new StoredAnswers(partFleet, owners, parts, limits, meter, parallelism);
        dense = new DenseDelegate(partFleet, owners, parts, meter, limits, parallelism);
        observers = Stream.generate(() -> new BatchObserver(owners, parts, queries, verdictMap, stored, meter))
                .limit(CertifiedFleet.MAX_WORKER_COUNT)
                .toList();
        scanners = stored.evaluators.stream()
                .map(proofs -> new PickupScanner(partFleet, owners, parts, verdictMap, proofs, dense, meter))
                .toList();
    }

    /** Sets the candidate in {@code slot}, or removes it if {@code truck} is null. Within a batch, a slot has one id. */
    public void putTruck(int slot, byte @Nullable [] truck) {
        trucks.put(slot, truck);
    }

    /** Ends a batch, and sends the changes of the answers to their sinks. */
    public void updateAnswers() {
        TileTree tree = queries.getTree();
        ChangeLog log = observers.getFirst().changes;
        owners.regroupTrucks();
        owners.departures.forEach(member -> reportDeparture(member, tree));
        parts.updateParts();
        dense.reassignTrucks(tree.queries);
        partFleet.recertify(observers, verdictMap.startBatch() || !usesEvents);
        observers.forEach(BatchObserver::flush);
        stored.updateValues(tree.queries, log);
        dense.updateAnswers(tree.queries, log);
        owners.arrivals.forEach(member -> reportMemberships(member, tree, false));
        resendDetails(tree);
        ChangeLog.sendChanges(
                observers.stream().map(observer -> observer.changes).toList(), owners, tree.queries, writer);
        parts.freeVacatedParts();
        owners.publishOwners();
        trucks.publishTrucks();
    }

    void disableEvents() {
        usesEvents = false;
    }

    public void openQueries(List<Query> newQueries) {
        addQueries(newQueries, (scanner, query) -> scanner.sendDifference(null, query));
    }

    /** Adds queries whose clients hold their current answers, and sends again only the members with stored values. */
    public void resumeQueries(List<Query> newQueries) {
        addQueries(newQueries, PickupScanner::sendStoredAnswer);
    }

    private void addQueries(List<Query> newQueries, BiConsumer<PickupScanner, Query> firstAnswer) {
        newQueries.forEach(queries::addQuery);
        for (int first = 0; first < newQueries.size(); first += OPENINGS_PER_ROUND) {
            List<Query> round = newQueries.subList(first, Math.min(newQueries.size(), first + OPENINGS_PER_ROUND));
            dense.evaluateQueries(round);
            int workerCount = Math.min(Math.ceilDiv(round.size(), OPENINGS_PER_WORKER), scanners.size());
            parallelism.runAll(workerCount, worker -> {
                for (int index = worker; index < round.size(); index += workerCount) {
                    firstAnswer.accept(scanners.get(worker), round.get(index));
                }
            });
            stored.flushProofs();
        }
    }

    public void moveQuery(Query query, QueryParameters parameters) {
        QueryParameters previous = query.parameters;
        queries.removeQuery(query);
        stored.watches.removeQuery(query);
        query.setParameters(parameters);
        queries.addQuery(query);
        dense.evaluateQueries(List.of(query));
        scanners.getFirst().sendDifference(previous, query);
        stored.flushProofs();
    }

    public void closeQuery(Query query) {
        queries.removeQuery(query);
        stored.watches.removeQuery(query);
        dense.closeQuery(query);
    }

    /** Returns how many trucks the dense evaluator has. */
    public int getDenseTruckCount() {
        return dense.getTruckCount();
    }

    public DenseWork getDenseWork() {
        return dense.getWork();
    }

    /** Must precede the changes of the parts. */
    private void reportDeparture(TruckOwners.Member member, TileTree tree) {
        if (tryViewSufficient(member.owner())) {
            observers.getFirst().tracker.reportDeparture(member, view);
        } else {
            reportStored(member, tree.queries, true);
        }
    }

    private void reportMemberships(TruckOwners.Member member, TileTree tree, boolean isForDetails) {
        if (tryViewSufficient(member.owner())) {
            observers.getFirst().tracker.reportMemberships(member, view, isForDetails);
        } else {
            reportStored(member, isForDetails ? tree.detailedQueries : tree.queries, false);
        }
    }

    /** Covers the changed records that the tracker does not resend: those with stored values or the same certificates. */
    private void resendDetails(TileTree tree) {
        if (tree.detailedQueries.length == 0) {
            return;
        }
        owners.relabelledSlots.forEach(
                slot -> reportMemberships(new TruckOwners.Member(slot, owners.getOwner(slot)), tree, true));
        owners.changedOwners.forEach(owner -> {
            int part = parts.getFirstPart(owner);
            if (!TruckOwners.isGroup(owner) && part != PartTable.NONE && !partFleet.isSufficient(part)) {
                reportStored(new TruckOwners.Member(owner, owner), tree.detailedQueries, false);
            }
        });
    }

    private void reportStored(TruckOwners.Member member, Query[] selectedQueries, boolean isRemoval) {
        for (Query query : selectedQueries) {
            double value = query.storedValues.get(member.owner());
            if (value > 0) {
                observers.getFirst().changes.addChange(query.treeIndex, member.slot(), isRemoval ? 0 : value);
            }
        }
    }

    private boolean tryViewSufficient(int owner) {
        int part = parts.getFirstPart(owner);
        partFleet.getCertificates().view(part, view);
        return view.isSufficient();
    }

    Explanation explainTruck(byte[] truck, QueryParameters parameters) {
        return Explanation.compute(trucks.current, truck, parameters);
    }

    int getQueryCount() {
        return queries.getQueryCount();
    }

    public long countEvents() {
        return partFleet.countEvents();
    }
}
