package com.dellwyn.skyline.server.transport;

import io.grpc.Channel;

/**
 * gRPC channels to the peer ports of the cluster's nodes, the local node included. Callbacks of clients and services
 * run on network threads and must not block. A broken channel reconnects within about 200 ms of its peer's return,
 * or 1.2 s if the network dropped its connection attempts.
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

    /**
     * Returns the current channel. Calls on it fail with UNAVAILABLE while the node is unknown or refuses connections.
     * They wait while a paused node does not complete the handshake, so each needs a deadline or a timeout. A call whose
     * connection breaks can also end with CANCELLED, INTERNAL or UNKNOWN.
     */
    Channel getChannel(int nodeId, Lane lane);

    /** Returns the failure detector of these channels. Without {@link MonitoredChannels} it reports no failure. */
    default PeerHealth getPeerHealth() {
        return _ -> false;
    }
}
