package com.dellwyn.skyline.server.partition;

import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.partition.feed.ChangeFeed;
import com.dellwyn.skyline.server.partition.feed.FeedQuota;
import com.dellwyn.skyline.server.partition.feed.FeedRepair;
import com.dellwyn.skyline.server.partition.feed.FeedScrubber;
import com.dellwyn.skyline.server.partition.state.PartitionState;
import com.dellwyn.skyline.server.proto.partition.FeedPage;
import com.dellwyn.skyline.server.proto.partition.FeedRequest;
import com.dellwyn.skyline.server.proto.partition.SequenceGap;
import com.dellwyn.skyline.server.replication.HistoryStatus;
import com.dellwyn.skyline.server.router.Peers;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.TaskGuard;
import com.dellwyn.skyline.server.runtime.Tasks;
import com.dellwyn.skyline.server.transport.PeerChannels.Lane;
import com.google.common.collect.Comparators;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the feeds of a node's partitions, verifies them, and repairs their gaps, on two threads. */
final class FeedMaintenance implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FeedMaintenance.class);
    private static final Duration FLUSH_INTERVAL = Duration.ofMillis(200);
    private static final Duration REPAIR_INTERVAL = Duration.ofMillis(200);
    private static final Duration QUOTA_INTERVAL = Duration.ofSeconds(5);
    private static final long RETRY_DELAY_MS = 1_000;
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration MAX_READ_TIMEOUT = Duration.ofSeconds(64);

    /**
     * The last repair of a feed. It holds while {@code gapCount} and {@code sourceIds} are unchanged.
     *
     * @param innerGapTimeMs since when an unreachable node may have changes that follow a stored one
     */
    private record RepairResult(
            int gapCount,
            List<Integer> sourceIds,
            List<Integer> unreachableIds,
            OptionalLong innerGapTimeMs,
            long endTimeMs) {
        boolean hasRecentGap(Duration fileLifetime) {
            return innerGapTimeMs.isPresent() && endTimeMs - innerGapTimeMs.getAsLong() < fileLifetime.toMillis();
        }
    }

    private final NodeRuntime runtime;
    private final int nodeId;
    private final Collection<HostedPartition> partitions;
    private final Peers peers;
    private final Supplier<ClusterView> views;
    private final FeedRepair repair;
    private final ScheduledExecutorService writer;
    private final ScheduledExecutorService repairer;

    private final Map<HostedPartition, RepairResult> results = new ConcurrentHashMap<>();

    /**
     * By node, the raised timeout of one that is up but did not send a page in time. It is removed when a page arrives
     * quickly.
     */
    private final Map<Integer, Duration> readTimeouts = new ConcurrentHashMap<>();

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
        Supplier<List<ChangeFeed>> feeds =
                () -> partitions.stream().map(HostedPartition::getFeed).toList();
        var quota = new FeedQuota();
        TaskGuard.repeatTask(writer, QUOTA_INTERVAL, () -> quota.enforceQuota(feeds.get()));
        var scrubber = new FeedScrubber(feeds, runtime::getMonotonicMs);
        TaskGuard.repeatTask(repairer, FeedScrubber.STEP_INTERVAL, scrubber::verifyNextPages);
    }

    @Override
    public void close() {
        writer.close();
        // A closed feed reports no gap, which ends a running repair.
        partitions.forEach(hosted -> hosted.getFeed().closeFeed());
        repairer.shutdown();
    }

    /** Does not block. */
    HistoryStatus getStatus(HostedPartition hosted) {
        RepairResult result = results.get(hosted);
        return result != null && isCurrent(result, hosted)
                ? new HistoryStatus(
                        !result.unreachableIds().stream().allMatch(views.get()::isNodeDown),
                        result.unreachableIds(),
                        result.hasRecentGap(hosted.getFeed().getFileLifetime()))
                : HistoryStatus.COPYING;
    }

    /** Copies the changes of the unapplied entries through {@code lastIndex}, without waiting for other repairs. */
    CompletableFuture<?> copyUnappliedChanges(HostedPartition hosted, long lastIndex) {
        long after = hosted.getAppliedSequence();
        return Tasks.startBlocking(runtime, () -> {
            List<FeedRepair.Source> sources = createSources(hosted, listSourceIds(hosted), new TreeSet<>(), _ -> {});
            try {
                if (!repair.copyThroughIndex(hosted.getFeed(), after, lastIndex, sources)) {
                    throw Tasks.createUnavailable("no replica answers for the changes after sequence " + after);
                }
                return true;
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        });
    }

    private boolean isCurrent(RepairResult result, HostedPartition hosted) {
        return result.gapCount() == hosted.getFeed().getGapCount()
                && result.sourceIds().equals(listSourceIds(hosted));
    }

    private void repairFeeds() {
        results.keySet().retainAll(partitions);
        // A silent node costs one READ_TIMEOUT per round, not one per page and partition.
        Set<Integer> failedIds = new TreeSet<>();
        for (HostedPartition hosted : partitions) {
            RepairResult result = results.get(hosted);
            if (result == null
                    || !isCurrent(result, hosted)
                    || (!result.unreachableIds().isEmpty()
                            && runtime.getMonotonicMs() - result.endTimeMs() >= RETRY_DELAY_MS)) {
                try {
                    results.put(hosted, repairFeed(hosted, failedIds));
                } catch (IOException | RejectedExecutionException | StatusRuntimeException exception) {
                    LOG.debug("Cannot repair the feed of partition {}", hosted.getPartition(), exception);
                }
            }
        }
    }

    private RepairResult repairFeed(HostedPartition hosted, Set<Integer> failedIds) throws IOException {
        int gapCount = hosted.getFeed().getGapCount();
        // The group's thread counts a gap and advances the sequence in one task, so limit covers every counted gap.
        long limit = hosted.readState(PartitionState::getSequence);
        hosted.getFeed().deleteForeignSegments(limit);
        List<Integer> sourceIds = listSourceIds(hosted);
        Set<Integer> unansweredIds = new TreeSet<>();
        boolean isResolved = repair.fillGaps(
                        hosted.getFeed(), 0, limit, createSources(hosted, sourceIds, failedIds, unansweredIds::add))
                == limit;
        // A snapshot can take a replica past entries that its log has lost and its feed has kept. fillGaps has indexed
        // them.
        for (SequenceGap gap : hosted.getRestarts().listGaps()) {
            hosted.getFeed().deleteLostSegments(gap.getAfter(), gap.getBefore());
        }
        hosted.getFeed().syncEntries();
        List<Integer> unreachableIds = isResolved ? List.of() : List.copyOf(unansweredIds);
        long nowMs = runtime.getMonotonicMs();
        RepairResult previous = results.get(hosted);
        long gapTimeMs = previous != null && previous.gapCount() == gapCount
                ? previous.innerGapTimeMs().orElse(nowMs)
                : nowMs;
        boolean hasInnerGap = !isResolved && hosted.getFeed().hasInnerGap(limit);
        return new RepairResult(
                gapCount,
                sourceIds,
                unreachableIds,
                hasInnerGap ? OptionalLong.of(gapTimeMs) : OptionalLong.empty(),
                nowMs);
    }

    private List<Integer> listSourceIds(HostedPartition hosted) {
        return views.get().getReplicaNodeIds(hosted.getPartition()).stream()
                .filter(peerId -> peerId != nodeId)
                .sorted()
                .toList();
    }

    private List<FeedRepair.Source> createSources(
            HostedPartition hosted, List<Integer> sourceIds, Set<Integer> failedIds, IntConsumer failureListener) {
        return sourceIds.stream()
                .<FeedRepair.Source>map(
                        peerId -> after -> readPage(peerId, hosted.getPartition(), after, failedIds, failureListener))
                .toList();
    }

    /** Fails at once if {@code peerId} is in {@code failedIds}, and adds it after any failure but a missing replica. */
    private FeedPage readPage(
            int peerId, int partition, long after, Set<Integer> failedIds, IntConsumer failureListener) {
        Duration timeout =
                views.get().isNodeDown(peerId) ? READ_TIMEOUT : readTimeouts.getOrDefault(peerId, READ_TIMEOUT);
        long startMs = runtime.getMonotonicMs();
        try {
            if (failedIds.contains(peerId)) {
                throw Tasks.createUnavailable("node " + peerId + " failed an earlier read");
            }
            FeedPage page = peers.createBlockingStub(peerId, Lane.BULK, timeout)
                    .readFeed(FeedRequest.newBuilder()
                            .setPartition(partition)
                            .setAfter(after)
                            .setRepair(true)
                            .build());
            if (!page.getBlocks().isEmpty() && runtime.getMonotonicMs() - startMs < READ_TIMEOUT.toMillis() / 2) {
                readTimeouts.remove(peerId);
            }
            return page;
        } catch (StatusRuntimeException exception) {
            if (exception.getStatus().getCode() == Status.Code.DEADLINE_EXCEEDED) {
                readTimeouts.put(peerId, Comparators.min(timeout.multipliedBy(2), MAX_READ_TIMEOUT));
            }
            failureListener.accept(peerId);
            if (exception.getStatus().getCode() != Status.Code.FAILED_PRECONDITION) {
                failedIds.add(peerId);
            }
            throw exception;
        }
    }
}
