package com.dellwyn.skyline.connectors.kafka;

import static com.dellwyn.skyline.connectors.kafka.KafkaDeployment.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** Prints how quickly one task of each connector works off a backlog. The build does not run it. */
final class ThroughputBenchmark extends DeploymentFixture {
    private static final int TRUCK_COUNT = 500_000;
    private static final int UPDATE_COUNT = 3_000_000;

    @Override
    int getPartitionCount() {
        return 40;
    }

    @Test
    void measureBothConnectors() throws Exception {
        kafka.createTopic("truck-updates", 6);
        try (KafkaProducer<String, String> producer = kafka.createProducer()) {
            var random = new Random(1);
            for (int index = 0; index < UPDATE_COUNT; index++) {
                int truckIndex = index % TRUCK_COUNT;
                var unused = producer.send(
                        new ProducerRecord<>("truck-updates", "T" + truckIndex, createUpdate(truckIndex, random)));
            }
        }
        var firstCut = cluster.postJson("/v1/changes", Map.of()).get("through");
        kafka.createConnector("sink", kafka.createConfig("sink"));
        measureRate("sink", UPDATE_COUNT, () -> kafka.countCommittedRecords("sink"));
        assertThat(kafka.readTopic("truck-updates-rejected")).isEmpty();

        kafka.createConnector("export", kafka.createConfig("source").put("topic", "export"));
        measureRate("source, export", TRUCK_COUNT, () -> kafka.countWrittenRecords("export"));

        kafka.createConnectorAtCut("feed", kafka.createConfig("source").put("topic", "feed"), firstCut);
        measureRate("source, feed", UPDATE_COUNT, () -> kafka.countWrittenRecords("feed"));
    }

    /** Omits the first and the last tenth, which have the task's start and its last commit. */
    private void measureRate(String name, long totalCount, Callable<Long> counter) throws Exception {
        waitUntilAsserted(() -> assertThat(counter.call()).isGreaterThan(totalCount / 10));
        long startCount = counter.call();
        long startNanos = System.nanoTime();
        double startCpuSeconds = kafka.worker.getCpuSeconds();
        waitUntilAsserted(() -> assertThat(counter.call()).isGreaterThan(totalCount / 10 * 9));
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        System.out.printf(
                "%s: %,.0f records/s for %.1f s, on %.1f cores of the worker%n",
                name,
                (counter.call() - startCount) / seconds,
                seconds,
                (kafka.worker.getCpuSeconds() - startCpuSeconds) / seconds);
    }

    private static String createUpdate(int truckIndex, Random random) {
        var home = new Random(truckIndex * 7_919L);
        double lat = home.nextDouble(30, 48);
        double lon = home.nextDouble(-120, -75);
        var update = new StringBuilder(String.format(
                Locale.ROOT,
                "{\"observed_at_ms\": %d, \"price_per_mile\": %.3f, \"rating\": 4.5, \"hours_left\": 8, \"fixes\": [",
                System.currentTimeMillis(),
                random.nextDouble(1, 4)));
        for (int index = 0; index < 4; index++) {
            update.append(index == 0 ? "" : ", ")
                    .append("{\"lat\": ")
                    .append((float) (lat + random.nextDouble(0.002)))
                    .append(", \"lon\": ")
                    .append((float) (lon + random.nextDouble(0.002)))
                    .append('}');
        }
        return update.append("]}").toString();
    }
}
