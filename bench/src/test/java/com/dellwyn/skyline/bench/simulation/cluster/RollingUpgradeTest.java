package com.dellwyn.skyline.bench.simulation.cluster;

import static com.dellwyn.skyline.bench.simulation.cluster.FailoverScenario.NEXT_RELEASE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.bench.fault.FaultKind;
import com.dellwyn.skyline.bench.history.Violations;
import com.dellwyn.skyline.server.runtime.VersionRange;
import com.dellwyn.skyline.server.simulation.SimulatedMachine;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The way back, and the rules of finalizing, under load. {@link FailoverTargetTest} measures a whole upgrade. */
final class RollingUpgradeTest {
    @AutoClose
    private final Simulation simulation = new Simulation(1);

    private final Violations violations = new Violations();
    private final FailoverScenario scenario = new FailoverScenario(simulation, FaultKind.NONE, 3, violations);

    @BeforeEach
    void startLoad() {
        scenario.startLoad();
    }

    @Test
    void earlierReleaseOpensAllDataUntilTheUpgradeIsFinalized() {
        scenario.installRelease(NEXT_RELEASE);
        scenario.installRelease(VersionRange.BUILD);

        scenario.finishRun();
        assertThat(violations.getDescriptions()).isEmpty();
    }

    @Test
    void finalizingIsRefusedWhileANodeIsOldOrDown() {
        assertThat(scenario.finalizeUpgrade().join())
                .matches(same -> same.getActiveVersion() == same.getPreviousVersion());
        SimulatedMachine upgraded = scenario.run.cluster.machines.get(1);
        upgraded.installRelease(NEXT_RELEASE);
        scenario.restartNode(upgraded);
        simulation.runFor(Duration.ofSeconds(2));
        assertThatThrownBy(scenario.finalizeUpgrade()::join).hasMessageContaining("nodes [1, 3] do not support");

        scenario.installRelease(NEXT_RELEASE);
        upgraded.stop(false);
        simulation.runFor(Duration.ofSeconds(8));
        assertThatThrownBy(scenario.finalizeUpgrade()::join).hasMessageContaining("nodes [2] are not running");
    }

    @Test
    void finalizedDataOpensOnlyWithTheLaterRelease() {
        scenario.installRelease(NEXT_RELEASE);
        assertThat(scenario.finalizeUpgrade().join().getActiveVersion()).isEqualTo(NEXT_RELEASE.max());
        simulation.runFor(Duration.ofSeconds(3));
        scenario.installRelease(NEXT_RELEASE);
        assertThat(scenario.run.cluster.getLatestView().getActiveVersion()).isEqualTo(NEXT_RELEASE.max());

        SimulatedMachine downgraded = scenario.run.cluster.machines.getFirst();
        downgraded.installRelease(VersionRange.BUILD);
        assertThatThrownBy(() -> scenario.restartNode(downgraded))
                .hasStackTraceContaining("The upgrade to cluster version %d is finalized", NEXT_RELEASE.max());
    }
}
