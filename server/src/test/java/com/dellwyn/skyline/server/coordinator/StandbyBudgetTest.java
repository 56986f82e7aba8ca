package com.dellwyn.skyline.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.coordinator.StandbyBudget.Decision;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StandbyBudgetTest {
    private static final int CORE_COUNT = 4;
    private static final long SECOND_NS = 1_000_000_000;

    private long nowNs;
    private long cpuNs;
    private StandbyBudget budget = new StandbyBudget(CORE_COUNT, 1_000, () -> cpuNs, 0);

    @Test
    void hasRoomBelowItsLimit() {
        assertThat(budget.hasRoom(999)).isTrue();
        assertThat(budget.hasRoom(1_000)).isFalse();
    }

    @Test
    void addsOneZonePerWindowWhileCpuTimeIsSpare() {
        assertThat(runSeconds(1, 0.2)).containsExactly(Decision.ADD);
        assertThat(budget.makeDecision(false, nowNs + SECOND_NS / 2)).isEqualTo(Decision.KEEP);
        assertThat(runSeconds(10, 0.65)).containsOnly(Decision.KEEP);
    }

    @Test
    void dropsOnlyAfterASustainedOverloadAndThenPauses() {
        assertThat(runSeconds(4, 1)).containsOnly(Decision.KEEP);
        assertThat(runSeconds(1, 1)).containsExactly(Decision.DROP);

        budget.onZoneDropped();

        assertThat(runSeconds(59, 0.2)).containsOnly(Decision.KEEP);
        assertThat(runSeconds(1, 0.2)).containsExactly(Decision.ADD);
    }

    @Test
    void addsNothingInAWindowInWhichAZoneLagged() {
        budget.makeDecision(true, 1);

        assertThat(runSeconds(2, 0.2)).containsExactly(Decision.KEEP, Decision.ADD);
    }

    @Test
    void reportsSpareCpuTimeOfTheLastWindowAlsoWithoutRoomForStandbys() {
        budget = new StandbyBudget(CORE_COUNT, 0, () -> cpuNs, 0);

        runSeconds(1, 0.4);
        assertThat(budget.hasSpareCpu()).isTrue();
        assertThat(budget.hasRoom(0)).isFalse();
        runSeconds(1, 0.7);
        assertThat(budget.hasSpareCpu()).isFalse();
    }

    @Test
    void addsNothingWithLessThanOneCore() {
        budget = new StandbyBudget(0.7, 1_000, () -> cpuNs, 0);

        assertThat(runSeconds(3, 0)).containsOnly(Decision.KEEP);
    }

    private List<Decision> runSeconds(int secondCount, double utilization) {
        return Stream.generate(() -> {
                    nowNs += SECOND_NS;
                    cpuNs += (long) (utilization * CORE_COUNT * SECOND_NS);
                    return budget.makeDecision(false, nowNs);
                })
                .limit(secondCount)
                .toList();
    }
}
