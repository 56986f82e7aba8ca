package com.dellwyn.skyline.server.partition;

import static org.awaitility.Awaitility.await;

import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.cluster.RowLimits;
import com.dellwyn.skyline.server.memory.HeapLedger;
import com.dellwyn.skyline.server.partition.handoff.RowLifetimes;
import com.dellwyn.skyline.server.proto.ClusterLoad;
import com.dellwyn.skyline.server.proto.PartitionLoad;
import com.dellwyn.skyline.server.replication.RaftTestCluster;
import com.dellwyn.skyline.server.replication.Replica;
import com.dellwyn.skyline.server.router.FleetClient;
import com.dellwyn.skyline.server.runtime.SystemRuntime;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Partition roles in one process, on real Raft hosts, disks and loopback connections. Node ids start at 1. */
final class PartitionCluster implements AutoCloseable {
    private static final int GATEWAY_NODE_ID = 99;

    private static final PartitionObserver NO_OBSERVER = new PartitionObserver() {
        @Override
        public void onReplicaReady(int partition, Consumer<StateReader> stateSource) {}

        @Override
        public void onEntryApplied(
                int partition, long sequence, int[] slots, byte[][] records, Map<Integer, Long> dependencies) {}

        @Override
        public void onEpochClosed(int partition, long epoch) {}

        @Override
        public void onReplicaUnready(int partition) {}
    };

    final RaftTestCluster raft;
    volatile ClusterLoad clusterLoad = ClusterLoad.getDefaultInstance();

    private final List<List<Integer>> placement;
    private final Map<Integer, PartitionRole> roles = new ConcurrentHashMap<>();
    private final List<FleetClient> gateways = new ArrayList<>();
    private final PartitionObserver observer;
    private volatile ClusterView view;

    /** {@code placement} lists the nodes of each partition. */
    PartitionCluster(Path directory, List<List<Integer>> placement) {
        this(directory, placement, NO_OBSERVER);
    }

    /** All nodes share {@code observer}. */
    PartitionCluster(Path directory, List<List<Integer>> placement, PartitionObserver observer) {
        this.observer = observer;
        this.raft = new RaftTestCluster(directory);
        this.placement = placement;
        shiftRegions(0);
        placement.stream().flatMap(List::stream).distinct().forEach(this::startNode);
        waitUntilAvailable();
    }

    void waitUntilAvailable() {
        FleetClient gateway = createGateway();
        await().atMost(Duration.ofSeconds(60))
                .until(() -> Arrays.stream(gateway.confirmSequences().get()).allMatch(sequence -> sequence >= 0));
    }

    long getRowByteCount(int nodeId) {
        return RowLimits.sumRowBytes(roles.get(nodeId).getReplicaMemory());
    }

    /** Returns a gateway with an empty cache. */
    FleetClient createGateway() {
        return createGateway(new SimpleMeterRegistry());
    }

    FleetClient createGateway(MeterRegistry registry) {
        gateways.add(new FleetClient(
                raft.getChannels(GATEWAY_NODE_ID), () -> view, () -> clusterLoad, registry, SystemRuntime.INSTANCE));
        return gateways.getLast();
    }

    /** Gives each region to the partition {@code shift} higher than its own number. */
    void shiftRegions(int shift) {
        view = TestUpdates.createView(placement, shift);
    }

    List<PartitionLoad> getLoads() {
        return roles.values().stream().flatMap(role -> role.getLoads().stream()).toList();
    }

    int findLeader(int partition) {
        return await().atMost(Duration.ofSeconds(60))
                .until(
                        () -> roles.keySet().stream()
                                .filter(nodeId -> roles.get(nodeId).getLoads().stream()
                                        .anyMatch(load -> load.getPartition() == partition))
                                .findFirst(),
                        Optional::isPresent)
                .orElseThrow();
    }

    void waitUntilCaughtUp(int nodeId) {
        await().atMost(Duration.ofSeconds(60))
                .until(() -> openReplicas(nodeId).stream().allMatch(Replica::isCaughtUp));
    }

    void startNode(int nodeId) {
        raft.startNode(nodeId, host -> {
            roles.put(
                    nodeId,
                    new PartitionRole(
                            nodeId,
                            raft.getDataDirectory(nodeId),
                            host,
                            raft.getChannels(nodeId),
                            () -> view,
                            observer,
                            new RowLifetimes(Duration.ofDays(1), Duration.ZERO, Duration.ofMinutes(10)),
                            new HeapLedger(Runtime.getRuntime().maxMemory()),
                            new SimpleMeterRegistry(),
                            SystemRuntime.INSTANCE));
            return roles.get(nodeId).getServices();
        });
        openReplicas(nodeId);
    }

    void stopNode(int nodeId) {
        raft.stopNode(nodeId);
        roles.remove(nodeId).close();
    }

    @Override
    public void close() {
        gateways.forEach(FleetClient::close);
        List.copyOf(roles.keySet()).forEach(this::stopNode);
    }

    private List<Replica<?>> openReplicas(int nodeId) {
        return IntStream.range(0, placement.size())
                .filter(partition -> placement.get(partition).contains(nodeId))
                .<Replica<?>>mapToObj(partition -> roles.get(nodeId).openPartition(partition, placement.get(partition)))
                .toList();
    }
}
