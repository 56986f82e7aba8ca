package com.dellwyn.skyline.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.engine.certificate.Parallelism;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.memory.HeapLedger;
import com.dellwyn.skyline.server.memory.HeapProbe;
import com.dellwyn.skyline.server.model.Messages;
import com.dellwyn.skyline.server.proto.ZoneKey;
import com.dellwyn.skyline.server.runtime.SystemRuntime;
import com.google.common.base.Throwables;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class StuckZoneTest {
    private static final ClusterView VIEW = StateView.createEmpty(1);
    private static final ZoneKey KEY = ZoneKey.newBuilder()
            .setTile(Messages.toBounds(new Tile(0, -1, 1, -1, 1)))
            .build();

    private final CompletableFuture<Boolean> tickStart = new CompletableFuture<>();
    private final CompletableFuture<Boolean> tickEnd = new CompletableFuture<>();

    @Test
    void anEndlessLoopOfStepsEndsAfterAnAbortAndShowsInTheStack() {
        TaskWatchdog watchdog = new TaskWatchdog();
        Parallelism parallelism = watchdog.guardSteps(Parallelism.NONE);
        List<String> stacks = new ArrayList<>();
        Runnable runStep = () -> parallelism.runAll(2, _ -> {
            stacks.add(Throwables.getStackTraceAsString(watchdog.captureStacks()));
            watchdog.abortTasks();
        });

        assertThatThrownBy(() -> watchdog.runTask(() -> IntStream.range(0, 100).forEach(_ -> runStep.run())))
                .isInstanceOf(CancellationException.class);
        assertThat(stacks).singleElement().asString().contains("StuckZoneTest");
    }

    @Test
    void aStuckZoneIsReplacedAndListedUntilItsTaskEnds() throws Exception {
        ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
        ExecutorService pool = Executors.newSingleThreadExecutor();
        try {
            ZoneServices services = createServices(pool);
            ZoneRegistry zones = new ZoneRegistry(services, new PartitionLinks(services, timer));
            timer.shutdownNow();
            ZoneActor stuck = zones.acquireZone(KEY);
            stuck.onTimer();
            tickStart.get(5, TimeUnit.MINUTES);

            zones.checkProgress(Duration.ofSeconds(9));
            assertThat(zones.listStuckZones()).isEmpty();
            zones.checkProgress(Duration.ofSeconds(50));
            assertThat(zones.listStuckZones()).hasSize(1);
            assertThat(stuck.hasFailed()).isFalse();

            zones.checkProgress(Duration.ofSeconds(1));
            zones.reconcile(VIEW);
            assertThat(zones.acquireZone(KEY)).isNotSameAs(stuck);
            assertThat(zones.listStuckZones()).hasSize(1);

            tickEnd.complete(true);
            pool.submit(() -> {}).get();
            assertThat(zones.listStuckZones()).isEmpty();
        } finally {
            tickEnd.complete(true);
            pool.shutdown();
        }
    }

    /** A tick reads the view, and waits there for {@link #tickEnd}. */
    private ZoneServices createServices(ExecutorService pool) {
        Thread poolThread =
                CompletableFuture.supplyAsync(Thread::currentThread, pool).join();
        return new ZoneServices(
                1,
                SystemRuntime.INSTANCE,
                (_, _) -> {
                    throw new UnsupportedOperationException();
                },
                () -> {
                    if (Thread.currentThread().equals(poolThread)) {
                        tickStart.complete(true);
                        tickEnd.join();
                    }
                    return VIEW;
                },
                pool,
                pool,
                pool,
                new HeapLedger(1 << 30, () -> 0, HeapProbe.NONE),
                new SimpleMeterRegistry(),
                1);
    }
}
