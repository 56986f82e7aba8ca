package com.dellwyn.skyline.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.simulation.SimulatedProcess;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class DeferredClosingTest {
    private static final Duration PROPOSAL_PERIOD = Duration.ofMillis(25);

    @AutoClose
    private final Simulation simulation = new Simulation(1);

    private final SimulatedProcess process = new SimulatedProcess(simulation, 1);
    private final DeferredClosing closings = new DeferredClosing(process.createScheduler("proposals"), process);
    private final List<Integer> closedEpochs = new ArrayList<>();

    @Test
    void closesAtOnceWithoutWaitingBatches() {
        submitClosing(1, false);

        assertThat(closedEpochs).containsExactly(1);
    }

    @Test
    void closesOnceAfterTheWaitingBatches() {
        submitClosing(1, true);
        simulation.runFor(Duration.ofMillis(10));
        assertThat(closedEpochs).isEmpty();

        closings.onBatchesProposed();
        assertThat(closedEpochs).containsExactly(1);

        simulation.runFor(PROPOSAL_PERIOD);
        assertThat(closedEpochs).containsExactly(1);
    }

    @Test
    void keepsTheOrderOfClosings() {
        submitClosing(1, true);
        submitClosing(2, false);

        assertThat(closedEpochs).containsExactly(1, 2);
    }

    @Test
    void suspendsTheDelayAfterThreeTimeoutsInARow() {
        for (int epoch = 1; epoch <= 3; epoch++) {
            submitClosing(epoch, true);
            assertThat(closedEpochs).hasSize(epoch - 1);
            simulation.runFor(PROPOSAL_PERIOD);
        }
        submitClosing(4, true);
        assertThat(closedEpochs).containsExactly(1, 2, 3, 4);

        simulation.runFor(Duration.ofSeconds(3));
        submitClosing(5, true);
        assertThat(closedEpochs).hasSize(4);
    }

    private void submitClosing(int epoch, boolean hasWaitingBatches) {
        closings.submitClosing(() -> closedEpochs.add(epoch), hasWaitingBatches);
    }
}
