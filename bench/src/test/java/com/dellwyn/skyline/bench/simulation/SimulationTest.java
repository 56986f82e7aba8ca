package com.dellwyn.skyline.bench.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.engine.candidate.PrunerBudget;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SimulationTest {
    static final int SEED_COUNT = 400;
    static final int DENSE_SEED_COUNT = 120;

    @Test
    void everyAnswerOverACrowdedFleetIsExact() {
        assertThat(EvaluatorSimulation.runSeeds(0, SEED_COUNT)).isGreaterThan(50_000);
    }

    @Test
    void everyAnswerOfAZoneThatExpectedFewPickupsIsExact() {
        assertThat(EvaluatorSimulation.runSampledSeeds(0, DENSE_SEED_COUNT)).isGreaterThan(10_000);
    }

    @Test
    void everyAnswerWithDenseTrucksIsExact() {
        assertThat(EvaluatorSimulation.runDenseSeeds(0, DENSE_SEED_COUNT)).isGreaterThan(50_000);
    }

    @Test
    void everyAnswerWithKeptProductsIsExact() {
        assertThat(EvaluatorSimulation.runKeptSeeds(0, DENSE_SEED_COUNT)).isGreaterThan(10_000);
    }

    @Test
    void theRemovalOfATruckWithinTheToleranceBelowTheThresholdIsAccepted() {
        assertThat(EvaluatorSimulation.runDenseSeeds(181, 182)).isPositive();
        assertThat(EvaluatorSimulation.runWindowSeeds(3_415, 3_416)).isPositive();
    }

    @Test
    void everyAnswerOfARelocatedQueryIsExact() {
        assertThat(EvaluatorSimulation.runRelocationSeeds(0, DENSE_SEED_COUNT)).isGreaterThan(50_000);
    }

    @Test
    void everyPublishedCutIsExact() {
        Simulation.Coverage coverage = Simulation.runSeeds(0, SEED_COUNT);

        assertThat(coverage.verifiedCount()).isGreaterThan(50_000);
        assertThat(coverage.filterCount()).isGreaterThan(1_000);
        assertThat(coverage.refetchCount()).isGreaterThan(50);
    }

    @Test
    void answersStayExactWhilePrunersLoseAndRegainTheirCertificates() {
        Simulation.Coverage coverage = Simulation.runSeeds(0, 150, seed -> new PrunerBudget() {
            private final SplittableRandom random = new SplittableRandom(seed);

            @Override
            public boolean tryReserveBytes(long byteCount, boolean isSecondary) {
                return random.nextInt(10) == 0;
            }

            @Override
            public boolean isExceededBySecondaries() {
                return random.nextInt(10) == 0;
            }
        });

        assertThat(coverage.verifiedCount()).isGreaterThan(10_000);
    }
}
