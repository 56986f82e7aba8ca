package com.dellwyn.skyline.bench.driver;

import com.dellwyn.skyline.api.NodeStatus;
import com.dellwyn.skyline.api.PartitionStatus;
import com.dellwyn.skyline.api.StatusResponse;
import com.dellwyn.skyline.api.ZoneStatus;
import com.dellwyn.skyline.bench.measure.Figure;
import com.dellwyn.skyline.bench.transport.Endpoints;
import com.dellwyn.skyline.client.SkylineClient;
import com.google.common.base.Splitter;
import io.grpc.StatusRuntimeException;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Reads the cluster's status and the metrics of its nodes. Not thread-safe. */
final class ClusterMonitor implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration STABLE_DURATION = Duration.ofSeconds(3);
    private static final Duration STABLE_TIMEOUT = Duration.ofSeconds(90);
    private static final Duration SCRAPE_TIMEOUT = Duration.ofSeconds(2);
    private static final String RSS_METRIC = "skyline_process_rss_bytes";
    private static final Map<String, Figure> COUNTER_FIGURES = Map.of(
            "skyline_process_cpu_seconds_total", Figure.SERVER_CORES,
            "skyline_updates_applied_total", Figure.SERVER_UPDATES_APPLIED,
            "skyline_candidate_changes_shipped_total", Figure.SERVER_CHANGES_SHIPPED,
            "skyline_candidate_changes_filtered_total", Figure.SERVER_CHANGES_FILTERED,
            "skyline_refetches_total", Figure.SERVER_REFETCHES);

    private final Endpoints endpoints;
    private final SkylineClient client;
    private final HttpClient http;
    /** The latest value of each counter, by node id and name. */
    private final Map<String, Double> counterValues = new HashMap<>();
    /** Counter increments and gauge maxima since the last reset. SERVER_CORES holds CPU seconds. */
    private final Map<Figure, Double> figures = new EnumMap<>(Figure.class);

    private StatusResponse status;
    private long resetNanos;
    private long sampleNanos;

    ClusterMonitor(Endpoints endpoints) {
        this.endpoints = endpoints;
        client = new SkylineClient(endpoints.createClientOptions().setTimeout(SCRAPE_TIMEOUT));
        http = endpoints.createHttpClient();
        status = StatusResponse.getDefaultInstance();
    }

    static long countTrucks(StatusResponse status) {
        return status.getPartitionsList().stream()
                .mapToLong(PartitionStatus::getTruckCount)
                .sum();
    }

    /**
     * Waits until the zones, and the partitions' truck counts within 0.5%, have been constant for 3 s. Returns false on
     * a timeout.
     */
    boolean awaitStableZones() throws InterruptedException {
        long deadlineNanos = System.nanoTime() + STABLE_TIMEOUT.toNanos();
        long stableSinceNanos = System.nanoTime();
        StatusResponse reference = status;
        while (System.nanoTime() - stableSinceNanos < STABLE_DURATION.toNanos()) {
            if (System.nanoTime() > deadlineNanos) {
                return false;
            }
            Thread.sleep(POLL_INTERVAL);
            refreshStatus();
            if (!listZones(status).equals(listZones(reference))
                    || status.getPartitionsCount() != reference.getPartitionsCount()
                    || countMovedTrucks(reference, status) > countTrucks(status) / 200) {
                reference = status;
                stableSinceNanos = System.nanoTime();
            }
        }
        return true;
    }

    private static long countMovedTrucks(StatusResponse earlier, StatusResponse later) {
        return IntStream.range(0, later.getPartitionsCount())
                .mapToLong(partition -> Math.abs(later.getPartitions(partition).getTruckCount()
                        - earlier.getPartitions(partition).getTruckCount()))
                .sum();
    }

    /** Reads the metrics of every node, and returns the cores that the nodes used since the previous call. */
    double sampleMetrics() {
        refreshStatus();
        long previousNanos = sampleNanos;
        double previousCpuSeconds = figures.getOrDefault(Figure.SERVER_CORES, 0.0);
        sampleNanos = System.nanoTime();
        List<CompletableFuture<Map<String, Double>>> scrapes =
                status.getNodesList().stream().map(this::scrapeNode).toList();
        double rssBytes = 0;
        for (int i = 0; i < scrapes.size(); i++) {
            Map<String, Double> metrics = scrapes.get(i).join();
            addCounterIncrements(status.getNodes(i).getId(), metrics);
            rssBytes += metrics.getOrDefault(RSS_METRIC, 0.0);
        }
        figures.merge(Figure.SERVER_RSS_BYTES, rssBytes, Math::max);
        figures.put(Figure.ZONE_COUNT, (double) status.getZonesCount());
        for (ZoneStatus zone : status.getZonesList()) {
            figures.merge(Figure.MAX_ZONE_CANDIDATES, (double) zone.getCandidateCount(), Math::max);
        }
        double cpuSeconds = figures.getOrDefault(Figure.SERVER_CORES, 0.0) - previousCpuSeconds;
        return cpuSeconds * 1e9 / (sampleNanos - previousNanos);
    }

    /** Starts the figures again from the latest sample. */
    void resetFigures() {
        figures.clear();
        resetNanos = sampleNanos;
    }

    /** Returns the figures from the last reset to the latest sample. */
    Map<Figure, Double> getFigures() {
        Map<Figure, Double> result = new EnumMap<>(figures);
        result.computeIfPresent(Figure.SERVER_CORES, (_, seconds) -> seconds * 1e9 / (sampleNanos - resetNanos));
        return result;
    }

    @Override
    public void close() {
        http.shutdownNow();
        client.close();
    }

    private void refreshStatus() {
        try {
            status = client.getStatus();
        } catch (StatusRuntimeException _) {
            // The previous status still names the nodes while the control group is unavailable.
        }
    }

    private void addCounterIncrements(int nodeId, Map<String, Double> metrics) {
        COUNTER_FIGURES.forEach((name, figure) -> {
            Double value = metrics.get(name);
            if (value != null) {
                Double previous = counterValues.put(nodeId + " " + name, value);
                // A counter that decreased was reset by a restart.
                figures.merge(figure, previous == null || previous > value ? value : value - previous, Double::sum);
            }
        });
    }

    /** A node without a public port is represented by its latest report, and an unreachable one by no metrics. */
    private CompletableFuture<Map<String, Double>> scrapeNode(NodeStatus node) {
        if (node.getUrl().isEmpty()) {
            return CompletableFuture.completedFuture(node.getMetricsMap());
        }
        return http.sendAsync(
                        endpoints
                                .createHttpRequest(node.getUrl(), "/metrics", SCRAPE_TIMEOUT)
                                .build(),
                        HttpResponse.BodyHandlers.ofString())
                .thenApply(response -> parseMetrics(response.body()))
                .exceptionally(_ -> Map.of());
    }

    /** Sums the samples of each skyline metric over its labels. */
    private static Map<String, Double> parseMetrics(String prometheusText) {
        Map<String, Double> metrics = new HashMap<>();
        prometheusText.lines().filter(line -> line.startsWith("skyline_")).forEach(line -> {
            List<String> tokens = Splitter.onPattern("[{ ]").splitToList(line);
            metrics.merge(tokens.getFirst(), Double.parseDouble(tokens.getLast()), Double::sum);
        });
        return metrics;
    }

    private static List<String> listZones(StatusResponse status) {
        return status.getZonesList().stream()
                .map(zone -> zone.getZone() + "@" + zone.getCoordinator())
                .sorted()
                .toList();
    }
}
