package com.dellwyn.skyline.server.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class EngineAccountTest {
    private final AtomicLong otherBytes = new AtomicLong(500);
    private final HeapLedger memory = new HeapLedger(1_000, otherBytes::get, HeapProbe.NONE);

    @Test
    void newLeadersReserveCertificatesOnlyWhileTheNodeHasMemory() {
        assertThat(Stream.generate(memory::openEngineAccount)
                        .limit(10)
                        .filter(account -> account.tryReserveBytes(50, false)))
                .hasSize(6);
    }

    @Test
    void secondaryPrunersYieldToZones() {
        HeapLedger.EngineAccount account = memory.openEngineAccount();
        assertThat(account.tryReserveBytes(100, true)).isTrue();
        assertThat(account.tryReserveBytes(10, true)).isFalse();
        assertThat(account.isExceededBySecondaries()).isFalse();
        otherBytes.set(650);
        assertThat(account.isExceededBySecondaries()).isTrue();
    }

    @Test
    void tickThatEndsAfterItsLeadershipIsNotCounted() {
        HeapLedger.EngineAccount account = memory.openEngineAccount();
        account.setUsedBytes(100);
        account.close();
        account.setUsedBytes(100);
        assertThat(memory.getOtherBytes()).isEqualTo(otherBytes.get());
    }
}
