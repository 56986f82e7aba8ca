package com.dellwyn.skyline.cli;

import com.dellwyn.skyline.api.NodeStatus;
import com.dellwyn.skyline.api.PartitionStatus;
import com.dellwyn.skyline.api.StatusResponse;
import com.dellwyn.skyline.api.ZoneStatus;
import com.dellwyn.skyline.cli.output.Json;
import com.dellwyn.skyline.cli.output.Table;
import com.dellwyn.skyline.client.SkylineClient;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "status",
        description = "Print the cluster's nodes, partitions and zones.",
        footer =
                "%nExits with 1 if a node is unreachable, if a partition or control has no leader, or if a problem is listed.")
final class StatusCommand extends ClientCommand {
    @Option(names = "--json", description = "Print JSON, in the form of the HTTP API.")
    boolean json;

    @Option(names = "--all", description = "Also list every partition and zone.")
    boolean all;

    @Override
    Duration getDefaultTimeout() {
        return Duration.ofSeconds(10);
    }

    @Override
    void runWithClient(SkylineClient client, PrintWriter out) {
        StatusResponse status = client.getStatus();
        if (json) {
            out.println(Json.formatMessage(status));
        } else {
            printStatus(out, status);
        }
        requireHealthy(status);
    }

    static void requireHealthy(StatusResponse status) {
        List<Integer> nodeIds = status.getNodesList().stream()
                .filter(node -> !node.getAlive())
                .map(NodeStatus::getId)
                .toList();
        long leaderlessCount = status.getPartitionsList().stream()
                .filter(partition -> !partition.hasLeader())
                .count();
        List<String> faults = new ArrayList<>();
        if (!nodeIds.isEmpty()) {
            faults.add("nodes " + nodeIds + " are unreachable");
        }
        if (leaderlessCount > 0) {
            faults.add(leaderlessCount + " partitions have no known leader");
        }
        if (!status.hasControlLeader()) {
            faults.add("control has no leader");
        }
        if (faults.isEmpty() && status.getProblemsCount() > 0) {
            faults.add(status.getProblems(0));
        }
        if (!faults.isEmpty()) {
            throw new IllegalStateException("the cluster is degraded: " + String.join("; ", faults));
        }
    }

    private void printStatus(PrintWriter out, StatusResponse status) {
        printTable(out, tabulateNodes(status));
        if (all) {
            printTable(out, tabulatePartitions(status.getPartitionsList()));
            printTable(out, tabulateZones(status.getZonesList()));
        }
        List<PartitionStatus> partitions = status.getPartitionsList();
        out.printf(
                "Trucks: %s. Queries: %s. %d of %d partitions have a leader. Control leader: %s.%n",
                formatSum(partitions, PartitionStatus::hasTruckCount, PartitionStatus::getTruckCount),
                formatSum(status.getZonesList(), ZoneStatus::hasQueryCount, ZoneStatus::getQueryCount),
                partitions.stream().filter(PartitionStatus::hasLeader).count(),
                partitions.size(),
                status.hasControlLeader() ? "node " + status.getControlLeader() : "none");
        if (status.getDegradedZoneCount() > 0) {
            out.printf(
                    "%d zones lack an evaluator, so a failure would delay their answers by seconds. If this lasts, add CPUs, memory or nodes.%n",
                    status.getDegradedZoneCount());
        }
        status.getProblemsList().forEach(out::println);
    }

    static long countReplicas(StatusResponse status, int nodeId) {
        return status.getPartitionsList().stream()
                .filter(partition -> partition.getReplicasList().contains(nodeId))
                .count();
    }

    static long countZones(StatusResponse status, int nodeId) {
        return status.getZonesList().stream()
                .filter(zone -> zone.getCoordinator() == nodeId
                        || (zone.hasSecondCoordinator() && zone.getSecondCoordinator() == nodeId))
                .count();
    }

    private static <T> String formatSum(List<T> items, Predicate<T> isKnown, ToLongFunction<T> getCount) {
        long sum = items.stream().mapToLong(getCount).sum();
        if (items.stream().allMatch(isKnown)) {
            return "%,d".formatted(sum);
        }
        return sum == 0 ? "unknown" : "at least %,d".formatted(sum);
    }

    private static String formatKnown(boolean isKnown, long value) {
        return isKnown ? Long.toString(value) : "unknown";
    }

    private static void printTable(PrintWriter out, Table table) {
        table.formatLines().forEach(out::println);
        out.println();
    }

    private static Table tabulateNodes(StatusResponse status) {
        var table =
                new Table(">NODE", "STATE", ">REPORT AGE", "URL", "SITE", ">REPLICAS", ">LEADERS", ">ZONES", "ROLES");
        for (NodeStatus node : status.getNodesList()) {
            long leaderCount = status.getPartitionsList().stream()
                    .filter(partition -> partition.hasLeader() && partition.getLeader() == node.getId())
                    .count();
            table.addRow(
                    node.getId(),
                    (node.getAlive() ? "up" : "UNREACHABLE") + (node.getDraining() ? ", draining" : ""),
                    node.hasReportAgeMs() ? "%.1f s".formatted(node.getReportAgeMs() / 1e3) : "-",
                    node.getUrl().isEmpty() ? "-" : node.getUrl(),
                    node.getSite().isEmpty() ? "-" : node.getSite(),
                    countReplicas(status, node.getId()),
                    leaderCount,
                    countZones(status, node.getId()),
                    String.join(",", node.getRolesList()));
        }
        return table;
    }

    private static Table tabulatePartitions(List<PartitionStatus> partitions) {
        var table = new Table(">PARTITION", ">LEADER", "REPLICAS", ">SEQUENCE", ">TRUCKS");
        for (PartitionStatus partition : partitions) {
            table.addRow(
                    partition.getPartition(),
                    partition.hasLeader() ? String.valueOf(partition.getLeader()) : "NONE",
                    partition.getReplicasList().stream().map(String::valueOf).collect(Collectors.joining(",")),
                    formatKnown(partition.hasSequence(), partition.getSequence()),
                    formatKnown(partition.hasTruckCount(), partition.getTruckCount()));
        }
        return table;
    }

    private static Table tabulateZones(List<ZoneStatus> zones) {
        var table = new Table("ZONE", ">COORDINATOR", ">SECOND", ">QUERIES", ">CANDIDATES", ">FILTERS");
        for (ZoneStatus zone : zones) {
            table.addRow(
                    zone.getZone(),
                    zone.getCoordinator(),
                    zone.hasSecondCoordinator() ? String.valueOf(zone.getSecondCoordinator()) : "-",
                    formatKnown(zone.hasQueryCount(), zone.getQueryCount()),
                    formatKnown(zone.hasCandidateCount(), zone.getCandidateCount()),
                    formatKnown(zone.hasFilterCount(), zone.getFilterCount()));
        }
        return table;
    }
}
