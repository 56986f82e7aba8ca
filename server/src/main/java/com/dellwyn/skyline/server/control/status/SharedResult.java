package com.dellwyn.skyline.server.control.status;

import com.dellwyn.skyline.server.runtime.NodeRuntime;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lets callers share a costly computation while it runs, and its result or failure for a while afterwards. Thread-safe. */
public final class SharedResult<T> {
    private final NodeRuntime runtime;
    private @Nullable CompletableFuture<T> result;
    private long endMs;

    public SharedResult(NodeRuntime runtime) {
        this.runtime = runtime;
    }

    /** Runs {@code computation} on a virtual thread, unless an earlier one runs or has ended within {@code maxAgeMs}. */
    public synchronized CompletableFuture<T> getResult(long maxAgeMs, Supplier<T> computation) {
        if (result == null || (result.isDone() && runtime.getMonotonicMs() - endMs >= maxAgeMs)) {
            result = CompletableFuture.supplyAsync(computation, runtime::startVirtualThread)
                    .whenComplete((_, _) -> recordEnd());
        }
        return result.copy();
    }

    private synchronized void recordEnd() {
        endMs = runtime.getMonotonicMs();
    }
}
