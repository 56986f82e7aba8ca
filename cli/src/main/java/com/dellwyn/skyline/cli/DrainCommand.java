package com.dellwyn.skyline.cli;

import com.dellwyn.skyline.api.StatusResponse;
import com.dellwyn.skyline.client.SkylineClient;
import com.google.common.collect.Iterables;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "drain", description = "Move a node's replicas and zones to other nodes, and wait until it has none.")
final class DrainCommand extends ClientCommand {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    @Parameters(paramLabel = "NODE_ID", description = "The node to drain.")
    int nodeId;

    @Option(names = "--no-wait", description = "Return as soon as the node is marked as draining.")
    boolean noWait;

    @Override
    void runWithClient(SkylineClient client, PrintWriter out) throws InterruptedException {
        client.drainNode(nodeId);
        out.println("Node " + nodeId + " is draining.");
        if (noWait) {
            return;
        }
        String printedLine = "";
        while (true) {
            StatusResponse status = client.getStatus();
            // A restored control state can lack the drain.
            if (status.hasControlLeader()
                    && status.getNodesList().stream().anyMatch(node -> node.getId() == nodeId && !node.getDraining())) {
                client.drainNode(nodeId);
            }
            String line = describeRemainingWork(status, nodeId).orElse(null);
            if (line == null) {
                out.println("Node " + nodeId + " has no replicas or zones.");
                return;
            }
            if (!line.equals(printedLine)) {
                out.println(line);
                printedLine = line;
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** Returns what the drain waits for, or empty if {@code nodeId} may be stopped. */
    static Optional<String> describeRemainingWork(StatusResponse status, int nodeId) {
        long replicaCount = StatusCommand.countReplicas(status, nodeId);
        long zoneCount = StatusCommand.countZones(status, nodeId);
        List<String> lines = new ArrayList<>();
        if (replicaCount > 0 || zoneCount > 0) {
            lines.add(replicaCount + " replicas and " + zoneCount + " zones remain.");
        }
        if (status.getControlReplicasList().contains(nodeId)) {
            lines.add("The control replica remains.");
        }
        if (status.getTargetPartitionCount() > status.getPartitionsCount()) {
            lines.add("Partitions are being created, and may have replicas on the node.");
        }
        if (!status.hasControlLeader()) {
            lines.add("Control has no leader, so the placement is unconfirmed.");
        }
        return lines.isEmpty()
                ? Optional.empty()
                : Optional.of(String.join("\n", Iterables.concat(lines, status.getProblemsList())));
    }
}
