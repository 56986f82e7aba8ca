package com.dellwyn.skyline.server.memory;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The sum of a node's base, rows, partition engines, zones and clients. The more a use of memory matters, the higher is the share of
 * the heap up to which it may raise that sum. <em>Transient</em> bytes are those of requests and messages in progress. They take only
 * free memory, and displace no zone. See journal/bugs/uncounted-memory.md. Thread-safe.
 */
public final class HeapLedger {
    /** From this share on, idle zones make room for loading ones. */
    private static final double FULL_SHARE = 0.75;

    /** Up to this share, a gateway accepts queries and connections. */
    private static final double CLIENT_SHARE = 0.8;

    /** Zones load, and new partition engines build certificates, up to this share. */
    static final double LOADING_SHARE = 0.85;

    /** Above this share, the largest zone fails. */
    static final double MAX_SHARE = 0.9;

    /** No zone may grow past this share, not even for the copy of an array. */
    static final double MAX_TRANSIENT_SHARE = 0.95;

    /**
     * When a zone is checked against the lower of these limits, the rest of the node counts with at least this share.
     */
    private static final double MIN_OTHER_SHARE = 0.2;

    /** A pool keeps this part of its limit in a full heap, so that ordinary requests pass. */
    private static final int MIN_POOL_LIMIT_DIVISOR = 8;

    /** The transient bytes of a node that nothing charges: messages between their arrival and their charge, and Raft's queues. */
    private static final long MESSAGE_ALLOWANCE_BYTES = 20 << 20;

    private static final long FIXED_BASE_BYTES = 32 << 20;
    private static final int HEAP_BYTES_PER_BASE_BYTE = 64;

    /** A quarter of the largest message between nodes. */
    static final long MAX_DETAIL_BYTES = 128 << 20;

    final long heapBytes;
    final HeapProbe probe;
    final AtomicLong zoneBytes = new AtomicLong();
    final Set<ZoneAccount> zones = ConcurrentHashMap.newKeySet();

    /** The deltas with details that zones have encoded and not sent. The log, the transport and the gateway each copy them. */
    final BytePool details;

    final EngineMemory engines;

    private final LongSupplier baseAndRowBytes;
    private final List<LongSupplier> clientUsages = new CopyOnWriteArrayList<>();
    private final List<LongSupplier> transientUsages = new CopyOnWriteArrayList<>();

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
        addTransientUsage(details::getHeldBytes);
        engines = new EngineMemory(probe);
    }

    /** Returns what an idle node needs, with an allowance for its caches. */
    public static long computeBaseBytes(long heapBytes) {
        return FIXED_BASE_BYTES + heapBytes / HEAP_BYTES_PER_BASE_BYTE;
    }

    /** Creates a pool of transient bytes, whose limit falls below {@code maxLimitBytes} when the heap is full. */
    public BytePool createTransientPool(long maxLimitBytes) {
        BytePool pool = new BytePool(
                maxLimitBytes / MIN_POOL_LIMIT_DIVISOR, maxLimitBytes, () -> computeUnallocatedBytes(MAX_SHARE));
        addTransientUsage(pool::getHeldBytes);
        return pool;
    }

    /** The same for what clients hold as long as they like. Zones yield to these bytes. */
    public BytePool createClientPool(long maxLimitBytes) {
        BytePool pool = new BytePool(
                maxLimitBytes / MIN_POOL_LIMIT_DIVISOR, maxLimitBytes, () -> computeFreeBytes(CLIENT_SHARE));
        addClientUsage(pool::getHeldBytes);
        return pool;
    }

    /** Counts transient bytes that have a limit of their own. {@code usage} must be cheap, and must take no lock. */
    public void addTransientUsage(LongSupplier usage) {
        transientUsages.add(usage);
    }

    /** The same for bytes to which zones yield. */
    public void addClientUsage(LongSupplier usage) {
        clientUsages.add(usage);
    }

    /** See {@link HeapProbe#estimatePaddingBytes}. */
    public long estimatePaddingBytes(long byteCount) {
        return probe.estimatePaddingBytes(byteCount);
    }

    /** Sets the heap usage of the trucks of each local replica, from which the sizes of their engines are estimated. */
    public void setRowBytes(Map<Integer, Long> byteCountsByPartition) {
        engines.setRowBytes(byteCountsByPartition);
    }

    /** Publishes the parts of the sum. All but {@code reserved} are on the heap. */
    public void registerGauges(MeterRegistry registry) {
        Map.<String, LongSupplier>of(
                        "rows",
                        baseAndRowBytes,
                        "engines",
                        engines::getAllocatedBytes,
                        "reserved",
                        engines::getReservedBytes,
                        "zones",
                        this::getZoneBytes,
                        "clients",
                        () -> sumUsages(clientUsages),
                        "transient",
                        () -> sumUsages(transientUsages))
                .forEach((use, usage) -> Gauge.builder("skyline.ledger.bytes", usage::getAsLong)
                        .tag("use", use)
                        .register(registry));
    }

    /** Returns the margin below the highest limits: the allowance for messages, or the padding of the zones' arrays if that is more. */
    public long estimateMarginBytes() {
        int zoneCount = Math.max(1, zones.size());
        return Math.max(MESSAGE_ALLOWANCE_BYTES, zoneCount * estimatePaddingBytes(getZoneBytes() / zoneCount));
    }

    public long getHeapBytes() {
        return heapBytes;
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

    /** Reserves the peak of a new engine of {@code partition} until its first report. Returns null if that does not fit now. */
    public @Nullable EngineAccount tryOpenEngineAccount(int partition) {
        synchronized (engines) {
            EngineAccount account = new EngineAccount(this, partition);
            long peakBytes = account.usedBytes + account.buildBytes;
            if (peakBytes > Math.max(0, computeUnallocatedBytes(MAX_SHARE))) {
                return null;
            }
            engines.accounts.add(account);
            engines.updateSums();
            return account;
        }
    }

    /** Returns the sum without the zones and the transient bytes. */
    long getOtherBytes() {
        return baseAndRowBytes.getAsLong()
                + engines.getAllocatedBytes()
                + engines.getReservedBytes()
                + sumUsages(clientUsages);
    }

    long computeUncountedBytes() {
        return probe.computeUncountedBytes(sumAllocatedBytes());
    }

    long computeZoneLimit(double heapShare) {
        return (long) (heapShare * heapBytes) - Math.max(getOtherBytes(), (long) (MIN_OTHER_SHARE * heapBytes));
    }

    long computeTransientZoneLimit() {
        return (long) (MAX_TRANSIENT_SHARE * heapBytes) - getOtherBytes() - sumUsages(transientUsages);
    }

    /** Returns what long-lived data may add up to {@code heapShare}, which is negative past it. */
    long computeFreeBytes(double heapShare) {
        return (long) (heapShare * heapBytes) - getOtherBytes() - getZoneBytes() - computeUncountedBytes();
    }

    /** The same for transient bytes, which may use what is only set aside for engines. */
    long computeUnallocatedBytes(double heapShare) {
        return (long) (heapShare * heapBytes) - sumAllocatedBytes();
    }

    private long sumAllocatedBytes() {
        return getOtherBytes() - engines.getReservedBytes() + getZoneBytes() + sumUsages(transientUsages);
    }

    private static long sumUsages(List<LongSupplier> usages) {
        long byteCount = 0;
        for (LongSupplier usage : usages) {
            byteCount += usage.getAsLong();
        }
        return byteCount;
    }
}
