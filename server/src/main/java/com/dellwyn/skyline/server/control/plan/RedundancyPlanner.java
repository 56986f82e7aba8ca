package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.server.control.plan.ShardTable.Shard;
import com.dellwyn.skyline.server.proto.ZoneKey;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * One round of the changes to the current zone map that wait for no zone to load: evaluators are dropped, reordered, or added
 * where one is missing. No change takes away the only evaluator that can serve a shard.
 */
final class RedundancyPlanner {
    /**
     * A shard's evaluators change their order only if the second node's load as a first evaluator is below this share
     * of the first node's. The share is low because a promotion sends dense members again, and a second evaluator costs
     * nearly as much as a first.
     */
    private static final double MAX_UNEVEN_FIRST_SHARE = 0.6;

    private final ShardTable table;
    private final List<Shard> shards;
    private final Coordinators coordinators;
    private final ZoneActivity activity;

    RedundancyPlanner(ShardTable table, Coordinators coordinators, ZoneActivity activity) {
        this.table = table;
        this.shards = table.listShards();
        this.coordinators = coordinators;
        this.activity = activity;
    }

    /** A shard that has lost all evaluators goes to the fallback that gateways already use. */
    void removeFailedEvaluators(Function<ZoneKey, List<Integer>> findRouteIds) {
        for (Shard shard : shards) {
            boolean isLost = shard.evaluatorIds().stream().noneMatch(coordinators::isServing);
            List.copyOf(shard.evaluatorIds()).stream()
                    .filter(nodeId ->
                            !coordinators.isServing(nodeId) && (isLost || !coordinators.isBrieflyAbsent(nodeId)))
                    .forEach(nodeId -> table.removeEvaluator(shard, nodeId));
            if (isLost) {
                table.addEvaluator(
                        shard,
                        findRouteIds.apply(shard.zone()).stream()
                                .filter(coordinators::isServing)
                                .findFirst()
                                .orElse(coordinators.getAssignableIds().first()));
            }
        }
    }

    /** Prefers the evaluator that is likelier to serve well, and otherwise keeps the order. */
    void orderEvaluators() {
        for (Shard shard : shards) {
            boolean hasQueries = activity.hasQueries(shard.zone());
            shard.evaluatorIds()
                    .sort(Comparator.comparing((Integer nodeId) -> !coordinators.isServing(nodeId))
                            .thenComparing(nodeId -> hasQueries && !activity.canServe(shard.zone(), nodeId))
                            .thenComparing(nodeId -> !coordinators.isAssignable(nodeId)));
        }
    }

    /** Drops the second evaluators that {@code replicaCount} or their machine rules out, and those of nodes without memory. */
    void removeSurplusEvaluators(int replicaCount) {
        for (Shard shard : shards) {
            List<Integer> nodeIds = shard.evaluatorIds();
            // The second evaluator of a fixed zone may be the successor of the first.
            if (nodeIds.size() > 1
                    && (!shard.isFixed() || coordinators.isAssignable(nodeIds.getFirst()))
                    && (replicaCount == 1 || coordinators.sharesMachine(nodeIds.getFirst(), nodeIds.getLast()))) {
                table.removeEvaluator(shard, nodeIds.getLast());
            }
            List.copyOf(nodeIds).reversed().stream()
                    .filter(nodeId -> coordinators.lacksMemory(nodeId) && table.isRedundant(shard, nodeId, activity))
                    .findFirst()
                    .ifPresent(nodeId -> table.removeEvaluator(shard, nodeId));
        }
    }

    /** Gives the shards that {@code isEditable} accepts their second evaluator, where a node has the resources. */
    void addMissingEvaluators(Predicate<Tile> isEditable) {
        for (Shard shard : shards) {
            if (shard.evaluatorIds().size() == 1
                    && (shard.isFixed() || isEditable.test(shard.getTile()))
                    && (!shard.isWarm() || coordinators.isSteady())) {
                // Waiting for the best node's turn is cheaper than moving the evaluator to it later.
                table.selectNode(
                                shard,
                                shard.evaluatorIds(),
                                nodeId -> coordinators.canFitEvaluator(nodeId, shard.cores()))
                        .filter(nodeId -> !shard.isWarm() || coordinators.mayStartLoading(nodeId))
                        .ifPresent(nodeId -> table.startEvaluator(shard, nodeId));
            }
        }
    }

    /** Only the first evaluator sends answers, and its failure costs promotions, so each node is first for its share. */
    void balanceOrder() {
        Map<Integer, Double> firstWeights = new HashMap<>();
        shards.forEach(shard -> firstWeights.merge(shard.evaluatorIds().getFirst(), shard.weight(), Double::sum));
        Set<Integer> promotedIds = new HashSet<>();
        for (Shard shard : shards) {
            int firstId = shard.evaluatorIds().getFirst();
            int secondId = shard.evaluatorIds().getLast();
            double firstLoad =
                    (firstWeights.getOrDefault(firstId, 0.0) - shard.weight()) / coordinators.getSize(firstId);
            double secondLoad =
                    (firstWeights.getOrDefault(secondId, 0.0) + shard.weight()) / coordinators.getSize(secondId);
            if (firstLoad >= secondLoad
                    && shard.weight() >= ShardTable.BASE_WEIGHT
                    && coordinators.isAssignable(secondId)
                    && (!shard.isWarm()
                            || (firstWeights.getOrDefault(secondId, 0.0) / coordinators.getSize(secondId)
                                            < MAX_UNEVEN_FIRST_SHARE * firstLoad
                                    && activity.canServe(shard.zone(), secondId)
                                    && coordinators.mayRebalance(secondId)
                                    && coordinators.canFitEvaluator(secondId, 0)
                                    && promotedIds.add(secondId)))) {
                Collections.reverse(shard.evaluatorIds());
                firstWeights.merge(firstId, -shard.weight(), Double::sum);
                firstWeights.merge(secondId, shard.weight(), Double::sum);
            }
        }
    }
}
