package com.dellwyn.skyline.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.engine.zone.MemoryBudget.Usage;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ZoneMemoryTest {
    private static final long MB = 1 << 20;

    private final ZoneMemory memory = new ZoneMemory(1_000 * MB);
    private final ZoneMemory.Account large = memory.openAccount();
    private final ZoneMemory.Account small = memory.openAccount();

    @Test
    void oneZoneRefusesQueriesBeforeItKeepsOtherZonesWaiting() {
        small.checkUsage(new Usage(100 * MB, MB, 0));
        large.checkUsage(new Usage(100 * MB, 299 * MB, 0));
        assertThat(large.findRefusal()).isNull();

        large.checkUsage(new Usage(100 * MB, 301 * MB, 0));

        assertThat(large.findRefusal()).contains("301 MB", "300 MB");
        assertThat(small.findRefusal()).isNull();
        assertThat(memory.hasCapacity(0)).isTrue();
    }

    @Test
    void aFullNodeRefusesQueriesOnlyWhereTheyTakeMemory() {
        small.checkUsage(new Usage(200 * MB, 30 * MB, 0));
        large.checkUsage(new Usage(400 * MB, MB, 0));

        assertThat(memory.hasCapacity(0)).isFalse();
        assertThat(small.findRefusal()).isNotNull();
        assertThat(large.findRefusal()).isNull();
    }

    @Test
    void zonesLeaveThePartitionsTheirMemory() {
        AtomicLong partitionBytes = new AtomicLong(200 * MB);
        ZoneMemory shared = new ZoneMemory(1_000 * MB, partitionBytes::get);
        ZoneMemory.Account zone = shared.openAccount();
        zone.checkUsage(new Usage(540 * MB, 0, 0));
        assertThat(shared.hasCapacity(0)).isTrue();

        partitionBytes.set(400 * MB);

        assertThat(shared.hasCapacity(0)).isFalse();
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
        assertThat(memory.getUsedBytes()).isEqualTo(100 * MB);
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
        ZoneMemory.Account zone = new ZoneMemory(1_000 * MB, () -> 840 * MB).openAccount();
        zone.startLoading(4 * MB);
        assertThatThrownBy(() -> zone.checkUsage(new Usage(11 * MB, 0, 0))).hasMessageContaining("this zone loads");
    }

    @Test
    void largestZoneFailsWithoutABatchIfThePartitionsGrow() {
        AtomicLong partitionBytes = new AtomicLong(400 * MB);
        ZoneMemory.Account zone = new ZoneMemory(1_000 * MB, partitionBytes::get).openAccount();
        zone.checkUsage(new Usage(400 * MB, 0, 0));
        partitionBytes.set(510 * MB);
        assertThatThrownBy(zone::finishTick).hasMessageContaining("this zone is the largest");
    }

    @Test
    void servingZoneMayCopyAnArrayOnlyWithinTheHeap() {
        large.checkUsage(new Usage(600 * MB, 0, 0));
        large.reserveBytes(300 * MB);
        large.finishTick();
        assertThat(memory.getUsedBytes()).isEqualTo(600 * MB);
        assertThatThrownBy(() -> large.reserveBytes(400 * MB)).hasMessageContaining("this zone grows");
    }

    @Test
    void uncountedBytesStopOnlyLoadingZones() {
        ZoneMemory corrected = new ZoneMemory(1_000 * MB, () -> 200 * MB, countedBytes -> 990 * MB - countedBytes);
        ZoneMemory.Account loading = corrected.openAccount();
        loading.startLoading(4 * MB);
        corrected.openAccount().checkUsage(new Usage(300 * MB, 0, 0));
        assertThatThrownBy(loading::finishTick).hasMessageContaining("this zone loads");
    }
}
