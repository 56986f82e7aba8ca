package com.dellwyn.skyline.server.gateway;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class RequestBudgetTest {
    private final AtomicLong nowNanos = new AtomicLong();
    private final RequestBudget budget = new RequestBudget(32 << 20, nowNanos::get);

    @Test
    void refusesALateRequestOnlyWhileOthersHoldManyBytes() {
        RequestBudget.Reservation large = budget.new Reservation();
        RequestBudget.Reservation late = budget.new Reservation();
        large.addBytes(20 << 20);
        late.addBytes(1 << 20);
        nowNanos.addAndGet(TimeUnit.SECONDS.toNanos(3));

        assertThatThrownBy(() -> late.addBytes(1)).hasMessageStartingWith("RESOURCE_EXHAUSTED");
        assertThatCode(() -> large.addBytes(10 << 20)).doesNotThrowAnyException();
        assertThatCode(() -> budget.new Reservation().addBytes(1 << 20)).doesNotThrowAnyException();
    }
}
