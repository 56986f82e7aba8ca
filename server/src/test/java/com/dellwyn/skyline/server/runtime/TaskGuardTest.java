package com.dellwyn.skyline.server.runtime;

import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class TaskGuardTest {
    @Test
    void periodicTasksRunAgainAfterAnExceptionAndAnError() {
        AtomicInteger delayedRunCount = new AtomicInteger();
        AtomicInteger fixedRateRunCount = new AtomicInteger();
        try (ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor()) {
            TaskGuard.repeatTask(executor, Duration.ofMillis(1), () -> failFirstTwoRuns(delayedRunCount));
            var _ = TaskGuard.repeatAtFixedRate(
                    executor, 0, Duration.ofMillis(1), () -> failFirstTwoRuns(fixedRateRunCount));

            await().until(() -> delayedRunCount.get() > 2 && fixedRateRunCount.get() > 2);
        }
    }

    private static void failFirstTwoRuns(AtomicInteger runCount) {
        switch (runCount.incrementAndGet()) {
            case 1 -> throw new IllegalStateException("injected");
            case 2 -> throw new AssertionError("injected");
            default -> {}
        }
    }
}
