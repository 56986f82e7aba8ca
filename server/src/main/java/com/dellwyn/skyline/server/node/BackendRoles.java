package com.dellwyn.skyline.server.node;

import com.dellwyn.skyline.server.backlog.BacklogReporter;
import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.control.view.Lineage;
import com.dellwyn.skyline.server.control.view.LocalRoles;
import com.dellwyn.skyline.server.control.view.RejoinRecorder;
import com.dellwyn.skyline.server.control.view.ViewStore;
import com.dellwyn.skyline.server.coordinator.CoordinatorRole;
import com.dellwyn.skyline.server.coordinator.ZoneServices;
import com.dellwyn.skyline.server.memory.HeapLedger;
import com.dellwyn.skyline.server.model.EnginePools;
import com.dellwyn.skyline.server.partition.PartitionRole;
import com.dellwyn.skyline.server.partition.candidate.CandidateRole;
import com.dellwyn.skyline.server.partition.handoff.RowLifetimes;
import com.dellwyn.skyline.server.proto.ClockReport;
import com.dellwyn.skyline.server.proto.PartitionLoad;
import com.dellwyn.skyline.server.proto.ReplicaMemory;
import com.dellwyn.skyline.server.proto.ZoneKey;
import com.dellwyn.skyline.server.proto.ZoneLoad;
import com.dellwyn.skyline.server.replication.Replica;
import com.dellwyn.skyline.server.replication.ReplicaHost;
import com.dellwyn.skyline.server.replication.StateMachine;
import com.dellwyn.skyline.server.replication.raft.RaftHost;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.Resources;
import com.dellwyn.skyline.server.transport.LivenessService;
import com.dellwyn.skyline.server.transport.PeerChannels;
import io.grpc.BindableService;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Everything that a node serves on its peer port for the data path: replication, partitions and zones. */
public final class BackendRoles implements LocalRoles, AutoCloseable {
    private static final int MAX_POOL_THREAD_COUNT = 16;

    /** The property also turns admission off. It keeps all second evaluators, for comparisons as in journal/lanes-and-evaluators.md. */
    private static final boolean IGNORES_OVERLOAD = Boolean.getBoolean("skyline.ignoreLag");

    private final NodeEnvironment environment;
    private final Resources resources = new Resources();
    private final LateCutMeter lateCuts;
    private final List<BindableService> services = new ArrayList<>();
    private final BacklogReporter backlogs;
    private final RaftHost raftHost;
    private final CandidateRole candidateRole;
    private final PartitionRole partitionRole;
    private final HeapLedger ledger;
    private final @Nullable CoordinatorRole coordinatorRole;

    /**
     * The partition role is created on every node, and is idle without replicas. A node that is restarted without that
     * role can therefore serve its replicas until they have moved.
     */
    public BackendRoles(NodeConfig config, ViewStore views, NodeEnvironment environment) {
        this.environment = environment;
        NodeRuntime runtime = environment.runtime();
        PeerChannels channels = environment.channels();
        MeterRegistry registry = environment.registry();
        lateCuts = new LateCutMeter(registry);
        int nodeId = config.getNodeId();
        int poolThreadCount = config.hasEngineRole() ? Math.min(runtime.getCoreCount(), MAX_POOL_THREAD_COUNT) : 1;
        EnginePools pools = resources.addResource(new EnginePools(runtime, poolThreadCount));
        ledger = new HeapLedger(runtime.getMaxHeapBytes(), this::countReplicaBytes, runtime.createHeapProbe());
        candidateRole = resources.addResource(new CandidateRole(runtime, pools.getPartitionPool(), ledger, registry));
        raftHost = new RaftHost(
                nodeId,
                config.getDataDirectory(),
                channels,
                registry,
                environment.storage().withClusterId(views::getClusterId),
                runtime);
        raftHost.setPlacementHint(
                groupId -> StateView.getPossibleVoterNodeIds(views.get().getPlacement(groupId)));
        raftHost.setExistenceHint(groupId -> Lineage.mayHaveHadLeader(views.get(), groupId));
        raftHost.setNewGroupHint(views::isNewPartition);
        raftHost.setRejoinGuard(new RejoinRecorder(views, runtime));
        raftHost.setSeedNodeIds(views.listWitnessIds(
                List.copyOf(config.getSettings().getSeedsMap().keySet())));
        partitionRole = resources.addResource(new PartitionRole(
                nodeId,
                config.getDataDirectory(),
                raftHost,
                channels,
                views,
                candidateRole,
                RowLifetimes.fromPolicy(config.getSettings().getPolicy()),
                ledger,
                registry,
                runtime));
        ledger.addTransientUsage(ledger::estimateMarginBytes);
        ledger.registerGauges(registry);
        // Closed before the partition role, whose change feeds must have every applied entry.
        resources.addResource(raftHost);
        services.add(new LivenessService());
        services.addAll(raftHost.getServices());
        services.addAll(candidateRole.getServices());
        services.addAll(partitionRole.getServices());
        if (config.hasRole(Roles.COORDINATOR)) {
            coordinatorRole = resources.addResource(new CoordinatorRole(new ZoneServices(
                    nodeId,
                    runtime,
                    channels,
                    views,
                    pools.getZonePool(),
                    pools.getLoadingPool(),
                    pools.getColdStartPool(),
                    ledger,
                    registry,
                    Math.max(1, runtime.getCoreCount() / config.getSettings().getNodesPerMachine()))));
            services.addAll(coordinatorRole.getServices());
        } else {
            coordinatorRole = null;
        }
        backlogs = resources.addResource(new BacklogReporter(
                nodeId,
                runtime,
                views,
                channels.getPeerHealth(),
                coordinatorRole == null ? List::of : coordinatorRole::measureBacklogs,
                candidateRole::measureBacklogs));
        services.add(backlogs);
    }

    HeapLedger getLedger() {
        return ledger;
    }

    public List<BindableService> getServices() {
        return services;
    }

    @Override
    public void pauseGroups(IntPredicate isPaused) {
        raftHost.pauseGroups(isPaused);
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
    public Set<Integer> getRecoveredGroupIds() {
        return raftHost.getRecoveredGroupIds();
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
    public void checkStorageWritable(int partition) throws IOException {
        partitionRole.checkFeedWritable(partition);
        raftHost.checkSnapshotsWritable();
    }

    @Override
    public @Nullable String getStorageFailure() {
        return raftHost.getFailure();
    }

    @Override
    public List<PartitionLoad> getPartitionLoads() {
        return partitionRole.getLoads().stream()
                .map(load -> load.toBuilder()
                        .setStarved(candidateRole.isStarved(load.getPartition()))
                        .build())
                .toList();
    }

    @Override
    public List<ZoneLoad> getZoneLoads() {
        return coordinatorRole == null ? List.of() : coordinatorRole.getLoads();
    }

    @Override
    public List<String> listStuckZones() {
        return coordinatorRole == null ? List.of() : coordinatorRole.listStuckZones();
    }

    @Override
    public boolean tryLoadZones(List<ZoneKey> zones) {
        return coordinatorRole == null || coordinatorRole.tryLoadZones(zones);
    }

    @Override
    public boolean isWarmingUp() {
        return environment.isWarmingUp().getAsBoolean();
    }

    @Override
    public boolean isOverloaded() {
        return backlogs.isOverloaded() && !IGNORES_OVERLOAD;
    }

    @Override
    public ReplicaMemory getReplicaMemory() {
        return partitionRole.getReplicaMemory();
    }

    @Override
    public ClockReport getClockReport() {
        return partitionRole.getClockReport();
    }

    @Override
    public OptionalDouble measureLateCutShare() {
        return lateCuts.measureShare(
                environment.runtime().getMonotonicNs(),
                environment.runtime().getTickSchedule().ageAllowance());
    }

    @Override
    public Map<String, Double> getMetrics() {
        return environment.metricSummary().get();
    }

    @Override
    public void close() {
        resources.close();
    }

    /** Includes the base of the node and its warm-up. */
    private long countReplicaBytes() {
        return HeapLedger.computeBaseBytes(environment.runtime().getMaxHeapBytes())
                + WarmupSchedule.getUsedBytes()
                + partitionRole.getReservedByteCount();
    }
}
