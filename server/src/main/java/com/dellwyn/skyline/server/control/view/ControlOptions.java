package com.dellwyn.skyline.server.control.view;

import com.dellwyn.skyline.server.proto.ControlPolicy;
import com.dellwyn.skyline.server.proto.Member;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The part of a node's configuration that concerns control.
 *
 * @param seedIds sorted
 * @param initialNodeCount how many nodes must report before a new cluster places its partitions
 * @param configuredAddresses by node, the peer address that this node dials instead of the one in its view
 */
public record ControlOptions(
        Member member,
        List<Integer> seedIds,
        int initialNodeCount,
        ControlPolicy policy,

        Map<Integer, String> configuredAddresses) {
    /** The time that a new replica has for catching up. The copy of a large partition takes far less. */
    public static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(2);

    /** The file in {@code data_dir} that lists the groups which an unfinished recovery has paused. */
    public static final String RECOVERY_SIGNAL_FILE_NAME = "recovery.signal";

    private static final int MAX_FOUNDER_COUNT = 3;

    public int getNodeId() {
        return member.getNodeId();
    }

    /** Returns whether {@code init} creates a cluster of one node from this configuration. */
    public boolean isSingleNode() {
        return seedIds.equals(List.of(getNodeId())) && initialNodeCount == 1;
    }

    /**
     * The configuration wins over the view, so that a cluster whose seeds have new addresses can restart. It does not if this
     * process has seen the node leave the configured address.
     */
    public Optional<String> findPeerAddress(int nodeId, ViewStore views) {
        return Optional.ofNullable(configuredAddresses.get(nodeId))
                .filter(address -> !views.hasLeftAddress(nodeId, address))
                .or(() -> views.findPeerAddress(nodeId));
    }

    /** Returns the members with which a new cluster creates its control group. */
    public List<Integer> getFounderIds() {
        return seedIds.subList(0, Math.min(seedIds.size(), MAX_FOUNDER_COUNT));
    }
}
