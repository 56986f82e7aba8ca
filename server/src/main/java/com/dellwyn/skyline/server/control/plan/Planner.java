package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.server.cluster.KdTree;
import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.cluster.ZoneKeys;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.ControlPolicy;
import com.dellwyn.skyline.server.proto.GroupPlacement;
import com.dellwyn.skyline.server.proto.LeaderTransfer;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.NodeReport;
import com.dellwyn.skyline.server.replication.ReplicaHost;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Decides the next {@link ClusterState}. It has no clock, randomness, threads or I/O: its results are a function of the
 * sequence of states and observations that it is given.
 */
public final class Planner {
    public static final int FORMAT_VERSION = 1;

    private static final int MAX_ZONE_REPLICA_COUNT = 2;
    private static final int MIN_SHRUNKEN_MEMBER_COUNT = 2;
    private static final int MAX_SUPERSEDED_PROCESS_COUNT = 16;
    private static final int MAX_DRAINED_PROCESS_COUNT = 1000;

    /** {@code state} has the next version if anything changed, and otherwise equals the current state. */
    public record Decision(ClusterState state, List<LeaderTransfer> transfers) {}

    private final ControlPolicy policy;
    private final PlanHistory history = new PlanHistory();
    private final SlowNodes slowNodes = new SlowNodes(history);
    private final OverloadTracker overloads = new OverloadTracker(history);
    private final CpuModel cpu = new CpuModel(overloads);
    private final LoadedZones loadedZones = new LoadedZones();

    public Planner(ControlPolicy policy) {
        this.policy = policy;
    }

    /** Returns version 1, or empty while {@code reporters}, sorted by id, lack a partition or a coordinator role. A {@code configuredCount} of 0 selects the partition count by their size. */
    public static Optional<ClusterState> createInitialState(
            String clusterId, List<Member> reporters, List<Integer> founderIds, int configuredCount) {
        int partitionCount = configuredCount > 0 ? configuredCount : InitialPlacement.selectPartitionCount(reporters);
        List<Member> members = LanePlanner.assignLanes(
                new RolePlanner(reporters, founderIds, _ -> false, new ReplicaCapacity(List.of(), List.of()))
                        .planRoles(false, partitionCount, 0, MAX_ZONE_REPLICA_COUNT));
        List<Integer> coordinatorIds = members.stream()
                .filter(member -> Observation.isAssignable(member, Roles.COORDINATOR))
                .map(Member::getNodeId)
                .toList();
        if (coordinatorIds.isEmpty()
                || members.stream().noneMatch(member -> Observation.isAssignable(member, Roles.PARTITION))
                || !members.stream().map(Member::getNodeId).toList().containsAll(founderIds)) {
            return Optional.empty();
        }
        return Optional.of(ClusterState.newBuilder()
                .setFormatVersion(FORMAT_VERSION)
                .setClusterId(clusterId)
                .setVersion(1)
                .setActiveVersion(
                        members.stream().mapToInt(Member::getMaxVersion).min().orElseThrow())
                .setInitializing(true)
                .setSingleNode(members.size() == 1)
                .addAllMembers(members)
                .setDivided(members.size() > RolePlanner.MAX_UNDIVIDED_NODE_COUNT)
                .setControlGroup(ReplicaPlanner.createPlacement(ReplicaHost.CONTROL_GROUP_ID, founderIds))
                .addAllPartitions(InitialPlacement.placePartitions(members, List.of(), partitionCount))
                .addAllZones(InitialPlacement.placeZones(coordinatorIds).encode())
                .build());
    }

    /** Returns the next version with {@code nodeId} draining, or throws if the other nodes cannot take its work. */
    public static ClusterState planDrain(ClusterState state, int nodeId) {
        int index =
                state.getMembersList().stream().map(Member::getNodeId).toList().indexOf(nodeId);
        if (index < 0) {
            throw Status.NOT_FOUND
                    .withDescription("node_id is %d, but the cluster has no such node".formatted(nodeId))
                    .asRuntimeException();
        }
        ClusterState next = state.toBuilder()
                .setVersion(state.getVersion() + 1)
                .setMembers(index, state.getMembers(index).toBuilder().setDraining(true))
                .build();
        checkRemainingMachines(next, nodeId, Roles.CONTROL, countReplicas(List.of(state.getControlGroup()), nodeId));
        checkRemainingMachines(next, nodeId, Roles.PARTITION, countReplicas(state.getPartitionsList(), nodeId));
        checkRemainingMachines(next, nodeId, Roles.COORDINATOR, 1);
        return next;
    }

    public Decision planNextState(ClusterState current, Observation observation) {
        history.advanceTo(observation.getNowMs());
        overloads.recordReports(observation);
        List<Member> members =
                slowNodes.markSlowNodes(current.getMembersList(), planMembers(current, observation), observation);
        ClusterState next = current.toBuilder()
                .clearMembers()
                .addAllMembers(members)
                .clearDrainedProcessIds()
                .addAllDrainedProcessIds(listDrainedProcessIds(current, members))
                .build();
        List<LeaderTransfer> transfers = List.of();
        // A new leader would mistake the zones and groups of a node that it has not heard yet for idle ones.
        if (members.stream()
                .allMatch(member -> member.getDown()
                        || observation.findReport(member.getNodeId()).isPresent())) {
            Optional<Samples> trucks = observation.sampleTrucks(current.getPartitionsCount());
            next = planRoles(next, observation, trucks);
            MovePacer pacer = new MovePacer(observation, history);
            next = new ZonePlanner(planGroups(next, observation), observation, policy, history, pacer, overloads, cpu)
                    .planZones(trucks);
            next = loadedZones.planZones(next, observation, trucks);
            if (trucks.isPresent()) {
                next = RegionPlanner.planRegions(next, trucks.get(), policy.getRegionSkewLimit(), history);
            }
            next = PartitionGrowthPlanner.advanceGrowth(next, observation, trucks, history);
            next = endInitializationIfDue(next);
            transfers = new LeaderBalancer(observation, history, pacer).planTransfers(next);
        }
        return new Decision(
                next.equals(current)
                        ? current
                        : next.toBuilder().setVersion(current.getVersion() + 1).build(),
                transfers);
    }

    /**
     * Ends the initialization once every partition has had a leader. No partition is founded again afterwards, so the
     * nodes may accept updates.
     */
    private static ClusterState endInitializationIfDue(ClusterState state) {
        return state.getInitializing()
                        && state.getPartitionsList().stream().allMatch(group -> group.getGeneration() > 0)
                ? state.toBuilder().clearInitializing().build()
                : state;
    }

    /** Adds the nodes that report, marks silent ones as down, and removes those that left and hold nothing. */
    private List<Member> planMembers(ClusterState state, Observation observation) {
        Map<Integer, Member> members = new TreeMap<>();
        Set<Integer> busyIds = findBusyNodeIds(state);
        int remainingCount = state.getMembersCount();
        for (Member member : state.getMembersList()) {
            int nodeId = member.getNodeId();
            boolean isDown = member.getDown() || observation.hasTimedOut(nodeId);
            boolean hasLeft =
                    observation.hasTimedOut(nodeId) && (member.getDraining() || isPresumedLost(nodeId, observation));
            // A cluster of one node could not grow again.
            if (!hasLeft || busyIds.contains(nodeId) || remainingCount <= MIN_SHRUNKEN_MEMBER_COUNT) {
                members.put(nodeId, member.toBuilder().setDown(isDown).build());
            } else {
                remainingCount--;
            }
        }
        for (NodeReport report : observation.getLiveReports()) {
            Member reported = report.getMember();
            Member joined = state.getDivided() ? RolePlanner.createSpare(reported) : reported;
            Member known = members.getOrDefault(reported.getNodeId(), joined);
            boolean hasSameRoles = known.getRolesList().equals(reported.getRolesList());
            Member.Builder next =
                    reported.toBuilder().addAllIdleRoles((hasSameRoles ? known : joined).getIdleRolesList());
            boolean hasSameAddress = members.containsKey(reported.getNodeId())
                    && known.getPeerAddress().equals(reported.getPeerAddress());
            next.setAddressSinceVersion(hasSameAddress ? known.getAddressSinceVersion() : state.getVersion() + 1);
            // A late report of an ended process does not know its successor, and so cannot supersede it.
            boolean hasRestarted = registerProcess(
                    next,
                    known,
                    !hasSameAddress || report.getIdentity().getKnownProcessId() == known.getProcessId()
                            ? report.getProcessId()
                            : known.getProcessId());
            if (known.hasLane()) {
                next.setLane(known.getLane());
            }
            next.setSlow(known.getSlow() && !hasRestarted);
            next.setDraining(state.getDrainedProcessIdsList().contains(report.getProcessId())
                    || (known.getDraining() && (!hasRestarted || busyIds.contains(reported.getNodeId()))));
            members.put(reported.getNodeId(), next.build());
        }
        return List.copyOf(members.values());
    }

    /** Adds the process of each draining member of {@code state} that {@code nextMembers} lacks. Its silence may end. */
    private static List<Long> listDrainedProcessIds(ClusterState state, List<Member> nextMembers) {
        SequencedSet<Long> processIds = new LinkedHashSet<>(state.getDrainedProcessIdsList());
        state.getMembersList().stream()
                .filter(member -> member.getDraining() && member.getProcessId() != 0)
                .filter(member -> nextMembers.stream().noneMatch(next -> next.getNodeId() == member.getNodeId()))
                .forEach(member -> processIds.addLast(member.getProcessId()));
        return processIds.stream()
                .skip(Math.max(0, processIds.size() - MAX_DRAINED_PROCESS_COUNT))
                .toList();
    }

    /** Makes {@code processId} the holder of the node id, and returns whether it supersedes that of {@code known}. */
    private static boolean registerProcess(Member.Builder next, Member known, long processId) {
        List<Long> supersededIds = new ArrayList<>(known.getSupersededProcessIdsList());
        boolean supersedesProcess = known.getProcessId() != 0 && known.getProcessId() != processId;
        if (supersedesProcess) {
            supersededIds.add(known.getProcessId());
        }
        if (supersededIds.size() > MAX_SUPERSEDED_PROCESS_COUNT) {
            supersededIds.removeFirst();
        }
        next.setProcessId(processId).addAllSupersededProcessIds(supersededIds);
        return supersedesProcess;
    }

    private ClusterState planRoles(ClusterState state, Observation observation, Optional<Samples> trucks) {
        KdTree zones = KdTree.decode(state.getZonesList());
        Set<Tile> usedTiles = new HashSet<>(
                trucks.map(samples -> samples.sumWeightsByLeaf(zones).keySet()).orElse(Set.of()));
        state.getLoadedZonesList().forEach(zone -> usedTiles.add(ZoneKeys.getTile(zone)));
        int shardCount = zones.getLeaves().stream()
                .filter(leaf -> usedTiles.contains(leaf.tile()))
                .mapToInt(leaf -> leaf.values().size())
                .sum();
        RolePlanner planner = new RolePlanner(
                state.getMembersList(),
                state.getControlGroup().getTargetNodeIdsList(),
                nodeId -> isPresumedLost(nodeId, observation),
                new ReplicaCapacity(state.getPartitionsList(), observation.getLiveReports()));
        planner.growBusyPools(observation, history);
        List<Member> members = LanePlanner.assignLanes(planner.planRoles(
                state.getDivided(), state.getPartitionsCount(), shardCount, policy.getZoneReplicas()));
        return state.toBuilder()
                .clearMembers()
                .addAllMembers(members)
                .setDivided(members.size() > RolePlanner.MAX_UNDIVIDED_NODE_COUNT)
                .build();
    }

    private ClusterState planGroups(ClusterState state, Observation observation) {
        List<GroupPlacement> controlGroups =
                planGroups(state, observation, Roles.CONTROL, List.of(state.getControlGroup()));
        List<GroupPlacement> partitions = planGroups(state, observation, Roles.PARTITION, state.getPartitionsList());
        return state.toBuilder()
                .setControlGroup(controlGroups.getFirst())
                .clearPartitions()
                .addAllPartitions(partitions)
                .build();
    }

    private List<GroupPlacement> planGroups(
            ClusterState state, Observation observation, String role, List<GroupPlacement> groups) {
        return new ReplicaPlanner(
                        role,
                        state.getMembersList(),
                        observation,
                        nodeId -> isPresumedLost(nodeId, observation),
                        new FailedReplicas(
                                state.getMembersList(),
                                groups,
                                history,
                                TimeUnit.SECONDS.toMillis(policy.getReplacementDelaySeconds())),
                        state.getVersion() + 1,
                        new ReplicaCapacity(groups, observation.getLiveReports()))
                .planGroups(groups);
    }

    private boolean isPresumedLost(int nodeId, Observation observation) {
        return observation.hasTimedOut(nodeId)
                && observation.getSilenceMs(nodeId) >= TimeUnit.SECONDS.toMillis(policy.getReplacementDelaySeconds());
    }

    private static Set<Integer> findBusyNodeIds(ClusterState state) {
        Set<Integer> nodeIds = new HashSet<>();
        Stream.concat(Stream.of(state.getControlGroup()), state.getPartitionsList().stream())
                .forEach(group -> nodeIds.addAll(StateView.getHostNodeIds(group)));
        state.getZonesList().forEach(entry -> nodeIds.addAll(entry.getValuesList()));
        state.getFixedZonesList().forEach(placement -> nodeIds.add(placement.getNodeIds(0)));
        return nodeIds;
    }

    /** Returns the size of the largest group that has a replica on {@code nodeId}. */
    private static int countReplicas(List<GroupPlacement> groups, int nodeId) {
        return groups.stream()
                .filter(group -> group.getTargetNodeIdsList().contains(nodeId))
                .mapToInt(GroupPlacement::getTargetNodeIdsCount)
                .max()
                .orElse(0);
    }

    private static void checkRemainingMachines(ClusterState state, int nodeId, String role, int requiredCount) {
        long machineCount = state.getMembersList().stream()
                .filter(member -> member.getRolesList().contains(role) && Observation.isAvailableFor(member, role))
                .map(Member::getMachine)
                .distinct()
                .count();
        if (machineCount < requiredCount) {
            throw Status.FAILED_PRECONDITION
                    .withDescription(
                            "Draining node %d would leave %d live machines with the %s role, but %d are required. Add a node first"
                                    .formatted(nodeId, machineCount, role, requiredCount))
                    .asRuntimeException();
        }
    }
}
