package com.dellwyn.skyline.client;

import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.api.SkylineRequest;
import io.grpc.StatusRuntimeException;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Finds a gateway to replace one that sends only stale frames. It asks with a one-shot query, because a reconnect
 * during an outage of the whole cluster would gain nothing and add the load of every first answer.
 */
final class FreshGatewaySearch {
    private FreshGatewaySearch() {}

    /** Blocks for at most {@code timeoutNanos} per gateway. */
    static Optional<GatewayPool.Gateway> findFreshGateway(
            GatewayPool gateways, GatewayPool.Gateway current, SkylineRequest query, long timeoutNanos) {
        for (GatewayPool.Gateway gateway : gateways.listAlternatives(current)) {
            try {
                if (!SkylineGrpc.newBlockingStub(gateways.getSharedChannel(gateway))
                        .withDeadlineAfter(timeoutNanos, TimeUnit.NANOSECONDS)
                        .querySkyline(query)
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
