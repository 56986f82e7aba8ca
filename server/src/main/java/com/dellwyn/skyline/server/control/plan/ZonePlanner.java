package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.server.cluster.ClusterView.ZoneRoute;
import com.dellwyn.skyline.server.cluster.KdTree;
import com.dellwyn.skyline.server.cluster.KdTree.Leaf;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.cluster.ZoneKeys;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.ControlPolicy;
import com.dellwyn.skyline.server.proto.FixedZonePlacement;
import com.dellwyn.skyline.server.proto.ZoneAssignment;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One round of zone planning. Evaluators are dropped, reordered and restored in the current map. Every other change, be it a
 * move, a drain, a split, a merge or sharding, is one step: it enters the planned map, its new evaluators load in the
 * background, and it enters the current map once they are ready. Gateways then add shadows there, and promote them when they
 * are level. A change of cold zones applies at once. See journal/lanes-and-evaluators.md.
 */
final class ZonePlanner {
    private record WarmingKey(ZoneAssignment successor) {}

    private static final long WARMING_TIMEOUT_MS = 120_000;

    private final StateView view;
    private final Observation observation;
    private final ControlPolicy policy;
    private final PlanHistory history;
    private final CpuModel cpu;
    private final Coordinators coordinators;
    private final ZoneActivity activity;

    ZonePlanner(
            ClusterState state,
            Observation observation,
            ControlPolicy policy,
            PlanHistory history,
            MovePacer pacer,
            OverloadTracker overloads,
            CpuModel cpu) {
        this.view = new StateView(state);
        this.observation = observation;
        this.policy = policy;
        this.history = history;
        this.cpu = cpu;
        coordinators = new Coordinators(view, observation, history, pacer, overloads, cpu);
        activity = new ZoneActivity(view, observation);
    }

    /** Without {@code trucks}, zones are neither resized nor balanced. */
    ClusterState planZones(Optional<Samples> trucks) {
        if (coordinators.getAssignableIds().isEmpty()) {
            return buildState(view.getZoneMap(), List.of(), view.getState().getFixedZonesList());
        }
        cpu.recordReports(view, observation);
        Map<Boolean, List<ZoneChange>> changesByReadiness = listStartedChanges().stream()
                .filter(change -> !isAbandoned(change))
                .collect(Collectors.partitioningBy(
                        change -> change.listSuccessors(activity).stream().allMatch(activity::isReady)));
        List<ZoneChange> pendingChanges = changesByReadiness.getOrDefault(false, List.of());
        Predicate<Tile> isEditable = tile -> pendingChanges.stream()
                .noneMatch(change -> ZoneKeys.overlaps(change.next().tile(), tile));
        activity.limitWarmChanges(Math.max(2, coordinators.getAssignableIds().size()) - pendingChanges.size());
        Samples samples = trucks.orElse(new Samples(List.of()));
        ZoneSize size = ZoneSize.selectSize(policy, view.getState(), samples.sumWeights());

        KdTree activated = ZoneChange.applyChanges(view.getZoneMap(), changesByReadiness.getOrDefault(true, List.of()));
        List<FixedZonePlacement> fixedZones = FixedZoneTracker.listPlacements(view, activity, history);
        recordEvaluators(activated, ZoneChange.applyChanges(activated, pendingChanges), fixedZones);
        ShardTable currentTable = createTable(activated, activated, samples, size);
        currentTable.addFixedZones(fixedZones, activity);
        planRedundancy(currentTable, isEditable);
        KdTree current = currentTable.buildMap();
        KdTree next = ZoneChange.applyChanges(current, pendingChanges);
        if (trucks.isPresent()) {
            next = new ZoneResizer(policy, size, activity, coordinators, history, samples, isEditable)
                    .resizeZones(next);
        }
        ShardTable table = createTable(next, current, samples, size);
        table.addFixedZones(currentTable.listFixedZones(), activity);
        ZoneBalancer balancer = new ZoneBalancer(table, coordinators, activity, isEditable);
        balancer.placeNewShards(policy.getZoneReplicas());
        balancer.evacuateEvaluators();
        if (trucks.isPresent()) {
            balancer.moveShardsWithoutMemory();
            balancer.relieveNodes();
            balancer.balanceEvaluators();
        }
        return buildState(current, ZoneChange.findChanges(current, table.buildMap()), table.listFixedZones());
    }

    private List<ZoneChange> listStartedChanges() {
        ClusterState state = view.getState();
        return state.getNextZonesCount() == 0
                ? List.of()
                : ZoneChange.findChanges(view.getZoneMap(), KdTree.decode(state.getNextZonesList()));
    }

    private void recordEvaluators(KdTree current, KdTree next, List<FixedZonePlacement> fixedZones) {
        Stream<ZoneAssignment> mappedEvaluators = Stream.of(current, next)
                .flatMap(zones -> StateView.listEvaluators(zones.getLeaves()).stream())
                .distinct()
                .filter(evaluator -> activity.isWarm(ZoneKeys.getTile(evaluator.getZone()))
                        || view.getState().getWarmingZonesList().contains(evaluator));
        Stream<ZoneAssignment> fixedEvaluators = fixedZones.stream()
                .filter(placement -> activity.hasQueries(placement.getZone()))
                .flatMap(placement -> placement.getNodeIdsList().stream()
                        .map(nodeId -> StateView.createAssignment(placement.getZone(), nodeId)));
        coordinators.recordEvaluators(
                Stream.concat(mappedEvaluators, fixedEvaluators).toList(),
                evaluator -> activity.canServe(evaluator.getZone(), evaluator.getNodeId()));
    }

    private ShardTable createTable(KdTree zones, KdTree current, Samples trucks, ZoneSize size) {
        List<Tile> warmTiles = current.getLeaves().stream()
                .map(Leaf::tile)
                .filter(activity::isWarm)
                .toList();
        return new ShardTable(zones, coordinators, warmTiles, trucks, size.truckLimit());
    }

    private void planRedundancy(ShardTable table, Predicate<Tile> isEditable) {
        RedundancyPlanner planner = new RedundancyPlanner(table, coordinators, activity);
        planner.removeFailedEvaluators(
                zone -> view.findRoute(zone).map(ZoneRoute::nodeIds).orElse(List.of()));
        planner.orderEvaluators();
        planner.removeSurplusEvaluators(policy.getZoneReplicas());
        new EvaluatorShedder(table, coordinators, activity).shedEvaluators();
        if (policy.getZoneReplicas() > 1) {
            planner.addMissingEvaluators(isEditable);
            planner.balanceOrder();
        }
    }

    /**
     * Returns whether {@code change} must leave the planned map, because a successor cannot load or has timed out. An
     * evacuation to a node without memory stays unless another node has some, because the next round would repeat it.
     */
    private boolean isAbandoned(ZoneChange change) {
        boolean isOptional = change.current().getLeaves().stream()
                .flatMap(leaf -> leaf.values().stream())
                .allMatch(coordinators::isAssignable);
        boolean hasAlternative =
                isOptional || coordinators.getAssignableIds().stream().anyMatch(coordinators::hasMemoryForSuccessors);
        boolean isMove = change.next() instanceof Leaf next
                && change.current() instanceof Leaf current
                && next.values().size() == current.values().size();
        boolean isAbandoned = false;
        for (ZoneAssignment successor : change.listSuccessors(activity)) {
            int nodeId = successor.getNodeId();
            boolean isLoading = !activity.isReady(successor);
            isAbandoned |= !coordinators.isAssignable(nodeId)
                    || (isMove && isOptional && coordinators.isOverloaded(nodeId))
                    || (isLoading && hasAlternative && coordinators.lacksMemory(nodeId));
            if (history.hasPersisted(new WarmingKey(successor), isLoading, WARMING_TIMEOUT_MS)) {
                history.hasPersisted(new WarmingKey(successor), false, WARMING_TIMEOUT_MS);
                isAbandoned = true;
            }
        }
        return isAbandoned;
    }

    private ClusterState buildState(KdTree current, List<ZoneChange> changes, List<FixedZonePlacement> fixedZones) {
        Map<Boolean, List<ZoneChange>> changesByIsCold = changes.stream()
                .collect(Collectors.partitioningBy(
                        change -> change.listSuccessors(activity).isEmpty()));
        List<ZoneAssignment> successors = changes.stream()
                .flatMap(change -> change.listSuccessors(activity).stream())
                .toList();
        // The cooldown starts when the queries move, at the end of the change.
        successors.forEach(successor -> coordinators.startCooldown(successor.getNodeId()));
        return view.getState().toBuilder()
                .setZoneReplicaCount(policy.getZoneReplicas())
                .clearZones()
                .addAllZones(ZoneChange.applyChanges(current, changesByIsCold.getOrDefault(true, List.of()))
                        .encode())
                .clearNextZones()
                .addAllNextZones(
                        successors.isEmpty()
                                ? List.of()
                                : ZoneChange.applyChanges(current, changes).encode())
                .clearFixedZones()
                .addAllFixedZones(fixedZones)
                .clearWarmingZones()
                .addAllWarmingZones(successors)
                .build();
    }
}
