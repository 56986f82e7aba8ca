package com.dellwyn.skyline.server.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.simulation.SeedRunner;
import org.junit.jupiter.api.Test;

/** docs/simulation.md explains how to run more seeds, and how to replay one. */
final class ClusterSimulationTest {
    @Test
    void randomFaultsKeepAllInvariants() {
        assertThat(SeedRunner.findViolations(10, ClusterScenario::runScenario)).isEmpty();
    }

    @Test
    void writesResumeInTimeAfterOneFault() {
        assertThat(SeedRunner.findViolations(12, FailoverScenario::runScenario)).isEmpty();
    }

    @Test
    void seedReplaysExactly() {
        assertThat(SeedRunner.runSeed(1, ClusterScenario::runScenario))
                .isEqualTo(SeedRunner.runSeed(1, ClusterScenario::runScenario));
    }

    /** Runs without Maven, so that several processes can share a range of seeds. */
    public static void main(String[] arguments) {
        boolean isFailover = Boolean.getBoolean("simulation.failover");
        System.exit(
                SeedRunner.findViolations(20, isFailover ? FailoverScenario::runScenario : ClusterScenario::runScenario)
                                .isEmpty()
                        ? 0
                        : 1);
    }
}
