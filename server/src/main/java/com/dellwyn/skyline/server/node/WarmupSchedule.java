package com.dellwyn.skyline.server.node;

import com.dellwyn.skyline.server.coordinator.warmup.EngineWarmup;
import com.dellwyn.skyline.server.coordinator.warmup.EngineWarmup.Size;
import com.dellwyn.skyline.server.jvm.CompilerDirectives;
import com.dellwyn.skyline.server.model.EnginePools;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the stages of the engines' warm-up in order, beside the node's start. See journal/restarts.md. Thread-safe. */
final class WarmupSchedule {
    private static final Logger LOG = LoggerFactory.getLogger(WarmupSchedule.class);

    /** On a saturated machine the warm-up gets little CPU time, and the node must still take its share of the load. */
    private static final long TIMEOUT_SECONDS = 45;

    /** What the engines of a stage take at most. */
    private static final long STAGE_BYTES = 40 << 20;

    /** Includes the stages that have timed out, because they go on. */
    private static final AtomicInteger ACTIVE_STAGE_COUNT = new AtomicInteger();

    private final List<Size> stages;
    private final Consumer<Size> runner;
    private final CompletableFuture<Void> kernelsEnd;
    private final CompletableFuture<Void> lastStageEnd;

    WarmupSchedule(List<Size> stages, Consumer<Size> runner) {
        this.stages = stages;
        this.runner = runner;
        // Uncompiled kernels would delay the node's first real work, so only the later stage yields to it.
        kernelsEnd = appendStage(CompletableFuture.completedFuture(null), Size.KERNELS, Thread.MAX_PRIORITY);
        lastStageEnd = appendStage(kernelsEnd, Size.FULL, EnginePools.LOADING_PRIORITY);
    }

    static WarmupSchedule startWarmup(NodeConfig config) {
        return new WarmupSchedule(
                selectStages(config.hasEngineRole(), CompilerDirectives.isEnabled()), WarmupSchedule::runStage);
    }

    /** Returns the heap that the warm-ups of this JVM need now. */
    static long getUsedBytes() {
        return STAGE_BYTES * ACTIVE_STAGE_COUNT.get();
    }

    /** On few cores, the full warm-up would take its CPU time from the real work. */
    static List<Size> selectStages(boolean hasEngineRole, boolean hasFewCores) {
        if (!hasEngineRole) {
            return List.of();
        }
        return hasFewCores ? List.of(Size.KERNELS) : List.of(Size.KERNELS, Size.FULL);
    }

    /** Runs the stage that a node with few cores has skipped. Unlike at the start, control does not wait for it. */
    CompletableFuture<Void> startSkippedStage() {
        return stages.equals(List.of(Size.KERNELS))
                ? startStage(kernelsEnd, Size.FULL, EnginePools.LOADING_PRIORITY)
                : lastStageEnd;
    }

    /** Returns whether a stage has neither ended nor timed out. */
    boolean isRunning() {
        return !lastStageEnd.isDone();
    }

    /** Completes normally once the first stage has ended or timed out. Until then, no answer from this node stays fresh. */
    CompletableFuture<Void> getKernelsEnd() {
        return kernelsEnd;
    }

    private CompletableFuture<Void> appendStage(CompletableFuture<Void> previousEnd, Size size, int priority) {
        return stages.contains(size) ? startStage(previousEnd, size, priority) : previousEnd;
    }

    private CompletableFuture<Void> startStage(CompletableFuture<Void> previousEnd, Size size, int priority) {
        return previousEnd
                .thenRunAsync(
                        () -> runner.accept(size),
                        Thread.ofPlatform().name("engine-warmup").daemon().priority(priority)::start)
                .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .exceptionally(error -> {
                    LOG.warn("The node goes on without the end of the warm-up stage {}: {}", size, error.toString());
                    return null;
                });
    }

    private static void runStage(Size size) {
        long startNs = System.nanoTime();
        long deltaCount;
        ACTIVE_STAGE_COUNT.incrementAndGet();
        try {
            deltaCount = EngineWarmup.runEngines(size);
        } finally {
            ACTIVE_STAGE_COUNT.decrementAndGet();
        }
        LOG.info(
                "The warm-up stage {} has ended, with {} deltas in {} ms",
                size,
                deltaCount,
                TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs));
    }
}
