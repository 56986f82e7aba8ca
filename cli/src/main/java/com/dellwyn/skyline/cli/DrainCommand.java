package com.dellwyn.skyline.cli;

import com.dellwyn.skyline.api.StatusResponse;
import com.dellwyn.skyline.client.SkylineClient;
import java.io.PrintWriter;
import java.time.Duration;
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
            long replicaCount = StatusCommand.countReplicas(status, nodeId);
            long zoneCount = StatusCommand.countZones(status, nodeId);
            if (replicaCount == 0 && zoneCount == 0) {
                out.println("Node " + nodeId + " has no replicas or zones.");
                return;
            }
            String line = replicaCount + " replicas and " + zoneCount + " zones remain.";
            if (!line.equals(printedLine)) {
                out.println(line);
                printedLine = line;
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }
}
