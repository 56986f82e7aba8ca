package com.dellwyn.skyline.server.partition.routing;

import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.proto.partition.WallTime;
import com.dellwyn.skyline.server.proto.partition.WallTimeRequest;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.TaskGuard;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;

/**
 * The wall clock that assigns and checks the times of updates: the local one, unless it differs from the median of the
 * replicas of partition 0, which placement spreads over machines. With three, one wrong clock has no effect. Thread-safe.
 */
public final class ClusterClock {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
    private static final long SAMPLE_INTERVAL_MS = 5_000;
    private static final long TOLERANCE_MS = 1_000;
    private static final long START_TIMEOUT_MS = 1_500;

    private final Peers peers;
    private final NodeRuntime runtime;
    private final Supplier<ClusterView> views;

    /** By node, its wall clock minus the local monotonic clock. The sample of a node that is down stays valid. */
    private final Map<Integer, Long> offsetsMs = new HashMap<>();

    private long startDeadlineMs = Long.MAX_VALUE;
    private long nextSampleMs = Long.MIN_VALUE;
    private long sampledLocalOffsetMs;

    public ClusterClock(Peers peers, Supplier<ClusterView> views, ScheduledExecutorService executor) {
        this.peers = peers;
        this.views = views;
        runtime = peers.getRuntime();
        Runnable sampler = () -> selectDueNodeIds().forEach(this::requestSample);
        // A gateway can be ready within the first interval.
        TaskGuard.scheduleTask(executor, 0, sampler);
        TaskGuard.repeatTask(executor, CHECK_INTERVAL, sampler);
    }

    /** Returns whether the first samples have arrived, or are overdue because their nodes are down. */
    public synchronized boolean isReady() {
        return runtime.getMonotonicMs() >= startDeadlineMs
                || (!offsetsMs.isEmpty()
                        && offsetsMs.keySet().containsAll(views.get().getReplicaNodeIds(0)));
    }

    public synchronized long getTimeMs() {
        long localMs = runtime.getWallTime().toEpochMilli();
        List<Long> sortedMs = offsetsMs.values().stream().sorted().toList();
        if (sortedMs.size() < 2) {
            return localMs;
        }
        long monotonicMs = runtime.getMonotonicMs();
        long medianMs = Math.clamp(
                localMs,
                monotonicMs + sortedMs.get((sortedMs.size() - 1) / 2),
                monotonicMs + sortedMs.get(sortedMs.size() / 2));
        return Math.abs(localMs - medianMs) <= TOLERANCE_MS ? localMs : medianMs;
    }

    public synchronized WallTime createReport() {
        long monotonicMs = runtime.getMonotonicMs();
        WallTime.Builder report =
                WallTime.newBuilder().setTimeMs(runtime.getWallTime().toEpochMilli());
        offsetsMs.forEach((nodeId, offsetMs) -> report.putSampledTimesMs(nodeId, monotonicMs + offsetMs));
        return report.build();
    }

    /** A step of the local clock makes all samples due, because the other clocks may have stepped with it. */
    private synchronized List<Integer> selectDueNodeIds() {
        ClusterView view = views.get();
        List<Integer> nodeIds = view.getPartitionCount() == 0 ? List.of() : view.getReplicaNodeIds(0);
        offsetsMs.keySet().retainAll(nodeIds);
        long nowMs = runtime.getMonotonicMs();
        if (!nodeIds.isEmpty()) {
            startDeadlineMs = Math.min(startDeadlineMs, nowMs + START_TIMEOUT_MS);
        }
        long localOffsetMs = runtime.getWallTime().toEpochMilli() - nowMs;
        if (nowMs < nextSampleMs && Math.abs(localOffsetMs - sampledLocalOffsetMs) <= TOLERANCE_MS) {
            return nodeIds.stream()
                    .filter(nodeId -> !offsetsMs.containsKey(nodeId))
                    .toList();
        }
        nextSampleMs = nowMs + SAMPLE_INTERVAL_MS;
        sampledLocalOffsetMs = localOffsetMs;
        return nodeIds;
    }

    private void requestSample(int nodeId) {
        long sentMs = runtime.getMonotonicMs();
        peers.startCall(
                nodeId,
                Duration.ofMillis(TOLERANCE_MS),
                stub -> stub.getWallTime(WallTimeRequest.getDefaultInstance()),
                response -> response.ifPresent(time -> recordSample(nodeId, sentMs, time)));
    }

    private synchronized void recordSample(int nodeId, long sentMs, WallTime report) {
        long roundTripMs = runtime.getMonotonicMs() - sentMs;
        // After a pause of this node, a response can overtake its deadline.
        if (roundTripMs <= TOLERANCE_MS) {
            long reportMs = sentMs + roundTripMs / 2;
            offsetsMs.put(nodeId, report.getTimeMs() - reportMs);
            // A node that starts while another is down would otherwise have no majority of clocks.
            report.getSampledTimesMsMap()
                    .forEach((otherId, timeMs) -> offsetsMs.putIfAbsent(otherId, timeMs - reportMs));
        }
    }
}
