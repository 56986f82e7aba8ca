package com.dellwyn.skyline.server.control.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.server.cluster.KdTree;
import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.cluster.ZoneKeys;
import com.dellwyn.skyline.server.control.plan.Observation.ReceivedReport;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.ControlPolicy;
import com.dellwyn.skyline.server.proto.GroupPlacement;
import com.dellwyn.skyline.server.proto.LeaderTransfer;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.NodeReport;
import com.dellwyn.skyline.server.proto.PartitionLoad;
import com.dellwyn.skyline.server.proto.ReplicaReport;
import com.dellwyn.skyline.server.proto.ZoneAssignment;
import com.dellwyn.skyline.server.proto.ZoneLoad;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A model of nodes that follow the planner's states, on a manual clock. It checks safety after each round. */
final class SimulatedCluster {
    record Position(double lat, double lon) {
        int getLatE7() {
            return (int) (lat * 1e7);
        }

        int getLonE7() {
            return (int) (lon * 1e7);
        }

        FacePoint project() {
            return FacePoint.fromE7(getLatE7(), getLonE7());
        }
    }

    static final ControlPolicy POLICY = ControlPolicy.newBuilder()
            .setZoneTruckLimit(80_000)
            .setZoneReplicas(2)
            .setZoneUtilizationLimit(0.6)
            .setRegionSkewLimit(2)
            .setReplacementDelaySeconds(30)
            .build();

    static final ControlPolicy SINGLE_EVALUATOR_POLICY =
            POLICY.toBuilder().setZoneReplicas(1).build();

    final Map<Integer, Member> members = new TreeMap<>();
    final Set<Integer> liveIds = new TreeSet<>();
    final Map<Integer, List<Integer>> voterIds = new TreeMap<>();
    final Map<Integer, Integer> leaderIds = new TreeMap<>();
    final List<List<LeaderTransfer>> transferRounds = new ArrayList<>();
    ClusterState state;
    long truckCount;
    int samplesPerPartition = 384;
    ToIntFunction<Position> extentMeters = _ -> 0;
    Function<Random, Position> truckDistribution = SimulatedCluster::drawUsPosition;
    Set<Integer> warmingUpNodeIds = Set.of();
    Set<Integer> fullNodeIds = Set.of();
    IntToLongFunction heapBytesByNode = _ -> 0;
    IntToLongFunction rowBytesByPartition = _ -> 0;
    boolean cutsAreLate;
    boolean zonesAreWarm;
    boolean warmingCompletes = true;
    UnaryOperator<ZoneLoad.Builder> zoneModel = UnaryOperator.identity();
    Consumer<NodeReport.Builder> reportEditor = _ -> {};

    private final ControlPolicy policy;
    private Planner planner;
    private final Map<Integer, ReceivedReport> reports = new HashMap<>();
    private final Random random;
    private long leaderStartMs;
    private long nowMs;

    SimulatedCluster(long seed, List<Member> initialMembers, int partitionCount) {
        this(seed, initialMembers, partitionCount, POLICY);
    }

    SimulatedCluster(long seed, List<Member> initialMembers, int partitionCount, ControlPolicy policy) {
        this.policy = policy;
        planner = new Planner(policy);
        random = new Random(seed);
        initialMembers.forEach(this::startNode);
        List<Integer> founderIds = liveIds.stream().limit(3).toList();
        state = Planner.createInitialState("test", initialMembers, founderIds, partitionCount)
                .orElseThrow();
        getGroups().forEach(group -> voterIds.put(group.getGroupId(), group.getInitialNodeIdsList()));
    }

    static Member createMember(int nodeId, String machine, String site) {
        return Member.newBuilder()
                .setNodeId(nodeId)
                .addAllRoles(Roles.ALL)
                .setMachine(machine)
                .setSite(site)
                .build();
    }

    static List<Member> createMembers(int nodeCount) {
        List<Member> members = new ArrayList<>();
        for (int nodeId = 1; nodeId <= nodeCount; nodeId++) {
            members.add(createMember(nodeId, "machine-" + nodeId, ""));
        }
        return members;
    }

    static Position drawUsPosition(Random random) {
        return new Position(random.nextDouble(29, 48), random.nextDouble(-115, -75));
    }

    void startNode(Member member) {
        members.put(member.getNodeId(), member);
        liveIds.add(member.getNodeId());
        reports.remove(member.getNodeId());
    }

    void electControlLeader() {
        planner = new Planner(policy);
        reports.clear();
        leaderStartMs = nowMs;
    }

    List<GroupPlacement> getGroups() {
        List<GroupPlacement> groups = new ArrayList<>(state.getPartitionsList());
        groups.add(state.getControlGroup());
        return groups;
    }

    List<ZoneAssignment> getZones() {
        return StateView.listAssignments(new StateView(state).getZoneMap());
    }

    /** Returns the first evaluators of the zones that have trucks. */
    List<ZoneAssignment> getOccupiedZones() {
        return selectOccupied(getZones());
    }

    /** Returns all evaluators of the zones that have trucks. */
    List<ZoneAssignment> getOccupiedEvaluators() {
        return selectOccupied(
                StateView.listEvaluators(new StateView(state).getZoneMap().getLeaves()));
    }

    private List<ZoneAssignment> selectOccupied(List<ZoneAssignment> zones) {
        Random positionRandom = new Random(0);
        KdTree zoneMap = KdTree.decode(state.getZonesList());
        Set<Tile> tiles = Stream.generate(() -> truckDistribution.apply(positionRandom))
                .limit(1000)
                .map(position -> zoneMap.findLeaf(position.project()).tile())
                .collect(Collectors.toSet());
        return zones.stream()
                .filter(zone -> tiles.contains(ZoneKeys.getTile(zone.getZone())))
                .toList();
    }

    Map<Integer, Long> countReplicasByNode() {
        return state.getPartitionsList().stream()
                .flatMap(group -> StateView.getHostNodeIds(group).stream())
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
    }

    Map<Integer, Long> countLeadersByNode() {
        return state.getPartitionsList().stream()
                .collect(Collectors.groupingBy(group -> leaderIds.get(group.getGroupId()), Collectors.counting()));
    }

    void runSeconds(int seconds) {
        long endMs = nowMs + seconds * 1000L;
        while (nowMs < endMs) {
            runRound();
        }
    }

    void runRound() {
        nowMs += Observation.computeReportIntervalMs(members.size());
        getGroups().forEach(this::advanceGroup);
        List<ZoneAssignment> zones = new ArrayList<>(zonesAreWarm ? getOccupiedEvaluators() : List.of());
        zones.addAll(state.getWarmingZonesList());
        for (int nodeId : liveIds) {
            ReceivedReport previous = reports.get(nodeId);
            long liveSinceMs = previous == null ? nowMs : previous.liveSinceMs();
            reports.put(nodeId, new ReceivedReport(createReport(nodeId, zones), nowMs, liveSinceMs));
        }
        Planner.Decision decision = planner.planNextState(state, createObservation());
        state = decision.state();
        decision.transfers().forEach(transfer -> leaderIds.put(transfer.getGroupId(), transfer.getTargetNodeId()));
        transferRounds.add(decision.transfers());
        getGroups().forEach(this::checkGroup);
    }

    Observation createObservation() {
        return new Observation(nowMs, leaderStartMs, members.size(), reports.values());
    }

    private void advanceGroup(GroupPlacement group) {
        int groupId = group.getGroupId();
        if (leaderIds.containsKey(groupId)
                && liveIds.contains(leaderIds.get(groupId))
                && StateView.getVoterNodeIds(group).stream()
                        .allMatch(id ->
                                liveIds.contains(id) || voterIds.get(groupId).contains(id))
                && random.nextInt(3) == 0) {
            voterIds.put(groupId, StateView.getVoterNodeIds(group));
        }
        List<Integer> liveVoterIds =
                voterIds.get(groupId).stream().filter(liveIds::contains).toList();
        if (2 * liveVoterIds.size() <= voterIds.get(groupId).size()) {
            leaderIds.remove(groupId);
        } else if (!liveVoterIds.contains(leaderIds.getOrDefault(groupId, -1))) {
            leaderIds.put(groupId, liveVoterIds.get(random.nextInt(liveVoterIds.size())));
        }
    }

    private NodeReport createReport(int nodeId, List<ZoneAssignment> zones) {
        NodeReport.Builder report = NodeReport.newBuilder()
                .setWarmingUp(warmingUpNodeIds.contains(nodeId))
                .setReplicasFull(fullNodeIds.contains(nodeId))
                .setLateCutShare(cutsAreLate ? 1 : 0)
                .setMember(members.get(nodeId))
                .setStateVersion(state.getVersion());
        report.getMemoryBuilder().setHeapBytes(heapBytesByNode.applyAsLong(nodeId));
        voterIds.forEach((groupId, voters) -> {
            boolean isLeader = leaderIds.getOrDefault(groupId, -1) == nodeId;
            if (voters.contains(nodeId)) {
                report.addReplicas(ReplicaReport.newBuilder()
                        .setGroupId(groupId)
                        .setCaughtUp(true)
                        .setLeader(isLeader)
                        .addAllMemberNodeIds(isLeader ? voters : List.of()));
            }
            if (voters.contains(nodeId) && groupId >= 0) {
                report.getMemoryBuilder().putRowBytes(groupId, rowBytesByPartition.applyAsLong(groupId));
            }
            if (isLeader && groupId >= 0) {
                report.addPartitionLoads(createLoad(groupId));
            }
        });
        for (ZoneAssignment zone : zones) {
            if (zone.getNodeId() == nodeId) {
                boolean isReady =
                        warmingCompletes || !state.getWarmingZonesList().contains(zone);
                report.addZoneLoads(zoneModel.apply(
                        ZoneLoad.newBuilder().setZone(zone.getZone()).setReady(isReady)));
            }
        }
        reportEditor.accept(report);
        return report.build();
    }

    private PartitionLoad createLoad(int partition) {
        PartitionLoad.Builder load = PartitionLoad.newBuilder()
                .setPartition(partition)
                .setTruckCount(truckCount / state.getPartitionsCount());
        for (int index = 0; index < Math.min(samplesPerPartition, load.getTruckCount()); index++) {
            Position position = truckDistribution.apply(random);
            load.addSampleLatE7(position.getLatE7())
                    .addSampleLonE7(position.getLonE7())
                    .addSampleExtentMeters(extentMeters.applyAsInt(position));
        }
        return load.build();
    }

    private void checkGroup(GroupPlacement group) {
        assertThat(StateView.getHostNodeIds(group))
                .as("no voter of group %d is told to delete its replica", group.getGroupId())
                .containsAll(voterIds.get(group.getGroupId()));
        assertThat(StateView.getVoterNodeIds(group))
                .as("the voters of group %d, each of which holds a copy", group.getGroupId())
                .hasSizeGreaterThanOrEqualTo(Math.min(2, group.getTargetNodeIdsCount()));
        assertThat(StateView.getPossibleVoterNodeIds(group))
                .as("the nodes that an empty replica of group %d waits for", group.getGroupId())
                .containsAll(voterIds.get(group.getGroupId()));
        if (group.getGroupId() >= 0) {
            assertThat(group.getTargetNodeIdsList().stream()
                            .map(id -> members.get(id).getMachine()))
                    .as("the machines of group %d", group.getGroupId())
                    .doesNotHaveDuplicates()
                    .hasSizeBetween(group.getInitialNodeIdsCount(), 3);
        }
    }
}
