package com.dellwyn.skyline.server.simulation.cluster;

import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.control.ControlAgent;
import com.dellwyn.skyline.server.control.ControlOptions;
import com.dellwyn.skyline.server.control.LocalRoles;
import com.dellwyn.skyline.server.control.ViewStore;
import com.dellwyn.skyline.server.partition.FleetClient;
import com.dellwyn.skyline.server.partition.PartitionObserver;
import com.dellwyn.skyline.server.partition.PartitionRole;
import com.dellwyn.skyline.server.proto.ControlPolicy;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.PartitionLoad;
import com.dellwyn.skyline.server.proto.ZoneLoad;
import com.dellwyn.skyline.server.replication.Replica;
import com.dellwyn.skyline.server.replication.ReplicaHost;
import com.dellwyn.skyline.server.replication.StateMachine;
import com.dellwyn.skyline.server.replication.StorageOptions;
import com.dellwyn.skyline.server.replication.raft.RaftHost;
import com.dellwyn.skyline.server.simulation.SimulatedMachine;
import com.dellwyn.skyline.server.simulation.SimulatedNetwork;
import com.dellwyn.skyline.server.simulation.SimulatedProcess;
import com.dellwyn.skyline.server.transport.LivenessService;
import com.dellwyn.skyline.server.transport.MonitoredChannels;
import com.dellwyn.skyline.server.transport.PeerChannels;
import io.grpc.BindableService;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;

/** One process with the real control agent, replicas, partitions and update routing, but without zones or a public port. */
final class ClusterNode implements LocalRoles, PartitionObserver {
    /** What the configuration files of a cluster share. */
    record Settings(int nodeCount, int partitionCount, int replacementDelaySeconds, int snapshotIntervalEntries) {}

    private static final List<Integer> SEED_NODE_IDS = List.of(1, 2, 3);
    private static final int SEGMENT_BYTES = 64 << 10;

    final SimulatedProcess process;
    final ViewStore views;
    final ControlAgent agent;
    final FleetClient fleet;

    private final RaftHost host;
    private final PartitionRole partitions;

    ClusterNode(SimulatedMachine machine, SimulatedNetwork network, Settings settings) {
        process = machine.getProcess();
        int nodeId = machine.getNodeId();
        Path directory = machine.getDisk().getDirectory();
        PeerChannels channels = new MonitoredChannels(network.createChannels(process), process);
        MeterRegistry registry = new CompositeMeterRegistry();
        views = new ViewStore(directory, nodeId, settings.partitionCount());
        StorageOptions storage = new StorageOptions(
                SEGMENT_BYTES, SEGMENT_BYTES, settings.snapshotIntervalEntries(), SEGMENT_BYTES, machine.getDisk());
        host = new RaftHost(nodeId, directory, channels, registry, storage, process);
        host.setPlacementHint(
                groupId -> StateView.getPossibleVoterNodeIds(views.get().getPlacement(groupId)));
        host.setSeedNodeIds(SEED_NODE_IDS);
        partitions =
                new PartitionRole(nodeId, directory, host, channels, views, this, Duration.ZERO, registry, process);
        Member member = Member.newBuilder()
                .setNodeId(nodeId)
                .addAllRoles(List.of(Roles.CONTROL, Roles.PARTITION, Roles.COORDINATOR, Roles.GATEWAY))
                .setMachine("machine-" + nodeId)
                .setPeerAddress("machine-" + nodeId + ":7401")
                .build();
        ControlPolicy policy = ControlPolicy.newBuilder()
                .setZoneTruckLimit(100_000)
                .setZoneUtilizationLimit(1)
                .setRegionSkewLimit(2)
                .setReplacementDelaySeconds(settings.replacementDelaySeconds())
                .build();
        agent = new ControlAgent(
                new ControlOptions(member, SEED_NODE_IDS, settings.nodeCount(), policy),
                views,
                channels,
                this,
                process);
        fleet = new FleetClient(channels, views, registry, process);
        List<BindableService> services = new ArrayList<>(host.getServices());
        services.addAll(partitions.getServices());
        services.addAll(agent.getServices());
        services.add(new LivenessService());
        network.startServer(process, services);
        agent.start();
    }

    /** Returns whether the node would accept a client's request. */
    boolean isServing() {
        return process.isAlive() && !process.isPaused() && agent.getJoined().isDone();
    }

    /** Does what SIGTERM does. */
    void shutDown() {
        agent.close();
        fleet.close();
        host.close();
        partitions.close();
    }

    @Override
    public Replica<?> openPartition(int partition, List<Integer> initialNodeIds) {
        return partitions.openPartition(partition, initialNodeIds);
    }

    @Override
    public <R> Replica<R> openControlGroup(List<Integer> initialNodeIds, StateMachine<R> stateMachine) {
        return host.openReplica(ReplicaHost.CONTROL_GROUP_ID, initialNodeIds, stateMachine);
    }

    @Override
    public void deleteReplica(int groupId) {
        if (groupId == ReplicaHost.CONTROL_GROUP_ID) {
            host.deleteReplica(groupId);
        } else {
            partitions.deletePartition(groupId);
        }
    }

    @Override
    public List<PartitionLoad> getPartitionLoads() {
        return partitions.getLoads();
    }

    @Override
    public List<ZoneLoad> getZoneLoads() {
        return List.of();
    }

    @Override
    public boolean isWarmingUp() {
        return false;
    }

    @Override
    public OptionalDouble measureLateCutShare() {
        return OptionalDouble.empty();
    }

    @Override
    public Map<String, Double> getMetrics() {
        return Map.of();
    }

    @Override
    public void onLeadershipAcquired(
            int partition,
            long term,
            long sequence,
            byte[] @Nullable [] records,
            Map<Integer, Long> dependencies,
            Runnable restart) {
        process.getSimulation().log("node %d leads partition %d in term %d", process.getNodeId(), partition, term);
    }

    @Override
    public void onEntryApplied(
            int partition, long sequence, int[] slots, byte[] @Nullable [] records, Map<Integer, Long> dependencies) {}

    @Override
    public void onLeadershipLost(int partition) {}
}
