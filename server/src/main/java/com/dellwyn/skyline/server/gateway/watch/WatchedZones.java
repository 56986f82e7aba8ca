package com.dellwyn.skyline.server.gateway.watch;

import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The zones from which the event loops of a gateway receive cuts. Thread-safe. */
final class WatchedZones {
    private final Set<ZoneProgress> zones = ConcurrentHashMap.newKeySet();

    void addZone(ZoneProgress zone) {
        zones.add(zone);
    }

    void removeZone(ZoneProgress zone) {
        zones.remove(zone);
    }

    /**
     * Returns an upper bound on the age of the cuts, or empty if there is none or a partition is unreachable. It leaves out the
     * slowest eighth of the zones, whose queries may be the cause.
     */
    OptionalLong measureLagNs(FreshnessMonitor freshness) {
        long[] agesNs = zones.stream()
                .mapToLong(zone -> freshness.computeAgeNanos(zone.cut))
                .sorted()
                .toArray();
        return agesNs.length == 0 || !freshness.isEveryPartitionConfirmed()
                ? OptionalLong.empty()
                : OptionalLong.of(agesNs[agesNs.length - 1 - agesNs.length / 8]);
    }
}
