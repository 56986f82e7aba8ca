package com.dellwyn.skyline.client;

import io.grpc.Status;
import java.net.URI;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** One gateway's calls in progress and its signs of life. Thread-safe. */
final class Gateway {
    final URI url;

    /** Written by the {@link GatewayMonitor}. */
    volatile boolean isSilent;

    private final Set<Consumer<Status>> cancelHandlers = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean hasResponded = new AtomicBoolean();

    Gateway(URI url) {
        this.url = url;
    }

    /** Until it is removed, {@code cancelHandler} is called at each tick at which this gateway is silent. */
    void addCall(Consumer<Status> cancelHandler) {
        cancelHandlers.add(cancelHandler);
    }

    void removeCall(Consumer<Status> cancelHandler) {
        cancelHandlers.remove(cancelHandler);
    }

    boolean hasCalls() {
        return !cancelHandlers.isEmpty();
    }

    void cancelCalls() {
        Status status = Status.UNAVAILABLE.withDescription(url + " is silent, and another gateway responds");
        cancelHandlers.forEach(handler -> handler.accept(status));
    }

    void recordResponse() {
        // Every message of every stream comes here, and a read does not contend.
        if (!hasResponded.get()) {
            hasResponded.set(true);
        }
    }

    /** Returns whether a response was recorded since the last call. */
    boolean takeResponse() {
        return hasResponded.getAndSet(false);
    }
}
