package com.dellwyn.skyline.server.gateway;

import com.dellwyn.skyline.api.NodeStatus;
import com.dellwyn.skyline.api.StatusResponse;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * The health of the whole cluster as metrics, since a dead node reports none itself. These are no meters, because a node's
 * reports read those, and only a scrape may cause a status request.
 */
final class ClusterGauges implements MultiCollector {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private final Supplier<CompletableFuture<StatusResponse>> statusSource;
    private final NodeRuntime runtime;

    ClusterGauges(Supplier<CompletableFuture<StatusResponse>> statusSource, NodeRuntime runtime) {
        this.statusSource = statusSource;
        this.runtime = runtime;
    }

    @Override
    public MetricSnapshots collect() {
        Optional<StatusResponse> status = runtime.<Optional<StatusResponse>>completeOnTimeout(
                        statusSource.get().handle((response, _) -> Optional.ofNullable(response)),
                        Optional.empty(),
                        TIMEOUT)
                .join();
        MetricSnapshots.Builder gauges = MetricSnapshots.builder();
        addGauge(
                gauges,
                "has_control_leader",
                "1 if this gateway gets the status from a control leader.",
                status.filter(StatusResponse::hasControlLeader).isPresent() ? 1 : 0);
        status.ifPresent(response -> addStatusGauges(gauges, response));
        return gauges.build();
    }

    private static void addStatusGauges(MetricSnapshots.Builder gauges, StatusResponse status) {
        Set<Integer> liveIds = status.getNodesList().stream()
                .filter(NodeStatus::getAlive)
                .map(NodeStatus::getId)
                .collect(Collectors.toSet());
        addGauge(gauges, "unreachable_nodes", "Members that do not report.", status.getNodesCount() - liveIds.size());
        addGauge(
                gauges,
                "degraded_partitions",
                "Partitions with a replica on a node that does not report.",
                status.getPartitionsList().stream()
                        .filter(partition -> !liveIds.containsAll(partition.getReplicasList()))
                        .count());
        addGauge(
                gauges,
                "leaderless_partitions",
                "Partitions without a known leader.",
                status.getPartitionsList().stream()
                        .filter(partition -> !partition.hasLeader())
                        .count());
        addGauge(gauges, "degraded_zones", "Zones with queries that lack an evaluator.", status.getDegradedZoneCount());
        addGauge(gauges, "problems", "The problems that the status lists.", status.getProblemsCount());
    }

    private static void addGauge(MetricSnapshots.Builder gauges, String name, String help, long value) {
        gauges.metricSnapshot(GaugeSnapshot.builder()
                .name("skyline_cluster_" + name)
                .help(help)
                .dataPoint(
                        GaugeDataPointSnapshot.builder().value((double) value).build())
                .build());
    }
}
