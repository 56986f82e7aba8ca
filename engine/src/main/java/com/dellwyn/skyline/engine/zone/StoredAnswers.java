package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.certificate.CertifiedFleet;
import com.dellwyn.skyline.engine.certificate.Parallelism;
import com.dellwyn.skyline.engine.certificate.PerWorker;
import com.dellwyn.skyline.engine.certificate.WorkLimits;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps the entries of the owners whose certificates are not sufficient: split clouds, and trucks with too many rivals to
 * list. Their earlier values cannot be computed again, so each query stores them.
 */
final class StoredAnswers {
    /** Above the error of a proof, and far below the tolerance of an answer. */
    private static final double MIN_SENT_CHANGE = 2e-11;

    private static final int PAIRS_PER_TASK = 256;

    /** Bounds what workers hold back until they are flushed. */
    private static final int MAX_WAVE_PAIR_COUNT = 1 << 18;

    private record Change(Query query, int owner, double value) {}

    final WatchTable watches;

    final PerWorker<ProofEvaluator> evaluators;

    private final Parallelism parallelism;
    private final ZoneTrucks trucks;
    private final DirtyPairs dirty = new DirtyPairs();

    StoredAnswers(
            CertifiedFleet fleet,
            TruckOwners owners,
            PartTable parts,
            WorkLimits limits,
            WorkMeter meter,
            Parallelism parallelism) {
        this.parallelism = parallelism;
        trucks = owners.trucks;
        watches = new WatchTable(fleet);
        evaluators = new PerWorker<>(_ -> new ProofEvaluator(fleet, owners, parts, limits, meter));
    }

    static boolean isChange(double valueBefore, double valueAfter) {
        return Math.abs(valueAfter - valueBefore) > MIN_SENT_CHANGE;
    }

    /** Takes over the pairs that {@link #updateValues} must evaluate. */
    void takePairs(DirtyPairs pairs) {
        pairs.moveTo(dirty);
    }

    /** Evaluates the dirty pairs, after the fleet's batch. {@code waveListener} runs between bounded shares of them. */
    void updateValues(Query[] queries, BatchChanges log, Runnable waveListener) {
        int[] starts = dirty.groupByOwner();
        PerWorker<List<Change>> changes = new PerWorker<>(_ -> new ArrayList<>());
        int ownerCount = starts.length - 1;
        long pairsPerOwner = 1 + dirty.getPairCount() / Math.max(1, ownerCount);
        int ownersPerTask = Math.clamp(PAIRS_PER_TASK / pairsPerOwner, 1, PAIRS_PER_TASK);
        for (int waveStart = 0, waveEnd; waveStart < ownerCount; waveStart = waveEnd) {
            if (waveStart > 0) {
                waveListener.run();
            }
            int first = waveStart;
            waveEnd = findWaveEnd(starts, first);
            parallelism.runRanges(waveEnd - first, ownersPerTask, (worker, from, to) -> {
                IntArrayList taskOwners = new IntArrayList(to - from);
                for (int rank = first + from; rank < first + to; rank++) {
                    taskOwners.add(dirty.getOwner(starts[rank]));
                }
                evaluators.get(worker).prefetchOwners(taskOwners);
                for (int rank = first + from; rank < first + to; rank++) {
                    evaluateOwner(starts[rank], starts[rank + 1], queries, evaluators.get(worker), changes.get(worker));
                }
            });
            flushProofs();
            changes.forEach(workerChanges -> applyChanges(workerChanges, log));
        }
        dirty.clear();
    }

    /** Returns the rank of the first owner after the wave that begins with the rank {@code first}. */
    private int findWaveEnd(int[] starts, int first) {
        int end = first;
        for (long pairCount = 0; end < starts.length - 1 && pairCount < MAX_WAVE_PAIR_COUNT; end++) {
            for (int position = starts[end]; position < starts[end + 1]; position++) {
                pairCount += dirty.getEndQuery(position) - dirty.getFirstQuery(position);
            }
        }
        return end;
    }

    /** Call it when no worker runs. */
    void flushProofs() {
        evaluators.forEach(evaluator -> evaluator.flush(watches));
    }

    private void evaluateOwner(int from, int to, Query[] queries, ProofEvaluator evaluator, List<Change> changes) {
        int owner = dirty.getOwner(from);
        List<Query> dirtyQueries = new ArrayList<>();
        for (int position = from, index = 0; position < to; position++) {
            for (index = Math.max(index, dirty.getFirstQuery(position)); index < dirty.getEndQuery(position); index++) {
                dirtyQueries.add(queries[index]);
            }
        }
        evaluator.loadOwner(owner);
        DoubleArrayList values = new DoubleArrayList(dirtyQueries.size());
        evaluator.evaluateQueries(dirtyQueries, values);
        for (int index = 0; index < dirtyQueries.size(); index++) {
            Query query = dirtyQueries.get(index);
            double value = values.getDouble(index);
            // The rank of a member in a window depends on its record.
            if (isChange(query.storedValues.get(owner), value)
                    || (query.prefix != null && value > 0 && !TruckOwners.isGroup(owner) && trucks.isChanged(owner))) {
                changes.add(new Change(query, owner, value));
            }
        }
    }

    private static void applyChanges(List<Change> changes, BatchChanges log) {
        for (Change change : changes) {
            double previous = change.query().storeValue(change.owner(), change.value());
            log.addChange(change.query(), change.owner(), previous, change.value());
        }
        changes.clear();
    }
}
