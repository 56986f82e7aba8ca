package com.dellwyn.skyline.server.peer;

import io.grpc.Channel;

/**
 * gRPC channels to the peer ports of the cluster's nodes, the local node included. Callbacks of clients and services
 * run on network threads and must not block. A broken channel reconnects within about 200 ms of its peer's return.
 */
public interface PeerChannels {
    /** The largest message between nodes. */
    int MAX_MESSAGE_BYTES = 512 << 20;

    /** Each lane has its own connection and threads, so bulk transfers cannot delay heartbeats. */
    enum Lane {
        CONSENSUS,
        UPDATES,
        REQUESTS,
        BULK
    }

    /** Returns the current channel. Calls on it fail with UNAVAILABLE while the node is unknown or unreachable. */
    Channel getChannel(int nodeId, Lane lane);
}
