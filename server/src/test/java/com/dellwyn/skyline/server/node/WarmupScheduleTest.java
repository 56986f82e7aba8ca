package com.dellwyn.skyline.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.dellwyn.skyline.server.coordinator.warmup.EngineWarmup.Size;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

final class WarmupScheduleTest {
    @Test
    void warmsUpKernelsOnEveryNodeWithAnEngine() {
        assertThat(WarmupSchedule.selectStages(true, true)).containsExactly(Size.KERNELS);
        assertThat(WarmupSchedule.selectStages(true, false)).containsExactly(Size.KERNELS, Size.FULL);
        assertThat(WarmupSchedule.selectStages(false, false)).isEmpty();
    }

    @Test
    void runsUntilTheLastStageHasEnded() {
        List<Size> startedStages = new CopyOnWriteArrayList<>();
        CompletableFuture<Boolean> lastStageEnd = new CompletableFuture<>();
        WarmupSchedule schedule = new WarmupSchedule(List.of(Size.KERNELS, Size.FULL), size -> {
            startedStages.add(size);
            if (size == Size.FULL) {
                lastStageEnd.join();
            }
        });

        await().until(() -> startedStages.equals(List.of(Size.KERNELS, Size.FULL)));
        assertThat(schedule.getKernelsEnd()).isCompleted();
        assertThat(schedule.isRunning()).isTrue();
        lastStageEnd.complete(true);
        await().until(() -> !schedule.isRunning());
    }

    @Test
    void doesNotBlockTheStartIfAStageFails() {
        WarmupSchedule schedule = new WarmupSchedule(List.of(Size.KERNELS), _ -> {
            throw new IllegalStateException("planted failure");
        });

        schedule.getKernelsEnd().join();
        assertThat(schedule.isRunning()).isFalse();
    }
}
