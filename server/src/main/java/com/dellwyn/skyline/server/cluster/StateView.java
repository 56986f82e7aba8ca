package com.dellwyn.skyline.server.cluster;

import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.server.cluster.ClusterView.ZoneRoute;
import com.dellwyn.skyline.server.cluster.KdTree.Leaf;
import com.dellwyn.skyline.server.model.Statuses;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.GroupPlacement;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.PartitionGrowth.Stage;
import com.dellwyn.skyline.server.proto.ZoneAssignment;
import com.dellwyn.skyline.server.proto.ZoneKey;
import com.dellwyn.skyline.server.runtime.TickSchedule;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@link ClusterView} of one {@link ClusterState}, indexed for lookups. Thread-safe. */
public final class StateView implements ClusterView {
    private static final int MAX_ROUTE_LENGTH = 8;

    /** About 2,200 km. Cells are smaller from six partitions on, so that a continent has a few for each. */
    private static final double MAX_REGION_CELL_SIDE = 0.35;

    private final ClusterState state;
    private final BooleanSupplier isCurrent;
    private final @Nullable KdTree regions;
    private final KdTree zones;
    private final Map<Integer, Member> members;
    private final List<List<Integer>> replicaNodeIds;
    private final TickSchedule tickSchedule;

    /** By shard. Computed on first use, because ranking every coordinator for every zone grows quadratically. */
    private final Map<Tile, List<ZoneRoute>> routes = new ConcurrentHashMap<>();

    /** By coordinator, and also computed on first use. */
    private final Map<Integer, Map<ZoneKey, List<Integer>>> fallbackOrders = new ConcurrentHashMap<>();

    private final Map<Integer, List<Integer>> neighborIdsByNode = new ConcurrentHashMap<>();

    public StateView(ClusterState state) {
        this(state, () -> true);
    }

    /** {@code isCurrent} tells whether control has recently confirmed the node's view. */
    public StateView(ClusterState state, BooleanSupplier isCurrent) {
        this.isCurrent = isCurrent;
        this.state = state;
        this.regions = state.getRegionsCount() == 0 ? null : KdTree.decode(state.getRegionsList());
        this.zones = KdTree.decode(state.getZonesList());
        this.members =
                state.getMembersList().stream().collect(Collectors.toMap(Member::getNodeId, Function.identity()));
        this.replicaNodeIds = state.getPartitionsList().stream()
                .map(StateView::getHostNodeIds)
                .toList();
        this.tickSchedule = TickSchedule.selectSchedule(state.getMembersCount(), computeMedianCoreCount(state));
    }

    public TickSchedule getTickSchedule() {
        return tickSchedule;
    }

    public static int computeMedianCoreCount(ClusterState state) {
        return state.getMembersList().stream()
                .mapToInt(Member::getCoreCount)
                .sorted()
                .skip(state.getMembersCount() / 2)
                .findFirst()
                .orElse(1);
    }

    /** Returns the view of a node that has no state yet: version 0, and no node for any partition or zone. */
    public static StateView createEmpty(int partitionCount) {
        KdTree tree = KdTree.create(tile -> new Leaf(tile, List.of(0)));
        return new StateView(ClusterState.newBuilder()
                .addAllPartitions(Collections.nCopies(partitionCount, GroupPlacement.getDefaultInstance()))
                .addAllRegions(tree.encode())
                .addAllZones(tree.encode())
                .build());
    }

    /** Returns the nodes that must run a replica of {@code group}. */
    public static List<Integer> getHostNodeIds(GroupPlacement group) {
        return Stream.concat(group.getTargetNodeIdsList().stream(), group.getLeavingNodeIdsList().stream())
                .toList();
    }

    /** Returns the voters that {@code group} has or is moving to. */
    public static List<Integer> getVoterNodeIds(GroupPlacement group) {
        return group.getTargetNodeIdsList().stream()
                .filter(nodeId -> !group.getSuspendedNodeIdsList().contains(nodeId))
                .toList();
    }

    /** Returns every node that may be a voter of {@code group}: all hosts, until its leader has confirmed the voters. */
    public static List<Integer> getPossibleVoterNodeIds(GroupPlacement group) {
        return group.getMovingSinceVersion() == 0 ? getVoterNodeIds(group) : getHostNodeIds(group);
    }

    /** Returns the first evaluator of each shard of each zone, for the empty selector. */
    public static List<ZoneAssignment> listAssignments(KdTree zoneMap) {
        return zoneMap.getLeaves().stream()
                .flatMap(leaf -> IntStream.range(0, leaf.values().size())
                        .mapToObj(shard -> createAssignment(
                                ZoneKeys.create(leaf.tile(), "", shard),
                                leaf.values().get(shard))))
                .toList();
    }

    /** Returns every evaluator of each shard of {@code zones}, for all trucks. */
    public static List<ZoneAssignment> listEvaluators(List<Leaf> zones) {
        return zones.stream()
                .flatMap(leaf -> IntStream.range(0, leaf.values().size())
                        .boxed()
                        .flatMap(shard -> leaf.getEvaluatorIds(shard).stream()
                                .map(nodeId -> createAssignment(ZoneKeys.create(leaf.tile(), "", shard), nodeId))))
                .toList();
    }

    public static ZoneAssignment createAssignment(ZoneKey zone, int nodeId) {
        return ZoneAssignment.newBuilder().setZone(zone).setNodeId(nodeId).build();
    }

    public ClusterState getState() {
        return state;
    }

    public KdTree getZoneMap() {
        return zones;
    }

    /** Returns the placement of a partition, or of the control group for a negative {@code groupId}. A partition that was added later has no hosts. */
    public GroupPlacement getPlacement(int groupId) {
        return getPlacement(state, groupId);
    }

    public static GroupPlacement getPlacement(ClusterState state, int groupId) {
        if (groupId >= state.getPartitionsCount()) {
            return GroupPlacement.newBuilder().setGroupId(groupId).build();
        }
        return groupId < 0 ? state.getControlGroup() : state.getPartitions(groupId);
    }

    public static Optional<Member> findMember(ClusterState state, int nodeId) {
        return state.getMembersList().stream()
                .filter(member -> member.getNodeId() == nodeId)
                .findFirst();
    }

    @Override
    public boolean isNodeDown(int nodeId) {
        return findMember(nodeId).map(Member::getDown).orElse(true);
    }

    @Override
    public boolean isNodeSlow(int nodeId) {
        return findMember(nodeId).map(Member::getSlow).orElse(false);
    }

    @Override
    public List<Integer> listEngineNodeIds() {
        return Stream.concat(
                        state.getPartitionsList().stream().flatMap(group -> getHostNodeIds(group).stream()),
                        listEvaluators(zones.getLeaves()).stream().map(ZoneAssignment::getNodeId))
                .distinct()
                .filter(nodeId -> !isNodeDown(nodeId))
                .toList();
    }

    /** They share a partition or a zone with {@code nodeId}, or stream candidates to it. With one evaluator, any zone may fall to it. */
    @Override
    public List<Integer> listEngineNeighborIds(int nodeId) {
        return getZoneReplicaCount() == 1
                ? listEngineNodeIds()
                : neighborIdsByNode.computeIfAbsent(nodeId, this::findEngineNeighborIds);
    }

    private List<Integer> findEngineNeighborIds(int nodeId) {
        Set<Integer> nodeIds = new TreeSet<>();
        replicaNodeIds.stream().filter(hostIds -> hostIds.contains(nodeId)).forEach(nodeIds::addAll);
        for (ZoneAssignment evaluator : listEvaluators(zones.getLeaves())) {
            if (evaluator.getNodeId() == nodeId) {
                nodeIds.addAll(findEvaluatorIds(evaluator.getZone()));
                for (int partition = 0; partition < getPartitionCount(); partition++) {
                    findStreamSourceIds(partition, evaluator.getZone(), nodeId).stream()
                            .findFirst()
                            .ifPresent(nodeIds::add);
                }
            }
        }
        return nodeIds.stream().filter(id -> id != nodeId && !isNodeDown(id)).toList();
    }

    public Optional<Member> findMember(int nodeId) {
        return Optional.ofNullable(members.get(nodeId));
    }

    @Override
    public long getVersion() {
        return state.getVersion();
    }

    @Override
    public String getClusterId() {
        return state.getClusterId();
    }

    @Override
    public int getNodeCount() {
        return state.getMembersCount();
    }

    @Override
    public int getPartitionCount() {
        return countPartitionsFrom(Stage.STAGE_STREAMING);
    }

    @Override
    public int getProbedPartitionCount() {
        return countPartitionsFrom(Stage.STAGE_PROBING);
    }

    @Override
    public int getDirectoryCount() {
        return getDirectoryCount(state);
    }

    public static int getDirectoryCount(ClusterState state) {
        return state.getEarlierPartitionCountsCount() == 0
                ? state.getPartitionsCount()
                : state.getEarlierPartitionCounts(0);
    }

    @Override
    public List<Integer> listCutLengths() {
        return Stream.concat(state.getEarlierPartitionCountsList().stream(), Stream.of(state.getPartitionsCount()))
                .toList();
    }

    @Override
    public int getRegionCount() {
        return getRegionCount(state);
    }

    public static int getRegionCount(ClusterState state) {
        return state.hasGrowth() ? state.getEarlierPartitionCountsList().getLast() : state.getPartitionsCount();
    }

    @Override
    public void checkPartitionKnown(int partition) {
        if (partition >= getProbedPartitionCount()
                && (partition < state.getPartitionsCount() || !isCurrent.getAsBoolean())) {
            throw Statuses.createUnknownPartition(partition);
        }
    }

    @Override
    public boolean isGrowing() {
        return state.hasGrowth();
    }

    @Override
    public boolean isLinkDue(int partition) {
        return state.getGrowth().getStage() == Stage.STAGE_LINKING && partition == state.getPartitionsCount() - 1;
    }

    /** New partitions count from {@code firstStage} on. */
    private int countPartitionsFrom(Stage firstStage) {
        return state.getGrowth().getStageValue() < firstStage.getNumber()
                ? getRegionCount(state)
                : state.getPartitionsCount();
    }

    @Override
    public List<Integer> getReplicaNodeIds(int partition) {
        return partition < replicaNodeIds.size() ? replicaNodeIds.get(partition) : List.of();
    }

    @Override
    public int getZoneReplicaCount() {
        return Math.max(1, state.getZoneReplicaCount());
    }

    @Override
    public int getActiveVersion() {
        return state.getActiveVersion();
    }

    @Override
    public boolean isRecovered() {
        return state.hasGeneration();
    }

    @Override
    public int getLane(int nodeId) {
        return findMember(nodeId).map(Member::getLane).orElse(0);
    }

    @Override
    public List<Integer> findStreamSourceIds(int partition, ZoneKey zone, int evaluatorId) {
        if (getZoneReplicaCount() == 1) {
            return getReplicaNodeIds(partition).stream()
                    .sorted(Comparator.comparing(this::isNodeDown).thenComparing(this::isNodeSlow))
                    .toList();
        }
        List<Integer> evaluatorIds = findEvaluatorIds(zone);
        List<Integer> twinIds =
                evaluatorIds.stream().filter(id -> id != evaluatorId).toList();
        List<Integer> twinLanes = twinIds.stream().map(this::getLane).toList();
        List<Integer> voterIds = getVoterNodeIds(getPlacement(partition));
        // Opposite orders of ids keep two evaluators that both use the third lane on different nodes of it.
        Comparator<Integer> byId =
                evaluatorIds.indexOf(evaluatorId) > 0 ? Comparator.reverseOrder() : Comparator.naturalOrder();
        return getReplicaNodeIds(partition).stream()
                .sorted(Comparator.comparing(this::isNodeDown)
                        .thenComparing(id -> !voterIds.contains(id))
                        .thenComparing(id -> id != evaluatorId)
                        .thenComparing(
                                id -> findMember(id).filter(Member::getStopping).isPresent())
                        .thenComparing(this::isNodeSlow)
                        .thenComparing(twinIds::contains)
                        .thenComparing(id -> getLane(id) != getLane(evaluatorId))
                        .thenComparing(id -> twinLanes.contains(getLane(id)))
                        .thenComparing(byId))
                .toList();
    }

    @Override
    public boolean isReplicaLeaving(int partition, int nodeId) {
        return getPlacement(partition).getLeavingNodeIdsList().contains(nodeId);
    }

    @Override
    public int findRegion(FacePoint position) {
        return regions == null
                ? findCellRegion(position)
                : regions.findLeaf(position).values().getFirst();
    }

    /** Without a map, the cells of a grid go to the partitions in rotation, which spreads a fleet wherever it is. */
    private int findCellRegion(FacePoint position) {
        int regionCount = getRegionCount(state);
        double side = Math.min(MAX_REGION_CELL_SIDE, 2.0 / regionCount);
        int column = (int) Math.floor(position.u() / side);
        int row = (int) Math.floor(position.v() / side);
        return Math.floorMod(column + row * (int) Math.sqrt(regionCount), regionCount);
    }

    @Override
    public ZoneRoute findZone(FacePoint pickup, String selector, int queryHash) {
        if (FixedZones.isFixed(selector)) {
            return createFixedRoute(FixedZones.createKey(pickup, selector));
        }
        List<ZoneRoute> shardRoutes = getRoutes(zones.findLeaf(pickup));
        ZoneRoute route = shardRoutes.get(Math.floorMod(queryHash, shardRoutes.size()));
        return selector.isEmpty()
                ? route
                : new ZoneRoute(
                        route.zone().toBuilder().setSelector(selector).build(), route.evaluatorIds(), route.nodeIds());
    }

    /** Returns the route of each shard of {@code zone}, for the empty selector. */
    public List<ZoneRoute> getRoutes(Leaf zone) {
        return routes.computeIfAbsent(
                zone.tile(),
                tile -> IntStream.range(0, zone.values().size())
                        .mapToObj(shard -> createRoute(ZoneKeys.create(tile, "", shard), zone.getEvaluatorIds(shard)))
                        .toList());
    }

    @Override
    public boolean isZoneAssigned(ZoneKey zone, int nodeId) {
        return findEvaluatorIds(zone).contains(nodeId)
                || state.getWarmingZonesList().contains(createAssignment(zone, nodeId));
    }

    /** Returns the route of {@code zone} for the empty selector, if the zone is in the current map. */
    public Optional<ZoneRoute> findRoute(ZoneKey zone) {
        return FixedZones.isFixed(zone.getSelector())
                ? Optional.of(createFixedRoute(zone))
                : findLeaf(zone).map(leaf -> getRoutes(leaf).get(zone.getShard()));
    }

    private ZoneRoute createFixedRoute(ZoneKey zone) {
        return FixedZones.createRoute(zone, state);
    }

    private Optional<Leaf> findLeaf(ZoneKey zone) {
        Tile tile = ZoneKeys.getTile(zone);
        Leaf leaf = zones.findLeaf(
                new FacePoint(tile.face(), (tile.minU() + tile.maxU()) / 2, (tile.minV() + tile.maxV()) / 2));
        return leaf.tile().equals(tile) && zone.getShard() < leaf.values().size()
                ? Optional.of(leaf)
                : Optional.empty();
    }

    @Override
    public List<ZoneKey> getWarmingZones(int nodeId) {
        return state.getWarmingZonesList().stream()
                .filter(assignment -> assignment.getNodeId() == nodeId)
                .map(ZoneAssignment::getZone)
                .toList();
    }

    /** Returns the evaluators that the current map assigns to {@code zone}, whatever their health. */
    public List<Integer> findEvaluatorIds(ZoneKey zone) {
        return FixedZones.isFixed(zone.getSelector())
                ? createFixedRoute(zone).evaluatorIds()
                : findLeaf(zone)
                        .map(leaf -> leaf.getEvaluatorIds(zone.getShard()))
                        .orElse(List.of());
    }

    /** An evaluator that is down or stopping counts as a fallback while the other one runs. */
    private ZoneRoute createRoute(ZoneKey zone, List<Integer> assignedIds) {
        List<Integer> runningIds = assignedIds.stream()
                .filter(id -> findMember(id)
                        .filter(member -> !member.getDown() && !member.getStopping())
                        .isPresent())
                .toList();
        List<Integer> evaluatorIds = runningIds.isEmpty()
                ? assignedIds.stream().filter(members::containsKey).toList()
                : runningIds;
        Stream<Integer> fallbackIds = Stream.concat(
                        assignedIds.stream(),
                        fallbackOrders
                                .computeIfAbsent(assignedIds.getFirst(), this::orderFallbacks)
                                .getOrDefault(zone, List.of())
                                .stream())
                .flatMap(nodeId -> findMember(nodeId).stream())
                .sorted(Comparator.comparing(Member::getDown)
                        .thenComparing(member -> member.getDraining() || member.getStopping() || member.getSlow()))
                .map(Member::getNodeId);
        return new ZoneRoute(
                zone,
                evaluatorIds,
                Stream.concat(evaluatorIds.stream(), fallbackIds)
                        .distinct()
                        .limit(MAX_ROUTE_LENGTH)
                        .toList());
    }

    /** Other sites come first. Most zones that are not loaded are empty, so they are divided separately. */
    private Map<ZoneKey, List<Integer>> orderFallbacks(int coordinatorId) {
        String site = findMember(coordinatorId).map(Member::getSite).orElse("");
        Map<Boolean, List<Integer>> idsBySameSite = state.getMembersList().stream()
                .filter(member -> Roles.isActive(member, Roles.COORDINATOR) && member.getNodeId() != coordinatorId)
                .collect(Collectors.partitioningBy(
                        member -> member.getSite().equals(site),
                        Collectors.mapping(Member::getNodeId, Collectors.toList())));
        Map<ZoneKey, List<Integer>> orders = new HashMap<>();
        listAssignments(zones).stream()
                .filter(assignment -> assignment.getNodeId() == coordinatorId)
                .map(ZoneAssignment::getZone)
                .collect(Collectors.partitioningBy(Set.copyOf(state.getLoadedZonesList())::contains))
                .values()
                .forEach(group -> {
                    for (boolean isSameSite : List.of(false, true)) {
                        FallbackOrder.orderFallbacks(group, idsBySameSite.getOrDefault(isSameSite, List.of()))
                                .forEach((zone, nodeIds) -> orders.computeIfAbsent(zone, _ -> new ArrayList<>())
                                        .addAll(nodeIds));
                    }
                });
        return orders;
    }
}
