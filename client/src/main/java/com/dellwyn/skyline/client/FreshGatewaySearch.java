package com.dellwyn.skyline.client;

import com.dellwyn.skyline.api.SkylineRequest;
import io.grpc.StatusRuntimeException;
import java.util.Optional;

/**
 * Finds a gateway to replace one that sends only stale frames. It asks with a one-shot query, because a reconnect
 * during an outage of the whole cluster would gain nothing and add the load of every first answer.
 */
final class FreshGatewaySearch {
    private FreshGatewaySearch() {}

    /** Blocks for at most {@code timeoutNanos} per gateway. */
    static Optional<Gateway> findFreshGateway(
            GatewayPool gateways, Gateway current, SkylineRequest query, long timeoutNanos) {
        for (Gateway gateway : gateways.listAlternatives(current)) {
            try {
                if (!gateways.callGateway(gateway, timeoutNanos, stub -> stub.querySkyline(query))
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
