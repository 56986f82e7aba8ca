package com.dellwyn.skyline.server.gateway.watch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The only sequence of each zone's cut is its age in milliseconds. */
class WatchedZonesTest {
    private static final long MILLISECOND_NS = 1_000_000;
    private static final long TICK_NS = 250 * MILLISECOND_NS;

    private final WatchedZones watched = new WatchedZones();
    private long nowNs;

    @Test
    void hasNoAgesWithoutZones() {
        addZones(2).forEach(watched::removeZone);

        assertThat(watched.measureAges(_ -> 0, 0)).isEmpty();
    }

    @Test
    void oneLaggingZonePacesBurstsUntilItHasBeenLateForLong() {
        ZoneProgress hotZone = addZones(16).getFirst();
        setAge(hotZone, 550);
        assertThat(runSeconds(1)).isEqualTo(createAges(200, 200));

        setAge(hotZone, 1_500);
        assertThat(runSeconds(5)).isEqualTo(createAges(200, 1_100));
        assertThat(runSeconds(5)).isEqualTo(createAges(200, 200));

        setAge(hotZone, 900);
        assertThat(runSeconds(5)).isEqualTo(createAges(200, 500));
    }

    @Test
    void manyLaggingZonesPaceBurstsHoweverLongTheyLag() {
        addZones(16).subList(0, 3).forEach(zone -> setAge(zone, 1_500));

        assertThat(runSeconds(60)).isEqualTo(createAges(200, 1_500));
    }

    private List<ZoneProgress> addZones(int zoneCount) {
        List<ZoneProgress> zones =
                LongStream.range(0, zoneCount).mapToObj(ZoneProgress::new).toList();
        for (ZoneProgress zone : zones) {
            setAge(zone, 200);
            watched.addZone(zone);
        }
        return zones;
    }

    private CutAges runSeconds(int seconds) {
        long endNs = nowNs + 1_000 * MILLISECOND_NS * seconds;
        CutAges ages;
        do {
            nowNs += TICK_NS;
            ages = watched.measureAges(cut -> cut.getSequence(0) * MILLISECOND_NS, nowNs)
                    .orElseThrow();
        } while (nowNs < endNs);
        return ages;
    }

    private static void setAge(ZoneProgress zone, long ageMs) {
        zone.cut = new Cut(new long[] {ageMs});
    }

    private static CutAges createAges(long medianMs, long pacingMs) {
        return new CutAges(medianMs * MILLISECOND_NS, pacingMs * MILLISECOND_NS);
    }
}
