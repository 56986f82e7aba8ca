package com.dellwyn.skyline.server.transport;

/**
 * Distinguishes a dead or unreachable peer from a slow one. Only the former may lose its zones or clients, because a
 * failover adds work to a cluster that is short of CPU time. Thread-safe, and never blocks.
 */
public interface Liveness {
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

    /** Records a request from {@code nodeId}, which saves a ping. Responses are recorded by the channels. */
    default void recordMessage(int nodeId) {}
}
