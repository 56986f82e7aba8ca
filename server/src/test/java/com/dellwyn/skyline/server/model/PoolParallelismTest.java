package com.dellwyn.skyline.server.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class PoolParallelismTest {
    @Test
    void runsEachTaskOnce() {
        int[] runCounts = new int[10_000];
        try (var pool = Executors.newFixedThreadPool(3)) {
            new PoolParallelism(pool).runAll(runCounts.length, index -> runCounts[index]++);

            assertThat(runCounts).containsOnly(1);
        }
    }

    @Test
    void completesWhenThePoolRunsNothing() {
        int[] runCounts = new int[100];

        new PoolParallelism(task -> {}).runAll(runCounts.length, index -> runCounts[index]++);

        assertThat(runCounts).containsOnly(1);
    }

    @Test
    void reportsAFailedTask() {
        PoolParallelism parallelism = new PoolParallelism(Runnable::run);

        assertThatThrownBy(() -> parallelism.runAll(5, index -> {
                    if (index == 3) {
                        throw new IllegalStateException("task 3");
                    }
                }))
                .hasRootCauseMessage("task 3");
    }
}
