package com.dellwyn.skyline.engine.certificate;

import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Runs independent tasks, on other threads too if the caller has any. The engine's results do not depend on it. */
public interface Parallelism {
    Parallelism NONE = (taskCount, task) -> IntStream.range(0, taskCount).forEach(task);

    /** Runs {@code task} for each index below {@code taskCount}, and returns when all have ended. */
    void runAll(int taskCount, IntConsumer task);

    /** Returns whether small batches should be shared too, because their trucks cost more than one thread can do. */
    default boolean sharesSmallBatches() {
        return false;
    }
}
