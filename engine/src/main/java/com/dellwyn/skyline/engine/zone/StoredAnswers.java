package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.certificate.CertifiedFleet;
import com.dellwyn.skyline.engine.certificate.Parallelism;
import com.dellwyn.skyline.engine.certificate.PerWorker;
import com.dellwyn.skyline.engine.certificate.Verdict;
import com.dellwyn.skyline.engine.certificate.WorkLimits;
import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Keeps the entries of the owners whose certificates are not sufficient: split clouds, and trucks with too many rivals to
 * list. Their earlier values cannot be computed again, so each query stores them. A {@link ProofEvaluator} computes a value
 * from scratch, unless the {@link ProductTable} keeps the truck's products.
 */
final class StoredAnswers {
    /** Above the error of a proof, and far below the tolerance of an answer. */
    private static final double MIN_SENT_CHANGE = 2e-11;

    private static final int PAIRS_PER_TASK = 256;

    /** A pair's watch takes up to 2 KB, so a wave of this many takes at most 1/16 of the heap. */
    private static final long HEAP_WAVE_PAIR_COUNT =
            Math.max(Runtime.getRuntime().maxMemory() / (32 << 10), 1 << 12);

    private record Change(Query query, int owner, double value) {}

    private interface OwnerTask {
        void run(Worker worker, int owner, List<Query> dirtyQueries);
    }

    private final class Worker {
        final ProofEvaluator proofs = new ProofEvaluator(fleet, owners, parts, limits, meter);
        final ProductUpdater updater = new ProductUpdater(fleet, owners, parts, meter, estimates);
        final List<Change> changes = new ArrayList<>();

        /** Pairs of a slot and its estimate. */
        final IntArrayList savings = new IntArrayList();

        final DirtyPairs newPairs = new DirtyPairs();
        final List<Query> dirtyQueries = new ArrayList<>();
        final DoubleArrayList values = new DoubleArrayList();
        final LongArrayList words = new LongArrayList();
        final IntArrayList slots = new IntArrayList();

        void recordSaving(int owner, int saving) {
            if (!TruckOwners.isGroup(owner)) {
                savings.add(owner);
                savings.add(saving);
            }
        }
    }

    private final CertifiedFleet fleet;
    private final TruckOwners owners;
    private final PartTable parts;
    private final WorkLimits limits;
    private final WorkMeter meter;
    private final SavingEstimates estimates;
    private final Parallelism parallelism;
    private final WatchTable watches;
    private final ProductTable keptProducts;
    private final PerWorker<Worker> workers = new PerWorker<>(_ -> new Worker());
    private final Map<QueryGroup.Disc, QueryGroup> groups = new HashMap<>();
    private final DirtyPairs dirty = new DirtyPairs();

    StoredAnswers(
            CertifiedFleet fleet,
            TruckOwners owners,
            PartTable parts,
            WorkLimits limits,
            WorkMeter meter,
            Parallelism parallelism) {
        this.fleet = fleet;
        this.owners = owners;
        this.parts = parts;
        this.limits = limits;
        this.meter = meter;
        this.parallelism = parallelism;
        watches = new WatchTable(fleet);
        estimates = new SavingEstimates(limits.keptBlockCost());
        keptProducts = new ProductTable(fleet, owners, parts, watches, estimates);
    }

    static boolean isChange(double valueBefore, double valueAfter) {
        return Math.abs(valueAfter - valueBefore) > MIN_SENT_CHANGE;
    }

    /** Returns the heap usage of the kept products. */
    long countBytes() {
        return keptProducts.countBytes();
    }

    int getKeptTruckCount() {
        return keptProducts.getTruckCount();
    }

    ProductTable getKeptProducts() {
        return keptProducts;
    }

    /** See {@link WatchTable#markReached}. Calls with different {@code pairs} may be concurrent. */
    void markReached(int part, int rivalPart, byte[] rival, boolean isPublished, DirtyPairs pairs) {
        if (!keptProducts.isAdopted(part)) {
            watches.markReached(part, parts.getOwner(part), rivalPart, rival, isPublished, pairs);
        } else if (!isPublished
                && Criteria.isNoWorse(
                        TruckRecord.getCriteria(rival), fleet.getTrucks().getCriteria(part))) {
            pairs.arrivals.add(parts.getOwner(part));
            pairs.arrivals.add(parts.getOwner(rivalPart));
        }
    }

    /** Must follow each build that replaces the partial certificate of {@code part}. */
    void endWatches(int part) {
        watches.removePart(part);
        keptProducts.endWatch(part);
    }

    /** Takes over the pairs that {@link #updateValues} must evaluate. */
    void takePairs(DirtyPairs pairs) {
        for (int position = 0; position < pairs.arrivals.size(); position += 2) {
            keptProducts.addChangedRival(pairs.arrivals.getInt(position), pairs.arrivals.getInt(position + 1));
        }
        pairs.moveTo(dirty);
    }

    /** Evaluates the dirty pairs, after the fleet's batch. {@code waveListener} runs between bounded shares of them. */
    void updateValues(TileTree tree, long cacheLimitBytes, BatchChanges log, Runnable waveListener) {
        keptProducts.planBatch(tree, Math.min(cacheLimitBytes, limits.maxKeptBytes()), dirty);
        runOwnerTasks(
                Arrays.asList(tree.queries), this::evaluateOwner, change -> applyChange(change, log), waveListener);
        keptProducts.compactReverseLists();
    }

    /** Prepares {@link #evaluatePair} for queries that are new or have new parameters. */
    void addQueries(List<Query> queries, VerdictMap verdictMap) {
        for (Query query : queries) {
            query.group = groups.computeIfAbsent(
                    new QueryGroup.Disc(query.parameters.pickup(), query.parameters.maxSquaredChord()),
                    QueryGroup::new);
            query.group.addQuery(query);
        }
        if (keptProducts.isEmpty()) {
            return;
        }
        long[] adoptedParts = keptProducts.maskAdoptedParts();
        parallelism.runRanges(queries.size(), 1, (workerIndex, index, _) -> {
            Worker worker = workers.get(workerIndex);
            Direction pickup = queries.get(index).getDirection();
            worker.slots.clear();
            verdictMap.collectUndecidedAmong(adoptedParts, pickup, worker.words, worker.slots);
            worker.slots.forEach(part -> {
                if (Verdict.fromOrdinal(fleet.getCertificates().classify(part, pickup)) != Verdict.PRUNED) {
                    worker.newPairs.addPairs(parts.getOwner(part), index, index + 1);
                }
            });
        });
        workers.forEach(worker -> worker.newPairs.moveTo(dirty));
        runOwnerTasks(
                queries,
                this::addToProducts,
                change -> {
                    Query query = change.query();
                    query.keptValues = Objects.requireNonNullElseGet(query.keptValues, Int2DoubleOpenHashMap::new);
                    query.keptValues.put(change.owner(), change.value());
                },
                () -> {});
    }

    /** Returns whether {@link Query#keptValues} stands for {@code part}, so that a scan need not select it. */
    boolean isKept(int part) {
        return keptProducts.isAdopted(part);
    }

    /** Must precede a change of the parameters of {@code query}, and its closing. Its stored values stay. */
    void removeQuery(Query query) {
        watches.removeQuery(query);
        QueryGroup group = query.getGroup();
        group.removeQuery(query);
        query.group = null;
        if (group.queries.isEmpty()) {
            groups.remove(group.disc);
        }
    }

    /**
     * Between batches, returns the probability of {@code owner} if it is a tracked truck of {@code query} and its certificates are not
     * sufficient, and otherwise 0. {@link #flushProofs} must follow before the next batch.
     */
    double evaluatePair(int workerIndex, int owner, Query query) {
        if (keptProducts.findProducts(owner) != null) {
            return query.keptValues == null ? 0 : query.keptValues.get(owner);
        }
        Worker worker = workers.get(workerIndex);
        worker.proofs.loadOwner(owner);
        double value = worker.proofs.evaluate(query);
        worker.recordSaving(owner, estimates.estimateForPickup(worker.proofs.work));
        return value;
    }

    /** Call it when no worker runs. */
    void flushProofs() {
        workers.forEach(worker -> {
            worker.proofs.flush(watches);
            worker.updater.flush(keptProducts);
            for (int position = 0; position < worker.savings.size(); position += 2) {
                keptProducts.addSaving(worker.savings.getInt(position), worker.savings.getInt(position + 1));
            }
            worker.savings.clear();
            worker.savings.trim(ZoneTrucks.MAX_RETAINED_COUNT);
        });
    }

    /** Runs {@code task} for each owner of the dirty pairs, whose indices are those of {@code queries}, and clears them. */
    private void runOwnerTasks(
            List<Query> queries, OwnerTask task, Consumer<Change> changeConsumer, Runnable waveListener) {
        int[] starts = dirty.groupByOwner();
        int ownerCount = starts.length - 1;
        long pairsPerOwner = 1 + dirty.getPairCount() / Math.max(1, ownerCount);
        int ownersPerTask = Math.clamp(PAIRS_PER_TASK / pairsPerOwner, 1, PAIRS_PER_TASK);
        for (int waveStart = 0, waveEnd; waveStart < ownerCount; waveStart = waveEnd) {
            if (waveStart > 0) {
                waveListener.run();
            }
            int first = waveStart;
            waveEnd = findWaveEnd(starts, first);
            parallelism.runRanges(waveEnd - first, ownersPerTask, (workerIndex, from, to) -> {
                Worker worker = workers.get(workerIndex);
                worker.slots.clear();
                for (int rank = first + from; rank < first + to; rank++) {
                    if (keptProducts.findProducts(dirty.getOwner(starts[rank])) == null) {
                        worker.slots.add(dirty.getOwner(starts[rank]));
                    }
                }
                worker.proofs.prefetchOwners(worker.slots);
                for (int rank = first + from; rank < first + to; rank++) {
                    dirty.collectQueries(starts[rank], starts[rank + 1], queries, worker.dirtyQueries);
                    task.run(worker, dirty.getOwner(starts[rank]), worker.dirtyQueries);
                }
                worker.dirtyQueries.clear();
            });
            flushProofs();
            workers.forEach(worker -> {
                worker.changes.forEach(changeConsumer);
                worker.changes.clear();
            });
        }
        dirty.clear();
    }

    /** Returns the rank of the first owner after the wave that begins with the rank {@code first}. */
    private int findWaveEnd(int[] starts, int first) {
        long maxPairCount = Math.min(limits.sizes().maxWavePairCount(), HEAP_WAVE_PAIR_COUNT);
        int end = first;
        for (long pairCount = 0; end < starts.length - 1 && pairCount < maxPairCount; end++) {
            for (int position = starts[end]; position < starts[end + 1]; position++) {
                pairCount += dirty.getEndQuery(position) - dirty.getFirstQuery(position);
            }
        }
        return end;
    }

    private void evaluateOwner(Worker worker, int owner, List<Query> dirtyQueries) {
        boolean isRecordChanged = !TruckOwners.isGroup(owner) && owners.trucks.isChanged(owner);
        ProductUpdater.ValueConsumer recorder = (query, value) -> {
            // The rank of a member in a window depends on its record.
            if (isChange(query.storedValues.get(owner), value)
                    || (query.prefix != null && value > 0 && isRecordChanged)) {
                worker.changes.add(new Change(query, owner, value));
            }
        };
        TruckProducts products = keptProducts.findProducts(owner);
        if (products != null) {
            worker.updater.applyChanges(products, dirtyQueries, recorder);
            return;
        }
        worker.proofs.loadOwner(owner);
        worker.proofs.evaluateQueries(dirtyQueries, worker.values);
        for (int index = 0; index < dirtyQueries.size(); index++) {
            recorder.acceptValue(dirtyQueries.get(index), worker.values.getDouble(index));
        }
        worker.recordSaving(owner, estimates.estimateForBatch(worker.proofs.work, isRecordChanged));
    }

    private void addToProducts(Worker worker, int owner, List<Query> newQueries) {
        worker.updater.addQueries(
                Objects.requireNonNull(keptProducts.findProducts(owner)),
                newQueries,
                (query, value) -> worker.changes.add(new Change(query, owner, value)));
    }

    private static void applyChange(Change change, BatchChanges log) {
        double previous = change.query().storeValue(change.owner(), change.value());
        log.addChange(change.query(), change.owner(), previous, change.value());
    }
}
