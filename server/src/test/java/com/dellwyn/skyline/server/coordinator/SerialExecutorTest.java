package com.dellwyn.skyline.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class SerialExecutorTest {
    private final Queue<Runnable> pool = new ArrayDeque<>();
    private final List<String> runOrder = new ArrayList<>();

    @Test
    void executorThatIsNeverIdleSharesItsThread() {
        SerialExecutor busy = new SerialExecutor(pool::add);
        submitChain(busy, 3);
        new SerialExecutor(pool::add).execute(() -> runOrder.add("other"));

        while (!pool.isEmpty()) {
            pool.remove().run();
        }

        assertThat(runOrder).containsExactly("busy 3", "other", "busy 2", "busy 1");
    }

    @Test
    void taskThatThrowsDoesNotBlockLaterTasks() {
        SerialExecutor executor = new SerialExecutor(Runnable::run);

        executor.execute(() -> {
            throw new AssertionError("injected");
        });
        executor.execute(() -> runOrder.add("later"));

        assertThat(runOrder).containsExactly("later");
    }

    private void submitChain(SerialExecutor executor, int taskCount) {
        executor.execute(() -> {
            runOrder.add("busy " + taskCount);
            if (taskCount > 1) {
                submitChain(executor, taskCount - 1);
            }
        });
    }
}
