package com.dellwyn.skyline.server.launch;

import com.dellwyn.skyline.server.control.lifecycle.ClusterInitializer;
import com.dellwyn.skyline.server.control.lifecycle.ClusterRecoverer;
import com.dellwyn.skyline.server.control.view.ControlOptions;
import com.dellwyn.skyline.server.node.NodeConfig;
import com.dellwyn.skyline.server.node.Versions;
import com.dellwyn.skyline.server.runtime.SystemRuntime;
import com.dellwyn.skyline.server.runtime.VersionRange;
import com.dellwyn.skyline.server.security.SecurityDirectory;
import com.dellwyn.skyline.server.transport.PeerIdentity;
import com.dellwyn.skyline.server.transport.PeerNetwork;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The connections of an operator's command to the peer ports of nodes, with the credentials of one configuration. */
public final class OperatorSession implements AutoCloseable {
    /** No node has this id. */
    private static final int OPERATOR_ID = -1;

    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

    private final ControlOptions options;
    private final Map<Integer, String> addressesByNode;
    private final PeerNetwork network;

    /** Dials the addresses that the node of {@code config} would dial. */
    public OperatorSession(NodeConfig config) {
        this(config, config.toControlOptions().configuredAddresses());
    }

    OperatorSession(NodeConfig config, Map<Integer, String> knownAddresses) {
        addressesByNode = new ConcurrentHashMap<>(knownAddresses);
        options = config.toControlOptions();
        network = new PeerNetwork(
                new PeerIdentity(
                        config.getSettings().getClusterName(),
                        OPERATOR_ID,
                        Versions.getBuildVersion(),
                        VersionRange.BUILD,
                        () -> 0,
                        () -> ""),
                addressesByNode::get,
                config.loadSecurityDirectory()
                        .map(SecurityDirectory::getPeerTls)
                        .orElse(null));
    }

    /** Returns an initializer that asks the seeds and {@code otherNodeIds}. */
    public ClusterInitializer createInitializer(Collection<Integer> otherNodeIds) {
        return new ClusterInitializer(
                Stream.concat(options.seedIds().stream(), otherNodeIds.stream())
                        .distinct()
                        .toList(),
                options.getFounderIds(),
                network,
                SystemRuntime.INSTANCE);
    }

    /** {@code output} receives the lines that say what the recovery does. */
    public ClusterRecoverer createRecoverer(SortedSet<Integer> nodeIds, Consumer<String> output) {
        return new ClusterRecoverer(nodeIds, addressesByNode, network, SystemRuntime.INSTANCE, output);
    }

    /**
     * Repeats {@code attempt}, which returns what it waits for, until it returns nothing or {@code timeout} has passed.
     * Returns its last result.
     */
    public static Optional<String> repeatAttempt(Supplier<Optional<String>> attempt, Duration timeout) {
        long startNs = System.nanoTime();
        Optional<String> blockingReason = attempt.get();
        while (blockingReason.isPresent() && System.nanoTime() - startNs < timeout.toNanos()) {
            Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
            blockingReason = attempt.get();
        }
        return blockingReason;
    }

    @Override
    public void close() {
        network.close();
    }
}
