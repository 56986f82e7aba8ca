package com.dellwyn.skyline.client;

import com.dellwyn.skyline.api.SkylineRequest;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds a gateway to replace one that sends a stream only stale frames, or none. It asks with a one-shot query, because a
 * reconnect during an outage of the whole cluster would gain nothing and add the load of every first answer. For the same
 * reason it does not leave a gateway that is only slow.
 */
final class StalenessMonitor {
    private static final int MAX_INTERVAL_DOUBLING_COUNT = 3;

    private final GatewayPool gateways;
    private final long timeoutNanos;
    private final Supplier<Optional<SkylineRequest>> probes;
    private final AtomicReference<@Nullable Gateway> freshGateway = new AtomicReference<>();

    /** {@code probes} returns a query to ask, or empty if the stream has none. */
    StalenessMonitor(GatewayPool gateways, long timeoutNanos, Supplier<Optional<SkylineRequest>> probes) {
        this.gateways = gateways;
        this.timeoutNanos = timeoutNanos;
        this.probes = probes;
    }

    /** Returns the gateway for which the last connection was ended, once. */
    Optional<Gateway> takeFreshGateway() {
        return Optional.ofNullable(freshGateway.getAndSet(null));
    }

    /**
     * Ends {@code current} once it is stale and another gateway is not. Searches grow rarer while none succeeds. Blocks
     * until then, or until it is interrupted.
     */
    void monitorConnection(WatchConnection current, Gateway gateway) {
        try {
            for (int searchCount = 0; ; ) {
                TimeUnit.NANOSECONDS.sleep(
                        searchCount == 0
                                ? Math.max(timeoutNanos / 16, timeoutNanos - current.getStaleNanos())
                                : timeoutNanos << Math.min(searchCount - 1, MAX_INTERVAL_DOUBLING_COUNT));
                if (current.getStaleNanos() < timeoutNanos) {
                    searchCount = 0;
                    continue;
                }
                searchCount++;
                Optional<Gateway> found = probes.get()
                        .filter(unused -> !isOnlySlow(current, gateway))
                        .flatMap(probe -> findFreshGateway(gateway, probe));
                if (found.isPresent()) {
                    // When a whole cluster recovers, the probe's answer arrives before this stream's next frame.
                    TimeUnit.NANOSECONDS.sleep(timeoutNanos / 2);
                }
                if (found.isPresent() && current.getStaleNanos() >= timeoutNanos) {
                    freshGateway.set(found.get());
                    current.endCall(Status.UNAVAILABLE.withDescription(
                            gateway.url + " sends stale frames, and " + found.get().url + " is fresh"));
                    return;
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns whether the stream's cuts advance, and the gateway does not report an unreachable partition. */
    private boolean isOnlySlow(WatchConnection current, Gateway gateway) {
        try {
            return current.getStallNanos() < timeoutNanos
                    && gateways.callGateway(
                            gateway,
                            timeoutNanos,
                            stub -> HealthCheck.isServing(stub.getChannel(), stub.getCallOptions()));
        } catch (StatusRuntimeException e) {
            return e.getStatus().getCode() == Status.Code.DEADLINE_EXCEEDED;
        } catch (IllegalStateException e) {
            // The client was closed.
            return false;
        }
    }

    private Optional<Gateway> findFreshGateway(Gateway current, SkylineRequest probe) {
        for (Gateway gateway : gateways.listAlternatives(current)) {
            try {
                if (!gateways.callGateway(gateway, timeoutNanos, stub -> stub.querySkyline(probe))
                        .getStale()) {
                    return Optional.of(gateway);
                }
            } catch (StatusRuntimeException e) {
                gateways.resetConnectBackoff(gateway);
            } catch (IllegalStateException e) {
                // The client was closed.
                break;
            }
        }
        return Optional.empty();
    }
}
