package com.dellwyn.skyline.server.partition;

import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.partition.feed.FeedRepair;
import com.dellwyn.skyline.server.partition.routing.Peers;
import com.dellwyn.skyline.server.proto.partition.FeedRequest;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.TaskGuard;
import com.dellwyn.skyline.server.transport.PeerChannels.Lane;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the feeds of a node's partitions, and repairs their gaps, on two threads. */
final class FeedMaintenance implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FeedMaintenance.class);
    private static final Duration FLUSH_INTERVAL = Duration.ofMillis(200);
    private static final Duration REPAIR_INTERVAL = Duration.ofSeconds(1);
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);

    private final NodeRuntime runtime;
    private final int nodeId;
    private final Collection<HostedPartition> partitions;
    private final Peers peers;
    private final Supplier<ClusterView> views;
    private final FeedRepair repair;
    private final ScheduledExecutorService writer;
    private final ScheduledExecutorService repairer;

    /** The sequence up to which each feed needs no repair. Only the repair thread uses it. */
    private final Map<HostedPartition, Long> checkedSequences = new HashMap<>();

    /** {@code partitions} is a live, thread-safe view. */
    FeedMaintenance(int nodeId, Collection<HostedPartition> partitions, Peers peers, Supplier<ClusterView> views) {
        runtime = peers.getRuntime();
        repair = new FeedRepair(runtime);
        writer = runtime.createScheduler("feed-writer");
        repairer = runtime.createScheduler("feed-repair");

        this.nodeId = nodeId;
        this.partitions = partitions;
        this.peers = peers;
        this.views = views;
        TaskGuard.repeatTask(
                writer,
                FLUSH_INTERVAL,
                () -> partitions.forEach(hosted -> hosted.getFeed().flushEntries()));
        TaskGuard.repeatTask(repairer, REPAIR_INTERVAL, this::repairFeeds);
    }

    @Override
    public void close() {
        writer.close();
        // A closed feed reports no gap, which ends a running repair.
        partitions.forEach(hosted -> hosted.getFeed().closeFeed());
        repairer.shutdown();
    }

    private void repairFeeds() {
        checkedSequences.keySet().retainAll(partitions);
        for (HostedPartition hosted : partitions) {
            long checkedSequence = checkedSequences.getOrDefault(hosted, 0L);
            long appliedSequence = hosted.getAppliedSequence();
            if (checkedSequence >= appliedSequence) {
                continue;
            }
            try {
                checkedSequences.put(
                        hosted,
                        repair.fillGaps(
                                hosted.getFeed(),
                                checkedSequence,
                                appliedSequence,
                                listSources(hosted.getPartition())));
            } catch (IOException exception) {
                LOG.debug("Cannot repair the feed of partition {}", hosted.getPartition(), exception);
            }
        }
    }

    private List<FeedRepair.Source> listSources(int partition) {
        return views.get().getReplicaNodeIds(partition).stream()
                .filter(peerId -> peerId != nodeId)
                .<FeedRepair.Source>map(peerId -> after -> peers.createBlockingStub(peerId, Lane.BULK, READ_TIMEOUT)
                        .readFeed(FeedRequest.newBuilder()
                                .setPartition(partition)
                                .setAfter(after)
                                .build()))
                .toList();
    }
}
