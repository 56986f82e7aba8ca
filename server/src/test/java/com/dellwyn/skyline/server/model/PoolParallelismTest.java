package com.dellwyn.skyline.server.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PoolParallelismTest {
    private static final long MILLISECOND_NS = 1_000_000;

    private final AtomicLong clockNs = new AtomicLong();

    @Test
    void runsEachTaskOnceAndEachWorkerOnOneThreadAtATime() {
        int[] runCounts = new int[10_000];
        List<AtomicBoolean> isRunning =
                Stream.generate(AtomicBoolean::new).limit(4).toList();
        try (var pool = Executors.newFixedThreadPool(6)) {
            new PoolParallelism(pool, clockNs::get, 8).runTasks(runCounts.length, 4, (worker, index) -> {
                assertThat(isRunning.get(worker).getAndSet(true)).isFalse();
                clockNs.addAndGet(MILLISECOND_NS);
                runCounts[index]++;
                isRunning.get(worker).set(false);
            });

            assertThat(runCounts).containsOnly(1);
        }
    }

    @ParameterizedTest
    @CsvSource({"100, 50, 0", "10, 2000, 5", "100, 10000, 7", "3, 1000000, 1"})
    void addsWorkersByTheRemainingTimeAndCompletesWithoutThem(int taskCount, int taskMicros, int expectedAddedCount) {
        List<Runnable> queuedWorkers = new ArrayList<>();
        int[] runCounts = new int[taskCount];

        new PoolParallelism(queuedWorkers::add, clockNs::get, 8).runAll(taskCount, index -> {
            clockNs.addAndGet(taskMicros * 1_000L);
            runCounts[index]++;
        });
        queuedWorkers.forEach(Runnable::run);

        assertThat(queuedWorkers).hasSize(expectedAddedCount);
        assertThat(runCounts).containsOnly(1);
    }

    @Test
    void rethrowsTheExceptionOfAnotherWorker() {
        PoolParallelism parallelism = new PoolParallelism(Runnable::run, clockNs::get, 8);

        assertThatThrownBy(() -> parallelism.runTasks(5, 2, (worker, index) -> {
                    clockNs.addAndGet(10 * MILLISECOND_NS);
                    if (index == 3) {
                        throw new IllegalStateException("task 3 of worker " + worker);
                    }
                }))
                .isInstanceOf(IllegalStateException.class)
                .hasMessage("task 3 of worker 1");
    }
}
