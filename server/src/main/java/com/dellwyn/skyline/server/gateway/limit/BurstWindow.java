package com.dellwyn.skyline.server.gateway.limit;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the updates of bursts that a gateway has admitted and its answers do not yet include. Like a
 * congestion window, it paces a burst at the rate at which the zones apply it, before a lag has built up. It grows while the
 * delay of answers is near its recent minimum, and shrinks otherwise. Waiting writers get equal shares. Not thread-safe. See journal/burst-window.md.
 */
final class BurstWindow {
    static final Duration POLL_INTERVAL = Duration.ofMillis(25);

    /** A request waits this long while answers are timely, and {@link WriterThrottle#MAX_DELAY_NS} otherwise. */
    private static final long MAX_TIMELY_DELAY_NS = TimeUnit.SECONDS.toNanos(3);

    // Delays above the minimum. They include up to one probe interval, by which the lag is overstated.
    private static final long MAX_GROWTH_QUEUEING_NS = TimeUnit.MILLISECONDS.toNanos(350);
    private static final long MIN_SHRINK_QUEUEING_NS = TimeUnit.MILLISECONDS.toNanos(550);

    /** The minimum delay rises by this share of the elapsed time, so that it follows a cluster that has become slower. */
    private static final double MIN_DELAY_DRIFT = 0.002;

    private static final long PACING_MARGIN_NS = TimeUnit.MILLISECONDS.toNanos(150);

    /** The change of the capacity per round trip. */
    private static final double RESIZE_FACTOR = 1.5;

    private static final int MAX_GROWTH_FACTOR = 16;

    private record Request(int updateCount, long arrivalNs, CompletableFuture<Boolean> isAdmitted) {}

    private record Acknowledgement(int updateCount, long timeNs) {}

    private final double baseCapacity;
    private final FairQueue<Request> waitingRequests = new FairQueue<>(Request::updateCount);
    private final Queue<Acknowledgement> acknowledgements = new ArrayDeque<>();
    private double minCapacity;
    private double capacity;
    private long outstandingCount;
    private boolean isLagKnown;

    private long lastPollNs;
    private long lastLagNs;
    private long nextAdmissionNs;
    private long minDelayNs = TimeUnit.SECONDS.toNanos(1);

    /** {@code baseCapacity} is in updates. */
    BurstWindow(double baseCapacity, long nowNs) {
        this.baseCapacity = baseCapacity;
        minCapacity = baseCapacity;
        capacity = minCapacity;
        lastPollNs = nowNs;
        nextAdmissionNs = nowNs;
    }

    /** Completes with true when the request may start, and then {@link #endRequest} must follow. False is a refusal. */
    CompletableFuture<Boolean> addRequest(Object client, int updateCount, long nowNs) {
        Request request = new Request(updateCount, nowNs, new CompletableFuture<>());
        waitingRequests.addElement(client, request);
        admitRequests(nowNs);
        return request.isAdmitted();
    }

    /** Counts a request that starts without waiting. {@link #endRequest} must follow. */
    void addUnpacedRequest(int updateCount) {
        outstandingCount += updateCount;
    }

    void endRequest(int updateCount, long nowNs) {
        acknowledgements.add(new Acknowledgement(updateCount, nowNs));
    }

    /** Sets the minimum to {@code share} of the base capacity. A lower minimum shrinks the window in proportion. */
    void setCapacityShare(double share) {
        double newMinCapacity = share * baseCapacity;
        capacity = Math.max(newMinCapacity, capacity * Math.min(1, newMinCapacity / minCapacity));
        minCapacity = newMinCapacity;
    }

    boolean isIdle() {
        return outstandingCount == 0 && waitingRequests.isEmpty();
    }

    /**
     * Must be called before a request is added to an idle window, and then once per {@link #POLL_INTERVAL}. An empty {@code
     * lagNs} admits everything.
     */
    void onPoll(OptionalLong lagNs, long nowNs) {
        isLagKnown = lagNs.isPresent();
        if (isIdle()) {
            capacity = minCapacity;
        }
        minDelayNs =
                Math.min(lagNs.orElse(Long.MAX_VALUE), minDelayNs + (long) (MIN_DELAY_DRIFT * (nowNs - lastPollNs)));
        lastPollNs = nowNs;
        lastLagNs = lagNs.orElse(0);
        long delayNs = 0;
        long previousCount = outstandingCount;
        while (!acknowledgements.isEmpty() && nowNs - acknowledgements.element().timeNs() >= lastLagNs) {
            delayNs = Math.max(delayNs, nowNs - acknowledgements.element().timeNs());
            outstandingCount -= acknowledgements.remove().updateCount();
        }
        if (isLagKnown && delayNs > 0) {
            resizeWindow(delayNs, Math.pow(RESIZE_FACTOR, Math.min(1, (previousCount - outstandingCount) / capacity)));
        }
        admitRequests(nowNs);
        boolean isTimely = lastLagNs - minDelayNs < MIN_SHRINK_QUEUEING_NS;
        long timeoutNs = isTimely ? MAX_TIMELY_DELAY_NS : WriterThrottle.MAX_DELAY_NS;
        waitingRequests.removeExpired(
                request -> nowNs - request.arrivalNs() >= timeoutNs,
                request -> request.isAdmitted().complete(false));
    }

    /** {@code delayNs} is the time from an acknowledgement until the answers were known to include it. */
    private void resizeWindow(long delayNs, double factor) {
        if (delayNs - minDelayNs >= MIN_SHRINK_QUEUEING_NS) {
            capacity = Math.max(minCapacity, capacity / factor);
        } else if (delayNs - minDelayNs <= MAX_GROWTH_QUEUEING_NS && !waitingRequests.isEmpty()) {
            capacity = Math.min(MAX_GROWTH_FACTOR * baseCapacity, capacity * factor);
        }
    }

    /** Spreads a window over its round trip. If it were admitted at once, the zones would idle until the next probe. */
    private void delayNextAdmission(int updateCount, long nowNs) {
        double roundTripCount = Math.min(baseCapacity / minCapacity, updateCount / capacity);
        long roundTripNs = Math.max(minDelayNs, lastLagNs - MIN_SHRINK_QUEUEING_NS) + PACING_MARGIN_NS;
        nextAdmissionNs = nowNs
                + Math.clamp(nextAdmissionNs - nowNs, -2 * POLL_INTERVAL.toNanos(), 0)
                + (long) (roundTripCount * roundTripNs);
    }

    private void admitRequests(long nowNs) {
        while (!waitingRequests.isEmpty()
                && (!isLagKnown || (outstandingCount < capacity && nowNs - nextAdmissionNs >= 0))) {
            Request request = waitingRequests.removeNext();
            outstandingCount += request.updateCount();
            delayNextAdmission(isLagKnown ? request.updateCount() : 0, nowNs);
            request.isAdmitted().complete(true);
        }
    }
}
