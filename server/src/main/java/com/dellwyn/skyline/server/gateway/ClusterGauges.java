package com.dellwyn.skyline.server.gateway;

import com.dellwyn.skyline.server.proto.ClusterHealth;
import com.dellwyn.skyline.server.proto.ClusterLoad;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.function.Supplier;

/**
 * The health of the whole cluster as metrics, since a dead node reports none itself. The values arrive with the responses to
 * this node's reports, so a scrape causes no call. These are no meters, because the reports would carry those back.
 */
final class ClusterGauges implements MultiCollector {
    private final Supplier<ClusterLoad> loads;

    ClusterGauges(Supplier<ClusterLoad> loads) {
        this.loads = loads;
    }

    @Override
    public MetricSnapshots collect() {
        ClusterLoad load = loads.get();
        MetricSnapshots.Builder gauges = MetricSnapshots.builder();
        addGauge(
                gauges,
                "has_control_leader",
                "1 if a control leader accepts this node's reports.",
                load.hasHealth() ? 1 : 0);
        if (load.hasHealth()) {
            addHealthGauges(gauges, load.getHealth());
        }
        return gauges.build();
    }

    private static void addHealthGauges(MetricSnapshots.Builder gauges, ClusterHealth health) {
        addGauge(gauges, "unreachable_nodes", "Members that do not report.", health.getUnreachableNodeCount());
        addGauge(
                gauges,
                "degraded_partitions",
                "Partitions with a replica on a node that does not report.",
                health.getDegradedPartitionCount());
        addGauge(
                gauges,
                "leaderless_partitions",
                "Partitions without a known leader.",
                health.getLeaderlessPartitionCount());
        addGauge(gauges, "degraded_zones", "Zones with queries that lack an evaluator.", health.getDegradedZoneCount());
        addGauge(gauges, "problems", "The problems that the status lists.", health.getProblemCount());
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
