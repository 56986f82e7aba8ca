package com.dellwyn.skyline.server.transport;

import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import java.util.concurrent.TimeUnit;

/** A channel whose reconnection is driven at a fixed interval instead of gRPC's exponential back-off. */
final class PeerConnection {
    /** gRPC has no client handshake timeout, so a connection that was accepted and then lost would never recover. */
    private static final long HANDSHAKE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

    private final ManagedChannel channel;
    private long attemptStartNs = System.nanoTime();

    PeerConnection(ManagedChannel channel) {
        this.channel = channel;
    }

    ManagedChannel getChannel() {
        return channel;
    }

    /** Must be called from one thread. */
    void reconnectIfBroken() {
        ConnectivityState state = channel.getState(false);
        long nowNs = System.nanoTime();
        if (state != ConnectivityState.CONNECTING && state != ConnectivityState.TRANSIENT_FAILURE) {
            attemptStartNs = nowNs;
        } else if (nowNs - attemptStartNs > HANDSHAKE_TIMEOUT_NS) {
            attemptStartNs = nowNs;
            channel.enterIdle();
        } else if (state == ConnectivityState.TRANSIENT_FAILURE) {
            channel.resetConnectBackoff();
        }
    }
}
