package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.simulation.SeedRunner;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class LossyRecoveryTest {
    private static final int SEED_COUNT = 2;

    @ParameterizedTest
    @EnumSource
    void clusterKeepsItsPromisesAfterTheLoss(LossyRecoveryScenario.Loss loss) {
        assertThat(SeedRunner.findViolations(
                        SEED_COUNT, SEED_COUNT, simulation -> new LossyRecoveryScenario(simulation).runPhases(loss)))
                .isEmpty();
    }
}
