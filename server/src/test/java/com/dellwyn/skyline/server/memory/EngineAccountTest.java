package com.dellwyn.skyline.server.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class EngineAccountTest {
    private final AtomicLong otherBytes = new AtomicLong(500);
    private final HeapLedger memory = new HeapLedger(1_000, otherBytes::get, HeapProbe.NONE);

    @Test
    void newLeadersReserveCertificatesOnlyWhileTheNodeHasMemory() {
        assertThat(Stream.generate(this::openAccount).limit(10).filter(account -> account.tryReserveBytes(50, false)))
                .hasSize(6);
    }

    @Test
    void secondaryPrunersYieldToZones() {
        EngineAccount account = openAccount();
        assertThat(account.tryReserveBytes(100, true)).isTrue();
        assertThat(account.tryReserveBytes(10, true)).isFalse();
        assertThat(account.isExceededBySecondaries()).isFalse();
        otherBytes.set(650);
        assertThat(account.isExceededBySecondaries()).isTrue();
    }

    @Test
    void tickThatEndsAfterItsLeadershipIsNotCounted() {
        EngineAccount account = openAccount();
        account.setUsedBytes(100);
        account.close();
        account.setUsedBytes(100);
        assertThat(memory.getOtherBytes()).isEqualTo(otherBytes.get());
    }

    @Test
    void enginesAreBuiltOnlyAsFarAsTheirPeaksFit() {
        memory.setRowBytes(Map.of(0, 50L, 1, 50L, 2, 50L));
        EngineAccount first = openAccount();
        assertThat(memory.tryOpenEngineAccount(1)).isNotNull();
        assertThat(memory.tryOpenEngineAccount(2)).isNull();

        first.setUsedBytes(50);

        assertThat(memory.tryOpenEngineAccount(2)).isNotNull();
    }

    @Test
    void zonesLeaveMemoryForTheEnginesThatTheyWouldStart() {
        assertThat(memory.computeLoadableBytes()).isEqualTo(350);
        memory.setRowBytes(Map.of(0, 50L, 1, 50L, 2, 50L));
        assertThat(memory.computeLoadableBytes()).isNegative();
    }

    @Test
    void tickOfOneEngineVisitsNoOtherEngine() {
        AtomicLong visitCount = new AtomicLong();
        HeapLedger ledger = new HeapLedger(1 << 30, () -> 0, new HeapProbe() {
            @Override
            public long computeUncountedBytes(long countedBytes) {
                return 0;
            }

            @Override
            public long estimatePaddingBytes(long byteCount) {
                visitCount.incrementAndGet();
                return 1;
            }
        });
        List<EngineAccount> accounts =
                IntStream.range(0, 200).mapToObj(ledger::tryOpenEngineAccount).toList();
        visitCount.set(0);

        accounts.forEach(account -> account.setUsedBytes(100));

        assertThat(visitCount).hasValueLessThanOrEqualTo(2L * accounts.size());
        assertThat(ledger.getOtherBytes()).isEqualTo(101 * accounts.size() + 70);
        accounts.forEach(account -> account.setUsedBytes(10));
        assertThat(ledger.getOtherBytes()).isEqualTo(11 * accounts.size() + 7);
    }

    @Test
    void onlyTheLongestQueueOverflows() {
        EngineAccount slow = openAccount();
        EngineAccount fast = openAccount();
        assertThat(slow.tryChargeEntry(100)).isTrue();
        assertThat(fast.tryChargeEntry(10)).isTrue();
        assertThat(slow.tryChargeEntry(1)).isFalse();

        slow.close();

        assertThat(memory.getOtherBytes()).isEqualTo(otherBytes.get() + 10);
    }

    private EngineAccount openAccount() {
        return Objects.requireNonNull(memory.tryOpenEngineAccount(0));
    }
}
