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
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The wall clock that assigns and checks the times of updates: the local one, unless it differs from the median of the
 * replicas of partition 0, which placement spreads over machines. With three, one wrong clock has no effect. A node that
 * does not reach them compares the clocks of the other partition nodes. Thread-safe.
 */
public final class ClusterClock {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
    private static final long SAMPLE_INTERVAL_MS = 5_000;
    private static final long TOLERANCE_MS = 1_000;
    private static final long START_TIMEOUT_MS = 1_500;

    /** Exceeds every round trip with which a leader can be elected. */
    private static final Duration READING_TIMEOUT = Duration.ofSeconds(10);

    /** The fewest clocks that outvote a wrong one. */
    private static final int MIN_SAMPLE_COUNT = 3;

    private final Peers peers;
    private final NodeRuntime runtime;
    private final Supplier<ClusterView> views;
    private final ScheduledExecutorService executor;

    /** By node, its wall clock minus the local monotonic clock. A node that does not answer counts with the last median. */
    private final Map<Integer, Long> offsetsMs = new HashMap<>();

    /** By node, the last sample that it gave itself, which no median replaces. */
    private final Map<Integer, Long> measuredOffsetsMs = new HashMap<>();

    /** The nodes whose samples precede the last step of the local clock. After a suspension, those are too low. */
    private final Set<Integer> outdatedNodeIds = new HashSet<>();

    /** Of any partition nodes, since the last step. Kept only while {@link #needsReadings} holds. */
    private final ClockReadings readings = new ClockReadings(TOLERANCE_MS);

    private int replicaCount;
    private long startDeadlineMs = Long.MAX_VALUE;
    private long resampleDeadlineMs = Long.MIN_VALUE;
    private long nextSampleMs = Long.MIN_VALUE;
    private long sampledLocalOffsetMs;

    /** The local wall clock minus the monotonic clock, before the step that outdated a majority of the samples. */
    private long preStepLocalOffsetMs;

    /** {@link #measuredOffsetsMs} before the same step. */
    private Map<Integer, Long> preStepOffsetsMs = Map.of();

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

    /**
     * Returns whether a leader may assign times: the samples after a start or a step have arrived, or other clocks replace
     * those that are overdue. A leader that {@code hasFollowers} and reaches no other clock could commit nothing anyway.
     */
    public synchronized boolean isReady(BooleanSupplier hasFollowers) {
        if (isResampling()) {
            return false;
        }
        if (runtime.getMonotonicMs() < startDeadlineMs) {
            return !offsetsMs.isEmpty()
                    && offsetsMs.keySet().containsAll(views.get().getReplicaNodeIds(0));
        }
        return !lacksSamples() || offsetsMs.size() > 1 || readings.getNodeCount() > 1 || !hasFollowers.getAsBoolean();
    }

    /** Returns whether the local clock has stepped, and only other clocks can tell a wrong clock from a suspension. */
    public synchronized boolean isResampling() {
        detectStep();
        return isMajorityOutdated()
                && (runtime.getMonotonicMs() < resampleDeadlineMs
                        || (mayHaveBeenSuspended() && findConfirmedOffsetMs().isEmpty()));
    }

    public synchronized long getTimeMs() {
        detectStep();
        long localMs = runtime.getWallTime().toEpochMilli();
        long monotonicMs = runtime.getMonotonicMs();
        long medianMs = computeMedianOffsetMs(localMs - monotonicMs);
        long timeMs = monotonicMs + (needsReadings() ? findConfirmedOffsetMs().orElse(medianMs) : medianMs);
        return Math.abs(localMs - timeMs) <= TOLERANCE_MS ? localMs : timeMs;
    }

    /** Omits the samples that a suspension may have made too low. */
    public synchronized WallTime createReport() {
        detectStep();
        long monotonicMs = runtime.getMonotonicMs();
        WallTime.Builder report =
                WallTime.newBuilder().setTimeMs(runtime.getWallTime().toEpochMilli());
        Maps.filterKeys(offsetsMs, nodeId -> !mayHaveBeenSuspended() || !outdatedNodeIds.contains(nodeId))
                .forEach((nodeId, offsetMs) -> report.putSampledTimesMs(nodeId, monotonicMs + offsetMs));
        return report.build();
    }

    private long computeMedianOffsetMs(long localOffsetMs) {
        List<Long> sortedMs = offsetsMs.values().stream().sorted().toList();
        return sortedMs.size() < 2
                ? localOffsetMs
                : Math.clamp(localOffsetMs, sortedMs.get((sortedMs.size() - 1) / 2), sortedMs.get(sortedMs.size() / 2));
    }

    /** Precedes each round of requests, so that the wrong sample of a node that falls silent supports no later wrong clock. */
    private void resetSamplesToMedian(long localOffsetMs) {
        if (offsetsMs.size() >= MIN_SAMPLE_COUNT) {
            long medianMs = computeMedianOffsetMs(localOffsetMs);
            offsetsMs.replaceAll((_, _) -> medianMs);
        }
    }

    /**
     * Adds the local step to the outdated samples if all new samples made the same step, as in a suspension. Otherwise an
     * outdated sample and a clock that is behind would outvote a correct one. A sample that a new one confirms is kept.
     */
    private void advanceOutdatedSamples() {
        long stepMs = sampledLocalOffsetMs - preStepLocalOffsetMs;
        Map<Integer, Long> newOffsetsMs =
                Map.copyOf(Maps.filterKeys(offsetsMs, nodeId -> !outdatedNodeIds.contains(nodeId)));
        boolean haveAllStepped = newOffsetsMs.entrySet().stream()
                .allMatch(sample -> preStepOffsetsMs.containsKey(sample.getKey())
                        && Math.abs(sample.getValue() - preStepOffsetsMs.get(sample.getKey()) - stepMs)
                                <= TOLERANCE_MS);
        if (newOffsetsMs.size() < 2 || !haveAllStepped) {
            return;
        }
        offsetsMs.replaceAll((_, offsetMs) ->
                newOffsetsMs.values().stream().anyMatch(newMs -> Math.abs(newMs - offsetMs) <= TOLERANCE_MS)
                        ? offsetMs
                        : offsetMs + stepMs);
    }

    /** Returns the offset that two present clocks share, or else one and the samples from before the step. */
    private OptionalLong findConfirmedOffsetMs() {
        long localOffsetMs = runtime.getWallTime().toEpochMilli() - runtime.getMonotonicMs();
        OptionalLong sharedMs = readings.findSharedOffsetMs(localOffsetMs);
        if (sharedMs.isPresent()) {
            return sharedMs;
        }
        long medianMs = computeMedianOffsetMs(localOffsetMs);
        return readings.countAgreeingNodes(medianMs) > 0 ? OptionalLong.of(medianMs) : OptionalLong.empty();
    }

    private boolean isMajorityOutdated() {
        return outdatedNodeIds.size() > Math.max(1, offsetsMs.size() / 2);
    }

    /** Returns whether most samples precede a forward step. */
    private boolean mayHaveBeenSuspended() {
        return isMajorityOutdated() && sampledLocalOffsetMs - preStepLocalOffsetMs > TOLERANCE_MS;
    }

    private boolean lacksSamples() {
        return replicaCount >= MIN_SAMPLE_COUNT && offsetsMs.size() < MIN_SAMPLE_COUNT;
    }

    private boolean needsReadings() {
        return mayHaveBeenSuspended() || lacksSamples();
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
        readings.clearReadings();
        if (offsetsMs.isEmpty()) {
            return;
        }
        // A clock that keeps stepping must not extend the wait for nodes that are down.
        if (outdatedNodeIds.size() <= offsetsMs.size() / 2) {
            resampleDeadlineMs = nowMs + START_TIMEOUT_MS;
            preStepLocalOffsetMs = previousLocalOffsetMs;
            preStepOffsetsMs = Map.copyOf(measuredOffsetsMs);
        }
        resetSamplesToMedian(previousLocalOffsetMs);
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
        replicaCount = nodeIds.size();
        offsetsMs.keySet().retainAll(nodeIds);
        measuredOffsetsMs.keySet().retainAll(nodeIds);
        outdatedNodeIds.retainAll(nodeIds);
        long nowMs = runtime.getMonotonicMs();
        if (!nodeIds.isEmpty()) {
            startDeadlineMs = Math.min(startDeadlineMs, nowMs + START_TIMEOUT_MS);
        }
        if (!needsReadings()) {
            readings.clearReadings();
        }
        boolean areAllDue = nowMs >= nextSampleMs;
        if (areAllDue) {
            nextSampleMs = nowMs + SAMPLE_INTERVAL_MS;
            sampledLocalOffsetMs = runtime.getWallTime().toEpochMilli() - nowMs;
            if (!isMajorityOutdated()) {
                resetSamplesToMedian(sampledLocalOffsetMs);
            }
        }
        Stream<Integer> dueNodeIds = nodeIds.stream()
                .filter(nodeId -> areAllDue || !offsetsMs.containsKey(nodeId) || outdatedNodeIds.contains(nodeId));
        // The other partition nodes are asked only in the last second of a wait, and after it.
        boolean areSamplesOverdue = needsReadings()
                && nowMs + TOLERANCE_MS >= Math.max(startDeadlineMs, resampleDeadlineMs)
                && (areAllDue || readings.getNodeCount() < MIN_SAMPLE_COUNT);
        Stream<Integer> otherNodeIds = IntStream.range(0, areSamplesOverdue ? view.getPartitionCount() : 0)
                .mapToObj(view::getReplicaNodeIds)
                .flatMap(List::stream)
                .filter(nodeId -> areAllDue || !readings.hasNode(nodeId));
        return Stream.concat(dueNodeIds, otherNodeIds).distinct().toList();
    }

    private synchronized long getStepCount() {
        return stepCount;
    }

    private synchronized Duration getRequestTimeout() {
        return needsReadings() ? READING_TIMEOUT : Duration.ofMillis(TOLERANCE_MS);
    }

    private void requestSample(int nodeId) {
        long sentMs = runtime.getMonotonicMs();
        long sentStepCount = getStepCount();
        peers.startCall(
                nodeId,
                getRequestTimeout(),
                stub -> stub.getWallTime(WallTimeRequest.getDefaultInstance()),
                response -> response.ifPresent(time -> recordSample(nodeId, sentMs, sentStepCount, time)));
    }

    private synchronized void recordSample(int nodeId, long sentMs, long sentStepCount, WallTime report) {
        detectStep();
        long roundTripMs = runtime.getMonotonicMs() - sentMs;
        // After a pause of this node, a response can overtake its deadline. A suspension is in no round trip.
        if (sentStepCount != stepCount || roundTripMs > READING_TIMEOUT.toMillis()) {
            return;
        }
        if (needsReadings()) {
            readings.recordReading(nodeId, report.getTimeMs(), sentMs, sentMs + roundTripMs);
        }
        if (roundTripMs <= TOLERANCE_MS) {
            long reportMs = sentMs + roundTripMs / 2;
            if (views.get().getReplicaNodeIds(0).contains(nodeId)) {
                boolean wasSuspensionPossible = mayHaveBeenSuspended();
                outdatedNodeIds.remove(nodeId);
                offsetsMs.put(nodeId, report.getTimeMs() - reportMs);
                measuredOffsetsMs.put(nodeId, report.getTimeMs() - reportMs);
                if (wasSuspensionPossible && !isMajorityOutdated()) {
                    advanceOutdatedSamples();
                }
            }
            // A node that starts while another is down would otherwise have no majority of clocks.
            report.getSampledTimesMsMap()
                    .forEach((otherId, timeMs) -> offsetsMs.putIfAbsent(otherId, timeMs - reportMs));
        }
    }
}
