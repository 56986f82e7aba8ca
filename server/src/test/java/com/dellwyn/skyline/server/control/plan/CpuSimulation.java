package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.server.cluster.KdTree;
import com.dellwyn.skyline.server.cluster.KdTree.Leaf;
import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.cluster.ZoneKeys;
import com.dellwyn.skyline.server.control.plan.SimulatedCluster.Position;
import com.dellwyn.skyline.server.proto.ControlPolicy;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.NodeReport;
import com.dellwyn.skyline.server.proto.ZoneAssignment;
import com.dellwyn.skyline.server.proto.ZoneKey;
import com.dellwyn.skyline.server.proto.ZoneLoad;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Adds CPU time to a {@link SimulatedCluster}: evaluators compete for the cores of their host, take seconds to load and report
 * noisy measurements, and admission slows the writers while all evaluators of some shard have a backlog.
 */
final class CpuSimulation {
    /** The hardware of one or more nodes. */
    static final class Host {
        final int coreCount;
        final int nodeCount;

        /** Taken by the other roles, other programs and steal time. */
        double backgroundCores;

        /** Multiplies the CPU time of all work. */
        double slowdown = 1;

        private double idleCores;

        Host(int coreCount, int nodeCount) {
            this.coreCount = coreCount;
            this.nodeCount = nodeCount;
        }
    }

    private static final class Evaluator {
        double remainingLoadingCpuS = LOADING_CPU_S;
        double backlogS;
        double demandCores;
        double requestedCores;
        double usedCores;

        boolean isReady() {
            return remainingLoadingCpuS <= 0;
        }
    }

    private static final double LOADING_CPU_S = 3;
    private static final double NOISE = 0.2;

    /** The part of a zone's CPU time that is independent of the update rate. */
    private static final double RATE_INDEPENDENT_SHARE = 0.2;

    /** The part that every further zone repeats, if zones have {@link #REFERENCE_ZONE_TRUCK_COUNT} trucks. */
    private static final double REPEATED_SHARE = 0.2;

    private static final double REFERENCE_ZONE_TRUCK_COUNT = 128_000;
    private static final double MAX_CATCH_UP_FACTOR = 1.3;
    private static final double MAX_TIMELY_DELAY_S = 2;

    private static final ControlPolicy DEFAULT_POLICY = SimulatedCluster.POLICY.toBuilder()
            .clearZoneTruckLimit()
            .setZoneUtilizationLimit(0.85)
            .build();

    final SimulatedCluster cluster;
    final List<Host> hosts = new ArrayList<>();

    /** The offered update rate, as a share of that at which one evaluator per zone takes {@link #fleetCores}. */
    double offeredRate = 0.25;

    /** The cores that one tick can use. */
    double maxParallelism = Double.POSITIVE_INFINITY;

    boolean isCompiling;

    // Counters that resetCounters() clears.
    int loadCount;
    int mapChangeCount;
    double lateSeconds;

    private final double fleetCores;
    private final Random random;
    private final List<Position> trucks;
    private final Map<Integer, Host> hostsByNode = new HashMap<>();
    private final Map<ZoneAssignment, Evaluator> evaluators = new LinkedHashMap<>();
    private final Map<Tile, Double> workSharesByTile = new HashMap<>();
    private final Map<Tile, List<Position>> pickupsByTile = new HashMap<>();
    private ToDoubleFunction<FacePoint> costByPosition = _ -> 1;
    private double admittedRate = offeredRate;
    private double writerBacklogS;

    /** Returns after the fleet and its zones have loaded, at a quarter of the rate. Hosts are in three sites. */
    CpuSimulation(long seed, int hostCount, Host model, long truckCount, double fleetCores) {
        this.fleetCores = fleetCores;
        random = new Random(seed);
        trucks = Stream.generate(() -> SimulatedCluster.drawUsPosition(random))
                .limit(20_000)
                .toList();
        List<Member> members = new ArrayList<>();
        for (int hostIndex = 0; hostIndex < hostCount; hostIndex++) {
            Host host = new Host(model.coreCount, model.nodeCount);
            host.backgroundCores = model.backgroundCores;
            hosts.add(host);
            for (int index = 0; index < host.nodeCount; index++) {
                int nodeId = members.size() + 1;
                hostsByNode.put(nodeId, host);
                members.add(
                        SimulatedCluster.createMember(nodeId, "machine-" + nodeId, "site-" + hostIndex % 3).toBuilder()
                                .clearRoles()
                                .addAllRoles(nodeId <= 3 ? List.of(Roles.CONTROL, Roles.PARTITION) : List.of())
                                .addRoles(Roles.COORDINATOR)
                                .setPeerAddress("host-%d:%d".formatted(hostIndex, nodeId))
                                .setCoreCount(host.coreCount / host.nodeCount)
                                .setHeapBytes(8L << 30)
                                .build());
            }
        }
        cluster = new SimulatedCluster(seed, members, 8, DEFAULT_POLICY);
        cluster.truckCount = truckCount;
        cluster.samplesPerPartition = 1000;
        cluster.reportEditor = this::addMeasurements;
        runSeconds(2);
        cluster.samplesPerPartition = 400;
        runSeconds(28);
        resetCounters();
    }

    void setCostByPosition(ToDoubleFunction<FacePoint> function) {
        costByPosition = function;
        workSharesByTile.clear();
    }

    void resetCounters() {
        loadCount = 0;
        mapChangeCount = 0;
        lateSeconds = 0;
    }

    void runSeconds(int seconds) {
        double stepS = Observation.computeReportIntervalMs(cluster.members.size()) / 1000.0;
        for (double elapsedS = 0; elapsedS < seconds; elapsedS += stepS) {
            startAndStopEvaluators();
            hosts.forEach(host -> runHost(host, stepS));
            admitUpdates(stepS);
            var previousZones = cluster.state.getZonesList();
            cluster.runRound();
            mapChangeCount += previousZones.equals(cluster.state.getZonesList()) ? 0 : 1;
        }
    }

    /** Returns the loaded shards that have fewer than two ready evaluators. */
    long countDegradedShards() {
        return cluster.state.getLoadedZonesList().stream()
                .filter(zone -> evaluators.entrySet().stream()
                                .filter(entry -> entry.getKey().getZone().equals(zone)
                                        && entry.getValue().isReady())
                                .count()
                        < 2)
                .count();
    }

    /** Returns the cores that the evaluators of each node need, in the order of the node ids. */
    List<Double> listDemands() {
        return cluster.members.keySet().stream()
                .map(nodeId -> evaluators.entrySet().stream()
                        .filter(entry -> entry.getKey().getNodeId() == nodeId)
                        .mapToDouble(entry -> entry.getValue().demandCores)
                        .sum())
                .toList();
    }

    @Override
    public String toString() {
        return "%d shards, %d degraded, %d loads, %d map changes, late for %.1f s, writers %.1f s behind, cores %s"
                .formatted(
                        cluster.state.getLoadedZonesCount(),
                        countDegradedShards(),
                        loadCount,
                        mapChangeCount,
                        lateSeconds,
                        writerBacklogS,
                        listDemands().stream()
                                .filter(cores -> cores > 0)
                                .sorted()
                                .map("%.1f"::formatted)
                                .collect(Collectors.joining(" ")));
    }

    private void startAndStopEvaluators() {
        KdTree zones = KdTree.decode(cluster.state.getZonesList());
        Set<ZoneKey> loadedZones = Set.copyOf(cluster.state.getLoadedZonesList());
        List<ZoneAssignment> assignments = Stream.concat(
                        StateView.listEvaluators(zones.getLeaves()).stream()
                                .filter(assignment -> loadedZones.contains(assignment.getZone())
                                        || evaluators.containsKey(assignment)),
                        cluster.state.getWarmingZonesList().stream())
                .filter(assignment -> cluster.liveIds.contains(assignment.getNodeId()))
                .toList();
        evaluators.keySet().retainAll(Set.copyOf(assignments));
        Map<Tile, Integer> shardCounts = zones.getLeaves().stream()
                .collect(Collectors.toMap(Leaf::tile, leaf -> leaf.values().size()));
        for (ZoneAssignment assignment : assignments) {
            loadCount += evaluators.containsKey(assignment) ? 0 : 1;
            Tile tile = ZoneKeys.getTile(assignment.getZone());
            double workShare = (1 - REPEATED_SHARE) * getWorkShare(tile) / shardCounts.getOrDefault(tile, 1)
                    + REPEATED_SHARE * REFERENCE_ZONE_TRUCK_COUNT / cluster.truckCount;
            evaluators.computeIfAbsent(assignment, _ -> new Evaluator()).demandCores = fleetCores
                    * workShare
                    * (RATE_INDEPENDENT_SHARE + (1 - RATE_INDEPENDENT_SHARE) * admittedRate)
                    * hostsByNode.get(assignment.getNodeId()).slowdown;
        }
    }

    private double getWorkShare(Tile tile) {
        return workSharesByTile.computeIfAbsent(
                tile,
                _ -> trucks.stream()
                                .map(Position::project)
                                .filter(tile::contains)
                                .mapToDouble(costByPosition)
                                .sum()
                        / trucks.size());
    }

    private void runHost(Host host, double stepS) {
        List<Evaluator> localEvaluators = evaluators.entrySet().stream()
                .filter(entry -> hostsByNode.get(entry.getKey().getNodeId()) == host)
                .map(Map.Entry::getValue)
                .toList();
        localEvaluators.forEach(evaluator -> evaluator.requestedCores = evaluator.isReady()
                ? Math.min(maxParallelism, evaluator.demandCores * (drawNoise() + evaluator.backlogS / stepS))
                : 1);
        double availableCores = Math.max(0.01, host.coreCount - host.backgroundCores);
        double requestedCores = localEvaluators.stream()
                .mapToDouble(evaluator -> evaluator.requestedCores)
                .sum();
        host.idleCores = Math.max(0, availableCores - requestedCores);
        double grantedShare = Math.min(1, availableCores / requestedCores);
        for (Evaluator evaluator : localEvaluators) {
            evaluator.usedCores = grantedShare * evaluator.requestedCores;
            if (evaluator.isReady()) {
                evaluator.backlogS = Math.clamp(
                        evaluator.backlogS + stepS * (1 - evaluator.usedCores / evaluator.demandCores), 0, 3);
            } else {
                evaluator.remainingLoadingCpuS -= stepS * evaluator.usedCores / host.slowdown;
            }
        }
    }

    private void admitUpdates(double stepS) {
        Collection<Double> backlogsS = evaluators.entrySet().stream()
                .filter(entry -> entry.getValue().isReady())
                .collect(Collectors.toMap(
                        entry -> entry.getKey().getZone(), entry -> entry.getValue().backlogS, Math::min))
                .values();
        double backlogS = backlogsS.stream().reduce(0.0, Math::max);
        cluster.cutsAreLate =
                2 * backlogsS.stream().filter(seconds -> seconds > 1).count() > backlogsS.size();
        double maxRate = offeredRate * Math.min(MAX_CATCH_UP_FACTOR, 1 + writerBacklogS / stepS);
        admittedRate = Math.min(maxRate, backlogS > 1 ? 0.95 * admittedRate : backlogS > 0.5 ? admittedRate : maxRate);
        writerBacklogS = Math.clamp(writerBacklogS + stepS * (1 - admittedRate / offeredRate), 0, 10);
        lateSeconds += backlogS + writerBacklogS > MAX_TIMELY_DELAY_S ? stepS : 0;
    }

    private void addMeasurements(NodeReport.Builder report) {
        int nodeId = report.getMember().getNodeId();
        Host host = hostsByNode.get(nodeId);
        report.clearZoneLoads()
                .setIdleCores((float) (host.idleCores / host.nodeCount))
                .setCompiling(isCompiling);
        evaluators.forEach((assignment, evaluator) -> {
            if (assignment.getNodeId() == nodeId) {
                ZoneLoad.Builder load = report.addZoneLoadsBuilder()
                        .setZone(assignment.getZone())
                        .setReady(evaluator.isReady())
                        .setQueryCount(evaluator.isReady() ? 1000 : 0)
                        .setUsedCores(evaluator.usedCores)
                        .setLagging(evaluator.backlogS > 0.5);
                if (load.getLagging()) {
                    samplePickups(ZoneKeys.getTile(assignment.getZone()))
                            .forEach(pickup ->
                                    load.addPickupLatE7(pickup.getLatE7()).addPickupLonE7(pickup.getLonE7()));
                }
                report.setUsedCores(report.getUsedCores() + (float) load.getUsedCores());
                if (evaluator.backlogS > 0.6 && host.idleCores < 0.15 * host.coreCount) {
                    report.setOverloaded(true);
                }
            }
        });
    }

    /** Pickups are where the work is. */
    private List<Position> samplePickups(Tile tile) {
        return pickupsByTile.computeIfAbsent(
                tile,
                _ -> trucks.stream()
                        .filter(truck -> tile.contains(truck.project()))
                        .flatMap(truck ->
                                Collections.nCopies(
                                        (int) Math.round(costByPosition.applyAsDouble(truck.project())), truck)
                                        .stream())
                        .filter(_ -> random.nextInt(20) == 0)
                        .toList());
    }

    private double drawNoise() {
        return random.nextDouble(1 - NOISE, 1 + NOISE);
    }
}
