package com.dellwyn.skyline.server.coordinator;

import com.dellwyn.skyline.server.cluster.ZoneKeys;
import com.dellwyn.skyline.server.coordinator.log.StandbyRegistry;
import com.dellwyn.skyline.server.proto.ZoneKey;
import com.dellwyn.skyline.server.proto.ZoneLoad;
import com.google.common.util.concurrent.RateLimiter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which zones and standbys fit in a coordinator's heap. A zone that does not fit waits, and its queries stay stale.
 * Running out of memory would end the node's replicas too. Thread-safe.
 */
final class MemoryAdmission implements StandbyRegistry.Admission {
    /** A loading zone holds snapshots, about 2 MB for a partition of 50,000 trucks, in several copies. */
    private static final long HEAP_BYTES_PER_LOADING_SNAPSHOT = 12 << 20;

    private static final long MIN_HEAP_BYTES_PER_LOADING_ZONE = 1L << 30;
    private static final long BYTES_PER_CANDIDATE = 800;
    private static final long BYTES_PER_FILTER = 100;
    private static final double MAX_HEAP_SHARE = 0.55;
    private static final double MAX_STANDBY_HEAP_SHARE = 0.2;
    private static final Logger LOG = LoggerFactory.getLogger(MemoryAdmission.class);

    private final ZoneServices services;
    private final long heapBytes = Runtime.getRuntime().maxMemory();
    private final long standbyLimitBytes;
    private final Supplier<List<ZoneLoad>> loads;
    private final Set<ZoneKey> loadingZones = new HashSet<>();
    private final RateLimiter warningLimiter = RateLimiter.create(0.1);

    MemoryAdmission(ZoneServices services, long standbyLimitBytes, Supplier<List<ZoneLoad>> loads) {
        this.services = services;
        this.standbyLimitBytes = standbyLimitBytes;
        this.loads = loads;
    }

    boolean isFull() {
        return estimateZoneBytes() >= MAX_HEAP_SHARE * heapBytes;
    }

    /** Returns whether {@code zone} may start. If it {@code isCold}, {@link #endLoading} must follow. */
    boolean tryAdmitZone(ZoneKey zone, boolean isCold) {
        if (isFull()) {
            logRefusal("Zone " + ZoneKeys.formatName(zone) + " waits for memory");
            return false;
        }
        return !isCold || tryStartLoading(zone);
    }

    synchronized void endLoading(ZoneKey zone) {
        loadingZones.remove(zone);
    }

    /** The standby of a planned move is brief, so it is exempt from the limits of the others. */
    @Override
    public boolean admitsStandby(ZoneKey zone, long standbyBytes) {
        if (services.views().get().getWarmingZones(services.nodeId()).stream()
                .anyMatch(successor -> ZoneKeys.covers(zone, successor))) {
            return !isFull();
        }
        boolean isAdmitted = standbyBytes < Math.min((double) standbyLimitBytes, MAX_STANDBY_HEAP_SHARE * heapBytes)
                && standbyBytes + estimateZoneBytes() < MAX_HEAP_SHARE * heapBytes;
        if (!isAdmitted && standbyLimitBytes > 0) {
            logRefusal("Zone %s gets no standby here, because standbys would take %d MB"
                    .formatted(ZoneKeys.formatName(zone), standbyBytes >> 20));
        }
        return isAdmitted;
    }

    private synchronized boolean tryStartLoading(ZoneKey zone) {
        long bytesPerZone = Math.max(
                MIN_HEAP_BYTES_PER_LOADING_ZONE,
                HEAP_BYTES_PER_LOADING_SNAPSHOT * services.views().get().getPartitionCount());
        return loadingZones.size() < Math.max(2, heapBytes / bytesPerZone) && loadingZones.add(zone);
    }

    private void logRefusal(String message) {
        if (warningLimiter.tryAcquire()) {
            LOG.warn(
                    "{}: the loaded zones take about {} MB of {} MB",
                    message,
                    estimateZoneBytes() >> 20,
                    heapBytes >> 20);
        }
    }

    private long estimateZoneBytes() {
        return loads.get().stream()
                .mapToLong(load ->
                        load.getCandidateCount() * BYTES_PER_CANDIDATE + load.getFilterCount() * BYTES_PER_FILTER)
                .sum();
    }
}
