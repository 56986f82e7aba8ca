package com.dellwyn.skyline.server.partition;

import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.cluster.RowLimits;
import com.dellwyn.skyline.server.partition.handoff.RemotePartitions;
import com.dellwyn.skyline.server.proto.partition.Claims;
import com.dellwyn.skyline.server.proto.partition.ClaimsRequest;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.ConfirmRequest;
import com.dellwyn.skyline.server.proto.partition.ConfirmResponse;
import com.dellwyn.skyline.server.proto.partition.RowMemory;
import com.dellwyn.skyline.server.proto.partition.RowMemoryRequest;
import com.dellwyn.skyline.server.proto.partition.StepRequest;
import com.dellwyn.skyline.server.proto.partition.StepResponse;
import com.dellwyn.skyline.server.router.Leaders;
import com.dellwyn.skyline.server.router.Peers;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.Tasks;
import com.dellwyn.skyline.server.transport.PeerChannels.Lane;
import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Reaches other partitions through their leaders' peer service. */
final class RemoteLeaders implements RemotePartitions {
    /** After this time without a response, a step is also sent through other nodes. */
    private static final Duration RELAY_DELAY = Duration.ofMillis(700);

    private static final Duration STEP_TIMEOUT = Duration.ofSeconds(6);

    /** Above the timeouts of the calls themselves. */
    private static final Duration BATCH_TIMEOUT = Duration.ofMinutes(1);

    private static final Duration MEMORY_TIMEOUT = Duration.ofSeconds(2);

    /** Overlapping calls share their fsyncs and messages. */
    private static final int MAX_PARALLEL_CALL_COUNT = 32;

    private final int nodeId;
    private final NodeRuntime runtime;
    private final Peers peers;
    private final Supplier<ClusterView> views;
    private final Leaders leaders;

    RemoteLeaders(int nodeId, Peers peers, Supplier<ClusterView> views) {
        this.nodeId = nodeId;
        this.peers = peers;
        this.views = views;
        runtime = peers.getRuntime();
        leaders = new Leaders(peers, views);
    }

    @Override
    public void requireQuorum(int partition) {
        ConfirmRequest request =
                ConfirmRequest.newBuilder().addPartitions(partition).build();
        leaders.callLeader(partition, stub -> {
            ConfirmResponse response = stub.confirmSequences(request);
            if (!response.containsSequences(partition)) {
                throw Tasks.createUnavailable("partition " + partition + " confirmed no sequence");
            }
            return response;
        });
    }

    @Override
    public long commitStep(int partition, Command.Builder step) {
        StepRequest request = StepRequest.newBuilder()
                .setPartition(partition)
                .setCommand(step)
                .build();
        CompletableFuture<StepResponse> direct = Tasks.startBlocking(runtime, () -> sendStep(request));
        // Trucks are locked until an adoption or a settlement succeeds, so one cut link must not delay those.
        boolean needsRelay = (step.hasAdopt() || step.hasSettle())
                && Tasks.collectResults(runtime, List.of(direct), RELAY_DELAY).isEmpty();
        return Tasks.awaitResult(runtime, needsRelay ? startRelays(request, direct) : direct, STEP_TIMEOUT)
                .getSequence();
    }

    /**
     * Returns whether the nodes that would gain the rows of a handoff, and the leader that would gain its candidates, have
     * memory for them. Throws if one that does not count as down fails to answer. Blocks.
     */
    boolean hasMemoryForHandoff(int source, int target) {
        ClusterView view = views.get();
        List<Integer> sourceIds = view.getReplicaNodeIds(source);
        List<CompletableFuture<RowMemory>> calls = view.getReplicaNodeIds(target).stream()
                .filter(hostId -> !sourceIds.contains(hostId) && !view.isNodeDown(hostId))
                .map(hostId -> Tasks.startBlocking(
                        runtime,
                        () -> peers.createBlockingStub(hostId, Lane.REQUESTS, MEMORY_TIMEOUT)
                                .getRowMemory(RowMemoryRequest.getDefaultInstance())))
                .toList();
        RowMemory leader = leaders.callLeader(target, stub -> stub.getRowMemory(RowMemoryRequest.getDefaultInstance()))
                .response();
        if (RowLimits.refusesCandidates(leader.getRowBytes() + leader.getCandidateBytes(), leader.getHeapBytes())) {
            return false;
        }
        return calls.stream()
                .map(call -> Tasks.awaitResult(runtime, call, MEMORY_TIMEOUT))
                .noneMatch(memory -> RowLimits.refusesHandoffs(memory.getRowBytes(), memory.getHeapBytes()));
    }

    /** Sends {@code request} to the leader of its partition. Blocks. */
    StepResponse sendStep(StepRequest request) {
        if (views.get().getReplicaNodeIds(request.getPartition()).isEmpty()) {
            throw Tasks.createUnavailable("node " + nodeId + " has no view of the cluster yet");
        }
        return leaders.callLeader(request.getPartition(), stub -> stub.commitStep(request))
                .response();
    }

    @Override
    public <T> List<T> callPartitions(List<Integer> partitions, IntFunction<T> call) {
        List<T> results = new ArrayList<>();
        for (List<Integer> batch : Lists.partition(partitions, MAX_PARALLEL_CALL_COUNT)) {
            batch.stream()
                    .map(partition -> Tasks.startBlocking(runtime, () -> call.apply(partition)))
                    .toList()
                    .forEach(result -> results.add(Tasks.awaitResult(runtime, result, BATCH_TIMEOUT)));
        }
        return results;
    }

    Claims readClaims(ClaimsRequest request) {
        return leaders.callLeader(request.getPartition(), stub -> stub.readClaims(request))
                .response();
    }

    /**
     * Sends {@code request} through the replicas of its source and its target, each of whose leaders reaches a majority of
     * its own. Returns the first success, or the failure of {@code direct} after all calls have failed.
     */
    private CompletableFuture<StepResponse> startRelays(StepRequest request, CompletableFuture<StepResponse> direct) {
        Command step = request.getCommand();
        int source =
                step.hasAdopt() ? step.getAdopt().getSource() : step.getSettle().getSource();
        StepRequest relayed = request.toBuilder().setRelay(true).build();
        List<CompletableFuture<StepResponse>> calls = new ArrayList<>(List.of(direct));
        Stream.of(source, request.getPartition())
                .flatMap(partition -> views.get().getReplicaNodeIds(partition).stream())
                .distinct()
                .filter(relayId -> relayId != nodeId)
                .forEach(relayId -> calls.add(Tasks.startBlocking(
                        runtime,
                        () -> peers.createBlockingStub(relayId, Lane.REQUESTS, STEP_TIMEOUT)
                                .commitStep(relayed))));
        CompletableFuture<StepResponse> result = new CompletableFuture<>();
        AtomicInteger failureCount = new AtomicInteger();
        calls.forEach(call -> Tasks.observeFuture(call, result::complete, _ -> {
            if (failureCount.incrementAndGet() == calls.size()) {
                result.completeExceptionally(direct.exceptionNow());
            }
        }));
        return result;
    }
}
