package com.dellwyn.skyline.server.coordinator;

import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.proto.SubscriptionCommands;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.TaskGuard;
import com.dellwyn.skyline.server.runtime.TickSchedule.Tick;
import com.dellwyn.skyline.server.transport.PeerChannels;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Subscribes every zone to every node that hosts a partition. Whichever leads a partition then streams it, so a
 * coordinator needs no leader discovery. Thread-safe.
 */
final class PartitionLinks {
    /** A gateway repeats its request several times within this time. */
    private static final long PROBE_VALIDITY_NS = TimeUnit.MILLISECONDS.toNanos(600);

    /** After an isolation, the gateways return their queries to the zones' owners within this time. */
    private static final long ISOLATION_VALIDITY_NS = TimeUnit.MILLISECONDS.toNanos(1_500);

    private record FailedProbe(List<Integer> nodeIds, long timeNs) {}

    private final PeerChannels channels;
    private final NodeRuntime runtime;
    private final ScheduledExecutorService timer;
    private final AtomicBoolean isFlushScheduled = new AtomicBoolean();
    private final AtomicLong lastSubscriptionId = new AtomicLong();
    private final Map<Integer, PartitionLink> links = new ConcurrentHashMap<>();
    private final Set<ZoneFeed> zones = new LinkedHashSet<>();
    private final Set<Integer> nodeIds = new HashSet<>();
    private volatile @Nullable FailedProbe latestFailure;
    private long viewVersion = -1;
    private long isolationEndNs;

    PartitionLinks(PeerChannels channels, NodeRuntime runtime, ScheduledExecutorService timer) {
        this.timer = timer;
        this.runtime = runtime;
        this.channels = channels;
        isolationEndNs = runtime.getMonotonicNs();
    }

    /** Opens the links that are missing or broken, and closes those to nodes that no longer host a partition. */
    synchronized void reconcile(ClusterView view) {
        if (view.getVersion() != viewVersion) {
            viewVersion = view.getVersion();
            nodeIds.clear();
            for (int partition = 0; partition < view.getPartitionCount(); partition++) {
                nodeIds.addAll(view.getReplicaNodeIds(partition));
            }
        }
        links.forEach((nodeId, link) -> {
            if (link.isClosed() || !nodeIds.contains(nodeId)) {
                link.close();
                links.remove(nodeId);
            }
        });
        for (int nodeId : nodeIds) {
            if (!zones.isEmpty() && !links.containsKey(nodeId)) {
                PartitionLink link = new PartitionLink(
                        channels.getChannel(nodeId, PeerChannels.Lane.BULK),
                        lastSubscriptionId::incrementAndGet,
                        runtime.getMonotonicNs());
                links.put(nodeId, link);
                link.subscribe(zones);
            }
        }
    }

    /** Returns those of {@code leaderIds} that are unreachable, and probes their links. Call it repeatedly while cuts lag. */
    List<Integer> probeNodes(List<Integer> leaderIds) {
        long nowNs = runtime.getMonotonicNs();
        leaderIds.stream().map(links::get).filter(Objects::nonNull).forEach(link -> link.probeIfSilent(nowNs));
        List<Integer> unreachableIds =
                leaderIds.stream().filter(channels.getLiveness()::isUnreachable).toList();
        if (!unreachableIds.isEmpty()) {
            latestFailure = new FailedProbe(unreachableIds, nowNs);
        }
        return unreachableIds;
    }

    /** Returns the leaders that a gateway has recently reached, and this node has not. */
    List<Integer> listUnreachableLeaderIds() {
        FailedProbe failure = latestFailure;
        return failure != null && runtime.getMonotonicNs() - failure.timeNs() < PROBE_VALIDITY_NS
                ? failure.nodeIds()
                : List.of();
    }

    /** Returns whether this or a recent call found that {@code localNodeId} reaches none of two or more partition nodes. */
    synchronized boolean checkIsolation(int localNodeId) {
        long nowNs = runtime.getMonotonicNs();
        List<Integer> peerIds =
                nodeIds.stream().filter(nodeId -> nodeId != localNodeId).toList();
        if (peerIds.size() >= 2 && peerIds.stream().allMatch(channels.getLiveness()::isUnreachable)) {
            isolationEndNs = nowNs + ISOLATION_VALIDITY_NS;
        }
        return nowNs - isolationEndNs < 0;
    }

    synchronized void subscribe(ZoneFeed zone) {
        zones.add(zone);
        links.values().forEach(link -> link.subscribe(List.of(zone)));
    }

    synchronized void unsubscribe(ZoneFeed zone) {
        zones.remove(zone);
        links.values().forEach(link -> link.unsubscribe(zone));
    }

    void resubscribe(long subscriptionId) {
        links.values().forEach(link -> link.resubscribe(subscriptionId));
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
}
