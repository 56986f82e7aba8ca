package com.dellwyn.skyline.server.simulation.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.simulation.SeedRunner;
import org.junit.jupiter.api.Test;

/** docs/dev/simulation.md explains how to run more seeds, and how to replay one. */
final class ReplicationSimulationTest {
    @Test
    void randomSeedsKeepAllInvariants() {
        assertThat(SeedRunner.findViolations(100, ReplicationScenario::runScenario))
                .isEmpty();
    }

    @Test
    void seedReplaysExactly() {
        assertThat(SeedRunner.runSeed(1, ReplicationScenario::runScenario))
                .isEqualTo(SeedRunner.runSeed(1, ReplicationScenario::runScenario))
                .isNotEqualTo(SeedRunner.runSeed(2, ReplicationScenario::runScenario));
    }

    public static void main(String[] arguments) {
        System.exit(
                SeedRunner.findViolations(100, ReplicationScenario::runScenario).isEmpty() ? 0 : 1);
    }
}
