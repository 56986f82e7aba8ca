package com.dellwyn.skyline.bench.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulationTest {
    static final int SEED_COUNT = 400;

    /** In this seed a rival enters a certificate while its curve stays undecided for a fixed tile. */
    @Test
    void newRivalEndsACertainVerdict() {
        assertThat(Simulation.runSeeds(189_900, 189_901).verifiedCount()).isPositive();
    }

    /** In these seeds a witness at its truck's antipode would equal its own bound, if bounds had no slack. */
    @ParameterizedTest
    @ValueSource(longs = {173_671, 176_277, 181_337})
    void lossOfAnAntipodalWitnessIsDetected(long seed) {
        assertThat(Simulation.runSeeds(seed, seed + 1).verifiedCount()).isPositive();
    }

    @Test
    void everyAnswerOverACrowdedFleetIsExact() {
        assertThat(EvaluatorSimulation.runSeeds(0, SEED_COUNT)).isGreaterThan(50_000);
    }

    @Test
    void everyPublishedCutIsExact() {
        Simulation.Coverage coverage = Simulation.runSeeds(0, SEED_COUNT);

        assertThat(coverage.verifiedCount()).isGreaterThan(50_000);
        assertThat(coverage.filterCount()).isGreaterThan(1_000);
        assertThat(coverage.refetchCount()).isGreaterThan(50);
    }
}
