package com.dellwyn.skyline.server.gateway.watch;

import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/** The zones from which the event loops of a gateway receive cuts. Thread-safe. */
final class WatchedZones {
    /** The slowest of many zones is normally this much behind the others. */
    static final long SLOWEST_ZONE_MARGIN_NS = TimeUnit.MILLISECONDS.toNanos(400);

    private static final long LATE_AGE_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long LATE_SHARE_TIME_CONSTANT_NS = TimeUnit.SECONDS.toNanos(10);

    /** A zone that is late for more of the time, although bursts are paced by it, is slow for another reason. */
    private static final double MAX_LATE_SHARE = 0.5;

    /** By zone, a moving average of the share of the time in which it was late. */
    private final Map<ZoneProgress, Double> lateShares = new ConcurrentHashMap<>();

    private long lastMeasurementNs;

    void addZone(ZoneProgress zone) {
        lateShares.put(zone, 0.0);
    }

    void removeZone(ZoneProgress zone) {
        lateShares.remove(zone);
    }

    /**
     * Returns empty without zones. Among the slowest eighth of the zones, the pacing age counts each only past {@link
     * #SLOWEST_ZONE_MARGIN_NS}, and leaves out those that are usually late. Must be called several times a second.
     */
    synchronized Optional<CutAges> measureAges(ToLongFunction<Cut> cutAgesNs, long nowNs) {
        double weight = Math.clamp((double) (nowNs - lastMeasurementNs) / LATE_SHARE_TIME_CONSTANT_NS, 0, 0.1);
        lastMeasurementNs = nowNs;
        ZoneProgress[] zones = lateShares.keySet().toArray(ZoneProgress[]::new);
        if (zones.length == 0) {
            return Optional.empty();
        }
        long[] agesNs = new long[zones.length];
        long pacingNs = 0;
        for (int index = 0; index < zones.length; index++) {
            agesNs[index] = cutAgesNs.applyAsLong(zones[index].cut);
            int lateness = agesNs[index] > LATE_AGE_NS ? 1 : 0;
            Double lateShare =
                    lateShares.computeIfPresent(zones[index], (_, share) -> share + weight * (lateness - share));
            if (lateShare != null && lateShare <= MAX_LATE_SHARE) {
                pacingNs = Math.max(pacingNs, agesNs[index] - SLOWEST_ZONE_MARGIN_NS);
            }
        }
        Arrays.sort(agesNs);
        int lastIndex = agesNs.length - 1;
        return Optional.of(
                new CutAges(agesNs[lastIndex / 2], Math.max(pacingNs, agesNs[lastIndex - agesNs.length / 8])));
    }
}
