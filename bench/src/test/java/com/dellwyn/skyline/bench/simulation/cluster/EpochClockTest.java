package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.bench.history.Violations;
import com.dellwyn.skyline.server.runtime.EpochClock;
import com.dellwyn.skyline.server.simulation.SimulatedMachine;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class EpochClockTest {
    @AutoClose
    private final Simulation simulation = new Simulation(1);

    /** The new processes start at the wall clock, which is an hour behind the epochs in the logs. */
    @Test
    void answersAdvanceAfterARestartOfAllNodesWhoseEpochsWereAhead() {
        Violations violations = new Violations();
        ClusterRun run = new ClusterRun(simulation, ClusterSettings.createSmall(3), violations);
        run.startLoad(Duration.ofMillis(80));
        EpochClock clock = run.cluster.getNode(1).process.getEpochClock();
        clock.advanceToTime(clock.getTimeNs() + Duration.ofHours(1).toNanos());
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(run.cluster.getNode(3).process.getEpochClock().getTimeNs())
                .isGreaterThan(clock.getTimeNs() - EpochClock.EPOCH_DURATION.toNanos());

        run.cluster.machines.forEach(machine -> machine.stop(false));
        run.cluster.machines.forEach(SimulatedMachine::start);
        simulation.runFor(Duration.ofSeconds(10));

        run.awaitRecovery();
        run.checkHistory(false);
        assertThat(violations.getDescriptions()).isEmpty();
    }
}
