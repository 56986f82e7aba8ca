package com.dellwyn.skyline.server.router;

import com.dellwyn.skyline.api.ChangePage;
import com.dellwyn.skyline.api.ChangePageRequest;
import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.model.Statuses;
import com.dellwyn.skyline.server.partition.backup.RestoreGate;
import com.dellwyn.skyline.server.partition.export.ExportCut;
import com.dellwyn.skyline.server.partition.feed.FeedBlocks;
import com.dellwyn.skyline.server.partition.feed.FeedMerger;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.Tasks;
import com.google.common.primitives.Longs;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A gateway's side of one request for the changes of all partitions. It blocks. See docs/dev/change-feed.md. */
final class FleetFeed {
    /** As stored. A larger block is alone in its page, so the message stays below the 4 MiB that gRPC clients accept by default. */
    private static final int PAGE_BYTES = 1 << 20;

    private static final int MIN_READ_BYTES = 16 << 10;
    private static final int MAX_ROUND_COUNT = 6;
    private static final long MAX_WAIT_MS = 60_000;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    /** Every call that this waits for has a shorter timeout of its own, unless a link is slow. */
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(45);

    private final NodeRuntime runtime;
    private final Peers peers;
    private final Leaders leaders;
    private final SequenceConfirmer confirmer;
    private final FeedReader reader;
    private final Supplier<ClusterView> views;

    /** By partition, why the current attempt cannot read it. */
    private final Map<Integer, Status> failures = new TreeMap<>();

    FleetFeed(
            Peers peers, Leaders leaders, SequenceConfirmer confirmer, FeedReader reader, Supplier<ClusterView> views) {
        runtime = peers.getRuntime();
        this.peers = peers;
        this.leaders = leaders;
        this.confirmer = confirmer;
        this.reader = reader;
        this.views = views;
    }

    /** A page without changes proves that none was acknowledged between its cut and the start of the last attempt. */
    ChangePage pollChanges(ChangePageRequest request, Fleet.Poll poll) {
        long deadlineMs = runtime.getMonotonicMs()
                + UpdateValidator.validateRange("wait_ms", request.getWaitMs(), 0, MAX_WAIT_MS);
        long[] cut = request.getAfterCount() == 0 ? captureCurrentCut() : parseCut(request.getAfterList());
        while (true) {
            cut = Arrays.copyOf(cut, Math.max(cut.length, views.get().getPartitionCount()));
            long[] confirmed = confirmSequences(cut.length);
            // Entries without changes, such as those of handoffs, can fill a page.
            while (!listLaggingPartitions(cut, confirmed).isEmpty()) {
                long[] after = cut;
                ChangePage page = Tasks.awaitResult(
                        runtime,
                        poll.scheduleRead(() -> Tasks.startBlocking(runtime, () -> readPage(after, confirmed))),
                        CALL_TIMEOUT);
                if (page.getChangesCount() > 0) {
                    return page;
                }
                cut = Longs.toArray(page.getThroughList());
                if (Arrays.equals(cut, after)) {
                    break;
                }
            }
            long remainingMs = deadlineMs - runtime.getMonotonicMs();
            if (remainingMs <= 0 || poll.shouldEnd()) {
                if (!failures.isEmpty()) {
                    throw failures.values().iterator().next().asRuntimeException();
                }
                return ChangePage.newBuilder().addAllThrough(Longs.asList(cut)).build();
            }
            Tasks.sleepFor(runtime, Duration.ofMillis(Math.min(remainingMs, POLL_INTERVAL.toMillis())));
        }
    }

    private long[] captureCurrentCut() {
        ExportCut cut = FleetCut.captureSummary(peers, leaders, views.get().getPartitionCount());
        if (cut.hasLockedPartition()) {
            throw RestoreGate.RESTORING.asRuntimeException();
        }
        return Longs.toArray(cut.getSequences());
    }

    /** A missing entry means 0, as for a partition that was added since. */
    private long[] parseCut(List<Long> after) {
        views.get().checkPartitionKnown(after.size() - 1);
        int partitionCount = views.get().getProbedPartitionCount();
        if (after.size() > partitionCount) {
            throw Status.OUT_OF_RANGE
                    .withDescription(
                            "after has %d entries, but the cluster has %d partitions, so it is from another cluster or from before a recovery; start again from an export"
                                    .formatted(after.size(), partitionCount))
                    .asRuntimeException();
        }
        long[] cut = new long[after.size()];
        for (int partition = 0; partition < after.size(); partition++) {
            cut[partition] =
                    UpdateValidator.validateRange("after[" + partition + "]", after.get(partition), 0, Long.MAX_VALUE);
        }
        return cut;
    }

    private long[] confirmSequences(int partitionCount) {
        long[] confirmed = Tasks.awaitResult(runtime, confirmer.confirmSequences(), CALL_TIMEOUT);
        if (confirmed.length < partitionCount) {
            throw Statuses.createUnknownPartition(confirmed.length);
        }
        failures.clear();
        IntStream.range(0, partitionCount)
                .filter(partition -> confirmed[partition] == SequenceConfirmer.UNCONFIRMED)
                .forEach(partition -> failures.put(partition, Leaders.describeOutage(partition)));
        return confirmed;
    }

    private List<Integer> listLaggingPartitions(long[] cut, long[] confirmed) {
        return IntStream.range(0, cut.length)
                .filter(partition -> !failures.containsKey(partition) && cut[partition] != confirmed[partition])
                .boxed()
                .toList();
    }

    /** Each round shares the rest of the page among the partitions that have run out of blocks, so a busy one gets more. */
    private ChangePage readPage(long[] after, long[] confirmed) {
        FeedMerger merger = new FeedMerger(after, PAGE_BYTES);
        // The read also reports a cursor that its partition has not reached.
        List<Integer> partitions = listLaggingPartitions(after, confirmed);
        for (int round = 0; round < MAX_ROUND_COUNT && !partitions.isEmpty(); round++) {
            readBlocks(merger, partitions);
            merger.mergeBlocks();
            partitions = IntStream.range(0, after.length)
                    .filter(partition -> merger.getRemainingByteCount() > PAGE_BYTES / 4
                            && !failures.containsKey(partition)
                            && !merger.hasPendingBlocks(partition)
                            && merger.getSequence(partition) < confirmed[partition])
                    .boxed()
                    .toList();
        }
        return merger.buildPage();
    }

    /** An unavailable partition holds back only its own changes, and those that depend on it. */
    private void readBlocks(FeedMerger merger, List<Integer> partitions) {
        int maxByteCount = Math.max(MIN_READ_BYTES, merger.getRemainingByteCount() / partitions.size());
        Map<Integer, CompletableFuture<List<FeedBlocks.Block>>> reads = new TreeMap<>();
        for (int partition : partitions) {
            long after = merger.getSequence(partition);
            reads.put(partition, Tasks.startBlocking(runtime, () -> reader.readBlocks(partition, after, maxByteCount)));
        }
        reads.forEach((partition, read) -> {
            try {
                merger.addBlocks(partition, Tasks.awaitResult(runtime, read, CALL_TIMEOUT));
            } catch (StatusRuntimeException exception) {
                if (exception.getStatus().getCode() != Status.Code.UNAVAILABLE) {
                    throw exception;
                }
                failures.put(partition, exception.getStatus());
            }
        });
    }
}
