package com.dellwyn.skyline.client;

import io.grpc.Status;
import java.net.URI;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** One gateway's calls in progress and its signs of life. Thread-safe. */
final class Gateway {
    private static final long RESOLUTION_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** A node that returns from a pause reports that it is ready before it has worked off its backlog. */
    static final long MIN_READY_NANOS = TimeUnit.SECONDS.toNanos(3);

    final URI url;

    /** Written by the {@link GatewayMonitor}. */
    volatile boolean isSilent;

    /** Written by the {@link GatewayMonitor}. */
    volatile boolean isSlow;

    /** Whether it does not reach a partition that another gateway reaches. Written by its {@link CutOffCheck}. */
    volatile boolean isCutOff;

    /** Set by a stale frame or a failed call, and cleared by the {@link GatewayMonitor}. */
    volatile boolean needsCutOffCheck;

    /** The calls that wait for a response. */
    final AtomicInteger pendingRequestCount = new AtomicInteger();

    private final Set<Consumer<Status>> cancelHandlers = ConcurrentHashMap.newKeySet();
    private volatile long lastResponseNanos = System.nanoTime();

    /** Confined to the monitor's thread. */
    private long takenResponseNanos = lastResponseNanos;

    private volatile boolean isRecovering;

    /** The time of the first of the latest series of probes that found it ready. Guarded by this. */
    private OptionalLong readySinceNanos = OptionalLong.empty();

    Gateway(URI url) {
        this.url = url;
    }

    /** Until it is removed, {@code cancelHandler} is called at each tick at which this gateway is not usable. */
    void addCall(Consumer<Status> cancelHandler) {
        cancelHandlers.add(cancelHandler);
    }

    void removeCall(Consumer<Status> cancelHandler) {
        cancelHandlers.remove(cancelHandler);
    }

    boolean hasCalls() {
        return !cancelHandlers.isEmpty();
    }

    boolean isUsable() {
        return !isSilent && !isSlow && !isCutOff;
    }

    /** Returns whether it has been unavailable, and has not been ready for {@link #MIN_READY_NANOS} since. */
    boolean isRecovering() {
        return isRecovering;
    }

    synchronized void startRecovery() {
        isRecovering = true;
        readySinceNanos = OptionalLong.empty();
    }

    synchronized void recordReadiness(boolean isReady, long nowNanos) {
        readySinceNanos = isReady ? OptionalLong.of(readySinceNanos.orElse(nowNanos)) : OptionalLong.empty();
        if (nowNanos - readySinceNanos.orElse(nowNanos) >= MIN_READY_NANOS) {
            isRecovering = false;
        }
    }

    void cancelCalls() {
        String cause = isSilent || isSlow
                ? (isSilent ? " is silent" : " is slow") + ", and another gateway responds"
                : " does not reach a partition that another gateway reaches";
        Status status = Status.UNAVAILABLE.withDescription(url + cause);
        cancelHandlers.forEach(handler -> handler.accept(status));
    }

    void recordResponse() {
        // Every message of every stream comes here, and a read does not contend.
        long nowNanos = System.nanoTime();
        if (nowNanos - lastResponseNanos > RESOLUTION_NANOS) {
            lastResponseNanos = nowNanos;
        }
    }

    /** Returns the time of creation before the first response. */
    long getLastResponseNanos() {
        return lastResponseNanos;
    }

    /** Returns whether a response was recorded since the last call. */
    boolean takeResponse() {
        long previousNanos = takenResponseNanos;
        takenResponseNanos = lastResponseNanos;
        return takenResponseNanos != previousNanos;
    }
}
