package com.dellwyn.skyline.connectors.kafka;

import static com.dellwyn.skyline.connectors.kafka.KafkaDeployment.waitUntilAsserted;
import static com.dellwyn.skyline.connectors.kafka.SkylineCluster.JSON;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

final class ConnectorsTest extends DeploymentFixture {
    private static final int TRUCK_COUNT = 3_000;
    private static final String PREFIX = "fleet-";

    private final Random random = new Random(39);

    /** The price in thousandths, which rises with each update of any truck. A removed truck is absent. */
    private final Map<String, Integer> expectedPrices = new TreeMap<>();

    private int lastPrice;
    private int sentCount;

    private record State(long version, Integer price) {}

    @Override
    int getPartitionCount() {
        return 4;
    }

    @Test
    void killsLoseNothingAndTakeNoTruckBack() throws Exception {
        List<JsonNode> fleet = new ArrayList<>();
        for (int index = 0; index < TRUCK_COUNT; index++) {
            fleet.add(createFullUpdate(PREFIX + index));
        }
        cluster.postJson("/v1/updates", Map.of("updates", fleet));
        Map<String, List<State>> expectedHistories = new TreeMap<>();
        expectedPrices.forEach(
                (truckId, price) -> expectedHistories.put(truckId, new ArrayList<>(List.of(new State(0, price)))));
        JsonNode firstCut = cluster.postJson("/v1/changes", Map.of()).get("through");
        kafka.createTopic("truck-updates", 3);
        kafka.createConnector("sink", kafka.createConfig("sink").put("tasks.max", "2"));
        // Compaction would hide a missing change.
        kafka.createConnector(
                "source", kafka.createConfig("source").put("topic.creation.default.cleanup.policy", "delete"));
        waitUntilAsserted(() -> assertThat(readPublishedHistories()).isEqualTo(expectedHistories));

        try (KafkaProducer<String, String> producer = kafka.createProducer()) {
            sendUpdates(producer);
            sendRecord(producer, PREFIX + 1, "{\"price_per_mile\": ");
            sendRecord(producer, PREFIX + 2, "{\"rating\": 7}");
            cluster.killNode(1);
            sendUpdates(producer);
            kafka.broker.kill();
            kafka.broker.start();
            sendUpdates(producer);
            waitUntilAsserted(() -> assertThat(readStoredPrices()).isEqualTo(expectedPrices));

            // No partition has a majority now. The worker commits twice a second, and then dies with the records that
            // it has read.
            cluster.killNode(2);
            int acknowledgedCount = sentCount;
            sendUpdates(producer);
            Thread.sleep(3_000);
            assertThat(kafka.countCommittedRecords("sink")).isLessThanOrEqualTo(acknowledgedCount);
            kafka.worker.kill();
            kafka.worker.start();
            cluster.startNodes();
            waitUntilAsserted(() -> assertThat(readStoredPrices()).isEqualTo(expectedPrices));

            // The sink has applied more than it has committed, and the source is within a transaction or between two.
            sendUpdates(producer);
            kafka.worker.kill();
            kafka.worker.start();
            sendUpdates(producer);
        }

        waitUntilAsserted(() -> assertThat(kafka.countCommittedRecords("sink")).isEqualTo(sentCount));
        assertThat(readStoredPrices()).isEqualTo(expectedPrices);
        appendFeed(firstCut, expectedHistories);
        expectedHistories.forEach((truckId, history) -> assertThat(
                        history.stream().map(State::price).filter(price -> price != null))
                .as("the prices of %s", truckId)
                .isSorted()
                .doesNotHaveDuplicates());
        waitUntilAsserted(() -> assertThat(readPublishedHistories()).isEqualTo(expectedHistories));
        assertThat(kafka.readTopic("truck-updates-rejected").stream()
                        .map(record -> record.key() + ": " + getHeader(record, "__connect.errors.exception.message"))
                        .distinct())
                .satisfiesExactlyInAnyOrder(
                        message -> assertThat(message).startsWith(PREFIX + "1: malformed JSON"),
                        message ->
                                assertThat(message).startsWith(PREFIX + "2: ").contains("rating is 7"));
    }

    @Test
    void offsetsOrderEqualAndLateTimestampsAcrossARestartAndARecreatedTopic() throws Exception {
        kafka.createConnector("late", createSinkConfig("late"));
        long nowMs = System.currentTimeMillis();
        sendLateRecords(nowMs, 1, createFullUpdate("late").toString());
        kafka.callUntilAccepted("POST", "/connectors/late/tasks/0/restart", "");
        sendLateRecords(nowMs, 2, createRepricing("late").toString());
        assertThat(readStoredPrices()).containsEntry("late", lastPrice);
        sendLateRecords(nowMs - 3_600_000, 3, createRepricing("late").toString());
        assertThat(readStoredPrices()).containsEntry("late", lastPrice);

        kafka.callUntilAccepted("PUT", "/connectors/late/stop", "");
        kafka.callUntilAccepted("DELETE", "/connectors/late/offsets", "");
        kafka.recreateTopic("late", 1);
        kafka.callUntilAccepted("PUT", "/connectors/late/resume", "");
        sendLateRecords(nowMs + 1_000, 2, createRepricing("late").toString(), null);
        assertThat(readStoredPrices()).doesNotContainKey("late");
        kafka.callUntilAccepted("DELETE", "/connectors/late", "");
        expectedPrices.remove("late");
    }

    @Test
    void abortedTransactionAndUnreadableRemovalsChangeNothing() throws Exception {
        cluster.postJson("/v1/updates", Map.of("updates", List.of(createFullUpdate("kept"))));
        ObjectNode config = createSinkConfig("unreadable")
                .put("value.converter", "org.apache.kafka.connect.json.JsonConverter")
                .put("value.converter.schemas.enable", "false");
        kafka.createConnector("unreadable", config);
        kafka.sendAbortedRecord(new ProducerRecord<>("unreadable", "kept", null));
        try (KafkaProducer<String, String> producer = kafka.createProducer()) {
            for (String value : List.of("", " ", "null")) {
                producer.send(new ProducerRecord<>("unreadable", "kept", value)).get();
            }
            producer.send(new ProducerRecord<>("unreadable", "\"kept\"", null)).get();
            // The marker of the transaction has an offset too.
            waitUntilAsserted(
                    () -> assertThat(kafka.countCommittedRecords("unreadable")).isEqualTo(6));
            assertThat(kafka.readTopic("unreadable-rejected")).hasSize(4);
            assertThat(readStoredPrices()).containsKey("kept");

            producer.send(new ProducerRecord<>("unreadable", "kept", null)).get();
        }
        waitUntilAsserted(() -> assertThat(readStoredPrices()).doesNotContainKey("kept"));
        kafka.callUntilAccepted("DELETE", "/connectors/unreadable", "");
        expectedPrices.remove("kept");
    }

    @Test
    void tokenWithoutTheWriteScopeFailsTheTaskAndRejectsNoRecord() throws Exception {
        ObjectNode config = createSinkConfig("forbidden");
        config.put("skyline.token", config.get("skyline.token").asText().replace("write.token", "read.token"));
        runUntilFailure("forbidden", config, "{\"rating\": 4}", "the cluster refuses skyline.token");
        assertThat(kafka.readTopic("forbidden-rejected")).isEmpty();
    }

    @Test
    void badRecordFailsTheTaskUnlessErrorsAreTolerated() throws Exception {
        runUntilFailure(
                "strict",
                createSinkConfig("strict").put("errors.tolerance", "none"),
                "{\"rating\": 7}",
                "offset 0 of strict-0 is not a valid update");
    }

    @Test
    void sourceWithoutTransactionsIsRefusedUnlessRepeatsAreAllowed() throws Exception {
        ObjectNode config = kafka.createConfig("source").put("name", "repeating");
        config.remove("exactly.once.support");
        String path = "/connector-plugins/SkylineSourceConnector/config/validate";
        assertThat(kafka.callWorker("PUT", path, config.toString()).body())
                .contains("\"error_count\":1", "Set exactly.once.support=required");
        config.put("skyline.allow.repeats", "true");
        assertThat(kafka.callWorker("PUT", path, config.toString()).body()).contains("\"error_count\":0");
    }

    @Test
    void sourceWithAForeignOffsetFailsUntilItsOffsetsAreDeleted() throws Exception {
        cluster.postJson("/v1/updates", Map.of("updates", List.of(Map.of("truck_id", "gone", "remove", true))));
        kafka.createConnectorAtCut(
                "foreign",
                kafka.createConfig("source").put("topic", "foreign"),
                JSON.readTree("[100000000001, 1, 1, 1]"));
        waitUntilAsserted(
                () -> assertThat(kafka.getTaskStatus("foreign").path("trace").asText())
                        .contains("delete its offsets"));

        kafka.callUntilAccepted("PUT", "/connectors/foreign/stop", "");
        kafka.callUntilAccepted("DELETE", "/connectors/foreign/offsets", "");
        kafka.callUntilAccepted("PUT", "/connectors/foreign/resume", "");
        waitUntilAsserted(() -> assertThat(kafka.readTopic("foreign"))
                .filteredOn(record -> record.key().equals("gone"))
                .extracting(ConsumerRecord::value)
                .containsOnlyNulls());
        kafka.callUntilAccepted("DELETE", "/connectors/foreign", "");
    }

    @Test
    void idleSourceKeepsItsStoredOffsetCurrent() throws Exception {
        JsonNode firstCut = cluster.postJson("/v1/changes", Map.of()).get("through");
        kafka.createConnectorAtCut("idle", kafka.createConfig("source").put("topic", "idle"), firstCut);

        waitUntilAsserted(() -> {
            String offset = JSON.readTree(kafka.callWorker("GET", "/connectors/idle/offsets", "")
                            .body())
                    .findValue("after")
                    .asText();
            assertThat(JSON.readTree("[" + offset + "]").get(0).asLong())
                    .isGreaterThan(firstCut.get(0).asLong());
        });
        assertThat(kafka.readTopic("idle-heartbeats")).isNotEmpty();
        kafka.callUntilAccepted("DELETE", "/connectors/idle", "");
    }

    private void sendLateRecords(long timestampMs, long expectedOffset, String... values) throws Exception {
        try (KafkaProducer<String, String> producer = kafka.createProducer()) {
            for (String value : values) {
                producer.send(new ProducerRecord<>("late", 0, timestampMs, "late", value))
                        .get();
            }
        }
        waitUntilAsserted(() -> assertThat(kafka.countCommittedRecords("late")).isEqualTo(expectedOffset));
    }

    private ObjectNode createSinkConfig(String topic) throws Exception {
        kafka.createTopic(topic, 1);
        return kafka.createConfig("sink")
                .put("topics", topic)
                .put("errors.deadletterqueue.topic.name", topic + "-rejected");
    }

    private void runUntilFailure(String name, JsonNode config, String value, String expectedMessage) throws Exception {
        kafka.createConnector(name, config);
        try (KafkaProducer<String, String> producer = kafka.createProducer()) {
            producer.send(new ProducerRecord<>(name, "other", value)).get();
        }
        waitUntilAsserted(() ->
                assertThat(kafka.getTaskStatus(name).path("trace").asText()).contains(expectedMessage));
        assertThat(kafka.countCommittedRecords(name)).isZero();
        kafka.callUntilAccepted("DELETE", "/connectors/" + name, "");
    }

    /** Sends updates without times. A few trucks get many, so that their timestamps collide. */
    private void sendUpdates(KafkaProducer<String, String> producer) {
        for (int index = 0; index < 10_000; index++) {
            String truckId = PREFIX + random.nextInt(random.nextBoolean() ? 20 : TRUCK_COUNT);
            if (!expectedPrices.containsKey(truckId) || random.nextInt(10) == 0) {
                sendRecord(producer, truckId, createFullUpdate(truckId).toString());
            } else if (random.nextInt(20) == 0) {
                expectedPrices.remove(truckId);
                sendRecord(producer, truckId, null);
            } else {
                sendRecord(producer, truckId, createRepricing(truckId).toString());
            }
        }
        producer.flush();
    }

    private void sendRecord(KafkaProducer<String, String> producer, String key, String value) {
        var unused = producer.send(new ProducerRecord<>("truck-updates", key, value));
        sentCount++;
    }

    private ObjectNode createRepricing(String truckId) {
        expectedPrices.put(truckId, ++lastPrice);
        return JSON.createObjectNode().put("price_per_mile", lastPrice / 1e3);
    }

    private ObjectNode createFullUpdate(String truckId) {
        ObjectNode update = createRepricing(truckId)
                .put("truck_id", truckId)
                .put("rating", 4)
                .put("hours_left", 8);
        update.putArray("fixes")
                .addObject()
                .put("lat", random.nextDouble(30, 48))
                .put("lon", random.nextDouble(-120, -75));
        return update;
    }

    private Map<String, Integer> readStoredPrices() throws Exception {
        Map<String, Integer> prices = new HashMap<>();
        for (JsonNode truck : cluster.exportFleet()) {
            if (!truck.path("remove").asBoolean()) {
                prices.put(truck.get("truck_id").asText(), getPrice(truck));
            }
        }
        return prices;
    }

    private void appendFeed(JsonNode cut, Map<String, List<State>> histories) throws Exception {
        JsonNode page = cluster.postJson("/v1/changes", Map.of("after", cut));
        while (!page.get("changes").isEmpty()) {
            for (JsonNode change : page.get("changes")) {
                String truckId = change.get("truck_id").asText();
                if (truckId.startsWith(PREFIX)) {
                    histories
                            .get(truckId)
                            .add(new State(change.get("version").asLong(), getPrice(change.get("truck"))));
                }
            }
            page = cluster.postJson("/v1/changes", Map.of("after", page.get("through")));
        }
    }

    private Map<String, List<State>> readPublishedHistories() throws Exception {
        Map<String, List<State>> histories = new TreeMap<>();
        for (ConsumerRecord<String, String> record : kafka.readTopic("trucks")) {
            if (record.key().startsWith(PREFIX)) {
                Integer price = record.value() == null
                        ? null
                        : getPrice(JSON.readTree(record.value()).get("truck"));
                histories
                        .computeIfAbsent(record.key(), truckId -> new ArrayList<>())
                        .add(new State(Long.parseLong(getHeader(record, "skyline.version")), price));
            }
        }
        return histories;
    }

    private static String getHeader(ConsumerRecord<String, String> record, String name) {
        return new String(record.headers().lastHeader(name).value(), UTF_8);
    }

    private static Integer getPrice(JsonNode truck) {
        return truck.isNull()
                ? null
                : Math.toIntExact(Math.round(truck.get("price_per_mile").asDouble() * 1e3));
    }
}
