package com.dellwyn.skyline.connectors.kafka;

import static com.dellwyn.skyline.connectors.kafka.KafkaDeployment.waitUntilAsserted;
import static com.dellwyn.skyline.connectors.kafka.SkylineCluster.JSON;
import static com.dellwyn.skyline.connectors.kafka.SkylineCluster.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Upgrades the last release to this build. bench/upgrade/run starts it, and the build does not. Its own trucks are so far away and
 * so expensive that they are in no answer that the benchmark verifies.
 */
final class UpgradeCheck extends DeploymentFixture {
    private static final String TOPIC = "truck-updates";
    private static final int NODE_COUNT = 3;
    private static final int RECORDS_PER_TRUCK = 20;
    private static final int CONCURRENT_TRUCK_COUNT = 50;

    private final Path releaseRoot = Path.of(System.getProperty("skyline.release.root"));

    /** By truck, its fields after its last record. A removed truck is absent. */
    private final Map<String, ObjectNode> expectedTrucks = new HashMap<>();

    private volatile boolean isProducing = true;
    private int sentCount;
    private int heldTruckCount;

    @Override
    int getPartitionCount() {
        return 8;
    }

    @Override
    Path getFirstProgramRoot() {
        return releaseRoot;
    }

    @Test
    void upgradeLosesNothingAtAnyStep(@TempDir Path directory) throws Exception {
        kafka.createTopic(TOPIC, 3);
        kafka.createConnector("sink", kafka.createConfig("sink"));
        Path report = directory.resolve("bench.log");
        String duration = "--duration=" + System.getProperty("skyline.load.seconds");
        Process bench =
                cluster.startClientCommand(report, "bench", "--workload=independent", "--scale=0.002", duration);
        boolean hadLoad;
        try {
            waitUntilAsserted(() -> assertThat(Files.readString(report)).contains("\nmeasur"));
            CompletableFuture<Void> producer = CompletableFuture.runAsync(this::produceRecords);
            runUpgrade(directory.resolve("upgrade.log"));
            hadLoad = bench.isAlive();
            isProducing = false;
            producer.get();
            assertSinkHasAppliedAllRecords();
            assertThat(bench.waitFor()).as("the benchmark's exit code").isZero();
        } finally {
            isProducing = false;
            bench.destroy();
            System.out.println(Files.readString(report));
        }

        cluster.stopNode(0);
        cluster.programRoot = releaseRoot;
        assertThatThrownBy(cluster::startNodes).isInstanceOf(AssertionError.class);
        assertThat(cluster.readNodeLog(0)).contains("is finalized");
        assertThat(hadLoad).as("the load outlasts the upgrade").isTrue();
    }

    private void runUpgrade(Path log) throws Exception {
        installProgram(ROOT);
        assertSinkAdvances();

        // A new sink must wait, among nodes of either release.
        installPlugin(ROOT);
        long committedCount = kafka.countCommittedRecords("sink");
        installProgram(releaseRoot);
        assertThat(kafka.countCommittedRecords("sink")).isEqualTo(committedCount);
        installPlugin(releaseRoot);
        assertSinkAdvances();

        installProgram(ROOT);
        assertThat(cluster.startClientCommand(log, "upgrade", "finalize").waitFor())
                .as("the exit code of finalize")
                .isZero();
        System.out.print(Files.readString(log));
        assertSinkAdvances();
        installPlugin(ROOT);
        assertSinkAdvances();
        installProgram(ROOT);
    }

    private void installProgram(Path root) throws Exception {
        cluster.programRoot = root;
        for (int index = 0; index < NODE_COUNT; index++) {
            cluster.stopNode(index);
            cluster.startNodes();
            System.out.println(Instant.now() + " node " + (index + 1) + " runs " + root);
            addHeldTruck();
            assertHoldsAndTagsAreKept();
        }
    }

    private void installPlugin(Path root) throws Exception {
        kafka.worker.kill();
        kafka.installPlugin(root);
        kafka.worker.start();
        kafka.waitUntilWorkerIsReady();
        System.out.println(Instant.now() + " the worker runs " + root);
    }

    private void addHeldTruck() {
        String truckId = "held-" + heldTruckCount++;
        ObjectNode update = createFullUpdate(0).put("truck_id", truckId).put("carrier_id", "acme");
        update.putArray("tags").add("tag_" + heldTruckCount);
        waitUntilAsserted(() -> {
            cluster.postJson("/v1/updates", Map.of("updates", List.of(update)));
            cluster.postJson("/v1/holds/release", Map.of("truck_id", truckId, "hold_id", "ended"));
            cluster.postJson("/v1/holds", Map.of("truck_id", truckId, "hold_id", "open", "ttl_seconds", 3_600));
        });
    }

    private void assertHoldsAndTagsAreKept() throws Exception {
        Map<String, JsonNode> trucks = readTrucks("held-");
        for (int index = 0; index < heldTruckCount; index++) {
            String truckId = "held-" + index;
            assertThat(trucks.get(truckId).toString())
                    .contains("\"held\":true", "\"acme\"", "[\"tag_" + (index + 1) + "\"]");
            Map.of("ended", "was released", "other", "is held")
                    .forEach((holdId, message) -> waitUntilAsserted(() -> assertThatThrownBy(
                                    () -> cluster.postJson("/v1/holds", Map.of("truck_id", truckId, "hold_id", holdId)))
                            .hasMessageContaining(message)));
        }
    }

    /** Each truck gets a few records with one timestamp and then no more, so the final fleet shows a loss at any moment. */
    private void produceRecords() {
        Random random = new Random(1);
        try (KafkaProducer<String, String> producer = kafka.createProducer()) {
            for (int firstIndex = 0; isProducing; firstIndex += CONCURRENT_TRUCK_COUNT) {
                long timestampMs = System.currentTimeMillis();
                for (int round = 0; round < RECORDS_PER_TRUCK; round++) {
                    for (int index = firstIndex; index < firstIndex + CONCURRENT_TRUCK_COUNT; index++) {
                        String value = createValue("sunk-" + index, round, random);
                        var _ = producer.send(new ProducerRecord<>(TOPIC, null, timestampMs, "sunk-" + index, value));
                        sentCount++;
                    }
                    LockSupport.parkNanos(100_000_000);
                }
            }
        }
    }

    private String createValue(String truckId, int round, Random random) {
        ObjectNode update = JSON.createObjectNode();
        if (!expectedTrucks.containsKey(truckId)) {
            update = createFullUpdate(round);
        } else if (random.nextInt(10) == 0) {
            expectedTrucks.remove(truckId);
            return null;
        } else if (random.nextBoolean()) {
            update.put("price_per_mile", 900.0 + round);
        } else {
            update.putArray("tags").add("round_" + round);
        }
        ObjectNode expected = expectedTrucks.computeIfAbsent(truckId, _ -> JSON.createObjectNode());
        expected.setAll(update);
        expected.retain("price_per_mile", "tags");
        return update.toString();
    }

    private static ObjectNode createFullUpdate(int round) {
        ObjectNode update = JSON.createObjectNode()
                .put("price_per_mile", 900.0 + round)
                .put("rating", 0)
                .put("hours_left", 0);
        update.putArray("fixes").addObject().put("lat", -45).put("lon", 60);
        return update;
    }

    private void assertSinkAdvances() throws Exception {
        long committedCount = kafka.countCommittedRecords("sink");
        waitUntilAsserted(() -> assertThat(kafka.countCommittedRecords("sink")).isGreaterThan(committedCount));
    }

    private void assertSinkHasAppliedAllRecords() throws Exception {
        waitUntilAsserted(() -> assertThat(kafka.countCommittedRecords("sink")).isEqualTo(sentCount));
        Map<String, JsonNode> trucks = readTrucks("sunk-");
        trucks.values()
                .forEach(truck -> ((ObjectNode) truck)
                        .put("price_per_mile", truck.get("price_per_mile").asDouble())
                        .retain("price_per_mile", "tags"));
        assertThat(trucks).containsExactlyInAnyOrderEntriesOf(expectedTrucks);
        assertThat(kafka.readTopic(TOPIC + "-rejected")).isEmpty();
        System.out.printf("The sink has applied %,d records, which leave %,d trucks.%n", sentCount, trucks.size());
    }

    private Map<String, JsonNode> readTrucks(String prefix) {
        Map<String, JsonNode> trucks = new HashMap<>();
        waitUntilAsserted(() -> cluster.exportFleet().stream()
                .filter(truck -> truck.get("truck_id").asText().startsWith(prefix))
                .filter(truck -> !truck.path("remove").asBoolean())
                .forEach(truck -> trucks.put(truck.get("truck_id").asText(), truck)));
        return trucks;
    }
}
