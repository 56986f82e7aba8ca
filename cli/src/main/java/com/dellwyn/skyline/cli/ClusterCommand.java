package com.dellwyn.skyline.cli;

import com.dellwyn.skyline.cli.output.Table;
import com.dellwyn.skyline.server.launch.LocalCluster;
import com.dellwyn.skyline.server.launch.NodeProcess;
import com.dellwyn.skyline.server.node.NodeConfig;
import com.dellwyn.skyline.server.proto.NodeSettings;
import com.dellwyn.skyline.server.transport.HostPort;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "cluster",
        description = "Start or stop a cluster on this machine.",
        subcommands = {ClusterCommand.Start.class, ClusterCommand.Stop.class})
final class ClusterCommand {
    private ClusterCommand() {}

    @Command(
            name = "start",
            description = "Start one process per node on loopback, and return when they serve.",
            footer = "%nIf DIR holds a cluster, its stopped nodes are started, and the other options must match it.")
    static final class Start implements Runnable {
        @Spec
        CommandSpec spec = CommandSpec.create();

        @Option(names = "--data-dir", required = true, paramLabel = "DIR", description = "The cluster's directory.")
        Path dataDirectory = Path.of("");

        @Option(names = "--nodes", paramLabel = "COUNT", description = "Default: ${DEFAULT-VALUE}.")
        int nodeCount = 3;

        @Option(names = "--partitions", paramLabel = "COUNT", description = "Default: ${DEFAULT-VALUE}.")
        int partitionCount = 40;

        @Option(
                names = "--base-port",
                paramLabel = "PORT",
                description =
                        "The first of the nodes' consecutive public ports, which their peer ports follow. Default: free ports.")
        int basePort;

        @Override
        public void run() {
            LocalCluster cluster =
                    LocalCluster.create(new LocalCluster.Options(dataDirectory, nodeCount, partitionCount, basePort));
            NodeSettings settings =
                    NodeConfig.load(cluster.getNodes().getFirst().configFile()).getSettings();
            requireMatch("--nodes", nodeCount, cluster.getNodes().size());
            requireMatch("--partitions", partitionCount, settings.getPartitionCount());
            if (basePort != 0) {
                requireMatch(
                        "--base-port",
                        basePort,
                        HostPort.parse(settings.getPublicAddress()).port());
            }
            cluster.startStoppedNodes();
            List<NodeProcess> nodes = cluster.getNodes();
            var table = new Table(">NODE", ">PID", "URL", "LOG");
            nodes.forEach(node -> table.addRow(node.id(), node.pid(), node.url(), node.logFile()));
            PrintWriter out = spec.commandLine().getOut();
            table.formatLines().forEach(out::println);
        }

        private void requireMatch(String option, int value, int clusterValue) {
            if (value != clusterValue && spec.commandLine().getParseResult().hasMatchedOption(option)) {
                throw new IllegalArgumentException(
                        "%s is %d, but the cluster in %s has %d. Omit the option, or use another --data-dir"
                                .formatted(option, value, dataDirectory, clusterValue));
            }
        }
    }

    @Command(name = "stop", description = "Stop the nodes. Their data stays.")
    static final class Stop implements Runnable {
        @Spec
        CommandSpec spec = CommandSpec.create();

        @Option(names = "--data-dir", required = true, paramLabel = "DIR", description = "The cluster's directory.")
        Path dataDirectory = Path.of("");

        @Override
        public void run() {
            LocalCluster cluster = LocalCluster.open(dataDirectory);
            List<NodeProcess> nodes = cluster.getNodes();
            long runningCount = nodes.stream().filter(NodeProcess::isRunning).count();
            cluster.stop();
            spec.commandLine().getOut().printf("Stopped %d running of %d nodes.%n", runningCount, nodes.size());
        }
    }
}
