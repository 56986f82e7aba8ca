package com.dellwyn.skyline.cli;

import com.dellwyn.skyline.server.control.lifecycle.ClusterRecoverer;
import com.dellwyn.skyline.server.control.view.IdRanges;
import com.dellwyn.skyline.server.launch.OperatorSession;
import com.dellwyn.skyline.server.node.NodeConfig;
import java.io.PrintWriter;
import java.util.SortedSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "recover",
        description = "Rebuild the groups that have lost a majority from the named nodes, once.",
        footer =
                "%nAcknowledged updates are lost if their only copies are on other nodes, on emptied disks or in corrupt files. The other nodes can then return only with an empty data_dir. An interrupted run must be repeated.")
final class RecoverCommand implements Runnable {
    @Spec
    CommandSpec spec = CommandSpec.create();

    @Option(
            names = "--nodes",
            required = true,
            paramLabel = "IDS",
            description = "Every surviving node that has replicas, such as 1,2,5-9. They must be running.")
    String nodeIds = "";

    @Mixin
    PeerOptions peers = new PeerOptions();

    @Option(names = "--dry-run", description = "Print what would be rebuilt and lost, and change nothing.")
    boolean isDryRun;

    @Override
    public void run() {
        SortedSet<Integer> namedIds;
        try {
            namedIds = IdRanges.parseIds(nodeIds, NodeConfig.MAX_NODE_COUNT);
        } catch (IllegalArgumentException e) {
            throw new ParameterException(spec.commandLine(), "--nodes: " + e.getMessage(), e);
        }
        PrintWriter out = spec.commandLine().getOut();
        try (OperatorSession session = new OperatorSession(NodeConfig.load(peers.configFile))) {
            ClusterRecoverer recoverer = session.createRecoverer(namedIds, out::println);
            new AttemptRunner(peers.timeout, spec.commandLine().getErr())
                    .repeatAttempt(() -> recoverer.advanceRecovery(isDryRun));
        }
        if (isDryRun) {
            out.println("This was a dry run.");
        }
    }
}
