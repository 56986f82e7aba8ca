package com.dellwyn.skyline.cli;

import com.dellwyn.skyline.server.control.lifecycle.ClusterInitializer;
import com.dellwyn.skyline.server.launch.OperatorSession;
import com.dellwyn.skyline.server.node.NodeConfig;
import java.io.PrintWriter;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "init",
        description = "Create a cluster, once, from running empty nodes.",
        footer = "%nEvery seed must run. The command can be repeated, and changes nothing if the cluster exists.")
final class InitCommand implements Runnable {
    @Spec
    CommandSpec spec = CommandSpec.create();

    @Mixin
    PeerOptions peers = new PeerOptions();

    @Option(
            names = "--confirm-single-node",
            description =
                    "Create nothing, and confirm instead that this node's cluster, which a release before 0.7.0 ran with one node, has never grown.")
    boolean confirmsSingleNode;

    @Override
    public void run() {
        NodeConfig config = NodeConfig.load(peers.configFile);
        PrintWriter out = spec.commandLine().getOut();
        AttemptRunner runner =
                new AttemptRunner(peers.timeout, spec.commandLine().getErr());
        try (OperatorSession session = new OperatorSession(config)) {
            if (confirmsSingleNode) {
                ClusterInitializer initializer = session.createInitializer(List.of(config.getNodeId()));
                runner.repeatAttempt(() -> initializer.advanceConfirmation(config.getNodeId()));
                out.printf("Node %d serves as a cluster of one node.%n", config.getNodeId());
            } else {
                ClusterInitializer initializer = session.createInitializer(List.of());
                runner.repeatAttempt(initializer::advanceInitialization);
                int nodeCount = initializer.getMemberCount();
                out.printf(
                        initializer.hasFoundExistingCluster()
                                ? "Nothing was changed: cluster id %s already exists with %s.%n"
                                : "Created cluster id %s with %s.%n",
                        initializer.getClusterId(),
                        nodeCount == 1 ? "one node. It cannot grow" : nodeCount + " nodes");
            }
        }
    }
}
