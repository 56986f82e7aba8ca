package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.server.control.plan.ShardTable.Shard;
import com.dellwyn.skyline.server.proto.ZoneLoad;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** One round of placing the evaluators of the planned zone map, with as few moves as possible. */
final class ZoneBalancer {
    private record Move(Shard shard, int sourceId, int targetId) {}

    /** A move needs a difference in load of this many times the shard's weight. Above 1, no move undoes another. */
    private static final double COLD_MOVE_FACTOR = 1.4;

    private static final double WARM_MOVE_FACTOR = 1.9;

    private final ShardTable table;
    private final Coordinators coordinators;
    private final ZoneActivity activity;

    /** The shards that may still change in this round, the heaviest first. */
    private final List<Shard> shards;

    ZoneBalancer(ShardTable table, Coordinators coordinators, ZoneActivity activity, Predicate<Tile> isEditable) {
        this.table = table;
        this.coordinators = coordinators;
        this.activity = activity;
        shards = new ArrayList<>(table.listShards().stream()
                .filter(shard -> shard.isFixed() || isEditable.test(shard.getTile()))
                .toList());
    }

    /** Places the shards that a resize has created, with up to {@code replicaCount} evaluators. */
    void placeNewShards(int replicaCount) {
        List<Shard> newShards =
                shards.stream().filter(shard -> shard.evaluatorIds().isEmpty()).toList();
        newShards.forEach(
                shard -> table.startEvaluator(shard, selectRequiredNode(shard).orElseThrow()));
        if (replicaCount > 1) {
            newShards.forEach(shard -> table.selectNode(
                            shard,
                            shard.evaluatorIds(),
                            nodeId -> coordinators.canFitEvaluator(nodeId, shard.cores())
                                    && (!shard.isWarm()
                                            || (coordinators.isSteady() && coordinators.canLoadZone(nodeId))))
                    .ifPresent(nodeId -> table.startEvaluator(shard, nodeId)));
        }
        shards.removeIf(shard -> shard.isWarm() && newShards.contains(shard));
    }

    /** Moves the evaluators whose nodes are not assignable. One that has a twin is dropped if no node has the resources. */
    void evacuateEvaluators() {
        for (Shard shard : List.copyOf(shards)) {
            for (int nodeId : List.copyOf(shard.evaluatorIds()).reversed()) {
                List<Integer> keptIds = shard.listOtherIds(nodeId);
                boolean isRequired = keptIds.isEmpty()
                        || (shard.evaluatorIds().getFirst() == nodeId
                                && !coordinators.isAssignable(keptIds.getFirst()));
                if (coordinators.isAssignable(nodeId) || (!isRequired && coordinators.isBrieflyAbsent(nodeId))) {
                    continue;
                }
                if (!mayMove(shard, nodeId)) {
                    if (keptIds.isEmpty()) {
                        table.startEvaluator(shard, selectRequiredNode(shard).orElseThrow());
                    }
                    continue;
                }
                Optional<Integer> targetId = isRequired
                        ? selectRequiredNode(shard)
                        : table.selectNode(shard, keptIds, id -> coordinators.canFitEvaluator(id, shard.cores()));
                if (targetId.isPresent()) {
                    table.moveEvaluator(shard, nodeId, targetId.get());
                } else if (!shard.isWarm() || activity.canServe(shard.zone(), keptIds.getFirst())) {
                    table.removeEvaluator(shard, nodeId);
                }
                shards.remove(shard);
            }
        }
    }

    /** The lightest shards move first, because they are the likeliest to fit. */
    void moveShardsWithoutMemory() {
        for (Shard shard : List.copyOf(shards).reversed()) {
            int sourceId = shard.evaluatorIds().getFirst();
            if (coordinators.lacksMemory(sourceId)
                    && activity.getLoads(shard.zone()).stream().anyMatch(ZoneLoad::getLacksMemory)) {
                findMove(shard, sourceId).ifPresent(this::tryMove);
            }
        }
    }

    /**
     * Moves one evaluator from each node that lacks cores to a node on another host that has room for it. An overloaded node
     * sheds the evaluators that have a twin instead.
     */
    void relieveNodes() {
        List<Integer> sourceIds = coordinators.getAssignableIds().stream()
                .filter(nodeId -> coordinators.lacksCores(nodeId, table.getCores(nodeId)))
                .sorted(Comparator.comparingDouble(nodeId -> coordinators.getCapacity(nodeId) - table.getCores(nodeId)))
                .toList();
        for (int sourceId : sourceIds) {
            double excessCores = table.getCores(sourceId) - coordinators.computeWorkLimit(sourceId);
            shards.stream()
                    .filter(shard -> excessCores > 0
                            && !coordinators.isNegligible(sourceId, shard.cores())
                            && shard.evaluatorIds().contains(sourceId)
                            && (shard.evaluatorIds().size() == 1
                                    || (coordinators.isSteady() && !coordinators.isOverloaded(sourceId))))
                    .sorted(ShardTable.orderByFit(excessCores))
                    .flatMap(shard -> findRelief(shard, sourceId).stream())
                    .findFirst()
                    .filter(this::tryMove)
                    .ifPresent(_ -> coordinators.startBackoff(sourceId));
        }
    }

    private Optional<Move> findRelief(Shard shard, int sourceId) {
        List<Integer> keptIds = shard.listOtherIds(sourceId);
        return table.selectNode(
                        shard,
                        keptIds,
                        nodeId -> coordinators.canFitEvaluator(nodeId, shard.cores())
                                && coordinators.mayStartLoading(nodeId)
                                && !coordinators.getHost(nodeId).equals(coordinators.getHost(sourceId)))
                .filter(nodeId ->
                        mayMove(shard, sourceId) && (isInOneLane(shard) || !table.sharesLane(nodeId, keptIds)))
                .map(targetId -> new Move(shard, sourceId, targetId));
    }

    /** Cold shards move first. Light ones stay, because sampling noise in the loads exceeds their weight. */
    void balanceEvaluators() {
        shards.removeIf(shard -> shard.weight() < ShardTable.BASE_WEIGHT && !isInOneLane(shard));
        Optional<Move> move;
        do {
            move = shards.stream()
                    .flatMap(shard -> shard.evaluatorIds().reversed().stream()
                            .filter(coordinators::isAssignable)
                            .flatMap(sourceId -> findMove(shard, sourceId).stream()))
                    .filter(this::isWorthwhile)
                    .max(Comparator.comparing((Move next) -> !next.shard().isWarm())
                            .thenComparingDouble(next -> table.computeLoad(next.sourceId(), 0)));
        } while (move.isPresent() && tryMove(move.get()));
    }

    /** A move of a fixed zone applies at once, so the other evaluator must serve its queries meanwhile. */
    private boolean mayMove(Shard shard, int sourceId) {
        return !shard.isFixed()
                || !shard.isWarm()
                || shard.listOtherIds(sourceId).stream().anyMatch(nodeId -> activity.canServe(shard.zone(), nodeId));
    }

    private Optional<Integer> selectRequiredNode(Shard shard) {
        IntPredicate canLoad = nodeId -> !shard.isWarm() || coordinators.canLoadZone(nodeId);
        return table.selectNode(
                        shard, List.of(), canLoad.and(nodeId -> coordinators.canFitEvaluator(nodeId, shard.cores())))
                .or(() -> table.selectNode(shard, List.of(), canLoad))
                .or(() -> table.selectNode(shard, List.of(), coordinators::hasMemoryForSuccessors))
                .or(() -> table.selectNode(shard, List.of(), _ -> true));
    }

    private Optional<Move> findMove(Shard shard, int sourceId) {
        return table.selectNode(
                        shard,
                        shard.listOtherIds(sourceId),
                        nodeId -> coordinators.canFitEvaluator(nodeId, shard.cores()))
                .filter(nodeId -> mayMove(shard, sourceId) && (!shard.isWarm() || coordinators.mayRebalance(nodeId)))
                .map(targetId -> new Move(shard, sourceId, targetId));
    }

    private boolean isWorthwhile(Move move) {
        Shard shard = move.shard();
        boolean willBeInOneLane = table.sharesLane(move.targetId(), shard.listOtherIds(move.sourceId()));
        if (willBeInOneLane != isInOneLane(shard)) {
            return !willBeInOneLane;
        }
        double factor = shard.isWarm() ? WARM_MOVE_FACTOR : COLD_MOVE_FACTOR;
        double sourceLoad = table.computeLoad(move.sourceId(), 0);
        return shard.weight() >= ShardTable.BASE_WEIGHT
                && (!shard.isWarm()
                        || table.computeLoad(move.targetId(), 0) < ShardTable.MAX_UNEVEN_LOAD_SHARE * sourceLoad)
                && sourceLoad >= table.computeLoad(move.targetId(), factor * shard.weight());
    }

    private boolean isInOneLane(Shard shard) {
        int firstId = shard.evaluatorIds().getFirst();
        return table.sharesLane(firstId, shard.listOtherIds(firstId));
    }

    @CanIgnoreReturnValue
    private boolean tryMove(Move move) {
        if (!activity.tryReserveChange(move.shard().getTile())) {
            return false;
        }
        table.moveEvaluator(move.shard(), move.sourceId(), move.targetId());
        shards.remove(move.shard());
        return true;
    }
}
