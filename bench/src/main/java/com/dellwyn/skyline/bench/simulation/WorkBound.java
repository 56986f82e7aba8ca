package com.dellwyn.skyline.bench.simulation;

import com.dellwyn.skyline.engine.certificate.Parallelism;
import com.dellwyn.skyline.engine.zone.MemoryBudget;

/** The threads and the memory of a simulated zone. It counts their use, and fails a call of the zone that exceeds its bounds. */
final class WorkBound implements Parallelism, MemoryBudget {
    private static final int WORKER_COUNT = 3;

    /** A batch has fewer passes than this over its parts and queries. */
    private static final int MAX_PASS_COUNT = 16;

    long cacheLimitBytes = Long.MAX_VALUE;

    private long maxBatchCount;
    private long maxTaskCount;
    private long batchCount;
    private long taskCount;

    /** Starts a call that may run {@code newMaxBatchCount} batches over {@code elementCount} parts and queries. */
    void startCall(long newMaxBatchCount, long elementCount) {
        maxBatchCount = newMaxBatchCount;
        maxTaskCount = (newMaxBatchCount + 1) * MAX_PASS_COUNT * elementCount;
        batchCount = 0;
        taskCount = 0;
    }

    /** The reverse order shows a task that depends on an earlier one, and the workers show a state that is not merged. */
    @Override
    public void runTasks(int newTaskCount, int workerLimit, Task task) {
        taskCount += newTaskCount;
        if (taskCount > maxTaskCount) {
            throw new AssertionError("unbounded work: a call has over " + maxTaskCount + " tasks");
        }
        for (int index = newTaskCount - 1; index >= 0; index--) {
            task.run((index + newTaskCount) % Math.min(WORKER_COUNT, workerLimit), index);
        }
    }

    @Override
    public void checkUsage(Usage usage) {
        if (usage.truckBytes() < 0 || usage.queryBytes() < 0 || usage.batchBytes() < 0) {
            throw new AssertionError("wrong state: the usage is negative: " + usage);
        }
    }

    /** Each batch reads the limit once. */
    @Override
    public long getCacheLimitBytes() {
        if (++batchCount > maxBatchCount) {
            throw new AssertionError("unbounded work: a call has over " + maxBatchCount + " batches");
        }
        return cacheLimitBytes;
    }
}
