package com.dellwyn.skyline.server.replication.raft;

import io.microraft.RaftEndpoint;
import java.util.Collection;
import java.util.List;

/** A member of a group, which is identified by its node. */
record NodeEndpoint(int nodeId) implements RaftEndpoint {
    /**
     * A voter that receives no message and never votes. MicroRaft commits with only half of 4, 6 or more voters, and
     * such a half need not intersect an election quorum of the next membership. With this voter added, each of its
     * quorums is a majority of the real voters.
     */
    static final NodeEndpoint PADDING_VOTER = new NodeEndpoint(-2);

    static int getNodeId(RaftEndpoint endpoint) {
        return ((NodeEndpoint) endpoint).nodeId();
    }

    /** Omits {@link #PADDING_VOTER}. */
    static List<Integer> toNodeIds(Collection<RaftEndpoint> endpoints) {
        return endpoints.stream()
                .filter(endpoint -> !endpoint.equals(PADDING_VOTER))
                .map(NodeEndpoint::getNodeId)
                .toList();
    }

    static List<RaftEndpoint> fromNodeIds(List<Integer> nodeIds) {
        return nodeIds.stream().<RaftEndpoint>map(NodeEndpoint::new).toList();
    }

    @Override
    public Object getId() {
        return nodeId;
    }
}
