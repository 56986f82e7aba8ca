package com.dellwyn.skyline.connectors.kafka;

import static com.dellwyn.skyline.connectors.kafka.SkylineCluster.JSON;
import static com.dellwyn.skyline.connectors.kafka.SkylineCluster.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.awaitility.core.ThrowingRunnable;

/** A broker and a distributed worker on loopback, with the configurations of deploy/kafka. */
final class KafkaDeployment implements AutoCloseable {
    final KafkaProcess broker;
    final KafkaProcess worker;
    private final SkylineCluster cluster;
    private final Path pluginLink;
    private final String brokerAddress = "127.0.0.1:" + KafkaProcess.findFreePort();
    private final String workerUrl = "http://127.0.0.1:" + KafkaProcess.findFreePort();
    private final Admin admin = Admin.create(Map.of("bootstrap.servers", brokerAddress));
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    KafkaDeployment(Path directory, SkylineCluster cluster) throws Exception {
        this.cluster = cluster;
        pluginLink = directory.resolve("plugins");
        installPlugin(cluster.programRoot);
        broker = KafkaProcess.createBroker(directory, brokerAddress);

        Path workerFile = Files.writeString(
                directory.resolve("worker.properties"),
                readDeployFile("worker.properties") + """
                bootstrap.servers=%s
                listeners=%s
                group.id=connect
                key.converter=org.apache.kafka.connect.json.JsonConverter
                value.converter=org.apache.kafka.connect.json.JsonConverter
                plugin.discovery=service_load
                config.storage.topic=connect-configs
                config.storage.replication.factor=1
                offset.storage.topic=connect-offsets
                offset.storage.replication.factor=1
                offset.storage.partitions=1
                status.storage.topic=connect-statuses
                status.storage.replication.factor=1
                status.storage.partitions=1
                offset.flush.interval.ms=500
                scheduled.rebalance.max.delay.ms=0
                consumer.session.timeout.ms=6000
                consumer.heartbeat.interval.ms=1000
                """.formatted(brokerAddress, workerUrl));
        worker = new KafkaProcess("org.apache.kafka.connect.cli.ConnectDistributed", workerFile.toString());
    }

    static void waitUntilAsserted(ThrowingRunnable assertion) {
        await().atMost(Duration.ofMinutes(3))
                .pollInterval(Duration.ofMillis(200))
                .ignoreExceptions()
                .untilAsserted(assertion);
    }

    /** The worker loads the plugin of the checkout {@code root} at its next start. */
    void installPlugin(Path root) throws IOException {
        Files.deleteIfExists(pluginLink);
        Files.createSymbolicLink(pluginLink, root.resolve("connectors/target/plugins"));
    }

    void waitUntilWorkerIsReady() {
        waitUntilAsserted(
                () -> assertThat(callWorker("GET", "/health", "").statusCode()).isEqualTo(200));
    }

    void createTopic(String name, int partitionCount) throws Exception {
        admin.createTopics(List.of(new NewTopic(name, partitionCount, (short) 1)))
                .all()
                .get();
    }

    void recreateTopic(String name, int partitionCount) throws Exception {
        admin.deleteTopics(List.of(name)).all().get();
        waitUntilAsserted(() -> createTopic(name, partitionCount));
    }

    void sendAbortedRecord(ProducerRecord<String, String> record) throws Exception {
        Map<String, Object> settings = Map.of("bootstrap.servers", brokerAddress, "transactional.id", "aborted");
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            producer.initTransactions();
            producer.beginTransaction();
            producer.send(record).get();
            producer.abortTransaction();
        }
    }

    KafkaProducer<String, String> createProducer() {
        return new KafkaProducer<>(
                Map.of("bootstrap.servers", brokerAddress), new StringSerializer(), new StringSerializer());
    }

    /** Returns the records of committed transactions and those outside of any. */
    List<ConsumerRecord<String, String>> readTopic(String topic) {
        Map<String, Object> settings = Map.of(
                "bootstrap.servers",
                brokerAddress,
                "isolation.level",
                "read_committed",
                "auto.offset.reset",
                "earliest");
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(consumer.partitionsFor(topic).stream()
                    .map(partition -> new TopicPartition(topic, partition.partition()))
                    .toList());
            Map<TopicPartition, Long> endOffsets = consumer.endOffsets(consumer.assignment());
            List<ConsumerRecord<String, String>> records = new ArrayList<>();
            while (endOffsets.entrySet().stream().anyMatch(end -> consumer.position(end.getKey()) < end.getValue())) {
                consumer.poll(Duration.ofMillis(100)).forEach(records::add);
            }
            return records;
        }
    }

    /** Returns the sum of a sink's committed offsets. */
    long countCommittedRecords(String connectorName) throws Exception {
        return admin
                .listConsumerGroupOffsets("connect-" + connectorName)
                .partitionsToOffsetAndMetadata()
                .get()
                .values()
                .stream()
                .filter(Objects::nonNull)
                .mapToLong(OffsetAndMetadata::offset)
                .sum();
    }

    /** Returns deploy/kafka/{@code kind}.json for the running cluster. */
    ObjectNode createConfig(String kind) throws IOException {
        return ((ObjectNode) JSON.readTree(readDeployFile(kind + ".json")))
                .put("skyline.urls", String.join(",", cluster.getUrls()))
                .put("errors.deadletterqueue.topic.replication.factor", "1");
    }

    void createConnector(String name, JsonNode config) throws Exception {
        HttpResponse<String> response = callWorker("PUT", "/connectors/" + name + "/config", config.toString());
        assertThat(response.statusCode()).as(response.body()).isEqualTo(201);
    }

    /** Creates a source that continues the feed after {@code cut}, which is a list of sequences. */
    void createConnectorAtCut(String name, JsonNode config, JsonNode cut) {
        ObjectNode request = JSON.createObjectNode().put("name", name).put("initial_state", "STOPPED");
        callUntilAccepted("POST", "/connectors", request.set("config", config).toString());
        callUntilAccepted("PATCH", "/connectors/" + name + "/offsets", """
                {"offsets": [{"partition": {"feed": "fleet"}, "offset": {"after": "%s"}}]}""".formatted(
                        cut.toString().replaceAll("[^0-9,]", "")));
        callUntilAccepted("PUT", "/connectors/" + name + "/resume", "");
    }

    void callUntilAccepted(String method, String path, String body) {
        waitUntilAsserted(() -> {
            HttpResponse<String> response = callWorker(method, path, body);
            assertThat(response.statusCode()).as(response.body()).isLessThan(300);
        });
    }

    /** Returns the sum of a topic's end offsets, which also count one marker per transaction and partition. */
    long countWrittenRecords(String topic) throws Exception {
        Map<TopicPartition, OffsetSpec> request = new HashMap<>();
        admin.describeTopics(List.of(topic))
                .allTopicNames()
                .get()
                .get(topic)
                .partitions()
                .forEach(partition ->
                        request.put(new TopicPartition(topic, partition.partition()), OffsetSpec.latest()));
        return admin.listOffsets(request).all().get().values().stream()
                .mapToLong(end -> end.offset())
                .sum();
    }

    JsonNode getTaskStatus(String connectorName) throws Exception {
        return JSON.readTree(callWorker("GET", "/connectors/" + connectorName + "/tasks/0/status", "")
                .body());
    }

    HttpResponse<String> callWorker(String method, String path, String body) throws Exception {
        var request = HttpRequest.newBuilder(URI.create(workerUrl + path))
                .header("Content-Type", "application/json")
                .method(method, HttpRequest.BodyPublishers.ofString(body));
        return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
        worker.kill();
        broker.kill();
    }

    private String readDeployFile(String name) throws IOException {
        return Files.readString(ROOT.resolve("deploy/kafka").resolve(name))
                .replace("/etc/skyline/security", cluster.securityDirectory.toString())
                .replace("/opt/skyline/connectors", pluginLink.toString());
    }
}
