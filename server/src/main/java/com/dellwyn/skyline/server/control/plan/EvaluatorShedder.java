package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.server.control.plan.ShardTable.Shard;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * One round of dropping the redundant evaluators of overloaded nodes, until the remaining ones leave part of the capacity free.
 * The nodes of one host share its CPUs, so an evaluator that one of them drops relieves them all.
 */
final class EvaluatorShedder {
    private record Drop(Shard shard, int nodeId) {
        int getTwinId() {
            return shard.listOtherIds(nodeId).getFirst();
        }
    }

    /** The rest of the capacity works off the backlog. */
    private static final double TARGET_SHARE_OF_CAPACITY = 0.7;

    /** The demand is then unknown, and may be far above the capacity. This share ends all redundancy on a saturated host. */
    private static final double SEVERE_TARGET_SHARE_OF_CAPACITY = 0.4;

    /** Twins whose nodes must keep shares of their capacity within one such step are equally good. */
    private static final double SOLE_SHARE_STEP = 0.2;

    private final ShardTable table;
    private final Coordinators coordinators;
    private final ZoneActivity activity;
    private final List<Shard> warmShards;
    private final Set<Integer> sheddingIds = new TreeSet<>();
    private final Map<String, Double> excessCoresByHost = new HashMap<>();

    /** By node, for the shards that have no other evaluator. */
    private final Map<Integer, Double> soleCoresByNode = new HashMap<>();

    EvaluatorShedder(ShardTable table, Coordinators coordinators, ZoneActivity activity) {
        this.table = table;
        this.coordinators = coordinators;
        this.activity = activity;
        warmShards = table.listShards().stream().filter(Shard::isWarm).toList();
    }

    void shedEvaluators() {
        double targetShare =
                coordinators.isOverloadSevere() ? SEVERE_TARGET_SHARE_OF_CAPACITY : TARGET_SHARE_OF_CAPACITY;
        for (int nodeId : coordinators.getAssignableIds()) {
            if (coordinators.tryStartShedding(nodeId, table.getCores(nodeId))) {
                sheddingIds.add(nodeId);
                excessCoresByHost.merge(
                        coordinators.getHost(nodeId),
                        table.getCores(nodeId) - targetShare * coordinators.getCapacity(nodeId),
                        Double::sum);
            }
        }
        warmShards.stream().filter(shard -> shard.evaluatorIds().size() == 1).forEach(this::recordSoleEvaluator);
        // The hosts take turns, so that none is left with all the shards that it shares with the others.
        List<String> hosts = new ArrayList<>(
                sheddingIds.stream().map(coordinators::getHost).distinct().toList());
        while (!hosts.isEmpty()) {
            hosts.removeIf(host -> !tryDropEvaluator(host));
        }
    }

    private boolean tryDropEvaluator(String host) {
        double excessCores = excessCoresByHost.getOrDefault(host, 0.0);
        Optional<Drop> next = warmShards.stream()
                .flatMap(shard -> findDrop(shard, host).stream())
                .filter(drop -> excessCores > 0 || isLoading(drop))
                .min(Comparator.comparing((Drop drop) -> !isLoading(drop))
                        .thenComparingInt(drop -> (int) (computeSoleShare(drop.getTwinId()) / SOLE_SHARE_STEP))
                        .thenComparing(Drop::shard, ShardTable.orderByFit(excessCores)));
        next.ifPresent(drop -> {
            table.removeEvaluator(drop.shard(), drop.nodeId());
            recordSoleEvaluator(drop.shard());
            coordinators.startBackoff(drop.nodeId());
            excessCoresByHost.put(host, excessCores - drop.shard().cores());
        });
        return next.isPresent();
    }

    /** A promotion costs CPU time too, so the first evaluator stays unless the second one's node has less that it must keep. */
    private Optional<Drop> findDrop(Shard shard, String host) {
        int firstId = shard.evaluatorIds().getFirst();
        return shard.evaluatorIds().reversed().stream()
                .filter(nodeId -> sheddingIds.contains(nodeId)
                        && coordinators.getHost(nodeId).equals(host)
                        && table.isRedundant(shard, nodeId, activity)
                        && isUseful(shard, nodeId))
                .map(nodeId -> new Drop(shard, nodeId))
                .max(Comparator.comparingDouble(
                        drop -> (getSoleCores(drop.nodeId()) - (drop.nodeId() == firstId ? shard.cores() : 0))
                                / coordinators.getSize(drop.nodeId())));
    }

    /**
     * The twin's node must not be left with more than it can keep. If it is overloaded too, the drop must also free cores that
     * other evaluators lack.
     */
    private boolean isUseful(Shard shard, int nodeId) {
        int twinId = shard.listOtherIds(nodeId).getFirst();
        double remainingShare = (table.getCores(nodeId) - shard.cores()) / coordinators.getCapacity(nodeId);
        boolean sharesHost = coordinators.getHost(nodeId).equals(coordinators.getHost(twinId));
        boolean hasOtherEvaluators = warmShards.stream()
                .anyMatch(other -> !other.equals(shard) && other.evaluatorIds().contains(nodeId));
        return (computeSoleShare(twinId) <= Math.max(TARGET_SHARE_OF_CAPACITY, remainingShare)
                        || (sharesHost && sheddingIds.contains(twinId)))
                && (!coordinators.isOverloaded(twinId)
                        || ((sharesHost || hasOtherEvaluators)
                                && coordinators.isSignificant(nodeId, table.getCores(nodeId))));
    }

    private boolean isLoading(Drop drop) {
        return !activity.canServe(drop.shard().zone(), drop.nodeId());
    }

    private double computeSoleShare(int nodeId) {
        return getSoleCores(nodeId) / coordinators.getCapacity(nodeId);
    }

    private double getSoleCores(int nodeId) {
        return soleCoresByNode.getOrDefault(nodeId, 0.0);
    }

    private void recordSoleEvaluator(Shard shard) {
        soleCoresByNode.merge(shard.evaluatorIds().getFirst(), shard.cores(), Double::sum);
    }
}
