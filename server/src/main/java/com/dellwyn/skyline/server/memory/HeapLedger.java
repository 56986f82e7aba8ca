package com.dellwyn.skyline.server.memory;

import com.dellwyn.skyline.engine.candidate.PrunerBudget;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * The sum of a node's base, rows, partition engines and zones. The more a use of memory matters, the higher is the share of
 * the heap up to which it may raise that sum. See journal/bugs/uncounted-memory.md. Thread-safe.
 */
public final class HeapLedger {
    /** Pruners for filters get certificates up to this share. */
    private static final double SECONDARY_PRUNER_SHARE = 0.65;

    /** From this share on, idle zones make room for loading ones. */
    private static final double FULL_SHARE = 0.75;

    /** Above this share, pruners for filters release their certificates. */
    private static final double MAX_SECONDARY_PRUNER_SHARE = 0.8;

    /** Zones load, and new partition engines build certificates, up to this share. */
    static final double LOADING_SHARE = 0.85;

    /** Above this share, the largest zone fails. */
    static final double MAX_SHARE = 0.9;

    /** No zone may grow past this share, not even for the copy of an array. */
    private static final double MAX_TRANSIENT_SHARE = 0.95;

    /**
     * When a zone is checked against the lower of these limits, the rest of the node counts with at least this share.
     */
    private static final double MIN_OTHER_SHARE = 0.2;

    /** An engine's certificates are one array, of which a second exists while it grows or is compacted. */
    private static final double COPY_SHARE_OF_LARGEST_ENGINE = 0.7;

    private static final long FIXED_BASE_BYTES = 44 << 20;
    private static final int HEAP_BYTES_PER_BASE_BYTE = 64;

    /** A quarter of the largest message between nodes. */
    static final long MAX_DETAIL_BYTES = 128 << 20;

    final long heapBytes;
    final HeapProbe probe;
    final AtomicLong zoneBytes = new AtomicLong();
    final Set<ZoneAccount> zones = ConcurrentHashMap.newKeySet();

    /** The deltas with details that zones have encoded and not sent. The log, the transport and the gateway each copy them. */
    final BytePool details;

    private final LongSupplier baseAndRowBytes;
    private final Set<EngineAccount> engines = new HashSet<>();
    private volatile long engineBytes;

    /** Creates the ledger of a heap that holds only engines and zones. */
    public HeapLedger(long heapBytes) {
        this(heapBytes, () -> 0, HeapProbe.NONE);
    }

    /** {@code baseAndRowBytes} must not block. */
    public HeapLedger(long heapBytes, LongSupplier baseAndRowBytes, HeapProbe probe) {
        this.heapBytes = heapBytes;
        this.baseAndRowBytes = baseAndRowBytes;
        this.probe = probe;
        details = new BytePool(Math.min(heapBytes / 32, MAX_DETAIL_BYTES));
    }

    /** Returns what an idle node needs, with an allowance for its caches and for the requests in progress. */
    public static long computeBaseBytes(long heapBytes) {
        return FIXED_BASE_BYTES + heapBytes / HEAP_BYTES_PER_BASE_BYTE;
    }

    public long getZoneBytes() {
        return zoneBytes.get();
    }

    public boolean isFull() {
        return getZoneBytes() >= computeZoneLimit(FULL_SHARE);
    }

    /** Returns the bytes that loading zones may add, which is negative past their limit. */
    public long computeLoadableBytes() {
        return computeZoneLimit(LOADING_SHARE) - getZoneBytes() - computeUncountedBytes();
    }

    public boolean hasLoadingZone() {
        return zones.stream().anyMatch(ZoneAccount::isLoading);
    }

    public ZoneAccount openZoneAccount() {
        ZoneAccount account = new ZoneAccount(this);
        zones.add(account);
        return account;
    }

    public synchronized EngineAccount openEngineAccount() {
        EngineAccount account = new EngineAccount();
        engines.add(account);
        return account;
    }

    /** Returns the sum without the zones. */
    long getOtherBytes() {
        return baseAndRowBytes.getAsLong() + engineBytes;
    }

    long computeUncountedBytes() {
        return probe.computeUncountedBytes(getOtherBytes() + getZoneBytes());
    }

    long computeZoneLimit(double heapShare) {
        return (long) (heapShare * heapBytes) - Math.max(getOtherBytes(), (long) (MIN_OTHER_SHARE * heapBytes));
    }

    long computeTransientZoneLimit() {
        return (long) (MAX_TRANSIENT_SHARE * heapBytes) - getOtherBytes();
    }

    private boolean hasCapacity(long byteCount, double heapShare) {
        return getOtherBytes() + getZoneBytes() + computeUncountedBytes() + byteCount <= heapShare * heapBytes;
    }

    /** The usage of one partition's engine. */
    public final class EngineAccount implements PrunerBudget {
        private long usedBytes;

        private EngineAccount() {}

        @Override
        public boolean tryReserveBytes(long byteCount, boolean isSecondary) {
            synchronized (HeapLedger.this) {
                boolean fits = hasCapacity(byteCount, isSecondary ? SECONDARY_PRUNER_SHARE : LOADING_SHARE);
                setUsedBytes(usedBytes + (fits ? byteCount : 0));
                return fits;
            }
        }

        @Override
        public boolean isExceededBySecondaries() {
            return !hasCapacity(0, MAX_SECONDARY_PRUNER_SHARE);
        }

        /** Replaces the usage and the reservations. */
        public void setUsedBytes(long byteCount) {
            synchronized (HeapLedger.this) {
                usedBytes = byteCount;
                var sizes =
                        engines.stream().mapToLong(engine -> engine.usedBytes).summaryStatistics();
                engineBytes = sizes.getSum() + (long) (COPY_SHARE_OF_LARGEST_ENGINE * Math.max(0, sizes.getMax()));
            }
        }

        public void close() {
            synchronized (HeapLedger.this) {
                engines.remove(this);
                setUsedBytes(0);
            }
        }
    }
}
