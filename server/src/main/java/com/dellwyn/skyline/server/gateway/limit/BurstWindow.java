package com.dellwyn.skyline.server.gateway.limit;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the updates above their writers' baselines that a gateway has admitted and its answers do not yet include. Like a
 * congestion window, it paces a burst at the rate at which the zones apply it, before a lag has built up. It grows while the
 * delay of answers is near its recent minimum, and shrinks otherwise. Not thread-safe. See journal/burst-window.md.
 */
final class BurstWindow {
    static final Duration POLL_INTERVAL = Duration.ofMillis(25);

    /** A request waits this long while answers are timely, and {@link WriterThrottle#MAX_DELAY_NS} otherwise. */
    private static final long MAX_TIMELY_DELAY_NS = TimeUnit.SECONDS.toNanos(3);

    private static final long MAX_GROWTH_QUEUEING_NS = TimeUnit.MILLISECONDS.toNanos(150);
    private static final long MIN_SHRINK_QUEUEING_NS = TimeUnit.MILLISECONDS.toNanos(350);

    /** The horizon moves in steps of one probe interval. Smaller differences are errors of its measurement. */
    private static final long MIN_HORIZON_STEP_NS = TimeUnit.MILLISECONDS.toNanos(150);

    /** The minimum delay rises by this share of the elapsed time, so that it follows a cluster that has become slower. */
    private static final double MIN_DELAY_DRIFT = 0.01;

    private static final double RESIZE_FACTOR = 1.25;
    private static final int MAX_GROWTH_FACTOR = 16;

    private record Request(int updateCount, long arrivalNs, CompletableFuture<Boolean> isAdmitted) {}

    private record Acknowledgement(int updateCount, long timeNs) {}

    private final double minCapacity;
    private final Queue<Request> waitingRequests = new ArrayDeque<>();
    private final Queue<Acknowledgement> acknowledgements = new ArrayDeque<>();
    private double capacity;
    private long outstandingCount;
    private boolean isLagKnown;
    private boolean isTimely = true;

    /** Answers include the updates that were acknowledged before this time. */
    private long horizonNs;

    private long minDelayNs = TimeUnit.SECONDS.toNanos(1);

    /** {@code minCapacity} is in updates. */
    BurstWindow(double minCapacity, long nowNs) {
        this.minCapacity = minCapacity;
        capacity = minCapacity;
        horizonNs = nowNs;
    }

    /** Completes with true when the request may start, and then {@link #endRequest} must follow. False is a refusal. */
    CompletableFuture<Boolean> addRequest(int updateCount, long nowNs) {
        Request request = new Request(updateCount, nowNs, new CompletableFuture<>());
        waitingRequests.add(request);
        admitRequests(nowNs);
        return request.isAdmitted();
    }

    void endRequest(int updateCount, long nowNs) {
        acknowledgements.add(new Acknowledgement(updateCount, nowNs));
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
        long newHorizonNs = nowNs - lagNs.orElse(0);
        if (isIdle()) {
            capacity = minCapacity;
        }
        if (isLagKnown && newHorizonNs - horizonNs >= MIN_HORIZON_STEP_NS) {
            resizeWindow(lagNs.getAsLong(), newHorizonNs - horizonNs);
            horizonNs = newHorizonNs;
        }
        while (!acknowledgements.isEmpty() && acknowledgements.element().timeNs() - newHorizonNs <= 0) {
            outstandingCount -= acknowledgements.remove().updateCount();
        }
        admitRequests(nowNs);
    }

    private void resizeWindow(long delayNs, long elapsedNs) {
        minDelayNs = Math.min(delayNs, minDelayNs + (long) (MIN_DELAY_DRIFT * elapsedNs));
        isTimely = delayNs - minDelayNs < MIN_SHRINK_QUEUEING_NS;
        if (!isTimely) {
            capacity = Math.max(minCapacity, capacity / RESIZE_FACTOR);
        } else if (delayNs - minDelayNs <= MAX_GROWTH_QUEUEING_NS && !waitingRequests.isEmpty()) {
            capacity = Math.min(MAX_GROWTH_FACTOR * minCapacity, capacity * RESIZE_FACTOR);
        }
    }

    private void admitRequests(long nowNs) {
        while (!waitingRequests.isEmpty()) {
            Request request = waitingRequests.element();
            boolean isAdmitted = !isLagKnown || outstandingCount < capacity;
            if (!isAdmitted
                    && nowNs - request.arrivalNs() < (isTimely ? MAX_TIMELY_DELAY_NS : WriterThrottle.MAX_DELAY_NS)) {
                return;
            }
            outstandingCount += isAdmitted ? request.updateCount() : 0;
            waitingRequests.remove().isAdmitted().complete(isAdmitted);
        }
    }
}
