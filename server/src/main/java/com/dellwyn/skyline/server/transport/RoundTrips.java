package com.dellwyn.skyline.server.transport;

import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The round trip to each node, by which timeouts grow on slow links. It is the lower of two consecutive samples, so a
 * pause of either node does not count. Thread-safe. See journal/bugs/updates-on-slow-links.md.
 */
final class RoundTrips {
    /** The timeouts of requests are chosen for round trips up to this one, and grow in proportion above it. */
    private static final Duration BASE_ROUND_TRIP = Duration.ofMillis(500);

    private record Estimate(long roundTripNanos, long sampleNanos, long sampleEndNanos) {}

    private final Map<Integer, Estimate> estimatesByNode = new ConcurrentHashMap<>();

    void recordResponse(int nodeId, long startNanos, long endNanos) {
        long sampleNanos = endNanos - startNanos;
        estimatesByNode.merge(nodeId, new Estimate(0, sampleNanos, endNanos), (last, _) -> {
            // One pause delays all calls that overlap, so these can only lower the estimate.
            boolean overlaps = startNanos - last.sampleEndNanos() < 0;
            return overlaps
                    ? new Estimate(
                            Math.min(last.roundTripNanos(), sampleNanos),
                            Math.min(last.sampleNanos(), sampleNanos),
                            last.sampleEndNanos())
                    : new Estimate(Math.min(last.sampleNanos(), sampleNanos), sampleNanos, endNanos);
        });
    }

    void recordFailure(int nodeId) {
        estimatesByNode.remove(nodeId);
    }

    /** Returns by how much the longest round trip to {@code nodeIds} exceeds {@link #BASE_ROUND_TRIP}, or 0. */
    long getExcessNanos(Collection<Integer> nodeIds) {
        long excessNanos = 0;
        for (int nodeId : nodeIds) {
            Estimate estimate = estimatesByNode.get(nodeId);
            if (estimate != null) {
                excessNanos = Math.max(excessNanos, estimate.roundTripNanos() - BASE_ROUND_TRIP.toNanos());
            }
        }
        return excessNanos;
    }

    Duration scaleTimeout(Duration baseTimeout, Collection<Integer> nodeIds) {
        double excessRatio = (double) getExcessNanos(nodeIds) / BASE_ROUND_TRIP.toNanos();
        return baseTimeout.plusNanos((long) (baseTimeout.toNanos() * excessRatio));
    }
}
