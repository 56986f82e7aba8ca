package com.dellwyn.skyline.server.jvm;

import com.dellwyn.skyline.server.runtime.Resources;
import com.dellwyn.skyline.server.runtime.TaskGuard;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.UnaryOperator;

/**
 * Starts G1's concurrent collections, and resizes the heap. G1's own trigger is a share of the current heap, so in a heap with
 * little free space it would mark without pause.
 *
 * <p>While the live data grows, the heap is far larger than it. The untouched part takes no memory, whereas a full heap grows
 * inside the pauses, where one thread at a time takes the page faults. Once the live data is steady under load, the heap shrinks
 * to return the pages of its peak. See journal/memory.md. Not thread-safe.
 */
public final class HeapTrimmer {
    enum Action {
        NONE,
        COLLECT,
        SHRINK,
        EXPAND
    }

    private static final Duration INTERVAL = Duration.ofMillis(500);
    private static final long MIN_GROWTH_BYTES = 128 << 20;

    /** Per sample. The collector's own steps then cost less than an expansion, whose pause takes about 100 ms. */
    private static final long MAX_SLOW_GROWTH_BYTES = 32 << 20;

    /** At the full load, garbage alone varies the size of the old generation by up to 280 MB. */
    private static final long MIN_LIVE_CHANGE_BYTES = 320 << 20;

    /** Returned pages are slow to touch again, so the heap shrinks only after this much allocation without growth. */
    private static final long MIN_STEADY_ALLOCATION_BYTES = 16L << 30;

    /** Each expansion after a shrinking doubles that amount up to this, so that a varying load does not alternate the two. */
    private static final long MAX_STEADY_ALLOCATION_BYTES = 16 * MIN_STEADY_ALLOCATION_BYTES;

    /** An idle node may be waiting for its load, which needs more memory. It shrinks after this many samples without growth. */
    private static final int IDLE_SAMPLE_COUNT = 600;

    /** The free share of the heap after an expansion. Each moves the young generation to untouched pages, so they must be few. */
    private static final int EXPANDED_FREE_PERCENT = 75;

    /** The free share of the heap after it has shrunk, which includes the young generation. */
    private static final int FREE_PERCENT = 11;

    /** The JVM applies a percentage to all that is in use, so a higher one would multiply the young objects of a small heap. */
    private static final int MAX_FREE_PERCENT = 33;

    private static final long EXPANDED = Long.MAX_VALUE;
    private static final int NO_SHRINK_PERCENT = 100;
    private static final String FREE_PERCENT_FLAG = "MaxHeapFreeRatio";
    private static final String MIN_FREE_PERCENT_FLAG = "MinHeapFreeRatio";

    private final long maxHeapByteCount;
    private final long youngByteCount;

    /**
     * The young generation and the promotions of a burst. With less, the heap grows during the collections of the burst, and
     * their pauses include the first touch of its pages. See journal/burst-window.md.
     */
    private final long minFreeByteCount;

    /** What is left beside the largest young generation. */
    private final long maxOldByteCount;

    private long minOldByteCount;
    private long steadyAllocationBytes = MIN_STEADY_ALLOCATION_BYTES;

    /** The smallest size of the old generation since its last growth. Garbage makes its largest size a poor measure. */
    private long steadyOldByteCount;

    private long collectionCountAtGrowth;
    private int sampleCountSinceGrowth;

    /** The size of the heap after the last shrinking, which follows slow growth. */
    private long shrunkHeapByteCount;

    /** The size of the old generation at the last shrinking, or {@code EXPANDED}. */
    private long shrunkOldByteCount = EXPANDED;

    HeapTrimmer(long maxHeapByteCount, long youngByteCount) {
        this.youngByteCount = youngByteCount;
        minFreeByteCount = youngByteCount + MIN_GROWTH_BYTES;
        this.maxHeapByteCount = maxHeapByteCount;
        maxOldByteCount = maxHeapByteCount * 3 / 4;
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

    public static void startIfSupported(Resources resources) {
        HotSpotDiagnosticMXBean flags = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        boolean isSupported = supportsFlags(name -> flags.getVMOption(name).getValue());
        for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
            if (isSupported && pool.getName().equals("G1 Old Gen")) {
                HeapTrimmer trimmer = new HeapTrimmer(
                        Runtime.getRuntime().maxMemory(),
                        Long.parseLong(flags.getVMOption("MaxNewSize").getValue()));
                GarbageCollectorMXBean youngCollector = ManagementFactory.getGarbageCollectorMXBeans().stream()
                        .filter(collector -> collector.getName().equals("G1 Young Generation"))
                        .findFirst()
                        .orElseThrow();
                ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().name("heap-trimmer").daemon().factory());
                resources.addResource(timer::shutdownNow);
                TaskGuard.repeatTask(timer, INTERVAL, () -> trimmer.trimHeap(pool, youngCollector, flags));
            }
        }
    }

    /** Returns the share of the heap that a collection must leave free. */
    int computeMinFreePercent(long oldByteCount) {
        return (int) Math.min(MAX_FREE_PERCENT, 100 * minFreeByteCount / (oldByteCount + minFreeByteCount));
    }

    /** Takes one sample of the sizes of the old generation and of the heap, and of the number of young collections so far. */
    Action selectAction(long oldByteCount, long heapByteCount, long collectionCount) {
        sampleCountSinceGrowth++;
        minOldByteCount = Math.min(minOldByteCount, oldByteCount);
        steadyOldByteCount = Math.min(steadyOldByteCount, oldByteCount);
        if (oldByteCount - steadyOldByteCount >= MIN_LIVE_CHANGE_BYTES) {
            recordGrowth(oldByteCount, collectionCount);
        }
        shrunkHeapByteCount = Math.min(shrunkHeapByteCount + MAX_SLOW_GROWTH_BYTES, heapByteCount);
        if (needsExpansion(oldByteCount, heapByteCount)) {
            recordGrowth(oldByteCount, collectionCount);
            if (shrunkOldByteCount != EXPANDED) {
                steadyAllocationBytes = Math.min(2 * steadyAllocationBytes, MAX_STEADY_ALLOCATION_BYTES);
            }
            shrunkOldByteCount = EXPANDED;
            minOldByteCount = oldByteCount;
            return Action.EXPAND;
        }
        boolean isSteady = (collectionCount - collectionCountAtGrowth) * youngByteCount >= steadyAllocationBytes
                || sampleCountSinceGrowth >= IDLE_SAMPLE_COUNT;
        if (isSteady && shrunkOldByteCount - oldByteCount >= MIN_LIVE_CHANGE_BYTES) {
            recordGrowth(oldByteCount, collectionCount);
            shrunkOldByteCount = oldByteCount;
            shrunkHeapByteCount = heapByteCount;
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

    private boolean needsExpansion(long oldByteCount, long heapByteCount) {
        if (shrunkOldByteCount == EXPANDED) {
            return oldByteCount > heapByteCount / 2 && maxHeapByteCount - heapByteCount >= minFreeByteCount;
        }
        return heapByteCount - shrunkHeapByteCount >= MIN_GROWTH_BYTES
                && oldByteCount - shrunkOldByteCount >= MIN_LIVE_CHANGE_BYTES;
    }

    private void recordGrowth(long oldByteCount, long collectionCount) {
        steadyOldByteCount = oldByteCount;
        collectionCountAtGrowth = collectionCount;
        sampleCountSinceGrowth = 0;
    }

    private void trimHeap(
            MemoryPoolMXBean oldGeneration, GarbageCollectorMXBean youngCollector, HotSpotDiagnosticMXBean flags) {
        long oldByteCount = oldGeneration.getUsage().getUsed();
        Action action =
                selectAction(oldByteCount, Runtime.getRuntime().totalMemory(), youngCollector.getCollectionCount());
        if (action != Action.NONE) {
            int minFreePercent = action == Action.EXPAND ? EXPANDED_FREE_PERCENT : computeMinFreePercent(oldByteCount);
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
