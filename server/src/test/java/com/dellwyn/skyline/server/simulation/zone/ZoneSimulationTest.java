package com.dellwyn.skyline.server.simulation.zone;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.simulation.SeedRunner;
import org.junit.jupiter.api.Test;

final class ZoneSimulationTest {
    @Test
    void randomSeedsKeepAnswersExactAndRecoverInTime() {
        assertThat(SeedRunner.findViolations(12, ZoneScenario::runScenario)).isEmpty();
    }

    @Test
    void relocatedQueriesAmongDenseTrucksStayExact() {
        assertThat(SeedRunner.findViolations(8, 4, RelocationScenario::runScenario))
                .isEmpty();
    }

    @Test
    void faultsDuringADivisionKeepAnswersExact() {
        assertThat(SeedRunner.findViolations(4, 4, DivisionScenario::runScenario))
                .isEmpty();
    }

    @Test
    void seedReplaysExactly() {
        assertThat(SeedRunner.runSeed(1, ZoneScenario::runScenario))
                .isEqualTo(SeedRunner.runSeed(1, ZoneScenario::runScenario));
    }
}
