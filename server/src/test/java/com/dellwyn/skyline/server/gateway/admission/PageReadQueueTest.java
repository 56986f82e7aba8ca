package com.dellwyn.skyline.server.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.dellwyn.skyline.server.simulation.SimulatedProcess;
import com.dellwyn.skyline.server.simulation.Simulation;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PageReadQueueTest {
    private static final Duration ENCODING_TIME = Duration.ofMillis(50);

    private static final Duration SLOW_READ_TIME = Duration.ofSeconds(20);

    @AutoClose
    private final Simulation simulation = new Simulation(1);

    private final SimulatedProcess process = new SimulatedProcess(simulation, 1);
    private final PageReadQueue queue =
            new PageReadQueue(process, process.createScheduler("timer"), new SimpleMeterRegistry());
    private int encodingCount;
    private int maxEncodingCount;

    @Test
    void burstUsesHalfTheCoresAndDelaysOnlyItsClient() {
        List<CompletableFuture<Boolean>> burst =
                Stream.generate(() -> readPage(1, Duration.ZERO)).limit(1_000).toList();
        simulation.runFor(Duration.ofSeconds(1));

        CompletableFuture<Boolean> other = readPage(2, Duration.ZERO);
        simulation.runFor(ENCODING_TIME.multipliedBy(3));
        assertThat(other).isCompleted();

        simulation.runFor(PageReadQueue.MAX_WAIT);
        assertThat(maxEncodingCount).isEqualTo(Math.max(1, process.getCoreCount() / 2));
        assertThat(burst).allMatch(Future::isDone);
        assertThat(burst.getLast().exceptionNow()).hasMessageContaining("RESOURCE_EXHAUSTED");
    }

    @Test
    void readsOfAnUnreachablePartitionLetOthersPass() {
        for (int index = 0; index < 8; index++) {
            var _ = readPage(1, Duration.ofSeconds(20));
        }

        CompletableFuture<Boolean> other = readPage(1, Duration.ZERO);
        simulation.runFor(Duration.ofMillis(1_100));

        assertThat(other).isCompleted();
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "1, 2", "3, 1"})
    void anyNumberOfReadsFromSlowReplicasLetOthersPass(int slowNodeCount, int otherClientId) {
        for (int index = 0; index < 4_000; index++) {
            var _ = readPage(1, SLOW_READ_TIME.plusSeconds(index % slowNodeCount));
            simulation.runFor(Duration.ofMillis(2));
        }

        CompletableFuture<Boolean> other = readPage(otherClientId, Duration.ZERO);
        simulation.runFor(ENCODING_TIME);

        assertThat(other).isCompleted();
    }

    @Test
    void clientThatWaitedForASlowReplicaHasSavedNoTurns() {
        for (int index = 0; index < 1_000; index++) {
            var _ = readPage(1, SLOW_READ_TIME);
            if (index % 20 == 0) {
                var _ = readPage(2, Duration.ZERO);
            }
            simulation.runFor(Duration.ofMillis(10));
        }
        List<CompletableFuture<Boolean>> second =
                Stream.generate(() -> readPage(2, Duration.ZERO)).limit(400).toList();
        List<CompletableFuture<Boolean>> first =
                Stream.generate(() -> readPage(1, Duration.ZERO)).limit(400).toList();
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(first.stream().filter(Future::isDone).count())
                .isCloseTo(second.stream().filter(Future::isDone).count(), within(2L));
    }

    /** Each {@code readTime} stands for a node of its own. */
    private CompletableFuture<Boolean> readPage(int clientId, Duration readTime) {
        CompletableFuture<Boolean> encodingEnd = new CompletableFuture<>();
        CompletableFuture<Boolean> page = queue.readPage(
                clientId,
                (int) readTime.toSeconds(),
                () -> process.completeOnTimeout(new CompletableFuture<>(), true, readTime),
                encodingEnd);
        var _ = page.thenRun(() -> {
            maxEncodingCount = Math.max(maxEncodingCount, ++encodingCount);
            process.schedule(ENCODING_TIME.toNanos(), () -> {
                encodingCount--;
                encodingEnd.complete(true);
            });
        });
        return page;
    }
}
