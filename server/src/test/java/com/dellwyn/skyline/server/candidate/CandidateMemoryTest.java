package com.dellwyn.skyline.server.candidate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class CandidateMemoryTest {
    private final AtomicLong otherBytes = new AtomicLong(500);
    private final CandidateMemory memory = new CandidateMemory(1_000, otherBytes::get, _ -> 0);

    @Test
    void newLeadersReserveCertificatesOnlyWhileTheNodeHasMemory() {
        assertThat(Stream.generate(memory::openAccount).limit(10).filter(account -> account.tryReserveBytes(50, false)))
                .hasSize(6);
    }

    @Test
    void secondaryPrunersYieldToZones() {
        CandidateMemory.Account account = memory.openAccount();
        assertThat(account.tryReserveBytes(100, true)).isTrue();
        assertThat(account.tryReserveBytes(10, true)).isFalse();
        assertThat(account.isExceededBySecondaries()).isFalse();
        otherBytes.set(650);
        assertThat(account.isExceededBySecondaries()).isTrue();
    }

    @Test
    void tickThatEndsAfterItsLeadershipIsNotCounted() {
        CandidateMemory.Account account = memory.openAccount();
        account.setUsedBytes(100);
        account.close();
        account.setUsedBytes(100);
        assertThat(memory.getUsedBytes()).isZero();
    }
}
