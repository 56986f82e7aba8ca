package com.dellwyn.skyline.server.coordinator;

import static java.util.Objects.requireNonNull;

import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.proto.SubscriptionCommands;
import com.dellwyn.skyline.server.runtime.EpochClock;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.TaskGuard;
import com.dellwyn.skyline.server.runtime.TickSchedule.Tick;
import com.dellwyn.skyline.server.transport.PeerChannels;
import io.grpc.Channel;
import io.micrometer.core.instrument.Counter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Connects each zone to one replica of every partition: the first in the view's order that does not lag. While a zone reads
 * another, or its source has closed no recent epoch, all replicas of that partition are probed and compared. Thread-safe.
 */
final class PartitionLinks {
    /** A source that has closed no epoch for this many ticks is compared with the other replicas. */
    private static final int MAX_SILENT_TICKS = 3;

    /** Zones return to preferred replicas in waves of this many partitions, between which their cuts catch up. */
    private static final int MAX_WAVE_PARTITION_COUNT = 8;

    private static final int ROUNDS_PER_WAVE = 10;

    /** The replica from which one zone reads one partition. */
    private static final class Source {
        final ZoneFeed zone;
        List<Integer> preferredIds = List.of();

        @Nullable
        PartitionLink link;

        /** Is read until {@code link} has announced its stream. */
        @Nullable
        PartitionLink previousLink;

        Source(ZoneFeed zone) {
            this.zone = zone;
        }
    }

    private final int localNodeId;
    private final Supplier<ClusterView> views;
    private final Counter switchCounter;
    private final PeerChannels channels;
    private final NodeRuntime runtime;
    private final ScheduledExecutorService timer;
    private final AtomicBoolean isFlushScheduled = new AtomicBoolean();
    private final AtomicLong lastId = new AtomicLong();
    private final Map<Integer, PartitionLink> links = new ConcurrentHashMap<>();
    private final Map<ZoneFeed, List<Source>> sourcesByZone = new LinkedHashMap<>();
    private final Map<Integer, ReplicaComparison> comparisons = new HashMap<>();
    private final Set<Integer> nodeIds = new HashSet<>();
    private long viewVersion = -1;
    private long roundCount;
    private int remainingWavePartitionCount;

    PartitionLinks(ZoneServices services, ScheduledExecutorService timer) {
        this.timer = timer;
        localNodeId = services.nodeId();
        views = services.views();
        runtime = services.runtime();
        channels = services.channels();
        switchCounter = services.meters().counter("skyline.candidate.source.changes");
        TaskGuard.repeatWhile(
                timer,
                () -> runtime.getTickSchedule().getEpochTick().computeDelayNanos(runtime),
                () -> true,
                this::reviewSources);
    }

    int getPartitionCount() {
        return views.get().getPartitionCount();
    }

    NodeRuntime getRuntime() {
        return runtime;
    }

    /** Its streams start at the next tick. */
    synchronized void subscribe(ZoneFeed zone) {
        sourcesByZone.put(zone, new ArrayList<>());
        viewVersion = -1;
    }

    synchronized void unsubscribe(ZoneFeed zone) {
        sourcesByZone.remove(zone);
        for (PartitionLink link : links.values()) {
            link.unsubscribe(zone);
            link.flushRequests();
        }
    }

    synchronized void restartStream(ZoneFeed zone, int partition) {
        List<Source> sources = sourcesByZone.get(zone);
        PartitionLink link = sources == null ? null : sources.get(partition).link;
        if (link != null) {
            link.startStream(zone, partition);
        }
    }

    /** Partitions use filters only at a seal, so the filters of all zones can share a message just before it. */
    void sendFeedback(SubscriptionCommands feedback) {
        if (feedback.getFiltersCount() + feedback.getInventoriesCount() == 0) {
            return;
        }
        links.values().forEach(link -> link.addFeedback(feedback));
        Tick tick = runtime.getTickSchedule().feedback();
        if (tick == null || feedback.getInventoriesCount() > 0) {
            links.values().forEach(PartitionLink::flushFeedback);
        } else if (isFlushScheduled.compareAndSet(false, true)) {
            TaskGuard.scheduleTask(timer, tick.computeDelayNanos(runtime), () -> {
                isFlushScheduled.set(false);
                links.values().forEach(PartitionLink::flushFeedback);
            });
        }
    }

    void close() {
        links.values().forEach(PartitionLink::close);
    }

    private synchronized void reviewSources() {
        ClusterView view = views.get();
        if (view.getVersion() != viewVersion) {
            applyView(view);
        }
        for (int nodeId : nodeIds) {
            if (!sourcesByZone.isEmpty() && !links.containsKey(nodeId)) {
                Channel channel = channels.getChannel(nodeId, PeerChannels.Lane.BULK);
                links.put(nodeId, new PartitionLink(nodeId, channel, lastId::incrementAndGet));
            }
        }
        remainingWavePartitionCount = roundCount++ % ROUNDS_PER_WAVE == 0 ? MAX_WAVE_PARTITION_COUNT : 0;
        for (int partition = 0; partition < view.getPartitionCount(); partition++) {
            reviewPartition(partition, view);
        }
        links.values().forEach(PartitionLink::flushRequests);
        links.values().removeIf(PartitionLink::isClosed);
    }

    private void applyView(ClusterView view) {
        viewVersion = view.getVersion();
        nodeIds.clear();
        for (int partition = 0; partition < view.getPartitionCount(); partition++) {
            nodeIds.addAll(view.getReplicaNodeIds(partition));
            for (Map.Entry<ZoneFeed, List<Source>> zone : sourcesByZone.entrySet()) {
                List<Source> sources = zone.getValue();
                if (partition == sources.size()) {
                    sources.add(new Source(zone.getKey()));
                }
                sources.get(partition).preferredIds =
                        view.findStreamSourceIds(partition, zone.getKey().getKey(), localNodeId);
            }
        }
        links.values().stream().filter(link -> !nodeIds.contains(link.nodeId)).forEach(PartitionLink::close);
    }

    private void reviewPartition(int partition, ClusterView view) {
        Tick tick = runtime.getTickSchedule().getEpochTick();
        long epochsPerTick = tick.period().dividedBy(EpochClock.EPOCH_DURATION);
        long minEpoch = (tick.countPeriods(runtime) - MAX_SILENT_TICKS) * epochsPerTick;
        List<Source> sources =
                sourcesByZone.values().stream().map(all -> all.get(partition)).toList();
        ReplicaComparison comparison = comparisons.computeIfAbsent(partition, _ -> new ReplicaComparison(localNodeId));
        if (sources.stream().allMatch(source -> isSettled(source, partition, minEpoch))) {
            comparison.recordSettledRound();
            return;
        }
        Map<Integer, Long> closedEpochs = new HashMap<>();
        for (int nodeId : view.getReplicaNodeIds(partition)) {
            PartitionLink link = links.get(nodeId);
            if (link != null && !link.isClosed()) {
                if (comparison.isSettled()) {
                    link.forgetProbedEpoch(partition);
                }
                closedEpochs.put(nodeId, link.getClosedEpoch(partition));
                link.probeProgress(runtime.getMonotonicNs());
            }
        }
        if (channels.getPeerHealth().hasOutageJustEnded()) {
            comparison.forgetLocalLag();
        }
        comparison.recordRound(closedEpochs, epochsPerTick);
        boolean hasReturned = false;
        for (Source source : sources) {
            PartitionLink current = source.link;
            OptionalInt nextId;
            if (current == null || current.isClosed() || comparison.hasFailed(current.nodeId)) {
                nextId = comparison.findReplacement(source.preferredIds);
            } else if (view.isReplicaLeaving(partition, current.nodeId)) {
                nextId = OptionalInt.of(comparison
                        .findSuccessor(source.preferredIds, current.nodeId)
                        .orElse(current.nodeId));
            } else {
                int betterId = comparison
                        .findBetterSource(source.preferredIds, current.nodeId)
                        .orElse(current.nodeId);
                nextId = OptionalInt.of(remainingWavePartitionCount > 0 ? betterId : current.nodeId);
                hasReturned |= nextId.getAsInt() != current.nodeId;
            }
            nextId.ifPresent(nodeId -> connectSource(source, partition, requireNonNull(links.get(nodeId))));
        }
        remainingWavePartitionCount -= hasReturned ? 1 : 0;
    }

    private static boolean isSettled(Source source, int partition, long minEpoch) {
        PartitionLink link = source.link;
        return link != null
                && source.previousLink == null
                && !link.isClosed()
                && source.preferredIds.indexOf(link.nodeId) == 0
                && link.getClosedEpoch(partition) >= minEpoch;
    }

    private void connectSource(Source source, int partition, PartitionLink link) {
        PartitionLink current = source.link;
        if (current != null && current.isAnnounced(source.zone, partition)) {
            if (source.previousLink != null) {
                source.previousLink.stopStream(source.zone, partition);
            }
            source.previousLink = link.equals(current) ? null : current;
        } else if (current != null && !link.equals(current)) {
            current.stopStream(source.zone, partition);
        }
        if (!link.equals(current)) {
            switchCounter.increment(current == null ? 0 : 1);
            source.previousLink = link.equals(source.previousLink) ? null : source.previousLink;
            source.link = link;
            link.startStream(source.zone, partition);
        }
    }
}
