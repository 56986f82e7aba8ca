package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.server.cluster.ClusterView.ZoneRoute;
import com.dellwyn.skyline.server.cluster.KdTree;
import com.dellwyn.skyline.server.cluster.KdTree.Leaf;
import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.cluster.ZoneKeys;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.ControlPolicy;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.ZoneAssignment;
import com.dellwyn.skyline.server.proto.ZoneLoad;
import com.google.common.collect.Iterators;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * One round of zone planning. The map changes in one of three ways: a failed coordinator's zones go at once to the
 * fallbacks that already serve them; a change of cold zones applies at once; any other change waits as the next map
 * until the successors of its warm zones are ready. Loading a successor takes seconds of CPU time, so a lagging node
 * gets one only from a node that is leaving. Zones that lack memory move to nodes that do not.
 */
final class ZonePlanner {
    private static final long WARMING_TIMEOUT_MS = 120_000;

    /** After a memory shortage, a node gets no successors of resized zones for this long, and evacuated ones only if no other node can. */
    private static final long SHORTAGE_SUCCESSOR_COOLDOWN_MS = 60_000;

    /** Balancing gives it no zone for this long, or it would return the zones that have just left. */
    private static final long SHORTAGE_MOVE_COOLDOWN_MS = 10 * 60_000;

    private static final double MIN_SMALL_NODES_PER_PARTITION = 2.2;
    private static final double SMALL_NODE_ZONE_SHARE = 0.83;
    private static final String WARMING_KEY = "warming";

    private final StateView view;
    private final Observation observation;
    private final ControlPolicy policy;
    private final History history;
    private final MovePacer pacer;
    private final MemoryShortages shortages;
    private final List<Integer> assignableIds;

    ZonePlanner(ClusterState state, Observation observation, ControlPolicy policy, History history, MovePacer pacer) {
        this.pacer = pacer;
        this.view = new StateView(state);
        this.observation = observation;
        this.policy = fitZoneSize(policy, state);
        this.history = history;
        this.shortages = new MemoryShortages(observation, history);
        List<Member> coordinators = state.getMembersList().stream()
                .filter(member -> Observation.isAssignable(member, Roles.COORDINATOR))
                .toList();
        boolean areAllSlow = coordinators.stream().allMatch(Member::getSlow);
        this.assignableIds = coordinators.stream()
                .filter(member -> areAllSlow || !member.getSlow())
                .map(Member::getNodeId)
                .toList();
    }

    /**
     * A one-core coordinator also spends a third of its busy time on its zone's messages, so where there are enough of them,
     * zones are smaller. See journal/tick-schedule.md.
     */
    private static ControlPolicy fitZoneSize(ControlPolicy policy, ClusterState state) {
        boolean hasManySmallNodes = state.getDivided()
                && state.getMembersCount() >= MIN_SMALL_NODES_PER_PARTITION * state.getPartitionsCount()
                && StateView.computeMedianCoreCount(state) == 1;
        return hasManySmallNodes
                ? policy.toBuilder()
                        .setZoneTruckLimit((int) Math.ceil(SMALL_NODE_ZONE_SHARE * policy.getZoneTruckLimit()))
                        .build()
                : policy;
    }

    /**
     * Raises the zone truck limit, to less than twice its value, so that a pool of one-core coordinators that cannot grow has
     * equally many zones on each. A node with one zone more than the others would saturate first. See
     * journal/tick-schedule.md.
     */
    private ControlPolicy fitZoneCount(Samples trucks) {
        ClusterState state = view.getState();
        if (!state.getDivided() || StateView.computeMedianCoreCount(state) != 1 || RolePlanner.hasSpare(state)) {
            return policy;
        }
        long coordinatorCount = state.getMembersList().stream()
                .filter(member -> Roles.isActive(member, Roles.COORDINATOR))
                .count();
        double limitPerNode = trucks.sumWeights() / (ZoneResizer.NEW_ZONE_SHARE_OF_LIMIT * coordinatorCount);
        int zonesPerNode = (int) (limitPerNode / policy.getZoneTruckLimit());
        return zonesPerNode == 0
                ? policy
                : policy.toBuilder()
                        .setZoneTruckLimit((int) (limitPerNode / zonesPerNode) + 1)
                        .build();
    }

    /** Without {@code trucks}, zones only leave the coordinators that cannot keep them. */
    ClusterState planZones(Optional<Samples> trucks) {
        ClusterState state = view.getState();
        KdTree zones = view.getZoneMap();
        if (assignableIds.isEmpty()) {
            return activateMap(zones);
        }
        KdTree repairedZones = zones.replaceLeaves(this::replaceFailedCoordinators);
        if (!repairedZones.equals(zones)) {
            return activateMap(repairedZones);
        }
        if (state.getNextZonesCount() > 0) {
            return continueTransition();
        }
        ZoneActivity resizeActivity = createActivity();
        Optional<KdTree> proposedZones = trucks.map(
                        samples -> createResizer(resizeActivity, samples).resizeZones(zones))
                .filter(resized -> !hasSuccessorWithoutMemory(resized, resizeActivity));
        // A resize that lacks memory must not use up the changes that this round allows.
        ZoneActivity activity = proposedZones.isPresent() ? resizeActivity : createActivity();
        KdTree resizedZones = proposedZones
                .flatMap(resized -> avoidLaggingNodes(resized, activity))
                .orElse(zones);
        ZoneBalancer balancer = new ZoneBalancer(
                resizedZones,
                assignableIds,
                trucks.orElse(new Samples(List.of())),
                policy.getZoneTruckLimit(),
                activity);
        balancer.evacuateShards(this::acceptsSuccessors);
        if (trucks.isPresent()) {
            boolean hasRecentFailure = observation.hasRecentFailure(state.getMembersList());
            balancer.balanceShards(
                    nodeId -> !shortages.hasOccurredWithin(nodeId, SHORTAGE_MOVE_COOLDOWN_MS),
                    nodeId -> !hasRecentFailure
                            && !isLagging(nodeId)
                            && observation.mayTakeWork(nodeId)
                            && pacer.hasCooledDown(nodeId),
                    (nodeId, tile) -> !isLagging(nodeId)
                            || findWarmSelectors(tile, activity).isEmpty(),
                    shortages::isOngoing);
        }
        return startTransition(balancer.buildMap(), activity);
    }

    private ZoneActivity createActivity() {
        return new ZoneActivity(view, observation, Math.max(2, assignableIds.size()));
    }

    private ZoneResizer createResizer(ZoneActivity activity, Samples trucks) {
        ControlPolicy fittedPolicy = fitZoneCount(trucks);
        return new ZoneResizer(fittedPolicy, !fittedPolicy.equals(policy), activity, history, trucks);
    }

    /** Gives the warm successors that lagging nodes would inherit to other nodes. Returns empty if none may take one. */
    private Optional<KdTree> avoidLaggingNodes(KdTree resizedZones, ZoneActivity activity) {
        Set<Leaf> currentLeaves = Set.copyOf(view.getZoneMap().getLeaves());
        Predicate<Leaf> isMisplaced = leaf -> !currentLeaves.contains(leaf)
                && leaf.values().stream().anyMatch(this::isLagging)
                && !findWarmSelectors(leaf.tile(), activity).isEmpty();
        if (resizedZones.getLeaves().stream().noneMatch(isMisplaced)) {
            return Optional.of(resizedZones);
        }
        Iterator<Integer> hostIds = Iterators.cycle(assignableIds.stream()
                .filter(nodeId -> !isLagging(nodeId) && acceptsSuccessors(nodeId) && observation.mayTakeWork(nodeId))
                .sorted(Comparator.comparingDouble(nodeId -> observation.getZoneLoads(nodeId).stream()
                        .mapToDouble(ZoneLoad::getUtilization)
                        .sum()))
                .toList());
        if (!hostIds.hasNext()) {
            return Optional.empty();
        }
        return Optional.of(resizedZones.replaceLeaves(leaf -> isMisplaced.test(leaf)
                ? new Leaf(
                        leaf.tile(),
                        leaf.values().stream()
                                .map(nodeId -> isLagging(nodeId) ? hostIds.next() : nodeId)
                                .toList())
                : leaf));
    }

    /** Other nodes do not get such successors, because each restores the whole table of its predecessor, all at once. */
    private boolean hasSuccessorWithoutMemory(KdTree resizedZones, ZoneActivity activity) {
        Set<Leaf> currentLeaves = Set.copyOf(view.getZoneMap().getLeaves());
        return resizedZones.getLeaves().stream()
                .anyMatch(leaf -> !currentLeaves.contains(leaf)
                        && !leaf.values().stream().allMatch(this::acceptsSuccessors)
                        && !findWarmSelectors(leaf.tile(), activity).isEmpty());
    }

    private boolean acceptsSuccessors(int nodeId) {
        return !shortages.hasOccurredWithin(nodeId, SHORTAGE_SUCCESSOR_COOLDOWN_MS);
    }

    private boolean isLagging(int nodeId) {
        return observation.getZoneLoads(nodeId).stream().anyMatch(ZoneLoad::getLagging);
    }

    private Leaf replaceFailedCoordinators(Leaf zone) {
        if (zone.values().stream().allMatch(this::isServing)) {
            return zone;
        }
        return new Leaf(
                zone.tile(),
                view.getRoutes(zone).stream().map(this::findServingId).toList());
    }

    private int findServingId(ZoneRoute route) {
        return route.nodeIds().stream().filter(this::isServing).findFirst().orElseThrow();
    }

    private boolean isServing(int nodeId) {
        return view.findMember(nodeId)
                .filter(member -> !member.getDown() && member.getRolesList().contains(Roles.COORDINATOR))
                .isPresent();
    }

    private ClusterState startTransition(KdTree nextZones, ZoneActivity activity) {
        Set<ZoneAssignment> currentAssignments = Set.copyOf(StateView.listAssignments(view.getZoneMap()));
        List<ZoneAssignment> warmingZones = StateView.listAssignments(nextZones).stream()
                .filter(assignment -> !currentAssignments.contains(assignment))
                .flatMap(assignment -> findWarmSelectors(ZoneKeys.getTile(assignment.getZone()), activity).stream()
                        .map(selector -> StateView.createAssignment(
                                assignment.getZone().toBuilder()
                                        .setSelector(selector)
                                        .build(),
                                assignment.getNodeId())))
                .toList();
        if (warmingZones.isEmpty()) {
            return activateMap(nextZones);
        }
        warmingZones.forEach(zone -> pacer.recordMove(zone.getNodeId()));
        return view.getState().toBuilder()
                .addAllNextZones(nextZones.encode())
                .addAllWarmingZones(warmingZones)
                .build();
    }

    private ClusterState continueTransition() {
        ClusterState state = view.getState();
        // The cooldown starts when the queries move, at the end of the transition.
        state.getWarmingZonesList().forEach(zone -> pacer.recordMove(zone.getNodeId()));
        if (state.getWarmingZonesList().stream().allMatch(this::isReady)) {
            return activateMap(KdTree.decode(state.getNextZonesList()));
        }
        boolean hasLostNode =
                state.getWarmingZonesList().stream().anyMatch(zone -> !assignableIds.contains(zone.getNodeId()));
        return hasLostNode || isBlockedByMemory() || history.hasPersisted(WARMING_KEY, true, WARMING_TIMEOUT_MS)
                ? activateMap(view.getZoneMap())
                : state;
    }

    /** An evacuation counts only if it has another target, because the next round would otherwise repeat it. */
    private boolean isBlockedByMemory() {
        boolean hasOtherTarget = assignableIds.stream().anyMatch(this::acceptsSuccessors);
        return view.getState().getWarmingZonesList().stream()
                .filter(zone -> !isReady(zone) && shortages.isOngoing(zone.getNodeId()))
                .anyMatch(zone -> hasOtherTarget
                        || findOverlappingZones(ZoneKeys.getTile(zone.getZone()))
                                .allMatch(predecessor -> assignableIds.containsAll(predecessor.values())));
    }

    private boolean isReady(ZoneAssignment assignment) {
        return observation.getZoneLoads(assignment.getNodeId()).stream()
                .anyMatch(load -> load.getReady() && load.getZone().equals(assignment.getZone()));
    }

    /**
     * Returns the selectors for which a current zone that overlaps {@code tile} is warm. A zone that lacks memory has no
     * answers to hand over, and only its parts may fit, so it is resized like a cold one.
     */
    private List<String> findWarmSelectors(Tile tile, ZoneActivity activity) {
        return findOverlappingZones(tile)
                .map(Leaf::tile)
                .flatMap(other ->
                        activity.getLoads(other).stream().filter(load -> !load.getLacksMemory() || other.equals(tile)))
                .map(load -> load.getZone().getSelector())
                .filter(selector -> !ZoneKeys.isAbbreviated(selector))
                .distinct()
                .toList();
    }

    private Stream<Leaf> findOverlappingZones(Tile tile) {
        return view.getZoneMap().faces().get(tile.face()).getLeaves().stream()
                .filter(other -> other.tile().minU() < tile.maxU()
                        && tile.minU() < other.tile().maxU()
                        && other.tile().minV() < tile.maxV()
                        && tile.minV() < other.tile().maxV());
    }

    private ClusterState activateMap(KdTree zones) {
        history.hasPersisted(WARMING_KEY, false, WARMING_TIMEOUT_MS);
        return view.getState().toBuilder()
                .clearZones()
                .addAllZones(zones.encode())
                .clearNextZones()
                .clearWarmingZones()
                .build();
    }
}
