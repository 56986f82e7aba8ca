package com.dellwyn.skyline.server.transport;

import com.dellwyn.skyline.server.proto.NodeIdentity;
import java.util.function.Supplier;

/**
 * What a node states about itself in every peer call.
 *
 * @param protocol names the peer messages and every replicated format. Only nodes with equal values call each other,
 *     so no replica receives an entry or a snapshot that it cannot apply.
 * @param clusterId returns the id of the node's cluster, which changes at most once: from empty, when the node joins
 */
public record PeerIdentity(
        String clusterName, int nodeId, String buildVersion, String protocol, Supplier<String> clusterId) {
    /** Returns the identity of a node whose peers all run this build, and never join a cluster. */
    public static PeerIdentity createUnbound(String clusterName, int nodeId) {
        return new PeerIdentity(clusterName, nodeId, "", "", () -> "");
    }

    NodeIdentity toMessage() {
        return NodeIdentity.newBuilder()
                .setNodeId(nodeId)
                .setClusterId(clusterId.get())
                .setBuildVersion(buildVersion)
                .setProtocol(protocol)
                .build();
    }
}
