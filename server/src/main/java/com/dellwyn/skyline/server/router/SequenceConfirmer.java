package com.dellwyn.skyline.server.router;

import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.partition.backup.RestoreGate;
import com.dellwyn.skyline.server.proto.partition.ConfirmRequest;
import com.dellwyn.skyline.server.proto.partition.ConfirmResponse;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.Tasks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Confirms the sequence of every partition, in rounds with one message per leader node. A caller never joins a round
 * that has started, because that round may miss an update that was acknowledged before the call. Thread-safe.
 */
public final class SequenceConfirmer {
    /** Replaces the sequence of a partition that confirmed none. Every sequence is greater. */
    public static final long UNCONFIRMED = -1;

    /** A result proves freshness for almost 2 s, so a slow cluster gets most of that time. */
    private static final Duration ROUND_TIMEOUT = Duration.ofMillis(1_300);

    /** How long a round may delay its successor. */
    private static final Duration MAX_ROUND_WAIT = Duration.ofMillis(50);

    private record Reply(int nodeId, List<Integer> partitions, Map<Integer, Long> sequences, boolean isRestoring) {}

    private final NodeRuntime runtime;
    private final Peers peers;
    private final Supplier<ClusterView> views;
    private final Leaders leaders;
    private final BatchConfirmations batchConfirmations = new BatchConfirmations();
    private final Map<Integer, Long> originSequences = new ConcurrentHashMap<>();

    private CompletableFuture<long[]> latestRound = CompletableFuture.completedFuture(new long[0]);
    private boolean isLatestRoundOpen;
    private volatile boolean isRestoring;

    public SequenceConfirmer(Peers peers, Supplier<ClusterView> views, Leaders leaders) {
        runtime = peers.getRuntime();
        this.peers = peers;
        this.views = views;
        this.leaders = leaders;
    }

    public synchronized CompletableFuture<long[]> confirmSequences() {
        if (!isLatestRoundOpen) {
            isLatestRoundOpen = true;
            CompletableFuture<long[]> previousRound = latestRound;
            latestRound = Tasks.startBlocking(runtime, () -> {
                Tasks.collectResults(runtime, List.of(previousRound), MAX_ROUND_WAIT);
                synchronized (this) {
                    isLatestRoundOpen = false;
                }
                return runRound();
            });
        }
        return latestRound.thenApply(long[]::clone);
    }

    /** See {@link BatchConfirmations}. */
    void recordCommit(PendingBatch batch, long sequence) {
        batchConfirmations.recordCommit(batch.message.getPartition(), batch.creationNanos, sequence);
    }

    public Optional<Confirmation> findLatestConfirmation() {
        return batchConfirmations.findConfirmation(views.get().getProbedPartitionCount());
    }

    /** See {@link Fleet#getOriginSequence}. */
    long getOriginSequence(int partition) {
        return originSequences.getOrDefault(partition, 0L);
    }

    /** Returns whether the last round failed because a partition is locked for a restore. */
    public boolean isRestoring() {
        return isRestoring;
    }

    /** Returns whether a partition that {@code sequences} leaves unconfirmed has most of its replicas out of this node's reach. */
    public boolean isCutOff(long[] sequences) {
        return IntStream.range(0, sequences.length)
                .anyMatch(partition -> sequences[partition] == UNCONFIRMED && leaders.isCutOff(partition));
    }

    private long[] runRound() {
        long startNanos = runtime.getMonotonicNs();
        long[] sequences = new long[views.get().getProbedPartitionCount()];
        Arrays.fill(sequences, UNCONFIRMED);
        Map<Integer, Integer> askedNodeIds = new HashMap<>();
        Queue<Reply> replies = new ConcurrentLinkedQueue<>();
        boolean hasFailure = false;
        boolean hasLockedPartition = false;
        while (runtime.getMonotonicNs() - startNanos < ROUND_TIMEOUT.toNanos()) {
            List<Integer> partitions = IntStream.range(0, sequences.length)
                    .filter(partition -> sequences[partition] == UNCONFIRMED)
                    .boxed()
                    .toList();
            if (runtime.getMonotonicNs() - startNanos > leaders.getSlowBatchNanos()) {
                partitions.forEach(leaders::reportDelay);
                // An isolated node claims its own partitions for longer, and the gateway's clients wait for this
                // result.
                if (partitions.stream().anyMatch(leaders::isCutOff)) {
                    break;
                }
            }
            if (partitions.stream()
                    .allMatch(partition -> leaders.isCutOff(partition) || leaders.isUnreachable(partition))) {
                partitions.forEach(leaders::reportDelay);
                break;
            }
            if (hasFailure) {
                Tasks.sleepFor(runtime, Leaders.RETRY_DELAY);
            }
            askLeaders(partitions, askedNodeIds, replies);
            hasFailure = false;
            for (Reply reply = awaitReply(replies); reply != null; reply = replies.poll()) {
                hasLockedPartition |= reply.isRestoring();
                for (int partition : reply.partitions()) {
                    sequences[partition] =
                            Math.max(sequences[partition], reply.sequences().getOrDefault(partition, UNCONFIRMED));
                    if (sequences[partition] == UNCONFIRMED) {
                        askedNodeIds.remove(partition, reply.nodeId());
                        leaders.reportFailure(partition, reply.nodeId());
                        hasFailure = true;
                    } else if (reply.sequences().getOrDefault(partition, UNCONFIRMED) != UNCONFIRMED) {
                        leaders.reportSuccess(partition, reply.nodeId());
                    }
                }
            }
        }
        isRestoring = hasLockedPartition;
        if (hasLockedPartition) {
            throw RestoreGate.RESTORING.asRuntimeException();
        }
        return sequences;
    }

    /** Asks for each of {@code partitions} whose presumed leader is not already working on it. */
    private void askLeaders(List<Integer> partitions, Map<Integer, Integer> askedNodeIds, Queue<Reply> replies) {
        Map<Integer, List<Integer>> partitionsByNode = new HashMap<>();
        for (int partition : partitions) {
            int nodeId = leaders.getLeader(partition);
            if (!Objects.equals(askedNodeIds.put(partition, nodeId), nodeId)) {
                partitionsByNode.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(partition);
            }
        }
        Thread roundThread = Thread.currentThread();
        partitionsByNode.forEach((nodeId, asked) -> peers.<ConfirmResponse>startCall(
                nodeId,
                ROUND_TIMEOUT,
                stub -> stub.confirmSequences(
                        ConfirmRequest.newBuilder().addAllPartitions(asked).build()),
                response -> {
                    response.map(ConfirmResponse::getOriginSequencesMap).ifPresent(originSequences::putAll);
                    replies.add(new Reply(
                            nodeId,
                            asked,
                            response.map(ConfirmResponse::getSequencesMap).orElse(Map.of()),
                            response.map(ConfirmResponse::getRestoring).orElse(false)));
                    LockSupport.unpark(roundThread);
                }));
    }

    private @Nullable Reply awaitReply(Queue<Reply> replies) {
        if (replies.isEmpty()) {
            runtime.parkThread(Leaders.RETRY_DELAY.toNanos());
        }
        return replies.poll();
    }
}
