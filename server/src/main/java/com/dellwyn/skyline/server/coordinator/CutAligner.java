package com.dellwyn.skyline.server.coordinator;

import com.dellwyn.skyline.engine.stream.CandidateBatch;
import com.dellwyn.skyline.server.coordinator.ZoneFeed.ReceivedBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Holds a successor's own batches until its predecessor's log names a cut with them. A partition seals all streams at the same
 * sequences, so both zones publish the same cuts, and queries move between them without a reset. Each partition's batches keep
 * their order, so the assembler sees only a network delay. See journal/k10-hotspot-lags.md. Used on the zone's thread.
 */
final class CutAligner {
    private final List<Deque<ReceivedBatch>> heldBatches;
    private final Deque<List<Long>> pendingCuts = new ArrayDeque<>();
    private final long[] receivedCut;
    private final long[] releasedCut;
    private boolean isAligned;

    CutAligner(int partitionCount) {
        heldBatches = Stream.<Deque<ReceivedBatch>>generate(ArrayDeque::new)
                .limit(partitionCount)
                .toList();
        receivedCut = new long[partitionCount];
        Arrays.fill(receivedCut, -1);
        releasedCut = receivedCut.clone();
    }

    /** Returns whether the released batches have once ended exactly at a cut of the log. */
    boolean isAligned() {
        return isAligned;
    }

    void addBatch(ReceivedBatch received) {
        int partition = received.batch().stream().partition();
        heldBatches.get(partition).add(received);
        receivedCut[partition] =
                Math.max(receivedCut[partition], received.batch().sequence());
    }

    /** Ignores a cut that has not one sequence per partition. */
    void addLogCut(List<Long> cut) {
        if (cut.size() == receivedCut.length) {
            pendingCuts.add(cut);
        }
    }

    /** Returns whether the batches up to the log's next cut have arrived. */
    boolean hasCompleteCut() {
        return !pendingCuts.isEmpty()
                && IntStream.range(0, receivedCut.length)
                        .allMatch(partition ->
                                receivedCut[partition] >= pendingCuts.getFirst().get(partition));
    }

    /** Releases the batches up to the next complete cut, which must exist, or with {@code skipsToLatest} up to the last one. */
    List<CandidateBatch> releaseCut(boolean skipsToLatest) {
        List<CandidateBatch> batches = new ArrayList<>();
        do {
            List<Long> cut = pendingCuts.removeFirst();
            for (int partition = 0; partition < releasedCut.length; partition++) {
                Deque<ReceivedBatch> queue = heldBatches.get(partition);
                while (!queue.isEmpty() && queue.getFirst().batch().sequence() <= cut.get(partition)) {
                    batches.add(releaseFirst(queue));
                }
            }
            isAligned |= Arrays.stream(releasedCut).boxed().toList().equals(cut);
        } while (skipsToLatest && hasCompleteCut());
        return batches;
    }

    /** Releases the batches that arrived before {@code expiryNs}, and the announcements, on which a snapshot waits. */
    List<CandidateBatch> releaseExpired(long expiryNs) {
        return releaseThrough(received ->
                received.timeNs() - expiryNs < 0 || received.batch().kind() == CandidateBatch.Kind.ANNOUNCEMENT);
    }

    List<CandidateBatch> releaseAll() {
        while (hasCompleteCut()) {
            pendingCuts.removeFirst();
        }
        return releaseThrough(_ -> true);
    }

    /** Releases each partition's batches up to the last that {@code isDue}. */
    private List<CandidateBatch> releaseThrough(Predicate<ReceivedBatch> isDue) {
        List<CandidateBatch> batches = new ArrayList<>();
        for (Deque<ReceivedBatch> queue : heldBatches) {
            while (queue.stream().anyMatch(isDue)) {
                batches.add(releaseFirst(queue));
            }
        }
        return batches;
    }

    private CandidateBatch releaseFirst(Deque<ReceivedBatch> queue) {
        CandidateBatch batch = queue.removeFirst().batch();
        int partition = batch.stream().partition();
        releasedCut[partition] = Math.max(releasedCut[partition], batch.sequence());
        return batch;
    }
}
