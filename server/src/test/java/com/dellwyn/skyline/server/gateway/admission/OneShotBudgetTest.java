package com.dellwyn.skyline.server.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.StatusRuntimeException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OneShotBudgetTest {
    private static final double RATE = 400_000;
    private static final long MILLISECOND_NS = 1_000_000;

    private final OneShotBudget<String> budget = new OneShotBudget<>(RATE, 0);

    @ParameterizedTest
    @CsvSource({"4000, false, 95", "4000, true, 11", "100, false, 1000"})
    void floodGetsTheBudgetAndDoesNotDelayALightClient(int memberCount, boolean isLagging, int expectedRate) {
        int servedCount = 0;
        for (int millis = 0; millis < 40_000; millis++) {
            long nowNs = millis * MILLISECOND_NS;
            if (millis % 250 == 0) {
                budget.onTick(isLagging, nowNs);
            }
            if (millis % 1_000 == 0) {
                OneShotBudget<String>.Permit permit = budget.admitQuery("light", nowNs);
                assertThat(permit.delayNs).isZero();
                permit.endWithAnswer(memberCount, false);
            }
            try {
                budget.admitQuery("flood", nowNs).endWithAnswer(memberCount, false);
                servedCount += millis >= 10_000 ? 1 : 0;
            } catch (StatusRuntimeException e) {
                assertThat(e).hasMessageStartingWith("RESOURCE_EXHAUSTED");
            }
        }
        assertThat(servedCount / 30.0).isBetween(0.95 * expectedRate, 1.05 * expectedRate);
    }

    @Test
    void floodStartsFewQueriesAtFirstAndAllInTheEnd() {
        var permits = IntStream.range(0, 100)
                .mapToObj(_ -> budget.admitQuery("flood", 0))
                .toList();
        var starts = permits.stream().map(permit -> permit.requestStart()).toList();

        assertThat(starts.stream().filter(start -> start.isDone()).count()).isEqualTo(8);
        assertThat(budget.admitQuery("light", 0).requestStart()).isDone();
        for (int index = 0; index < permits.size(); index++) {
            assertThat(starts.get(index)).isDone();
            permits.get(index).endWithAnswer(4_000, false);
        }
    }

    @ParameterizedTest
    @CsvSource({"10000, false", "10000, true", "500000, false"})
    void underestimatedQueriesOfOneClientDoNotRefuseALightClient(int memberCount, boolean isLagging) {
        budget.onTick(isLagging, 0);
        var permits = IntStream.range(0, 40)
                .mapToObj(_ -> budget.admitQuery("heavy", 0))
                .toList();
        var starts = permits.stream().map(permit -> permit.requestStart()).toList();
        for (int index = 0; index < permits.size(); index++) {
            if (starts.get(index).isCompletedExceptionally()) {
                permits.get(index).endWithoutAnswer();
            } else {
                permits.get(index).endWithAnswer(memberCount, true);
            }
        }

        assertThat(budget.admitQuery("light", 0).delayNs).isZero();
        assertThatThrownBy(() -> budget.admitQuery("heavy", 0)).hasMessageStartingWith("RESOURCE_EXHAUSTED");
        assertThat(starts.getLast()).isCompletedExceptionally();
    }

    @Test
    void largeQueriesOfEverNewClientsAreBounded() {
        assertThatThrownBy(() -> {
                    for (int index = 0; index < 30; index++) {
                        budget.admitQuery("client " + index, 0).endWithAnswer(10_000, true);
                    }
                })
                .hasMessageStartingWith("RESOURCE_EXHAUSTED");
    }

    @Test
    void queriesThatNeverEndAreBounded() {
        assertThatThrownBy(() -> {
                    for (int index = 0; index < 1_000; index++) {
                        budget.admitQuery("client", index * 10L * MILLISECOND_NS);
                    }
                })
                .hasMessageStartingWith("RESOURCE_EXHAUSTED");
        assertThat(budget.admitQuery("other", 10_000 * MILLISECOND_NS).delayNs).isZero();
    }
}
