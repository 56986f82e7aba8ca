package com.dellwyn.skyline.server.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.engine.zone.MemoryBudget.Usage;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ZoneAccountTest {
    private static final long MB = 1 << 20;

    private final HeapLedger memory = new HeapLedger(1_000 * MB);
    private final ZoneAccount large = memory.openZoneAccount();
    private final ZoneAccount small = memory.openZoneAccount();

    @Test
    void oneZoneRefusesQueriesBeforeItKeepsOtherZonesWaiting() {
        small.checkUsage(new Usage(100 * MB, MB, 0));
        large.checkUsage(new Usage(100 * MB, 299 * MB, 0));
        assertThat(large.findRefusal()).isNull();

        large.checkUsage(new Usage(100 * MB, 301 * MB, 0));

        assertThat(large.findRefusal()).contains("301 MB", "300 MB");
        assertThat(small.findRefusal()).isNull();
        assertThat(memory.isFull()).isFalse();
    }

    @Test
    void aFullNodeRefusesQueriesOnlyWhereTheyTakeMemory() {
        small.checkUsage(new Usage(200 * MB, 30 * MB, 0));
        large.checkUsage(new Usage(400 * MB, MB, 0));

        assertThat(memory.isFull()).isTrue();
        assertThat(small.findRefusal()).isNotNull();
        assertThat(large.findRefusal()).isNull();
    }

    @Test
    void zonesLeaveThePartitionsTheirMemory() {
        AtomicLong partitionBytes = new AtomicLong(200 * MB);
        HeapLedger shared = new HeapLedger(1_000 * MB, partitionBytes::get, HeapProbe.NONE);
        ZoneAccount zone = shared.openZoneAccount();
        zone.checkUsage(new Usage(540 * MB, 0, 0));
        assertThat(shared.isFull()).isFalse();

        partitionBytes.set(400 * MB);

        assertThat(shared.isFull()).isTrue();
        zone.checkUsage(new Usage(490 * MB, 0, 0));
        assertThatThrownBy(() -> zone.checkUsage(new Usage(510 * MB, 0, 0)))
                .hasMessageContaining("the partitions 400 MB");
    }

    @Test
    void onlyTheLargestZoneFails() {
        large.checkUsage(new Usage(100 * MB, 0, 550 * MB));
        small.checkUsage(new Usage(100 * MB, 0, 0));

        assertThatThrownBy(() -> large.checkUsage(new Usage(100 * MB, 0, 550 * MB)))
                .hasMessageContaining("750 MB");
        assertThat(large.getRestartBytes()).isEqualTo(100 * MB);
        assertThat(small.getRestartBytes()).isZero();

        large.close();
        assertThat(memory.getZoneBytes()).isEqualTo(100 * MB);
    }

    @Test
    void loadingZoneStopsBeforeAServingZoneFails() {
        large.checkUsage(new Usage(600 * MB, 0, 0));
        small.startLoading(4 * MB);
        small.checkUsage(new Usage(40 * MB, 0, 0));
        assertThatThrownBy(() -> small.reserveBytes(100 * MB)).hasMessageContaining("this zone loads");

        large.finishTick();
        assertThat(large.getRestartBytes()).isZero();
        assertThat(small.getRestartBytes()).isEqualTo(140 * MB);
    }

    @Test
    void zonesGetNoMemoryThatThePartitionsUse() {
        ZoneAccount zone = new HeapLedger(1_000 * MB, () -> 840 * MB, HeapProbe.NONE).openZoneAccount();
        zone.startLoading(4 * MB);
        assertThatThrownBy(() -> zone.checkUsage(new Usage(11 * MB, 0, 0))).hasMessageContaining("this zone loads");
    }

    @Test
    void largestZoneFailsWithoutABatchIfThePartitionsGrow() {
        AtomicLong partitionBytes = new AtomicLong(400 * MB);
        ZoneAccount zone = new HeapLedger(1_000 * MB, partitionBytes::get, HeapProbe.NONE).openZoneAccount();
        zone.checkUsage(new Usage(400 * MB, 0, 0));
        partitionBytes.set(510 * MB);
        assertThatThrownBy(zone::finishTick).hasMessageContaining("this zone is the largest");
    }

    @Test
    void servingZoneMayCopyAnArrayOnlyWithinTheHeap() {
        large.checkUsage(new Usage(600 * MB, 0, 0));
        large.reserveBytes(300 * MB);
        large.finishTick();
        assertThat(memory.getZoneBytes()).isEqualTo(600 * MB);
        assertThatThrownBy(() -> large.reserveBytes(400 * MB)).hasMessageContaining("this zone grows");
    }

    @Test
    void refusedReservationFailsNoOtherZone() {
        large.checkUsage(new Usage(500 * MB, 0, 0));
        small.checkUsage(new Usage(100 * MB, 0, 0));
        assertThatThrownBy(() -> large.reserveBytes(400 * MB)).hasMessageContaining("this zone grows");

        small.reserveBytes(50 * MB);

        assertThat(memory.getZoneBytes()).isEqualTo(650 * MB);
    }

    @Test
    void zoneThatHardlyGrowsOutlastsTheFailureOfTheLargest() {
        small.checkUsage(new Usage(100 * MB, 0, 0));
        small.finishTick();
        assertThatThrownBy(() -> large.checkUsage(new Usage(400 * MB, 0, 460 * MB)))
                .hasMessageContaining("this zone is the largest");

        small.reserveBytes(MB);
        small.checkUsage(new Usage(100 * MB, 0, MB));

        assertThatThrownBy(() -> small.checkUsage(new Usage(100 * MB, 0, 3 * MB)))
                .hasMessageContaining("this zone grows");
    }

    @Test
    void queuedBatchesCountUntilTheyAreReleased() {
        assertThat(large.tryChargeBatch(600 * MB)).isTrue();
        assertThat(memory.isFull()).isTrue();

        large.releaseBatches(500 * MB);
        assertThat(memory.getZoneBytes()).isEqualTo(100 * MB);

        large.close();
        large.releaseBatches(100 * MB);
        assertThat(large.tryChargeBatch(MB)).isFalse();
        assertThat(memory.getZoneBytes()).isZero();
    }

    @Test
    void shortQueuesOfManyZonesCannotExhaustTheHeap() {
        large.checkUsage(new Usage(600 * MB, 0, 0));
        for (ZoneAccount zone :
                Stream.generate(memory::openZoneAccount).limit(60).toList()) {
            IntStream.range(0, 100).forEach(_ -> zone.tryChargeBatch(MB / 10));
        }

        assertThat(memory.getZoneBytes()).isBetween(940 * MB, 970 * MB);
    }

    @Test
    void requestsTakeOnlyFreeMemoryAndFailNoZone() {
        BytePool pool = memory.createTransientPool(240 * MB);
        large.checkUsage(new Usage(600 * MB, 0, 0));
        BytePool.Account body = pool.openAccount();
        body.addBytes(200 * MB);
        large.finishTick();
        assertThat(pool.isExceeded()).isFalse();

        memory.addTransientUsage(() -> 280 * MB);

        assertThat(pool.isExceeded()).isTrue();
        assertThat(pool.getLimitBytes()).isEqualTo(30 * MB);
    }

    @Test
    void zoneThatWaitsToLoadCountsItsCommandsAndDoesNotFail() {
        HeapLedger full = new HeapLedger(1_000 * MB, () -> 960 * MB, HeapProbe.NONE);
        ZoneAccount zone = full.openZoneAccount();

        zone.setHistoryBytes(5 * MB);
        zone.finishTick();

        assertThat(full.getZoneBytes()).isEqualTo(5 * MB);
    }

    @Test
    void zoneThatDropsABatchTakesNoLaterOneAndFails() {
        assertThat(large.tryChargeBatch(950 * MB)).isTrue();
        assertThat(large.tryChargeBatch(MB)).isFalse();
        assertThat(small.tryChargeBatch(MB)).isTrue();
        large.releaseBatches(950 * MB);

        assertThat(large.tryChargeBatch(0)).isFalse();
        assertThatThrownBy(large::finishTick).hasMessageContaining("no room for 951 MB of batches");
        small.finishTick();
    }

    @ParameterizedTest
    @CsvSource({
        "300, 250, true",
        "300, 290, false",
        "200, 380, true",
        "500, 180, true",
        "600, 120, false",
        "600, 110, true",
        "650, 110, true"
    })
    void arrayMustFitInOneGeneration(long usedMb, long arrayMb, boolean fits) {
        HeapLedger serial = new HeapLedger(1_000 * MB, () -> 110 * MB, new HeapProbe() {
            @Override
            public boolean canAllocateArray(long arrayBytes, long liveBytes) {
                return JvmHeapProbe.fitsInGeneration(
                        arrayBytes, liveBytes, 690 * MB, 250 * MB, byteCount -> byteCount <= 125 * MB);
            }
        });
        ZoneAccount zone = serial.openZoneAccount();
        zone.checkUsage(new Usage(usedMb * MB, 0, 0));

        if (fits) {
            zone.reserveArray(arrayMb * MB, 0);
        } else {
            assertThatThrownBy(() -> zone.reserveArray(arrayMb * MB, 0)).hasMessageContaining("no contiguous memory");
        }
        assertThat(serial.getZoneBytes()).isEqualTo((usedMb + (fits ? arrayMb : 0)) * MB);
    }

    @Test
    void uncountedBytesStopOnlyLoadingZones() {
        HeapLedger corrected = new HeapLedger(1_000 * MB, () -> 200 * MB, new HeapProbe() {
            @Override
            public long computeUncountedBytes(long countedBytes) {
                return 990 * MB - countedBytes;
            }
        });
        ZoneAccount loading = corrected.openZoneAccount();
        loading.startLoading(4 * MB);
        corrected.openZoneAccount().checkUsage(new Usage(300 * MB, 0, 0));
        assertThatThrownBy(loading::finishTick).hasMessageContaining("this zone loads");
    }
}
