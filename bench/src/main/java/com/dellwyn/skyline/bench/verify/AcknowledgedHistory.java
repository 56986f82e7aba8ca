package com.dellwyn.skyline.bench.verify;

import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.bench.measure.Cuts;
import com.dellwyn.skyline.bench.oracle.Oracle;
import com.dellwyn.skyline.bench.verify.UpdateChunk.Outcome;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The fleet according to the driver's own updates and their acknowledgements. It trusts no data from the cluster, and
 * requires a cluster that starts empty and has no other writer.
 */
public final class AcknowledgedHistory implements FleetHistory {
    /** Bounds the updates that are retained while the fleet loads. */
    private static final int MAX_LOAD_CHUNK_COUNT = 150;

    private final Oracle oracle = new Oracle();

    /** From the oldest update that the current cut excludes, in the order of submission. */
    private final Queue<UpdateChunk> chunks = new ConcurrentLinkedQueue<>();

    private final Queue<UpdateChunk> freeChunks = new ConcurrentLinkedQueue<>();

    /** Used by the submitting thread. */
    private UpdateChunk lastChunk = new UpdateChunk();

    private int lastIndex = -1;
    private long[] cut;
    private boolean isInitialized;
    private boolean hasUnknownOutcome;

    public AcknowledgedHistory(int partitionCount) {
        cut = new long[partitionCount];
        chunks.add(lastChunk);
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // Recording a result does not fail.
    public void onUpdateSubmitted(Update update, CompletableFuture<UpdateResult> result) {
        if (lastIndex == UpdateChunk.CAPACITY - 1) {
            if (!isInitialized && chunks.size() > MAX_LOAD_CHUNK_COUNT) {
                applyLoadChunk(chunks.element());
            }
            lastChunk = Objects.requireNonNullElseGet(freeChunks.poll(), UpdateChunk::new);
            chunks.add(lastChunk);
        }
        UpdateChunk chunk = lastChunk;
        int index = chunk.addUpdate(update);
        lastIndex = index;
        result.thenAccept(value -> chunk.setResult(index, value));
    }

    @Override
    public void initializeFleet() {
        List.copyOf(chunks).forEach(this::applyLoadChunk);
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
        boolean isAmbiguous = false;
        for (UpdateChunk chunk : List.copyOf(chunks)) {
            for (int index = 0, size = chunk.getSize(); index < size; index++) {
                UpdateChunk.Result result = chunk.awaitResult(index);
                if (!isAcknowledged(result) || Cuts.includesSequence(cut, result.partition(), result.sequence())) {
                    applyUpdate(chunk, index, result);
                } else {
                    // A retry that was not applied gives only an upper bound for the sequence of the first attempt.
                    isAmbiguous |= result.outcome() == Outcome.NOT_APPLIED;
                }
            }
            releaseIfConsumed(chunk);
        }
        return isAmbiguous || hasUnknownOutcome ? Optional.empty() : Optional.of(oracle);
    }

    private static boolean isAcknowledged(UpdateChunk.Result result) {
        return result.outcome() == Outcome.APPLIED || result.outcome() == Outcome.NOT_APPLIED;
    }

    private void applyLoadChunk(UpdateChunk chunk) {
        for (int index = 0; index < chunk.getSize(); index++) {
            UpdateChunk.Result result = chunk.awaitResult(index);
            cut = Cuts.raiseSequence(cut, result.partition(), result.sequence());
            applyUpdate(chunk, index, result);
        }
        releaseIfConsumed(chunk);
    }

    private void applyUpdate(UpdateChunk chunk, int index, UpdateChunk.Result result) {
        if (result.outcome() != Outcome.CONSUMED) {
            Update update = chunk.takeUpdate(index);
            hasUnknownOutcome |= result.outcome() == Outcome.UNKNOWN;
            if (isAcknowledged(result)) {
                oracle.applyUpdate(update);
            }
        }
    }

    private void releaseIfConsumed(UpdateChunk chunk) {
        if (chunk.tryClear()) {
            chunks.remove(chunk);
            freeChunks.add(chunk);
        }
    }
}
