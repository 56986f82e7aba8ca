package com.dellwyn.skyline.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WarmupScheduleTest {
    private boolean isDue;

    @Test
    void runsOnceWhenDueAndReportsItUntilItEnds() {
        List<Runnable> queuedTasks = new ArrayList<>();
        WarmupSchedule schedule = new WarmupSchedule(() -> isDue, () -> {}, queuedTasks::add);
        assertThat(schedule.pollWarmup()).isFalse();

        isDue = true;
        assertThat(schedule.pollWarmup()).isTrue();
        queuedTasks.getFirst().run();

        assertThat(schedule.pollWarmup()).isFalse();
        assertThat(queuedTasks).hasSize(1);
    }
}
