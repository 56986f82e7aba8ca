package com.dellwyn.skyline.bench.verify;

import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.bench.history.History;
import com.dellwyn.skyline.bench.measure.Cuts;
import com.dellwyn.skyline.bench.oracle.Oracle;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * The fleet according to the driver's own updates and their acknowledgements. It trusts no data from the cluster, and
 * requires a cluster that starts empty and has no other writer.
 */
public final class AcknowledgedHistory implements FleetHistory {
    /** Bounds the messages that are retained while the fleet loads. */
    private static final int MAX_RETAINED_LOAD_UPDATES = 150_000;

    private record Entry(Update update, CompletableFuture<UpdateResult> result) {}

    private final Oracle oracle = new Oracle();
    private final BlockingQueue<Entry> submitted = new LinkedBlockingQueue<>();
    /** Updates that the current cut excludes, in the order of submission. */
    private final Queue<Entry> excluded = new ArrayDeque<>();

    private long[] cut;
    private boolean isInitialized;
    private boolean hasUnknownOutcome;

    public AcknowledgedHistory(int partitionCount) {
        cut = new long[partitionCount];
    }

    @Override
    public void onUpdateSubmitted(Update update, CompletableFuture<UpdateResult> result) {
        submitted.add(new Entry(update, result));
        while (!isInitialized
                && !submitted.isEmpty()
                && (submitted.element().result().isDone() || submitted.size() > MAX_RETAINED_LOAD_UPDATES)) {
            applyLoadEntry(submitted.remove());
        }
    }

    @Override
    public void initializeFleet() {
        while (!submitted.isEmpty()) {
            applyLoadEntry(submitted.remove());
        }
        isInitialized = true;
    }

    @Override
    public long[] getCut() {
        return cut.clone();
    }

    @Override
    public Optional<Oracle> advanceTo(long[] newCut) {
        cut = Arrays.copyOf(newCut, newCut.length);
        // The cut can include an update whose acknowledgement is still in transit, so every result is awaited.
        submitted.drainTo(excluded);
        boolean isAmbiguous = false;
        for (int remainingCount = excluded.size(); remainingCount > 0; remainingCount--) {
            Entry entry = excluded.remove();
            UpdateResult result = entry.result().join();
            if (result.hasError() || Cuts.includesSequence(cut, result.getPartition(), result.getSequence())) {
                applyEntry(entry.update(), result);
            } else {
                // A retry that was not applied gives only an upper bound for the sequence of the first attempt.
                isAmbiguous |= !result.getApplied();
                excluded.add(entry);
            }
        }
        return isAmbiguous || hasUnknownOutcome ? Optional.empty() : Optional.of(oracle);
    }

    private void applyLoadEntry(Entry entry) {
        UpdateResult result = entry.result().join();
        cut[result.getPartition()] = Math.max(cut[result.getPartition()], result.getSequence());
        applyEntry(entry.update(), result);
    }

    private void applyEntry(Update update, UpdateResult result) {
        if (result.hasError()) {
            hasUnknownOutcome |=
                    !History.REFUSAL_CODES.contains(result.getError().getCode());
        } else {
            oracle.applyUpdate(update);
        }
    }
}
