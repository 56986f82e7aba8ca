package com.dellwyn.skyline.client;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Returns a stream to the gateway that it chose first, once that is ready again. Otherwise a recovered gateway stays without
 * streams, and the next failure moves twice as many. See journal/faults-at-the-full-load.md.
 */
final class HomeGateway {
    /** Ends a connection that has not failed. */
    static final Status RETURN_STATUS =
            Status.UNAVAILABLE.withDescription("the stream returns to its first gateway, which is ready again");

    /** The delays are spread up to this multiple of the minimum, so that the gateway gets its streams back gradually. */
    private static final int DELAY_SPREAD_FACTOR = 3;

    /** A gateway can report that it is ready, and yet be too slow to keep its streams. */
    private static final int MAX_DOUBLING_COUNT = 5;

    final Gateway gateway;

    private final GatewayPool gateways;
    private final long minDelayNanos;
    private final long timeoutNanos;

    // Confined to the stream's thread.
    private int returnCount;
    private long returnNanos;

    HomeGateway(GatewayPool gateways, long minDelayNanos, long timeoutNanos) {
        gateway = gateways.selectForStream();
        this.gateways = gateways;
        this.minDelayNanos = minDelayNanos;
        this.timeoutNanos = timeoutNanos;
    }

    void recordReturn() {
        returnCount++;
        returnNanos = System.nanoTime();
    }

    /** Returns a task that ends {@code current}, which is on another gateway, with {@link #RETURN_STATUS}, unless it is interrupted. */
    Runnable createMonitor(WatchConnection current) {
        if (System.nanoTime() - returnNanos > minDelayNanos << MAX_DOUBLING_COUNT) {
            returnCount = 0;
        }
        long delayNanos = minDelayNanos << Math.min(returnCount, MAX_DOUBLING_COUNT);
        return () -> {
            try {
                do {
                    TimeUnit.NANOSECONDS.sleep(
                            ThreadLocalRandom.current().nextLong(delayNanos, DELAY_SPREAD_FACTOR * delayNanos));
                } while (!current.hasReceivedFrame() || current.getStaleNanos() > 0 || !isReady());
                current.endCall(RETURN_STATUS);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        };
    }

    private boolean isReady() {
        try {
            return gateway.isUsable()
                    && gateways.callGateway(
                            gateway,
                            timeoutNanos,
                            stub -> HealthCheck.isServing(stub.getChannel(), stub.getCallOptions()));
        } catch (StatusRuntimeException e) {
            gateways.resetConnectBackoff(gateway);
            return false;
        } catch (IllegalStateException e) {
            // The client was closed.
            return false;
        }
    }
}
