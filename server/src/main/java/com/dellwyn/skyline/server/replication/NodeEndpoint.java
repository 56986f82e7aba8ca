package com.dellwyn.skyline.server.replication;

import io.microraft.RaftEndpoint;
import java.util.Collection;
import java.util.List;

/** A member of a group, which is identified by its node. */
record NodeEndpoint(int nodeId) implements RaftEndpoint {
    static int getNodeId(RaftEndpoint endpoint) {
        return ((NodeEndpoint) endpoint).nodeId();
    }

    static List<Integer> toNodeIds(Collection<RaftEndpoint> endpoints) {
        return endpoints.stream().map(NodeEndpoint::getNodeId).toList();
    }

    static List<RaftEndpoint> fromNodeIds(List<Integer> nodeIds) {
        return nodeIds.stream().<RaftEndpoint>map(NodeEndpoint::new).toList();
    }

    @Override
    public Object getId() {
        return nodeId;
    }
}
