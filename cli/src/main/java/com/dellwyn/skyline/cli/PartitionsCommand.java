package com.dellwyn.skyline.cli;

import com.dellwyn.skyline.api.StatusResponse;
import com.dellwyn.skyline.client.SkylineClient;
import com.dellwyn.skyline.server.model.Quantity;
import com.dellwyn.skyline.server.node.NodeConfig;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "partitions",
        description = "Change the partitions of a running cluster.",
        subcommands = PartitionsCommand.Add.class)
final class PartitionsCommand {
    @Command(
            name = "add",
            description = "Add partitions, and wait until they take trucks. Their regions then fill in the background.")
    static final class Add extends ClientCommand {
        private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

        @Parameters(paramLabel = "N", description = "The number of partitions to add.")
        int addedCount;

        @Option(names = "--no-wait", description = "Return as soon as control has accepted the change.")
        boolean noWait;

        @Override
        void runWithClient(SkylineClient client, PrintWriter out) throws InterruptedException {
            StatusResponse status = client.getStatus();
            if (status.hasTargetPartitionCount()) {
                throw new IllegalStateException("the cluster is still growing to %d partitions, so nothing was added"
                        .formatted(status.getTargetPartitionCount()));
            }
            Quantity.requireInRange("N", addedCount, 1, NodeConfig.MAX_PARTITION_COUNT - status.getPartitionsCount());
            int partitionCount = status.getPartitionsCount() + addedCount;
            client.addPartitions(partitionCount);
            out.printf(
                    "The cluster is growing from %d to %d partitions.%n", status.getPartitionsCount(), partitionCount);
            if (noWait) {
                return;
            }
            Set<String> printedProblems = new HashSet<>();
            while (status.hasTargetPartitionCount() || status.getPartitionsCount() < partitionCount) {
                Thread.sleep(POLL_INTERVAL);
                status = client.getStatus();
                status.getProblemsList().stream().filter(printedProblems::add).forEach(out::println);
            }
            out.printf(
                    "The cluster has %d partitions. Trucks move to the new ones in the background.%n", partitionCount);
        }
    }
}
