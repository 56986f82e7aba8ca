package com.dellwyn.skyline.server.transport;

import java.time.Duration;
import java.util.Collection;

/**
 * What one node knows about its peers, for all of its roles but Raft, whose timeouts must include its own event loop. It
 * distinguishes a dead or unreachable peer from a slow one. Only the former may lose its zones or clients, because a
 * failover adds work to a cluster that is short of CPU time. Thread-safe, and never blocks.
 */
public interface PeerHealth {
    /**
     * Returns whether {@code nodeId} refuses connections, or has been silent for about a second and answers no ping. A
     * call starts or renews the monitoring of that node for 3 s, so callers poll for as long as they depend on it. The
     * first call returns false.
     */
    boolean isUnreachable(int nodeId);

    /**
     * The same after half of the timeout, for a caller that has other evidence. For the next 3 s only the response to a ping
     * counts, which also finds a loss in the direction of the peer.
     */
    default boolean isUnresponsive(int nodeId) {
        return isUnreachable(nodeId);
    }

    /**
     * Returns whether this node or a monitored peer has returned from an outage of seconds within the last few seconds. It sends
     * no ping.
     */
    default boolean hasOutageJustEnded() {
        return false;
    }

    /** Records a request from {@code nodeId}, which saves a ping. Responses are recorded by the channels. */
    default void recordMessage(int nodeId) {}

    /** Records a call that {@code nodeId} answers without waiting for anything. */
    default void recordRoundTrip(int nodeId, long startNanos, long endNanos) {}

    /** A node that has failed or fallen silent extends no timeout. */
    default void recordFailedCall(int nodeId) {}

    /** Returns by how much the longest round trip to {@code nodeIds} exceeds that for which timeouts are chosen, or 0. */
    default long getExcessRoundTripNanos(Collection<Integer> nodeIds) {
        return 0;
    }

    /** Returns the timeout for a request that involves {@code nodeIds}, and has {@code baseTimeout} on fast links. */
    default Duration scaleTimeout(Duration baseTimeout, Collection<Integer> nodeIds) {
        return baseTimeout;
    }
}
