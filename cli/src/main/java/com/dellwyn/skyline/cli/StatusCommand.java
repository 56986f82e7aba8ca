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
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Print the cluster's nodes, partitions and zones.")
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
            return;
        }
        printTable(out, tabulateNodes(status));
        if (all) {
            printTable(out, tabulatePartitions(status.getPartitionsList()));
            printTable(out, tabulateZones(status.getZonesList()));
        }
        List<PartitionStatus> partitions = status.getPartitionsList();
        out.printf(
                "%,d trucks, %,d queries. %d of %d partitions have a leader. Control leader: %s.%n",
                partitions.stream().mapToLong(PartitionStatus::getTruckCount).sum(),
                status.getZonesList().stream()
                        .mapToLong(ZoneStatus::getQueryCount)
                        .sum(),
                partitions.stream().filter(PartitionStatus::hasLeader).count(),
                partitions.size(),
                status.hasControlLeader() ? "node " + status.getControlLeader() : "none");
    }

    static long countReplicas(StatusResponse status, int nodeId) {
        return status.getPartitionsList().stream()
                .filter(partition -> partition.getReplicasList().contains(nodeId))
                .count();
    }

    static long countZones(StatusResponse status, int nodeId) {
        return status.getZonesList().stream()
                .filter(zone -> zone.getCoordinator() == nodeId)
                .count();
    }

    private static void printTable(PrintWriter out, Table table) {
        table.formatLines().forEach(out::println);
        out.println();
    }

    private static Table tabulateNodes(StatusResponse status) {
        var table = new Table(">NODE", "STATE", "URL", "SITE", ">REPLICAS", ">LEADERS", ">ZONES", "ROLES");
        for (NodeStatus node : status.getNodesList()) {
            long leaderCount = status.getPartitionsList().stream()
                    .filter(partition -> partition.hasLeader() && partition.getLeader() == node.getId())
                    .count();
            table.addRow(
                    node.getId(),
                    (node.getAlive() ? "up" : "DOWN") + (node.getDraining() ? ", draining" : ""),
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
                    partition.getSequence(),
                    partition.getTruckCount());
        }
        return table;
    }

    private static Table tabulateZones(List<ZoneStatus> zones) {
        var table = new Table("ZONE", ">COORDINATOR", ">QUERIES", ">CANDIDATES", ">FILTERS");
        for (ZoneStatus zone : zones) {
            table.addRow(
                    zone.getZone(),
                    zone.getCoordinator(),
                    zone.getQueryCount(),
                    zone.getCandidateCount(),
                    zone.getFilterCount());
        }
        return table;
    }
}
