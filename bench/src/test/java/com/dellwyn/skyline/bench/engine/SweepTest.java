package com.dellwyn.skyline.bench.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.bench.engine.SweepWorker.Costs;
import com.dellwyn.skyline.bench.engine.SweepWorker.Reply;
import com.dellwyn.skyline.bench.engine.SweepWorker.Request;
import com.dellwyn.skyline.bench.workload.Workload;
import com.dellwyn.skyline.bench.workload.WorkloadKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SweepTest {
    private static final SteadyRun.Settings SETTINGS = new SteadyRun.Settings(4, 2, 2, 25, 50, 250);
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(2);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void answersOnRandomFleetsAreExact(long seed) {
        Reply reply = SweepWorker.runDraw(createRequest(seed, 0.0003, 4));

        assertThat(reply.failure()).isNull();
        assertThat(Objects.requireNonNull(reply.costs()).verifiedCount()).isEqualTo(20);
    }

    @Test
    void sweepRanksItsDrawsAndASeedRepeatsItsCounts() throws Exception {
        Request request = createRequest(0, 0.0003, 2);
        List<Sweep.Draw> draws = new ArrayList<>();

        Sweep.Summary summary = Sweep.runDraws(
                request, List.of(11L, 12L, 13L), new WorkerPool.Limits(1, LONG_TIMEOUT, 256), draws::add);

        assertThat(summary.failedSeeds()).isEmpty();
        assertThat(summary.worstDraws()).extracting(Sweep.RankedDraw::seed).containsExactlyInAnyOrder(11L, 12L, 13L);
        assertThat(summary.worstDraws().get(0).ratioToMedian()).isGreaterThanOrEqualTo(1);
        assertThat(summary.worstDraws().get(1).ratioToMedian()).isOne();
        Costs replayed =
                Objects.requireNonNull(SweepWorker.runDraw(request.withSeed(11)).costs());
        assertThat(Objects.requireNonNull(draws.getFirst().costs()).entriesPerUpdate())
                .isEqualTo(replayed.entriesPerUpdate());
    }

    @Test
    void tableHasARowWithEveryStageForEachName() throws Exception {
        List<String> lines = new ArrayList<>();

        boolean isComplete = CostTable.printRows(
                createRequest(1, 0.0005, 2),
                List.of("highway", "surge"),
                new WorkerPool.Limits(1, LONG_TIMEOUT, 256),
                lines::add);

        assertThat(isComplete).isTrue();
        assertThat(lines).hasSize(4);
        assertThat(lines.get(1)).contains("partition", "assembly", "evaluation", "moves");
        assertThat(lines.get(2)).matches("highway([ |]+[0-9.]+){11} +12");
        assertThat(lines.get(3)).startsWith("surge");
    }

    @Test
    void tableRefusesAnUnknownRow() {
        assertThatThrownBy(() -> CostTable.printRows(
                        createRequest(1, 0.0005, 2),
                        List.of("road"),
                        new WorkerPool.Limits(1, LONG_TIMEOUT, 256),
                        _ -> {}))
                .hasMessageContainingAll("--rows", "'road'", "highway");
    }

    @Test
    void drawBeyondTheHeapLimitIsReported() throws Exception {
        try (WorkerProcess worker = new WorkerProcess(64)) {
            assertThat(worker.runDraw(createRequest(1, 5, 1), LONG_TIMEOUT).failure())
                    .contains("out of memory", "64 MB");
            assertThat(worker.isAlive()).isFalse();
        }
    }

    @Test
    void drawBeyondTheTimeoutIsReported() throws Exception {
        try (WorkerProcess worker = new WorkerProcess(256)) {
            assertThat(worker.runDraw(createRequest(1, 0.001, 1_000_000), Duration.ofMillis(200))
                            .failure())
                    .startsWith("timeout");
            assertThat(worker.isAlive()).isFalse();
        }
    }

    private static Request createRequest(long seed, double scale, int measuredSeconds) {
        return new Request(new Workload(WorkloadKind.RANDOM, scale, seed), SETTINGS, 1, measuredSeconds);
    }
}
