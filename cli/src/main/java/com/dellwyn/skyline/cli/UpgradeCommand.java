package com.dellwyn.skyline.cli;

import com.dellwyn.skyline.api.FinalizeUpgradeResponse;
import com.dellwyn.skyline.api.NodeStatus;
import com.dellwyn.skyline.api.StatusResponse;
import com.dellwyn.skyline.client.SkylineClient;
import java.io.PrintWriter;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;

@Command(
        name = "upgrade",
        description = "Follow or finalize a rolling upgrade.",
        subcommands = {UpgradeCommand.ShowStatus.class, UpgradeCommand.Finalize.class})
final class UpgradeCommand {
    private UpgradeCommand() {}

    @Command(name = "status", description = "Print the nodes' releases, the active cluster version and the next step.")
    static final class ShowStatus extends ClientCommand {
        @Override
        void runWithClient(SkylineClient client, PrintWriter out) {
            StatusResponse status = client.getStatus();
            status.getNodesList().stream()
                    .collect(Collectors.groupingBy(
                            node -> "Release %s, up to cluster version %d"
                                    .formatted(node.getRelease(), node.getMaxVersion()),
                            TreeMap::new,
                            Collectors.mapping(NodeStatus::getId, Collectors.toList())))
                    .forEach((release, nodeIds) -> out.println(release + ": nodes " + nodeIds));
            out.println("The active cluster version is " + status.getActiveVersion() + ". " + describeNextStep(status));
        }
    }

    @Command(
            name = "finalize",
            description = "Activate the cluster version of the release that all nodes run.",
            footer = "%nAn earlier release can neither join the cluster nor open its data afterwards.")
    static final class Finalize extends ClientCommand {
        @Override
        void runWithClient(SkylineClient client, PrintWriter out) {
            FinalizeUpgradeResponse response = client.finalizeUpgrade();
            out.printf(
                    "The active cluster version is %s %d.%n",
                    response.getActiveVersion() > response.getPreviousVersion() ? "now" : "already",
                    response.getActiveVersion());
        }
    }

    static String describeNextStep(StatusResponse status) {
        int targetVersion = status.getNodesList().stream()
                .mapToInt(NodeStatus::getMaxVersion)
                .max()
                .orElse(0);
        List<Integer> earlierIds = status.getNodesList().stream()
                .filter(node -> node.getMaxVersion() < targetVersion)
                .map(NodeStatus::getId)
                .toList();
        if (targetVersion <= status.getActiveVersion()) {
            return "There is nothing to finalize.";
        }
        return earlierIds.isEmpty()
                ? "Run 'skyline upgrade finalize' to activate version %d. Until then, nodes can return to the earlier release."
                        .formatted(targetVersion)
                : "Restart nodes %s with the new release, one at a time.".formatted(earlierIds);
    }
}
