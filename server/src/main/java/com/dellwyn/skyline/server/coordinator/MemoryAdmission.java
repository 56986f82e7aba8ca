package com.dellwyn.skyline.server.coordinator;

import com.dellwyn.skyline.server.cluster.ZoneKeys;
import com.dellwyn.skyline.server.coordinator.log.StandbyRegistry;
import com.dellwyn.skyline.server.proto.ZoneKey;
import com.google.common.util.concurrent.RateLimiter;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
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

    /** A zone that failed for lack of memory waits this long at most. Only a new attempt shows whether it has shrunk. */
    private static final long RESTART_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(60);

    private static final double MAX_STANDBY_HEAP_SHARE = 0.2;
    private static final Logger LOG = LoggerFactory.getLogger(MemoryAdmission.class);

    private record Restart(long byteCount, long deadlineNs) {}

    private final ZoneServices services;
    private final long heapBytes;
    private final long standbyLimitBytes;
    private final ZoneMemory memory;
    private final Map<ZoneKey, Restart> restarts = new ConcurrentHashMap<>();
    private final Set<ZoneKey> loadingZones = new HashSet<>();
    private final RateLimiter warningLimiter = RateLimiter.create(0.1);

    MemoryAdmission(ZoneServices services, long standbyLimitBytes) {
        this.services = services;
        heapBytes = services.runtime().getMaxHeapBytes();
        memory = new ZoneMemory(heapBytes, services.partitionBytes());
        this.standbyLimitBytes = standbyLimitBytes;
    }

    boolean isFull() {
        return !memory.hasCapacity(0);
    }

    ZoneMemory.Account openAccount() {
        return memory.openAccount();
    }

    void closeAccount(ZoneKey zone, ZoneMemory.Account account) {
        if (account.getRestartBytes() > 0) {
            long deadlineNs = services.runtime().getMonotonicNs() + RESTART_TIMEOUT_NS;
            restarts.put(zone, new Restart(account.getRestartBytes(), deadlineNs));
        }
        account.close();
    }

    /** Returns whether {@code zone} may start. If it {@code isCold}, {@link #endLoading} must follow. */
    boolean tryAdmitZone(ZoneKey zone, boolean isCold) {
        long nowNs = services.runtime().getMonotonicNs();
        restarts.values().removeIf(restart -> nowNs - restart.deadlineNs() > 0);
        Restart restart = restarts.get(zone);
        if (!memory.hasCapacity(restart == null ? 0 : restart.byteCount())) {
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
                && memory.hasCapacity(standbyBytes);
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
                    memory.getUsedBytes() >> 20,
                    heapBytes >> 20);
        }
    }
}
