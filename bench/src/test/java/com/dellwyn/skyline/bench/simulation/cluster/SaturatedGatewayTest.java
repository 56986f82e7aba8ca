package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.bench.history.Violations;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Measures the gaps between the listings of a query while all nodes are short of CPU time and no client leaves its gateway. */
final class SaturatedGatewayTest {
    /** One second, and the transit time that the {@code listing} verdict allows. */
    private static final Duration MAX_GAP = Duration.ofMillis(1_500);

    private static final Duration SATURATION_DURATION = Duration.ofSeconds(15);

    @AutoClose
    private final Simulation simulation = new Simulation(1);

    private final ClusterRun run = new ClusterRun(
            simulation, new ClusterSettings(3, 4, 600, 4_096, 2, 3, Duration.ofMillis(1)), new Violations());

    @BeforeEach
    void startLoad() {
        run.startLoad(Duration.ofMillis(80));
        run.watchers.forEach(WatchClient::stayOnGateway);
    }

    /** A listing must not need several turns of the event loop. */
    @Test
    void queriesAreListedWhileThreadsWaitForACore() {
        run.cluster.machines.forEach(machine -> machine.getProcess().setMaxWakeDelay(Duration.ofMillis(600)));

        assertThat(measureMaxGap()).isLessThan(MAX_GAP);
    }

    /** A turn of the event loop then takes 200 ms on average, and sometimes over 1 s. */
    @Test
    @ExpectedToFail(
            value = "only a stream's event loop lists its queries, and it can lack CPU time for over a second",
            withExceptions = AssertionError.class)
    void queriesAreListedOnSaturatedCpus() {
        run.cluster.machines.forEach(machine -> machine.getProcess().getCpu().setSlowdownFactor(10_000));

        assertThat(measureMaxGap()).isLessThan(MAX_GAP);
    }

    private Duration measureMaxGap() {
        long endNs = simulation.getTimeNs() + SATURATION_DURATION.toNanos();
        long maxGapNs = 0;
        while (simulation.getTimeNs() < endNs) {
            simulation.runFor(Duration.ofMillis(10));
            for (var query : run.clients.history.queries) {
                maxGapNs = Math.max(
                        maxGapNs,
                        simulation.getTimeNs() - query.frames().getLast().receivedNs());
            }
        }
        return Duration.ofNanos(maxGapNs);
    }
}
