package com.dellwyn.skyline.engine.certificate;

import java.util.function.IntConsumer;

/**
 * Runs independent tasks, on other threads too if the caller has any. The engine divides every step into tasks of about a
 * millisecond or less, and the implementation decides how many workers a step is worth. Answers do not depend on that.
 */
public interface Parallelism {
    int MAX_WORKER_COUNT = 32;

    Parallelism NONE = (taskCount, _, task) -> {
        for (int index = 0; index < taskCount; index++) {
            task.run(0, index);
        }
    };

    interface Task {
        /** No two concurrent calls have the same {@code worker}, so it may select mutable state; see {@link PerWorker}. */
        void run(int worker, int index);
    }

    interface RangeTask {
        void run(int worker, int first, int end);
    }

    /** Runs {@code task} for each index below {@code taskCount} on workers below {@code workerLimit}, and returns when all have ended. */
    void runTasks(int taskCount, int workerLimit, Task task);

    /** The same for tasks that need no state of a worker. */
    default void runAll(int taskCount, IntConsumer task) {
        runTasks(taskCount, MAX_WORKER_COUNT, (_, index) -> task.accept(index));
    }

    /** Runs {@code task} for consecutive ranges of at most {@code rangeSize} items that cover [0, itemCount). */
    default void runRanges(int itemCount, int rangeSize, RangeTask task) {
        runTasks(
                Math.ceilDiv(itemCount, rangeSize),
                MAX_WORKER_COUNT,
                (worker, index) -> task.run(worker, index * rangeSize, Math.min(itemCount, (index + 1) * rangeSize)));
    }
}
