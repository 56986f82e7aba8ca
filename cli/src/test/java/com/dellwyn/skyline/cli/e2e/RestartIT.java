package com.dellwyn.skyline.cli.e2e;

import static com.dellwyn.skyline.cli.e2e.TestCluster.coversCut;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.client.AnswerSnapshot;
import com.dellwyn.skyline.client.ClientOptions;
import com.dellwyn.skyline.client.SkylineClient;
import com.dellwyn.skyline.client.StandingQuery;
import com.dellwyn.skyline.client.UpdateWriter;
import com.dellwyn.skyline.server.launch.LocalCluster;
import com.dellwyn.skyline.server.launch.NodeProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.ExtendWith;

/** Kills, empties and drains the nodes of a cluster of its own. The tests that change its membership run last. */
@ExtendWith(SharedResources.class)
@Order(SharedResources.BEFORE_SHARED_CLUSTER)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class RestartIT {
    private static final int ACKNOWLEDGEMENT_COUNT = 5_000;
    private static TestCluster cluster;

    private final Map<String, Update> acknowledged = new ConcurrentHashMap<>();
    private final Map<Long, Update> sent = new HashMap<>();
    private final AtomicInteger acknowledgementCount = new AtomicInteger();

    @BeforeAll
    static void startCluster(Distribution distribution) throws IOException {
        cluster = new TestCluster(distribution);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    @Order(1)
    void acknowledgedUpdatesSurviveSigkillOfEveryNodeUnderLoad() throws Exception {
        List<List<Long>> cuts = new CopyOnWriteArrayList<>();
        StandingQuery query = cluster.client
                .openWatcher()
                .subscribe(TestCluster.createQuery(40, -95, 0.5).build(), (_, change) -> cuts.add(change.cut()));
        query.awaitAnswer(_ -> true, Program.TIMEOUT);
        var isKilled = new AtomicBoolean();
        Thread load = Thread.ofPlatform().start(() -> sendUpdates(isKilled));
        try {
            await().atMost(Program.TIMEOUT).until(() -> acknowledgementCount.get() >= ACKNOWLEDGEMENT_COUNT);
            killNodes(cluster.getNodes());
        } finally {
            isKilled.set(true);
            // The writer ends before the restart, so that no retry can restore a lost update.
            load.join();
        }
        cluster.startNodes();

        Map<String, Update> stored =
                cluster.exportTrucks().stream().collect(Collectors.toMap(Update::getTruckId, truck -> truck));
        assertThat(stored).containsKeys(acknowledged.keySet().toArray(String[]::new));
        acknowledged.forEach((truckId, update) ->
                assertThat(stored.get(truckId).getObservedAtMs()).isGreaterThanOrEqualTo(update.getObservedAtMs()));
        for (Update truck : stored.values()) {
            Update.Builder expected = sent.get(truck.getObservedAtMs()).toBuilder();
            expected.getFieldTimesMsBuilder().setFullUpdate(expected.getObservedAtMs());
            assertThat(truck).isEqualTo(expected.build());
        }

        List<Long> currentCut = cluster.readCurrentCut();
        AnswerSnapshot answer = query.awaitAnswer(held -> coversCut(held.cut(), currentCut), Program.TIMEOUT);
        query.unsubscribe();
        assertThat(answer.members().values())
                .isNotEmpty()
                .map(Member::getTruckId)
                .containsExactlyInAnyOrderElementsOf(cluster
                        .client
                        .querySkyline(TestCluster.createQuery(40, -95, 0.5)
                                .addAllMinCut(currentCut)
                                .build())
                        .getTrucksList()
                        .stream()
                        .map(Member::getTruckId)
                        .toList());
        assertThat(IntStream.range(1, cuts.size())).allMatch(index -> coversCut(cuts.get(index), cuts.get(index - 1)));
    }

    @Test
    @Order(2)
    void clusterStartRestoresANodeWithAnEmptyDirectory() throws IOException {
        cluster.startCommand("import examples/fleet.csv").awaitSuccess();
        List<Update> trucks = cluster.exportTrucks();
        List<NodeProcess> nodes = cluster.getNodes();
        killNodes(nodes.subList(0, 1));
        PathUtils.cleanDirectory(nodes.getFirst().dataDirectory());
        cluster.startNodes();

        assertThat(cluster.getNodes().subList(1, 3)).isEqualTo(nodes.subList(1, 3));
        assertThat(cluster.getNodes()).allMatch(NodeProcess::isRunning);
        assertThat(cluster.exportTrucks()).containsExactlyInAnyOrderElementsOf(trucks);
    }

    @Test
    @Order(2)
    void statusShowsTwoDeadNodesAsUnreachableAndTheirCountsAsUnknown() {
        killNodes(cluster.getNodes().subList(1, 3));
        try {
            await().atMost(Program.TIMEOUT).untilAsserted(() -> {
                Program.Result result = cluster.startCommand("status").awaitExit();
                assertThat(result.stdout())
                        .matches("(?s).*\n +1 +up +\\d.\\d s .*\n +2 +UNREACHABLE .*\n +3 +UNREACHABLE .*")
                        .contains("Trucks: unknown.", " 0 of %d partitions".formatted(TestCluster.PARTITION_COUNT));
                assertThat(result.stderr()).contains("nodes [2, 3] are unreachable");
                assertThat(result.exitCode()).isEqualTo(1);
            });
        } finally {
            cluster.startNodes();
        }
    }

    @Test
    @Order(3)
    void drainMovesEveryReplicaToANewNode() {
        List<Update> trucks = cluster.exportTrucks();
        int newNodeId = LocalCluster.open(cluster.dataDirectory).addNode();
        cluster.startNodes();

        assertThat(cluster.startCommand("drain 2").awaitSuccess()).endsWith("Node 2 has no replicas or zones.\n");
        assertThat(cluster.client.getStatus().getPartitionsList())
                .allSatisfy(partition -> assertThat(partition.getReplicasList()).contains(1, 3, newNodeId));
        assertThat(cluster.exportTrucks()).containsExactlyInAnyOrderElementsOf(trucks);
    }

    @Test
    @Order(4)
    void recoverServesFromTheOnlySurvivingReplicas() {
        List<Update> trucks = cluster.exportTrucks();
        List<NodeProcess> nodes = cluster.getNodes();
        killNodes(nodes.subList(1, nodes.size()));
        Path configFile = nodes.getFirst().configFile();

        String output = cluster.distribution
                .startSkyline("recover", "--nodes", "1", "--config", configFile, "--timeout", "120")
                .awaitSuccess();

        assertThat(output)
                .contains("a majority is lost", "All %d partitions serve.".formatted(TestCluster.PARTITION_COUNT));
        await().atMost(Program.TIMEOUT)
                .ignoreExceptions()
                .untilAsserted(() -> assertThat(cluster.exportTrucks()).containsExactlyInAnyOrderElementsOf(trucks));
    }

    /** Half of the updates create a truck. The others rewrite one, usually in another region. */
    private void sendUpdates(AtomicBoolean isKilled) {
        var random = new Random(7);
        ClientOptions options = new ClientOptions(cluster.getUrls())
                .setTimeout(Duration.ofSeconds(2))
                .setMaxPendingUpdates(500);
        try (var client = new SkylineClient(options);
                UpdateWriter writer = client.openWriter()) {
            long startMs = System.currentTimeMillis() - Duration.ofHours(1).toMillis();
            for (long number = 1; !isKilled.get(); number++) {
                long timeMs = startMs + number;
                Update update = Update.newBuilder()
                        .setTruckId("K" + (random.nextBoolean() ? number : random.nextLong(number)))
                        .setObservedAtMs(timeMs)
                        .setPricePerMile(random.nextInt(5_000) / 1e3)
                        .setRating(random.nextInt(500) / 1e2)
                        .setHoursLeft(random.nextInt(1_100) / 1e2)
                        .addFixes(Fix.newBuilder()
                                .setLat(random.nextInt(2_800, 4_800) / 1e2)
                                .setLon(random.nextInt(-12_200, -7_200) / 1e2)
                                .setWeight(1))
                        .build();
                sent.put(timeMs, update);
                var _ = writer.submit(update).thenAccept(result -> {
                    if (!result.hasError()) {
                        acknowledged.merge(
                                update.getTruckId(),
                                update,
                                (first, second) -> first.getObservedAtMs() > second.getObservedAtMs() ? first : second);
                        acknowledgementCount.incrementAndGet();
                    }
                });
            }
        }
    }

    private static void killNodes(List<NodeProcess> nodes) {
        nodes.stream().map(node -> node.findProcess().orElseThrow()).toList().forEach(ProcessHandle::destroyForcibly);
        await().atMost(Program.TIMEOUT).until(() -> nodes.stream().noneMatch(NodeProcess::isRunning));
    }
}
