package com.dellwyn.skyline.client;

import io.grpc.ManagedChannel;

/**
 * The connection that all requests to one gateway share. It can be dead while the gateway responds on others, as after a
 * firewall has dropped its state. Thread-safe.
 */
final class SharedChannel {
    final ManagedChannel channel;

    /** The time of the last response or reconnect. */
    private volatile long lastActivityNanos = System.nanoTime();

    SharedChannel(ManagedChannel channel) {
        this.channel = channel;
    }

    void recordResponse() {
        lastActivityNanos = System.nanoTime();
    }

    /** Makes later calls open a new connection, unless there was activity after {@code startNanos}. Open calls continue. */
    void reconnectIfSilentSince(long startNanos) {
        if (lastActivityNanos - startNanos <= 0) {
            lastActivityNanos = System.nanoTime();
            channel.enterIdle();
        }
    }
}
