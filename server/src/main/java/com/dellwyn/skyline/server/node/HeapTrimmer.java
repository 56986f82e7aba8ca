package com.dellwyn.skyline.server.node;

import com.dellwyn.skyline.server.runtime.TaskGuard;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.UnaryOperator;

/**
 * Starts G1's concurrent collections, and returns free heap to the operating system once a burst of allocation, such as
 * the loading of zones, is over. G1's own trigger is a share of the current heap, so in a heap with little free space it
 * would mark without pause. See journal/memory.md. Not thread-safe.
 */
final class HeapTrimmer {
    enum Action {
        NONE,
        COLLECT,
        SHRINK
    }

    private static final Duration INTERVAL = Duration.ofSeconds(2);
    private static final long MIN_GROWTH_BYTES = 128 << 20;

    /** Returned pages are slow to touch again, so the heap shrinks only after this many samples without growth. */
    private static final int QUIET_SAMPLE_COUNT = 5;

    /** The free share of the heap after it has shrunk, which includes the young generation. */
    private static final int FREE_PERCENT = 11;

    /**
     * The young generation and the promotions of a burst. With less, the heap grows during the collections of the burst, and
     * their pauses include the first touch of its pages. See journal/burst-window.md.
     */
    private static final long MIN_FREE_BYTES = 512 << 20;

    /** The JVM applies a percentage to all that is in use, so a higher one would multiply the young objects of a small heap. */
    private static final int MAX_FREE_PERCENT = 33;

    private static final int NO_SHRINK_PERCENT = 100;
    private static final String FREE_PERCENT_FLAG = "MaxHeapFreeRatio";
    private static final String MIN_FREE_PERCENT_FLAG = "MinHeapFreeRatio";

    /** What is left beside the largest young generation. */
    private final long maxOldByteCount;

    private long minOldByteCount;
    private long lastHeapByteCount;
    private int quietSampleCount;

    /** The size of the old generation at the last shrinking, or the maximum if the heap has grown since. */
    private long shrunkOldByteCount;

    HeapTrimmer(long heapByteCount, long maxHeapByteCount) {
        maxOldByteCount = maxHeapByteCount * 3 / 4;
        lastHeapByteCount = heapByteCount;
    }

    /**
     * Returns false for JVM flags with which {@link System#gc} would pause the node, the JVM would refuse
     * {@code FREE_PERCENT}, or a shrink would overwrite the user's {@code MaxHeapFreeRatio}.
     */
    static boolean supportsFlags(UnaryOperator<String> flagValues) {
        return Boolean.parseBoolean(flagValues.apply("ExplicitGCInvokesConcurrent"))
                && Integer.parseInt(flagValues.apply(MIN_FREE_PERCENT_FLAG)) <= FREE_PERCENT
                && Integer.parseInt(flagValues.apply(FREE_PERCENT_FLAG)) == NO_SHRINK_PERCENT;
    }

    static void startIfSupported(Resources resources) {
        HotSpotDiagnosticMXBean flags = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        boolean isSupported = supportsFlags(name -> flags.getVMOption(name).getValue());
        for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
            if (isSupported && pool.getName().equals("G1 Old Gen")) {
                HeapTrimmer trimmer = new HeapTrimmer(
                        Runtime.getRuntime().totalMemory(), Runtime.getRuntime().maxMemory());
                ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().name("heap-trimmer").daemon().factory());
                resources.addResource(timer::shutdownNow);
                TaskGuard.repeatTask(timer, INTERVAL, () -> trimmer.trimHeap(pool, flags));
            }
        }
    }

    /** Returns the share of the heap that a collection must leave free. */
    static int computeMinFreePercent(long oldByteCount) {
        return (int) Math.min(MAX_FREE_PERCENT, 100 * MIN_FREE_BYTES / (oldByteCount + MIN_FREE_BYTES));
    }

    /** Takes one sample of the sizes of the old generation and of the heap. */
    Action selectAction(long oldByteCount, long heapByteCount) {
        boolean hasGrown = heapByteCount - lastHeapByteCount >= MIN_GROWTH_BYTES;
        lastHeapByteCount = hasGrown ? heapByteCount : Math.min(lastHeapByteCount, heapByteCount);
        quietSampleCount = hasGrown ? 0 : quietSampleCount + 1;
        shrunkOldByteCount = hasGrown ? Long.MAX_VALUE : shrunkOldByteCount;
        minOldByteCount = Math.min(minOldByteCount, oldByteCount);
        if (quietSampleCount >= QUIET_SAMPLE_COUNT && shrunkOldByteCount - oldByteCount >= 2 * MIN_GROWTH_BYTES) {
            shrunkOldByteCount = oldByteCount;
            minOldByteCount = oldByteCount;
            return Action.SHRINK;
        }
        // Near the maximum, a collection must start earlier, so that it ends before the heap is full.
        long growthBytes = Math.clamp((maxOldByteCount - minOldByteCount) / 4, MIN_GROWTH_BYTES / 8, MIN_GROWTH_BYTES);
        if (oldByteCount - minOldByteCount >= growthBytes) {
            minOldByteCount = oldByteCount;
            return Action.COLLECT;
        }
        return Action.NONE;
    }

    private void trimHeap(MemoryPoolMXBean oldGeneration, HotSpotDiagnosticMXBean flags) {
        Action action = selectAction(
                oldGeneration.getUsage().getUsed(), Runtime.getRuntime().totalMemory());
        if (action != Action.NONE) {
            int minFreePercent = computeMinFreePercent(oldGeneration.getUsage().getUsed());
            int maxFreePercent = action == Action.SHRINK ? Math.max(FREE_PERCENT, minFreePercent) : NO_SHRINK_PERCENT;
            String defaultMinFreePercent =
                    flags.getVMOption(MIN_FREE_PERCENT_FLAG).getValue();
            flags.setVMOption(MIN_FREE_PERCENT_FLAG, String.valueOf(minFreePercent));
            flags.setVMOption(FREE_PERCENT_FLAG, String.valueOf(maxFreePercent));
            System.gc();
            flags.setVMOption(FREE_PERCENT_FLAG, String.valueOf(NO_SHRINK_PERCENT));
            flags.setVMOption(MIN_FREE_PERCENT_FLAG, defaultMinFreePercent);
        }
    }
}
