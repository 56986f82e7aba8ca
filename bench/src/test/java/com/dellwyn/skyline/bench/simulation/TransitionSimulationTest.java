package com.dellwyn.skyline.bench.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TransitionSimulationTest {
    private static final int SEEDS_PER_ROUND = 200;

    /** The rarest transitions occur about once in 200 seeds. */
    private static final int MAX_SEED_COUNT = 4_000;

    @Test
    void everyTransitionAndEveryPairOfEventsKeepsTheInvariants() {
        TransitionCoverage coverage = new TransitionCoverage();
        for (int seed = 0; seed < MAX_SEED_COUNT && coverage.getCounts().containsValue(0L); seed += SEEDS_PER_ROUND) {
            coverage.addCounts(TransitionSimulation.runSeeds(seed, seed + SEEDS_PER_ROUND));
        }

        assertThat(coverage.getCounts())
                .allSatisfy((name, count) -> assertThat(count).as(name).isPositive());
    }
}
