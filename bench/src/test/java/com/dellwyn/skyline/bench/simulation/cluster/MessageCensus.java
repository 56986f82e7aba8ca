package com.dellwyn.skyline.bench.simulation.cluster;

import com.dellwyn.skyline.bench.history.Violations;
import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.simulation.SeedRunner;
import com.dellwyn.skyline.server.simulation.Simulation;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Counts the messages per node and second in a large cluster of one-core nodes, by kind and by the pool of the node. The fleet
 * is small, so the counts are those of the periodic messages. docs/dev/simulation.md has the command.
 */
final class MessageCensus {
    private static final int PARTITION_COUNT = 40;
    private static final Duration SETTLING_TIME = Duration.ofSeconds(12);
    private static final int MEASURED_SECONDS = 5;

    private final Simulation simulation;
    private final SimulatedCluster cluster;

    /** By message type, what each node has sent and received. */
    private final Map<String, Multiset<Integer>> countsByMessage = new TreeMap<>();

    private MessageCensus(Simulation simulation, int nodeCount) {
        this.simulation = simulation;
        cluster = new SimulatedCluster(
                simulation, new ClusterSettings(nodeCount, PARTITION_COUNT, 600, 4096, 1, 0, Duration.ofMillis(1)));
    }

    public static void main(String[] arguments) {
        // A real cluster of this size selects the long ticks by its view, which a simulated process does not consult.
        System.setProperty("skyline.ticks", "long");
        var _ = SeedRunner.runSeed(
                1, simulation -> new MessageCensus(simulation, Integer.parseInt(arguments[0])).countMessages());
        System.exit(0);
    }

    private void countMessages() {
        while (cluster.machines.size() < cluster.settings.nodeCount()) {
            cluster.addNode();
        }
        simulation.requireWithin(Duration.ofMinutes(2), "no cluster", cluster::findPendingWork);
        System.out.printf("Ready after %.1f s%n", simulation.getTimeNs() / 1e9);
        startLoad();
        simulation.runFor(SETTLING_TIME);
        cluster.network.setObserver(this::recordMessage);
        cluster.network.setResponseObserver(this::recordMessage);
        simulation.runFor(Duration.ofSeconds(MEASURED_SECONDS));
        printCounts();
    }

    /** Every gateway of the pool has queries in most zones, and sends updates to all partitions. */
    private void startLoad() {
        ClientHost clients = new ClientHost(simulation, cluster, 2_400, new Violations());
        RequestLoad requests = new RequestLoad(clients);
        List<Integer> gatewayIds = cluster.getLatestView().getState().getMembersList().stream()
                .filter(member -> Roles.isActive(member, Roles.GATEWAY))
                .map(Member::getNodeId)
                .toList();
        requests.writeUpdates(
                gatewayIds.getFirst(),
                IntStream.range(0, clients.generator.truckCount)
                        .mapToObj(clients.generator::createFullUpdate)
                        .toList(),
                _ -> {});
        simulation.runFor(Duration.ofSeconds(6));
        for (int gatewayId : gatewayIds) {
            var _ = new WatchClient(clients, gatewayId, 40, true);
            simulation.repeat(
                    Duration.ofMillis(200),
                    () -> requests.writeUpdates(
                            gatewayId,
                            simulation
                                    .getRandom()
                                    .ints(PARTITION_COUNT, 0, clients.generator.truckCount)
                                    .mapToObj(clients.generator::createPriceUpdate)
                                    .toList(),
                            _ -> {}));
        }
    }

    private void recordMessage(int fromNodeId, int toNodeId, Object message) {
        if (fromNodeId != toNodeId && fromNodeId != ClientHost.NODE_ID && toNodeId != ClientHost.NODE_ID) {
            countsByMessage
                    .computeIfAbsent(message.getClass().getSimpleName(), _ -> HashMultiset.create())
                    .addAll(List.of(fromNodeId, toNodeId));
        }
    }

    private void printCounts() {
        ClusterState state = cluster.getLatestView().getState();
        System.out.printf(
                "%d loaded zones, and a state of %,d bytes%n", state.getLoadedZonesCount(), state.getSerializedSize());
        state.getMembersList().stream()
                .collect(Collectors.groupingBy(
                        member -> findPool(state, member),
                        TreeMap::new,
                        Collectors.mapping(Member::getNodeId, Collectors.toList())))
                .forEach((pool, nodeIds) -> {
                    printLine(
                            "%s, %d nodes".formatted(pool, nodeIds.size()),
                            nodeIds,
                            id -> countsByMessage.values().stream()
                                    .mapToInt(counts -> counts.count(id))
                                    .sum());
                    countsByMessage.forEach((message, counts) -> printLine("  " + message, nodeIds, counts::count));
                });
    }

    private static void printLine(String label, List<Integer> nodeIds, ToIntFunction<Integer> countMessages) {
        IntSummaryStatistics counts = nodeIds.stream().mapToInt(countMessages).summaryStatistics();
        if (counts.getMax() > 0) {
            System.out.printf(
                    "%-36s mean %8.1f/s, max %8.1f/s%n",
                    label, counts.getAverage() / MEASURED_SECONDS, (double) counts.getMax() / MEASURED_SECONDS);
        }
    }

    private static String findPool(ClusterState state, Member member) {
        return Stream.of(Roles.PARTITION, Roles.COORDINATOR, Roles.GATEWAY)
                .filter(role -> Roles.isActive(member, role))
                .findFirst()
                .orElse(
                        state.getControlGroup().getTargetNodeIdsList().contains(member.getNodeId())
                                ? Roles.CONTROL
                                : "spare");
    }
}
