package com.dellwyn.skyline.server.router;

import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.proto.partition.Leaderships;
import com.dellwyn.skyline.server.proto.partition.LeadershipsRequest;
import com.dellwyn.skyline.server.proto.partition.PartitionsGrpc.PartitionsBlockingStub;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.Tasks;
import com.dellwyn.skyline.server.runtime.TickSchedule;
import com.dellwyn.skyline.server.transport.PeerChannels.Lane;
import com.google.common.collect.Comparators;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The presumed leader of each partition. Callers report a partition that fails or is slow; its replicas are then asked
 * which terms they lead, and the highest term wins. A paused or cut-off leader is thus replaced as soon as its
 * successor exists, without waiting for a timeout. Thread-safe.
 */
public final class Leaders {
    /** A response and the node that gave it. */
    public record Answer<T>(int nodeId, T response) {}

    /** How long a call may be pending before its partition should be reported. */
    static final Duration SLOW_CALL = Duration.ofMillis(200);

    static final Duration RETRY_DELAY = Duration.ofMillis(30);

    /** A poll that is unanswered for this time stays open, and the next follows {@link #MAX_POLL_DELAY} later. */
    private static final Duration SLOW_POLL = Duration.ofSeconds(1);

    /** A poll over a link with a longer round trip fails. Raft keeps no leader on such a link either. */
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(4);
    private static final long UNREACHABLE_NANOS = Duration.ofMillis(2_500).toNanos();

    private static final long CUT_OFF_NANOS = Duration.ofMillis(400).toNanos();

    /** Reports further apart than this are not evidence of one outage. */
    private static final long REPORT_GAP_NANOS = Duration.ofMillis(1_500).toNanos();

    private static final long CLAIM_VALIDITY_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long NO_TERM = -1;

    /** In an overload every call is slow, and back-to-back polls would add to it. */
    private static final int ROUND_TRIPS_BETWEEN_POLLS = 4;

    private static final Duration MAX_POLL_DELAY = Duration.ofMillis(500);

    private static final class Leadership {
        int nodeId;
        long term = NO_TERM;
        boolean isSuspected;
        long firstReportNanos;
        long lastReportNanos;
        long lastClaimNanos;
    }

    private record Poll(long startNanos, Map<Integer, Integer> followedNodeIds) {}

    private final NodeRuntime runtime;
    private final Peers peers;
    private final Supplier<ClusterView> views;
    private final Map<Integer, Leadership> leaderships = new HashMap<>();
    private final Map<Integer, Long> nextPollNanosByNode = new HashMap<>();
    private final Map<Integer, Poll> lastPollsByNode = new HashMap<>();

    public Leaders(Peers peers, Supplier<ClusterView> views) {
        runtime = peers.getRuntime();
        this.peers = peers;
        this.views = views;
    }

    public synchronized int getLeader(int partition) {
        return getLeadership(partition).nodeId;
    }

    /** Returns {@code baseTimeout}, or more if the link to a replica of {@code partition} is slow. */
    public Duration scaleTimeout(Duration baseTimeout, int partition) {
        return peers.getHealth().scaleTimeout(baseTimeout, views.get().getReplicaNodeIds(partition));
    }

    /** Returns whether no replica has claimed to lead {@code partition} for much longer than an election takes. */
    synchronized boolean isUnreachable(int partition) {
        return getUnclaimedNanos(partition) > UNREACHABLE_NANOS;
    }

    /**
     * Returns whether no replica claims to lead {@code partition}, and no election will change that: most of them answer no ping,
     * or all others follow one that this node does not reach.
     */
    synchronized boolean isCutOff(int partition) {
        long unclaimedNanos = getUnclaimedNanos(partition);
        // A leader that is only slow answers the first poll at once.
        if (unclaimedNanos <= RETRY_DELAY.toNanos()) {
            return false;
        }
        List<Integer> nodeIds = views.get().getReplicaNodeIds(partition);
        // The first call starts the pings.
        long silentCount =
                nodeIds.stream().filter(peers.getHealth()::isUnresponsive).count();
        return unclaimedNanos > CUT_OFF_NANOS
                && (2 * silentCount > nodeIds.size()
                        || nodeIds.stream().anyMatch(nodeId -> isUnreachableLeader(partition, nodeId, nodeIds)));
    }

    /** If this node has one of the replicas, that one follows no leader, and has the leadership moved instead. */
    private boolean isUnreachableLeader(int partition, int leaderId, List<Integer> nodeIds) {
        long nowNanos = runtime.getMonotonicNs();
        // Followers name a failed leader for a few heartbeats.
        long minStartNanos = getLeadership(partition).firstReportNanos + CUT_OFF_NANOS;
        return nodeIds.size() > 1
                && peers.getHealth().isUnreachable(leaderId)
                && nodeIds.stream()
                        .filter(nodeId -> nodeId != leaderId)
                        .map(lastPollsByNode::get)
                        .allMatch(poll -> poll != null
                                && poll.startNanos() - minStartNanos > 0
                                && nowNanos - poll.startNanos() < CLAIM_VALIDITY_NANOS
                                && Objects.equals(poll.followedNodeIds().get(partition), leaderId));
    }

    /** Returns for how long polls have found no leader, less the excess of slow links. */
    private long getUnclaimedNanos(int partition) {
        Leadership leadership = getLeadership(partition);
        long nowNanos = runtime.getMonotonicNs();
        return leadership.isSuspected && nowNanos - leadership.lastReportNanos < REPORT_GAP_NANOS
                ? nowNanos
                        - leadership.firstReportNanos
                        - peers.getHealth().getExcessRoundTripNanos(views.get().getReplicaNodeIds(partition))
                : 0;
    }

    /** Reports that a call to {@code nodeId} failed, so that any claim replaces its leadership. */
    void reportFailure(int partition, int nodeId) {
        synchronized (this) {
            Leadership leadership = getLeadership(partition);
            if (leadership.nodeId == nodeId) {
                leadership.term = NO_TERM;
            }
        }
        reportDelay(partition);
    }

    /** Reports that {@code nodeId} has answered as the leader. No poll may follow, so the outage would otherwise seem to last. */
    synchronized void reportSuccess(int partition, int nodeId) {
        Leadership leadership = getLeadership(partition);
        if (leadership.nodeId == nodeId) {
            leadership.isSuspected = false;
        }
    }

    /** Polls the replicas of {@code partition}, except those that were just polled. */
    void reportDelay(int partition) {
        List<Integer> nodeIds = new ArrayList<>();
        synchronized (this) {
            long nowNanos = runtime.getMonotonicNs();
            Leadership leadership = getLeadership(partition);
            if (isRecentlyClaimed(leadership, nowNanos)) {
                return;
            }
            if (!leadership.isSuspected || nowNanos - leadership.lastReportNanos >= REPORT_GAP_NANOS) {
                leadership.isSuspected = true;
                leadership.firstReportNanos = nowNanos;
            }
            leadership.lastReportNanos = nowNanos;
            for (int nodeId : views.get().getReplicaNodeIds(partition)) {
                if (nowNanos - nextPollNanosByNode.getOrDefault(nodeId, nowNanos) >= 0) {
                    nextPollNanosByNode.put(nodeId, nowNanos + SLOW_POLL.toNanos() + MAX_POLL_DELAY.toNanos());
                    nodeIds.add(nodeId);
                }
            }
        }
        long startNanos = runtime.getMonotonicNs();
        for (int nodeId : nodeIds) {
            peers.<Leaderships>startCall(
                    nodeId,
                    POLL_TIMEOUT,
                    stub -> stub.getLeaderships(LeadershipsRequest.getDefaultInstance()),
                    response -> onPollEnded(nodeId, startNanos, response));
        }
    }

    /** Blocks until the leader of {@code partition} answers an idempotent call, or throws UNAVAILABLE. */
    public <T> Answer<T> callLeader(int partition, Function<PartitionsBlockingStub, T> call) {
        long startNanos = runtime.getMonotonicNs();
        while (true) {
            int nodeId = getLeader(partition);
            Duration timeout = Comparators.max(
                    ATTEMPT_TIMEOUT,
                    scaleTimeout(CALL_TIMEOUT, partition).minusNanos(runtime.getMonotonicNs() - startNanos));
            Optional<T> response = attemptCall(partition, nodeId, timeout, call);
            if (response.isPresent()) {
                reportSuccess(partition, nodeId);
                return new Answer<>(nodeId, response.get());
            }
            if (getLeader(partition) == nodeId) {
                Tasks.sleepFor(runtime, RETRY_DELAY);
            }
            if (isUnreachable(partition)
                    || runtime.getMonotonicNs() - startNanos
                            > scaleTimeout(CALL_TIMEOUT, partition).toNanos()) {
                throw describeOutage(partition).asRuntimeException();
            }
        }
    }

    public static Status describeOutage(int partition) {
        return Status.UNAVAILABLE.withDescription(
                "partition " + partition + " has no reachable leader with a majority of its replicas");
    }

    /**
     * Returns empty after a failure, or as soon as another node leads. A truck in a handoff takes no update until its
     * step is answered, so a silent leader must not hold the call until its deadline. A slow one, which still answers polls, may.
     */
    private <T> Optional<T> attemptCall(
            int partition, int nodeId, Duration timeout, Function<PartitionsBlockingStub, T> call) {
        CompletableFuture<T> attempt = CompletableFuture.supplyAsync(
                () -> call.apply(peers.createBlockingStub(nodeId, Lane.REQUESTS, timeout)),
                runtime::startVirtualThread);
        for (Duration wait = SLOW_CALL; getLeader(partition) == nodeId; wait = RETRY_DELAY) {
            try {
                return Optional.of(runtime.awaitResult(attempt, wait));
            } catch (TimeoutException exception) {
                if (isUnreachable(partition)) {
                    reportFailure(partition, nodeId);
                    break;
                }
                reportDelay(partition);
            } catch (InterruptedException exception) {
                throw Tasks.restoreInterrupt();
            } catch (ExecutionException exception) {
                Status status = Status.fromThrowable(exception);
                if (status.getCode() == Status.Code.RESOURCE_EXHAUSTED || status.getCode() == Status.Code.ABORTED) {
                    throw status.asRuntimeException();
                }
                reportFailure(partition, nodeId);
                break;
            }
        }
        return Optional.empty();
    }

    private synchronized void onPollEnded(int nodeId, long startNanos, Optional<Leaderships> claims) {
        long nowNanos = runtime.getMonotonicNs();
        long delayNanos = Math.clamp(
                ROUND_TRIPS_BETWEEN_POLLS * (nowNanos - startNanos), RETRY_DELAY.toNanos(), MAX_POLL_DELAY.toNanos());
        if (nowNanos - startNanos < SLOW_POLL.toNanos()) {
            nextPollNanosByNode.put(nodeId, nowNanos + delayNanos);
        }
        if (claims.isEmpty()) {
            peers.getHealth().recordFailedCall(nodeId);
            return;
        }
        peers.getHealth().recordRoundTrip(nodeId, startNanos, nowNanos);
        lastPollsByNode.put(nodeId, new Poll(startNanos, claims.get().getFollowedNodeIdsMap()));
        claims.get().getTermsMap().forEach((partition, term) -> {
            Leadership leadership = leaderships.computeIfAbsent(partition, _ -> new Leadership());
            if (term >= leadership.term) {
                leadership.nodeId = nodeId;
                leadership.term = term;
                leadership.isSuspected = false;
                leadership.lastClaimNanos = nowNanos;
            }
        });
    }

    /** With long ticks a slow leader is common, and its gateways are many, so they poll it less often. */
    private boolean isRecentlyClaimed(Leadership leadership, long nowNanos) {
        return runtime.getTickSchedule().holdsReplies()
                && leadership.term != NO_TERM
                && nowNanos - leadership.lastClaimNanos < CLAIM_VALIDITY_NANOS;
    }

    /** Returns how long a batch or a probe may be pending before its partition should be reported. */
    long getSlowBatchNanos() {
        TickSchedule schedule = runtime.getTickSchedule();
        return SLOW_CALL.toNanos()
                + (schedule.holdsReplies() ? schedule.send().period().toNanos() * 3 / 2 : 0);
    }

    private Leadership getLeadership(int partition) {
        return leaderships.computeIfAbsent(partition, _ -> {
            List<Integer> nodeIds = views.get().getReplicaNodeIds(partition);
            if (nodeIds.isEmpty()) {
                throw Status.UNAVAILABLE
                        .withDescription("this node does not know the replicas of partition " + partition + " yet")
                        .asRuntimeException();
            }
            Leadership leadership = new Leadership();
            leadership.nodeId = nodeIds.getFirst();
            return leadership;
        });
    }
}
