package com.dellwyn.skyline.server.coordinator;

import com.dellwyn.skyline.server.cluster.ZoneKeys;
import com.dellwyn.skyline.server.memory.HeapLedger;
import com.dellwyn.skyline.server.memory.ZoneAccount;
import com.dellwyn.skyline.server.proto.ZoneKey;
import com.google.common.util.concurrent.RateLimiter;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which zones fit in a coordinator's heap. A zone that does not fit waits, and soon refuses its queries.
 * Running out of memory would end the node's replicas too. Thread-safe.
 */
final class ZoneAdmission {
    /** A loading zone holds snapshots, about 2 MB for a partition of 50,000 trucks, in several copies. */
    private static final long HEAP_BYTES_PER_LOADING_SNAPSHOT = 12 << 20;

    private static final long MIN_HEAP_BYTES_PER_LOADING_ZONE = 1L << 30;

    /** A zone that failed for lack of memory waits this long at most. Only a new attempt shows whether it has shrunk. */
    private static final long RESTART_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(60);

    /**
     * The heap per truck that a zone may load without filters. It keeps the slots of the trucks that its filters hide
     * later, at about 1 KB each.
     */
    private static final long HEAP_BYTES_PER_FIRST_WAVE_TRUCK = 10 << 10;

    private static final Logger LOG = LoggerFactory.getLogger(ZoneAdmission.class);

    /** The free memory varies, and each attempt costs every partition a snapshot. The backoff doubles with each. */
    private static final long MIN_BACKOFF_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long MAX_BACKOFF_NS = RESTART_TIMEOUT_NS / 2;
    private static final long MIN_ZONE_BYTES = 4 << 20;

    /**
     * The most concurrent loads of zones that no client waits for. After a node's failure, all of its evaluators are
     * replaced at once.
     */
    private static final int MAX_BACKGROUND_LOAD_COUNT = 2;

    /** Long enough for idle zones to be evicted. */
    private static final long SHORTAGE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(4);

    /** A zone needs more while it loads than afterwards, so a shortage may end with the load of another. */
    private static final long CONTENDED_SHORTAGE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(15);

    /** Why a zone does not fit, and how long its new clients wait before they are refused. */
    record Shortage(String reason, long timeoutNs) {}

    /** What is known of a zone that has exceeded a limit: the most that it needed, and when it may try again. */
    private record Restart(long byteCount, long stopNs, long backoffNs) {}

    private final ZoneServices services;
    private final long heapBytes;

    private final HeapLedger memory;
    private final Map<ZoneKey, Restart> restarts = new ConcurrentHashMap<>();
    private final Set<ZoneKey> loadingZones = new HashSet<>();

    /** The zones that clients wait for, and that load or wait for their turn. */
    private final Set<ZoneKey> urgentZones = new HashSet<>();

    private final RateLimiter warningLimiter = RateLimiter.create(0.1);

    ZoneAdmission(ZoneServices services) {
        this.services = services;
        heapBytes = services.runtime().getMaxHeapBytes();
        memory = services.ledger();
    }

    /** Returns whether a zone may load although no client waits for it. */
    boolean admitsIdleZone(ZoneKey zone) {
        return !memory.isFull() && !restarts.containsKey(zone);
    }

    /** Returns the size of the partitions that a zone may load without filters. */
    long computeMaxFirstWave() {
        return heapBytes / HEAP_BYTES_PER_FIRST_WAVE_TRUCK;
    }

    void closeAccount(ZoneKey zone, ZoneAccount account) {
        if (account.getRestartBytes() > 0) {
            restarts.merge(
                    zone,
                    new Restart(account.getRestartBytes(), services.runtime().getMonotonicNs(), MIN_BACKOFF_NS),
                    (earlier, later) -> new Restart(
                            Math.max(earlier.byteCount(), later.byteCount()),
                            later.stopNs(),
                            Math.min(MAX_BACKOFF_NS, 2 * earlier.backoffNs())));
        }
        account.close();
        endLoading(zone);
    }

    /** Returns why {@code zone} does not fit, or null if it does. */
    @Nullable
    Shortage findShortage(ZoneKey zone) {
        long neededBytes = getNeededBytes(zone);
        long loadableBytes = memory.computeLoadableBytes();
        Restart restart = restarts.get(zone);
        boolean isInBackoff =
                restart != null && services.runtime().getMonotonicNs() - restart.stopNs() < restart.backoffNs();
        if (neededBytes <= loadableBytes && !isInBackoff) {
            return null;
        }
        logRefusal("Zone " + ZoneKeys.formatName(zone) + " waits for memory");
        return new Shortage(
                "the trucks in the area of this pickup did not fit in memory: they need at least %d MB, and node %d has %d MB of its heap of %d MB left for them; retry later, raise heap_mb or add nodes"
                        .formatted(
                                neededBytes >> 20,
                                services.nodeId(),
                                Math.max(0, loadableBytes) >> 20,
                                heapBytes >> 20),
                memory.hasLoadingZone() ? CONTENDED_SHORTAGE_TIMEOUT_NS : SHORTAGE_TIMEOUT_NS);
    }

    /**
     * Returns whether {@code zone} may start to load, and if so charges {@code account} with what it is known to need, until {@link
     * #endLoading}. A zone that is not urgent waits for all that are.
     */
    synchronized boolean tryAdmitZone(ZoneKey zone, boolean isUrgent, ZoneAccount account) {
        if (isUrgent) {
            urgentZones.add(zone);
        } else {
            urgentZones.remove(zone);
            if (!urgentZones.isEmpty() || loadingZones.size() >= MAX_BACKGROUND_LOAD_COUNT) {
                return false;
            }
        }
        long neededBytes = getNeededBytes(zone);
        if (neededBytes > memory.computeLoadableBytes() || !tryStartLoading(zone)) {
            return false;
        }
        account.startLoading(neededBytes);
        return true;
    }

    synchronized void endLoading(ZoneKey zone) {
        loadingZones.remove(zone);
        urgentZones.remove(zone);
    }

    private long getNeededBytes(ZoneKey zone) {
        long nowNs = services.runtime().getMonotonicNs();
        restarts.values().removeIf(restart -> nowNs - restart.stopNs() > RESTART_TIMEOUT_NS);
        Restart restart = restarts.get(zone);
        return Math.max(MIN_ZONE_BYTES, restart == null ? 0 : restart.byteCount());
    }

    private boolean tryStartLoading(ZoneKey zone) {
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
                    memory.getZoneBytes() >> 20,
                    heapBytes >> 20);
        }
    }
}
