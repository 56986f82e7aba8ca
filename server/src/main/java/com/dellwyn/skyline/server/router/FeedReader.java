package com.dellwyn.skyline.server.router;

import com.dellwyn.skyline.api.ChangesRequest;
import com.dellwyn.skyline.api.ChangesResponse;
import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.model.Quantity;
import com.dellwyn.skyline.server.model.Sequences;
import com.dellwyn.skyline.server.model.Statuses;
import com.dellwyn.skyline.server.partition.backup.RestoreGate;
import com.dellwyn.skyline.server.partition.feed.FeedBlocks;
import com.dellwyn.skyline.server.proto.partition.FeedPage;
import com.dellwyn.skyline.server.proto.partition.FeedRequest;
import com.dellwyn.skyline.server.router.Leaders.Answer;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.Tasks;
import com.dellwyn.skyline.server.transport.PeerChannels.Lane;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Supplier;

/** Reads a page of changes from the leader, or else from any replica that has it. Its calls block. */
public final class FeedReader {
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofMillis(1_500);
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    /** For a last attempt at a replica that has timed out but is reachable. It admits a full page at 32 KiB/s. */
    private static final Duration SLOW_REPLICA_TIMEOUT = Duration.ofSeconds(20);

    private final NodeRuntime runtime;
    private final Peers peers;
    private final Supplier<ClusterView> views;
    private final Leaders leaders;

    public FeedReader(Peers peers, Supplier<ClusterView> views, Leaders leaders) {
        runtime = peers.getRuntime();
        this.peers = peers;
        this.views = views;
        this.leaders = leaders;
    }

    /** Returns a node that has applied changes after the request's sequence, or empty if the leader confirms that there are none. */
    public OptionalInt findReplicaWithChanges(ChangesRequest request) {
        FeedRequest probe = createFeedRequest(request).setProbe(true).build();
        Answer<FeedPage> answer = readWithRetries(probe, List.of());
        return answer.response().getThrough() > request.getAfter()
                ? OptionalInt.of(answer.nodeId())
                : OptionalInt.empty();
    }

    /** Tries {@code firstNodeId} before the presumed leader, which may be silent. */
    public ChangesResponse readChanges(ChangesRequest request, int firstNodeId) {
        return FeedBlocks.decodePage(
                readWithRetries(createFeedRequest(request).build(), List.of(firstNodeId))
                        .response(),
                request.getPartition());
    }

    /** Returns the blocks that follow {@code after}, of about {@code maxByteCount}. Each has an entry header. */
    public List<FeedBlocks.Block> readBlocks(int partition, long after, int maxByteCount) {
        FeedRequest request = FeedRequest.newBuilder()
                .setPartition(partition)
                .setAfter(after)
                .setMaxByteCount(maxByteCount)
                .build();
        List<FeedBlocks.Block> blocks =
                FeedBlocks.splitPage(readWithRetries(request, List.of()).response());
        if (!blocks.stream().allMatch(block -> block.header().isPresent())) {
            throw createOutOfRange(
                    request,
                    "has later entries from before version 0.7.0, which only its own feed serves. Start again from an export");
        }
        return blocks;
    }

    private FeedRequest.Builder createFeedRequest(ChangesRequest request) {
        int partition = request.getPartition();
        views.get().checkPartitionKnown(partition);
        Quantity.requireInRange("partition", partition, 0, views.get().getProbedPartitionCount() - 1);
        if (request.getAfter() < 0) {
            throw Statuses.createInvalidArgument("after is " + request.getAfter() + ", but must be at least 0");
        }
        return FeedRequest.newBuilder().setPartition(partition).setAfter(request.getAfter());
    }

    private Answer<FeedPage> readWithRetries(FeedRequest request, List<Integer> firstNodeIds) {
        int partition = request.getPartition();
        long startNanos = runtime.getMonotonicNs();
        Set<Integer> slowNodeIds = new LinkedHashSet<>();
        do {
            Set<Integer> nodeIds = new LinkedHashSet<>(firstNodeIds);
            nodeIds.add(leaders.getLeader(partition));
            nodeIds.addAll(views.get().getReplicaNodeIds(partition));
            Optional<Answer<FeedPage>> page =
                    readFromReplicas(request, nodeIds, leaders.scaleTimeout(ATTEMPT_TIMEOUT, partition), slowNodeIds);
            if (page.isPresent()) {
                return page.get();
            }
            Tasks.sleepFor(runtime, Leaders.RETRY_DELAY);
        } while (runtime.getMonotonicNs() - startNanos < TIMEOUT.toNanos());
        return slowNodeIds.stream()
                .findFirst()
                .flatMap(nodeId -> readFromReplicas(request, Set.of(nodeId), SLOW_REPLICA_TIMEOUT, new HashSet<>()))
                .orElseThrow(() -> Tasks.createUnavailable(
                        "no reachable replica of partition %d can serve the changes after sequence %d"
                                .formatted(partition, request.getAfter())));
    }

    /** Returns empty if a replica that did not answer may have the page. Adds the reachable ones that time out to {@code slowNodeIds}. */
    private Optional<Answer<FeedPage>> readFromReplicas(
            FeedRequest request, Set<Integer> nodeIds, Duration timeout, Set<Integer> slowNodeIds) {
        int partition = request.getPartition();
        List<Integer> replicaNodeIds = views.get().getReplicaNodeIds(partition);
        Set<Integer> missingNodeIds = new HashSet<>();
        boolean isExpired = false;
        for (int nodeId : nodeIds) {
            FeedPage page;
            try {
                page = peers.createBlockingStub(nodeId, Lane.BULK, timeout).readFeed(request);
            } catch (StatusRuntimeException exception) {
                if (exception.getStatus().getCode() == Status.Code.DEADLINE_EXCEEDED) {
                    slowNodeIds.add(nodeId);
                    // Polls every replica, so that the monitor knows the next one when its attempt ends.
                    nodeIds.stream().filter(peers.getHealth()::isUnreachable).forEach(slowNodeIds::remove);
                }
                leaders.reportFailure(partition, nodeId);
                continue;
            }
            Sequences.requireSameLog("after", request.getAfter(), page.getThrough());
            switch (page.getCoverage()) {
                case COVERED -> {
                    return Optional.of(new Answer<>(nodeId, page));
                }
                case NOT_REACHED -> throw createOutOfRange(request, "has only reached sequence " + page.getThrough());
                case SKIPPED ->
                    throw createOutOfRange(
                            request,
                            "skipped that sequence at a restart, so its entry was lost in a restore or a recovery, or is of another cluster. Start again from an export");
                case RECOVERED ->
                    throw createOutOfRange(
                            request,
                            "may have lost trucks and updates in a recovery at sequence %d, which no change shows. Start again from an export"
                                    .formatted(page.getThrough()));
                case RESTORING -> throw RestoreGate.RESTORING.asRuntimeException();
                case EXPIRED -> isExpired = true;
                default -> missingNodeIds.add(nodeId);
            }
        }
        if (isExpired || missingNodeIds.containsAll(replicaNodeIds)) {
            throw createOutOfRange(request, "no longer retains the changes that follow it");
        }
        return Optional.empty();
    }

    private static StatusRuntimeException createOutOfRange(FeedRequest request, String cause) {
        return Status.OUT_OF_RANGE
                .withDescription(
                        "after is %d, but partition %d %s".formatted(request.getAfter(), request.getPartition(), cause))
                .asRuntimeException();
    }
}
