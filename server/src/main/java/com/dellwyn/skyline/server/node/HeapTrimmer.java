package com.dellwyn.skyline.server.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Starts a concurrent collection whenever the old generation has changed in size, after which G1 returns the free heap
 * to the operating system. Loading zones takes twice the memory of serving them. G1's own trigger is a share of the
 * current heap, so in a heap with little free space it would mark without pause. See journal/memory.md.
 */
final class HeapTrimmer implements Runnable {
    private static final long MIN_CHANGE_BYTES = 128 << 20;
    private static final Duration INTERVAL = Duration.ofSeconds(2);

    private final LongSupplier oldByteCount;
    private final Runnable collection;
    private long collectedByteCount;

    HeapTrimmer(LongSupplier oldByteCount, Runnable collection) {
        this.oldByteCount = oldByteCount;
        this.collection = collection;
    }

    /** Does nothing with a collector or flags for which {@link System#gc} would pause the node. */
    static void startIfConcurrent(Resources resources) {
        String isConcurrent = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("ExplicitGCInvokesConcurrent")
                .getValue();
        for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
            if (Boolean.parseBoolean(isConcurrent) && pool.getName().equals("G1 Old Gen")) {
                ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().name("heap-trimmer").daemon().factory());
                resources.addResource(timer::shutdownNow);
                var _ = timer.scheduleWithFixedDelay(
                        new HeapTrimmer(() -> pool.getUsage().getUsed(), System::gc),
                        INTERVAL.toMillis(),
                        INTERVAL.toMillis(),
                        TimeUnit.MILLISECONDS);
            }
        }
    }

    /** A decrease counts too: the heap shrinks only at a collection, and most garbage is freed after one. */
    @Override
    public void run() {
        long byteCount = oldByteCount.getAsLong();
        if (Math.abs(byteCount - collectedByteCount) >= MIN_CHANGE_BYTES) {
            collectedByteCount = byteCount;
            collection.run();
        }
    }
}
