package com.dellwyn.skyline.server.node;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Runs the engines' warm-up once, as soon as it is due. See journal/inventories.md. Not thread-safe. */
final class WarmupSchedule {
    /** On a saturated machine the warm-up gets little CPU time, and the node must still take its share of the load. */
    private static final long TIMEOUT_SECONDS = 45;

    private final BooleanSupplier isDue;
    private final Runnable task;
    private final Executor pool;
    private @Nullable CompletableFuture<?> run;

    WarmupSchedule(BooleanSupplier isDue, Runnable task, Executor pool) {
        this.isDue = isDue;
        this.task = task;
        this.pool = pool;
        pollWarmup();
    }

    /** Starts the warm-up if it is due, and returns whether it is running and within its timeout. */
    boolean pollWarmup() {
        if (run == null && isDue.getAsBoolean()) {
            run = CompletableFuture.runAsync(task, pool).orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS);
        }
        return run != null && !run.isDone();
    }
}
