package com.dellwyn.skyline.server.transport;

import com.dellwyn.skyline.server.proto.NodeIdentity;
import com.dellwyn.skyline.server.runtime.VersionRange;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * What a node states about itself in every peer call.
 *
 * @param activeVersion returns the cluster version in which the node runs, or 0 while it has no view
 * @param clusterId returns the id of the node's cluster, which changes at most once: from empty, when the node joins
 */
public record PeerIdentity(
        String clusterName,
        int nodeId,
        String buildVersion,
        VersionRange versions,
        IntSupplier activeVersion,
        Supplier<String> clusterId) {
    /** Returns the identity of a node whose peers all run this build, and never join a cluster. */
    public static PeerIdentity createUnbound(String clusterName, int nodeId) {
        return new PeerIdentity(clusterName, nodeId, "", VersionRange.BUILD, () -> 0, () -> "");
    }

    NodeIdentity toMessage() {
        return NodeIdentity.newBuilder()
                .setNodeId(nodeId)
                .setClusterId(clusterId.get())
                .setBuildVersion(buildVersion)
                .setProtocol(versions.toString())
                .setMinVersion(versions.min())
                .setMaxVersion(versions.max())
                .setActiveVersion(activeVersion.getAsInt())
                .build();
    }
}
