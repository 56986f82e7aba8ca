package com.dellwyn.skyline.bench.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WindowSimulationTest {
    @Test
    void everyWindowIsExactAmongCrowdedAndDenseTrucksAndAcrossEvaluators() {
        long refillCount = EvaluatorSimulation.runWindowSeeds(0, 180);

        assertThat(refillCount).isGreaterThan(1_000);
    }

    @Test
    void everyWindowIsExactAtEveryPublishedCut() {
        assertThat(Simulation.runWindowSeeds(0, 100).verifiedCount()).isGreaterThan(10_000);
    }
}
