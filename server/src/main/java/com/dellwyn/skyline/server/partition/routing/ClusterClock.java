package com.dellwyn.skyline.server.partition.routing;

import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.proto.partition.WallTime;
import com.dellwyn.skyline.server.proto.partition.WallTimeRequest;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.TaskGuard;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
    private final ScheduledExecutorService executor;

    /** By node, its wall clock minus the local monotonic clock. The sample of a node that is down stays valid. */
    private final Map<Integer, Long> offsetsMs = new HashMap<>();

    /** The nodes whose samples precede the last step of the local clock. After a suspension, those are too low. */
    private final Set<Integer> outdatedNodeIds = new HashSet<>();

    private long startDeadlineMs = Long.MAX_VALUE;
    private long resampleDeadlineMs = Long.MIN_VALUE;
    private long nextSampleMs = Long.MIN_VALUE;
    private long sampledLocalOffsetMs;

    /** The local wall clock minus the monotonic clock, before the step that outdated a majority of the samples. */
    private long preStepLocalOffsetMs;

    private long stepCount;

    public ClusterClock(Peers peers, Supplier<ClusterView> views, ScheduledExecutorService executor) {
        this.peers = peers;
        this.views = views;
        runtime = peers.getRuntime();
        this.executor = executor;
        // A gateway can be ready within the first interval.
        TaskGuard.scheduleTask(executor, 0, this::requestDueSamples);
        TaskGuard.repeatTask(executor, CHECK_INTERVAL, this::requestDueSamples);
    }

    /** Returns whether the samples after a start or a step have arrived, or are overdue because their nodes are down. */
    public synchronized boolean isReady() {
        return !isResampling()
                && (runtime.getMonotonicMs() >= startDeadlineMs
                        || (!offsetsMs.isEmpty()
                                && offsetsMs.keySet().containsAll(views.get().getReplicaNodeIds(0))));
    }

    /** Returns whether the local clock has stepped, and only new samples can tell a wrong clock from a suspension. */
    public synchronized boolean isResampling() {
        detectStep();
        return isMajorityOutdated() && runtime.getMonotonicMs() < resampleDeadlineMs;
    }

    public synchronized long getTimeMs() {
        long localMs = runtime.getWallTime().toEpochMilli();
        Map<Integer, Long> samplesMs = isResampling() ? offsetsMs : selectUsableOffsetsMs();
        List<Long> sortedMs = samplesMs.values().stream().sorted().toList();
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
        selectUsableOffsetsMs().forEach((nodeId, offsetMs) -> report.putSampledTimesMs(nodeId, monotonicMs + offsetMs));
        return report.build();
    }

    private boolean isMajorityOutdated() {
        return outdatedNodeIds.size() > Math.max(1, offsetsMs.size() / 2);
    }

    /** A forward step may be a suspension, so a majority of samples from before it must not overrule the local clock. */
    private Map<Integer, Long> selectUsableOffsetsMs() {
        detectStep();
        return isMajorityOutdated() && sampledLocalOffsetMs - preStepLocalOffsetMs > TOLERANCE_MS
                ? Maps.filterKeys(offsetsMs, nodeId -> !outdatedNodeIds.contains(nodeId))
                : offsetsMs;
    }

    /** A step of the local clock makes all samples due, because the other clocks may have stepped with it. */
    private void detectStep() {
        long nowMs = runtime.getMonotonicMs();
        long localOffsetMs = runtime.getWallTime().toEpochMilli() - nowMs;
        if (Math.abs(localOffsetMs - sampledLocalOffsetMs) <= TOLERANCE_MS) {
            return;
        }
        long previousLocalOffsetMs = sampledLocalOffsetMs;
        sampledLocalOffsetMs = localOffsetMs;
        nextSampleMs = Long.MIN_VALUE;
        stepCount++;
        if (offsetsMs.isEmpty()) {
            return;
        }
        // A clock that keeps stepping must not extend the wait for nodes that are down.
        if (outdatedNodeIds.size() <= offsetsMs.size() / 2) {
            resampleDeadlineMs = nowMs + START_TIMEOUT_MS;
            preStepLocalOffsetMs = previousLocalOffsetMs;
        }
        outdatedNodeIds.addAll(offsetsMs.keySet());
        TaskGuard.scheduleTask(executor, 0, this::requestDueSamples);
    }

    private void requestDueSamples() {
        selectDueNodeIds().forEach(this::requestSample);
    }

    private synchronized List<Integer> selectDueNodeIds() {
        detectStep();
        ClusterView view = views.get();
        List<Integer> nodeIds = view.getPartitionCount() == 0 ? List.of() : view.getReplicaNodeIds(0);
        offsetsMs.keySet().retainAll(nodeIds);
        outdatedNodeIds.retainAll(nodeIds);
        long nowMs = runtime.getMonotonicMs();
        if (!nodeIds.isEmpty()) {
            startDeadlineMs = Math.min(startDeadlineMs, nowMs + START_TIMEOUT_MS);
        }
        if (nowMs < nextSampleMs) {
            return nodeIds.stream()
                    .filter(nodeId -> !offsetsMs.containsKey(nodeId) || outdatedNodeIds.contains(nodeId))
                    .toList();
        }
        nextSampleMs = nowMs + SAMPLE_INTERVAL_MS;
        sampledLocalOffsetMs = runtime.getWallTime().toEpochMilli() - nowMs;
        return nodeIds;
    }

    private synchronized long getStepCount() {
        return stepCount;
    }

    private void requestSample(int nodeId) {
        long sentMs = runtime.getMonotonicMs();
        long sentStepCount = getStepCount();
        peers.startCall(
                nodeId,
                Duration.ofMillis(TOLERANCE_MS),
                stub -> stub.getWallTime(WallTimeRequest.getDefaultInstance()),
                response -> response.ifPresent(time -> recordSample(nodeId, sentMs, sentStepCount, time)));
    }

    private synchronized void recordSample(int nodeId, long sentMs, long sentStepCount, WallTime report) {
        detectStep();
        long roundTripMs = runtime.getMonotonicMs() - sentMs;
        // After a pause of this node, a response can overtake its deadline. A suspension is in no round trip.
        if (roundTripMs <= TOLERANCE_MS && sentStepCount == stepCount) {
            outdatedNodeIds.remove(nodeId);
            long reportMs = sentMs + roundTripMs / 2;
            offsetsMs.put(nodeId, report.getTimeMs() - reportMs);
            // A node that starts while another is down would otherwise have no majority of clocks.
            report.getSampledTimesMsMap()
                    .forEach((otherId, timeMs) -> offsetsMs.putIfAbsent(otherId, timeMs - reportMs));
        }
    }
}
