package com.dellwyn.skyline.server.node;

import com.dellwyn.skyline.server.candidate.CandidateRole;
import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.control.LocalRoles;
import com.dellwyn.skyline.server.control.ViewStore;
import com.dellwyn.skyline.server.coordinator.CoordinatorRole;
import com.dellwyn.skyline.server.coordinator.ZoneServices;
import com.dellwyn.skyline.server.model.EnginePools;
import com.dellwyn.skyline.server.partition.PartitionRole;
import com.dellwyn.skyline.server.proto.NodeSettings;
import com.dellwyn.skyline.server.proto.PartitionLoad;
import com.dellwyn.skyline.server.proto.ZoneLoad;
import com.dellwyn.skyline.server.replication.Replica;
import com.dellwyn.skyline.server.replication.ReplicaHost;
import com.dellwyn.skyline.server.replication.StateMachine;
import com.dellwyn.skyline.server.replication.raft.RaftHost;
import com.dellwyn.skyline.server.runtime.SystemRuntime;
import com.dellwyn.skyline.server.transport.LivenessService;
import com.dellwyn.skyline.server.transport.PeerChannels;
import io.grpc.BindableService;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Everything that a node serves on its peer port for the data path: replication, partitions and zones. */
final class BackendRoles implements LocalRoles {

    private final WarmupSchedule warmup;
    private final NodeMetrics metrics;
    private final LateCutMeter lateCuts;
    private final List<BindableService> services = new ArrayList<>();
    private final RaftHost raftHost;
    private final PartitionRole partitionRole;
    private final @Nullable CoordinatorRole coordinatorRole;

    /**
     * The partition role is created on every node, and is idle without replicas. A node that is restarted without that
     * role can therefore serve its replicas until they have moved.
     */
    BackendRoles(
            NodeConfig config,
            PeerChannels channels,
            ViewStore views,
            NodeMetrics metrics,
            WarmupSchedule warmup,
            Resources resources) {
        this.warmup = warmup;
        this.metrics = metrics;
        MeterRegistry registry = metrics.getRegistry();
        lateCuts = new LateCutMeter(registry);
        int nodeId = config.getNodeId();
        EnginePools pools = resources.addResource(new EnginePools());
        if (config.hasEngineRole()) {
            pools.startThreads();
        }
        CandidateRole candidateRole =
                resources.addResource(new CandidateRole(SystemRuntime.INSTANCE, pools.getPartitionPool(), registry));
        raftHost = new RaftHost(nodeId, config.getDataDirectory(), channels, registry);
        raftHost.setPlacementHint(
                groupId -> StateView.getPossibleVoterNodeIds(views.get().getPlacement(groupId)));
        raftHost.setSeedNodeIds(List.copyOf(config.getSettings().getSeedsMap().keySet()));
        partitionRole = resources.addResource(new PartitionRole(
                nodeId,
                config.getDataDirectory(),
                raftHost,
                channels,
                views,
                candidateRole,
                Duration.ofSeconds(config.getSettings().getPolicy().getPositionTtlSeconds()),
                registry,
                SystemRuntime.INSTANCE));
        // Closed before the partition role, whose change feeds must have every applied entry.
        resources.addResource(raftHost);
        services.add(new LivenessService());
        services.addAll(raftHost.getServices());
        services.addAll(candidateRole.getServices());
        services.addAll(partitionRole.getServices());
        if (config.hasRole(Roles.COORDINATOR)) {
            NodeSettings settings = config.getSettings();
            coordinatorRole = resources.addResource(new CoordinatorRole(
                    new ZoneServices(
                            nodeId,
                            SystemRuntime.INSTANCE,
                            channels,
                            views,
                            pools.getZonePool(),
                            pools.getLoadingPool(),
                            registry),
                    settings.getStandbyZones() ? (long) settings.getStandbyLimitMb() << 20 : 0));
            services.addAll(coordinatorRole.getServices());
        } else {
            coordinatorRole = null;
        }
    }

    List<BindableService> getServices() {
        return services;
    }

    void forceRecovery(Set<Integer> lostNodeIds) {
        raftHost.forceRecovery(lostNodeIds);
    }

    @Override
    public Replica<?> openPartition(int partition, List<Integer> initialNodeIds) {
        return partitionRole.openPartition(partition, initialNodeIds);
    }

    @Override
    public <R> Replica<R> openControlGroup(List<Integer> initialNodeIds, StateMachine<R> stateMachine) {
        return raftHost.openReplica(ReplicaHost.CONTROL_GROUP_ID, initialNodeIds, stateMachine);
    }

    @Override
    public void deleteReplica(int groupId) {
        if (groupId == ReplicaHost.CONTROL_GROUP_ID) {
            raftHost.deleteReplica(groupId);
        } else {
            partitionRole.deletePartition(groupId);
        }
    }

    @Override
    public List<PartitionLoad> getPartitionLoads() {
        return partitionRole.getLoads();
    }

    @Override
    public List<ZoneLoad> getZoneLoads() {
        return coordinatorRole == null ? List.of() : coordinatorRole.getLoads();
    }

    @Override
    public boolean isWarmingUp() {
        return warmup.isRunning();
    }

    @Override
    public OptionalDouble measureLateCutShare() {
        return lateCuts.measureShare(System.nanoTime());
    }

    @Override
    public Map<String, Double> getMetrics() {
        return metrics.summarizeMeters();
    }
}
