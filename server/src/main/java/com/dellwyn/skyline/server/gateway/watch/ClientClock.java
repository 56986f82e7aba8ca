package com.dellwyn.skyline.server.gateway.watch;

import com.dellwyn.skyline.server.model.Statuses;
import java.util.OptionalLong;

/**
 * A lower bound on a client's monotonic clock. A sample was read before it arrived, so the client's clock is at least
 * the sample plus the time since its arrival. The bound is loose by the delay of the fastest sample.
 */
final class ClientClock {
    /** Allows for a client's clock that runs 200 ppm slower than this one. */
    private static final double MIN_CLIENT_MS_PER_NS = 0.9998e-6;

    /** JSON clients represent larger integers inexactly. */
    private static final long MAX_TIME_MS = 1L << 52;

    private boolean hasSample;
    private long sampleMs;
    private long arrivalNs;

    /** Throws INVALID_ARGUMENT if {@code clientTimeMs} is out of range. */
    void addSample(long clientTimeMs, long nowNs) {
        if (clientTimeMs < 0 || clientTimeMs > MAX_TIME_MS) {
            throw Statuses.createInvalidArgument(
                    "client_time_ms is %d, but must be in [0, %d]".formatted(clientTimeMs, MAX_TIME_MS));
        }
        if (clientTimeMs > estimateTimeMs(nowNs).orElse(-1)) {
            hasSample = true;
            sampleMs = clientTimeMs;
            arrivalNs = nowNs;
        }
    }

    /** Returns empty before the first sample. */
    OptionalLong estimateTimeMs(long nowNs) {
        return hasSample
                ? OptionalLong.of(sampleMs + (long) ((nowNs - arrivalNs) * MIN_CLIENT_MS_PER_NS))
                : OptionalLong.empty();
    }
}
