package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.certificate.CertifiedFleet;
import com.dellwyn.skyline.engine.certificate.Parallelism;
import com.dellwyn.skyline.engine.certificate.Scope;
import com.dellwyn.skyline.engine.geometry.Area;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.engine.storage.Prefetcher;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the answers of a zone's queries exact over a set of candidates, and knows nothing of partitions or cuts. A batch
 * is any number of calls of {@link #putTruck} and then {@link #updateAnswers}. Queries open and move between batches.
 * Not thread-safe.
 */
final class ZoneEvaluator {
    private static final int OPENINGS_PER_WORKER = 4;

    final CertifiedFleet fleet;
    final ZoneTrucks trucks = new ZoneTrucks();

    private final Prefetcher prefetcher = new Prefetcher();
    private final QuerySet queries = new QuerySet();
    private final Evaluator evaluator = new Evaluator(trucks);
    private final VerdictMap verdictMap;
    private final List<PickupScanner> scanners;
    private final List<BatchObserver> observers;
    private final Parallelism parallelism;
    private boolean usesEvents = true;

    ZoneEvaluator(Tile tile, Parallelism parallelism) {
        this.parallelism = parallelism;
        fleet = new CertifiedFleet(new Scope.Inside(new Area(tile)), parallelism);
        verdictMap = new VerdictMap(tile, fleet.getTrucks());
        observers = Stream.generate(() -> new BatchObserver(trucks, queries, verdictMap))
                .limit(CertifiedFleet.MAX_WORKER_COUNT)
                .toList();
        scanners = Stream.generate(() -> new PickupScanner(fleet, trucks, verdictMap, new Evaluator(trucks)))
                .limit(CertifiedFleet.MAX_WORKER_COUNT)
                .toList();
    }

    /** Sets the candidate in {@code slot}, or removes it if {@code truck} is null. Within a batch, a slot has one id. */
    void putTruck(int slot, byte @Nullable [] truck) {
        trucks.put(slot, truck);
        if (truck == null) {
            fleet.remove(slot);
        } else {
            fleet.put(slot, TruckRecord.getCriteria(truck), Candidate.getBall(truck));
        }
    }

    /** Ends a batch, and sends the changes of the answers to their sinks. */
    void updateAnswers(IntConsumer onPruned) {
        TileTree tree = queries.getTree();
        fleet.recertify(observers, verdictMap.startBatch() || !usesEvents);
        observers.forEach(observer -> observer.flush(onPruned));
        ChangeLog.sendChanges(
                observers.stream().map(observer -> observer.changes).toList(),
                trucks,
                prefetcher,
                tree.queries,
                evaluator);
        trucks.publishTrucks();
    }

    void disableEvents() {
        usesEvents = false;
    }

    void openQueries(List<Query> newQueries) {
        newQueries.forEach(queries::addQuery);
        int workerCount = Math.min(Math.ceilDiv(newQueries.size(), OPENINGS_PER_WORKER), scanners.size());
        parallelism.runAll(workerCount, worker -> {
            for (int index = worker; index < newQueries.size(); index += workerCount) {
                Query query = newQueries.get(index);
                scanners.get(worker).sendDifference(null, query.parameters, query.sink);
            }
        });
    }

    void moveQuery(Query query, QueryParameters parameters) {
        scanners.getFirst().sendDifference(query.parameters, parameters, query.sink);
        queries.removeQuery(query);
        query.setParameters(parameters);
        queries.addQuery(query);
    }

    void closeQuery(Query query) {
        queries.removeQuery(query);
    }

    Explanation explainTruck(byte[] truck, QueryParameters parameters) {
        return Explanation.compute(trucks.current, truck, parameters);
    }

    int getQueryCount() {
        return queries.getQueryCount();
    }

    long countEvents() {
        return fleet.countEvents();
    }
}
