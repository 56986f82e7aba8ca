package com.dellwyn.skyline.bench.simulation.cluster;

import com.dellwyn.skyline.server.node.NodeConfig;
import com.dellwyn.skyline.server.proto.ControlPolicy;
import com.dellwyn.skyline.server.proto.NodeSettings;
import com.dellwyn.skyline.server.transport.HostPort;
import com.google.common.net.InetAddresses;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;

/** The configuration and the hardware that the nodes of one simulated cluster share. */
record ClusterSettings(
        int nodeCount,
        int partitionCount,
        int replacementDelaySeconds,
        int snapshotIntervalEntries,
        int coreCount,
        double cpuCostFactor,
        Duration maxLatency) {
    /** The lowest value that a configuration accepts, so that a small fleet has several zones. */
    static final int ZONE_TRUCK_LIMIT = 100;

    private static final int SEED_NODE_COUNT = 3;
    private static final int UNKNOWN_MACHINE_ID = -1;

    /** Returns settings with two partitions and frequent snapshots. */
    static ClusterSettings createSmall(int nodeCount) {
        return new ClusterSettings(nodeCount, 2, 600, 32, 2, 0, Duration.ofMillis(1));
    }

    NodeConfig createConfig(int nodeId, Path dataDirectory, Consumer<NodeSettings.Builder> editor) {
        NodeSettings.Builder settings = NodeSettings.newBuilder()
                .setNodeId(nodeId)
                .setDataDir(dataDirectory.toString())
                .setPeerAddress(formatPeerAddress(nodeId))
                .setInitialNodeCount(nodeCount)
                .setPartitionCount(partitionCount)
                .setPolicy(ControlPolicy.newBuilder()
                        .setZoneTruckLimit(ZONE_TRUCK_LIMIT)
                        .setReplacementDelaySeconds(replacementDelaySeconds));
        for (int seedId = 1; seedId <= SEED_NODE_COUNT; seedId++) {
            settings.putSeeds(seedId, formatPeerAddress(seedId));
        }
        editor.accept(settings);
        return new NodeConfig(settings.build(), dataDirectory);
    }

    /** The simulated network routes by node id, and opens no socket. */
    static String formatPeerAddress(int nodeId) {
        return "127.0.%d.%d:7401".formatted(nodeId / 256, nodeId % 256);
    }

    /** Returns the last two bytes of the host of {@code peerAddress}, or an id that no machine has. */
    static int findMachineId(Optional<String> peerAddress) {
        return peerAddress
                .map(address -> InetAddresses.coerceToInteger(
                                InetAddresses.forString(HostPort.parse(address).host()))
                        & 0xffff)
                .orElse(UNKNOWN_MACHINE_ID);
    }
}
