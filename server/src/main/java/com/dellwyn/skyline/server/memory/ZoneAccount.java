package com.dellwyn.skyline.server.memory;

import com.dellwyn.skyline.engine.zone.MemoryBudget;
import com.dellwyn.skyline.engine.zone.Zone;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * One zone's entry in the {@link HeapLedger}. As the ledger's sum grows, the zones with the most query state refuse queries, then
 * loading zones stop, and then the largest zone fails. Used on the zone's thread, unless stated.
 */
public final class ZoneAccount implements MemoryBudget {
    /** Thrown on the thread of a zone that must be discarded. */
    public static final class LimitExceededException extends IllegalStateException {
        private static final long serialVersionUID = 1;

        LimitExceededException(String message) {
            super(message);
        }
    }

    // The limits of the query state, before and after the node is full.
    private static final double MAX_QUERY_SHARE = 0.3;
    private static final double MAX_QUERY_SHARE_IF_FULL = 0.02;

    /** The limit of a zone's caches, which only save CPU time. */
    private static final double MAX_CACHE_SHARE = 0.02;

    // A zone that grows by less in a tick, or queues less, is not the cause of a shortage.
    private static final double MAX_EXEMPT_GROWTH_SHARE = 0.002;
    private static final double MAX_EXEMPT_QUEUE_SHARE = 0.01;

    /** The limit of the exemptions of all zones together, for growth and for queues. */
    private static final double MAX_TOTAL_EXEMPT_SHARE = 0.02;

    private final HeapLedger ledger;
    private final long heapBytes;
    private final BytePool.Account details;
    private final AtomicBoolean hasDroppedDelta = new AtomicBoolean();
    private volatile Usage usage = Usage.NONE;
    private volatile boolean isLoading;

    /** The usage with its reservation, and at least {@code expectedBytes}. */
    private volatile long chargedBytes;

    /** The part of {@link #usage} that the zone's engine does not report. */
    private long historyBytes;

    private long expectedBytes;
    private long restartBytes;
    private long tickStartBytes;

    /** The batches that wait for the zone's thread, which the ledger counts too. Guarded by this account. */
    private long queuedBytes;

    /** What the queued batches would have taken with the first one that did not fit, or 0. */
    private volatile long refusedQueueBytes;

    ZoneAccount(HeapLedger ledger) {
        this.ledger = ledger;
        heapBytes = ledger.heapBytes;
        details = ledger.details.openAccount();
    }

    /** Charges at least {@code byteCount} bytes, under the limit for loading zones, until {@link #finishLoading}. */
    public void startLoading(long byteCount) {
        isLoading = true;
        expectedBytes = byteCount;
        chargeBytes(0);
    }

    public void finishLoading() {
        isLoading = false;
        expectedBytes = 0;
    }

    boolean isLoading() {
        return isLoading;
    }

    /** Returns false if a batch must be dropped, and then for all later ones too. The zone fails at its next report. Thread-safe. */
    public synchronized boolean tryChargeBatch(long byteCount) {
        if (details.isClosed() || refusedQueueBytes > 0) {
            return false;
        }
        if (byteCount > 0
                && queuedBytes + byteCount > computeExemptBytes(MAX_EXEMPT_QUEUE_SHARE)
                && ledger.getZoneBytes() + byteCount > ledger.computeTransientZoneLimit()) {
            refuseBatches(byteCount);
            return false;
        }
        queuedBytes += byteCount;
        ledger.zoneBytes.addAndGet(byteCount);
        return true;
    }

    /** Drops all later batches, because one that needs {@code byteCount} bytes is missing. Thread-safe. */
    public synchronized void refuseBatches(long byteCount) {
        refusedQueueBytes = Math.max(refusedQueueBytes, queuedBytes + byteCount);
    }

    /** Ends the charges of batches that have left the queue. Thread-safe. */
    public synchronized void releaseBatches(long byteCount) {
        long releasedBytes = Math.min(byteCount, queuedBytes);
        queuedBytes -= releasedBytes;
        ledger.zoneBytes.addAndGet(-releasedBytes);
    }

    /** Returns the length beyond which a batch could not be decoded now. Thread-safe. */
    public long computeMaxBatchBytes() {
        long freeBytes = ledger.computeTransientZoneLimit() - sumZonesWithoutOwnReservation();
        return (long) Math.max(MAX_EXEMPT_QUEUE_SHARE * heapBytes, (double) freeBytes / Zone.PEAK_BYTES_PER_BATCH_BYTE);
    }

    /** Returns the limit of one delta with details. */
    public long getMaxDeltaBytes() {
        return Math.min(heapBytes / 8, 2 * HeapLedger.MAX_DETAIL_BYTES);
    }

    /**
     * Raises the charge of a delta with details from {@code previousBytes} to {@code deltaBytes}. Returns false, and releases the
     * charge, if the delta must be dropped. Only other deltas count against the node's limit, so that one always fits. Thread-safe.
     */
    public boolean tryChargeDelta(long previousBytes, long deltaBytes) {
        details.addBytes(deltaBytes - previousBytes);
        if (ledger.details.getHeldBytes() - deltaBytes <= ledger.details.getLimitBytes()
                && deltaBytes <= getMaxDeltaBytes()) {
            return true;
        }
        details.addBytes(-deltaBytes);
        hasDroppedDelta.set(true);
        return false;
    }

    /** Releases the charges of all deltas, and returns whether one was dropped since the last call. */
    public boolean releaseDeltas() {
        details.releaseBytes();
        return hasDroppedDelta.getAndSet(false);
    }

    @Override
    public long getCacheLimitBytes() {
        return ledger.isFull() ? 0 : (long) (MAX_CACHE_SHARE * heapBytes);
    }

    /** Sets what the queries take outside the zone's engine, and applies the limits. */
    public void setHistoryBytes(long byteCount) {
        Usage engineUsage = addQueryBytes(usage, -historyBytes);
        historyBytes = byteCount;
        checkUsage(engineUsage);
    }

    @Override
    public void checkUsage(Usage engineUsage) {
        applyLimits(addQueryBytes(engineUsage, historyBytes));
    }

    private static Usage addQueryBytes(Usage usage, long byteCount) {
        return new Usage(usage.truckBytes(), usage.queryBytes() + byteCount, usage.batchBytes());
    }

    private void applyLimits(Usage newUsage) {
        boolean hasGrown = newUsage.getTotalBytes() > usage.getTotalBytes();
        usage = newUsage;
        long totalBytes = chargeBytes(newUsage.getTotalBytes());
        if (refusedQueueBytes > 0) {
            throw createFailure(totalBytes, "has no room for %d MB of batches".formatted(refusedQueueBytes >> 20));
        }
        if (isLoading) {
            requireWithinLimit(totalBytes + ledger.computeUncountedBytes(), HeapLedger.LOADING_SHARE, "loads");
        } else if (newUsage.truckBytes() > 0 && totalBytes > ledger.computeZoneLimit(HeapLedger.MAX_SHARE)) {
            // A zone that waits to load holds only commands, which its successor would take over.
            failIfLargest();
            if (hasGrown) {
                requireWithinTransientLimit(totalBytes);
            }
        }
    }

    @Override
    public void reserveBytes(long byteCount) {
        long previousBytes = chargedBytes;
        long totalBytes = chargeBytes(Math.max(chargedBytes, usage.getTotalBytes() + byteCount));
        try {
            if (isLoading) {
                requireWithinLimit(totalBytes + ledger.computeUncountedBytes(), HeapLedger.MAX_SHARE, "loads");
            }
            requireWithinTransientLimit(totalBytes);
        } catch (LimitExceededException e) {
            // These bytes are never allocated, so they must not make other zones fail until this one is closed.
            chargeBytes(previousBytes);
            throw e;
        }
    }

    @Override
    public void reserveArray(long arrayBytes, long otherBytes) {
        reserveBytes(arrayBytes + otherBytes);
        long zoneBytes = sumZonesWithoutOwnReservation() + otherBytes;
        if (arrayBytes > MAX_EXEMPT_GROWTH_SHARE * heapBytes
                && !ledger.probe.canAllocateArray(arrayBytes, zoneBytes + ledger.getOtherBytes())) {
            LimitExceededException failure = createFailure(
                    zoneBytes + arrayBytes,
                    "has no contiguous memory for an array of %d MB".formatted(arrayBytes >> 20));
            // Another attempt can succeed only with more free memory than this one had.
            restartBytes += isLoading ? Math.max(0, ledger.computeLoadableBytes()) + (1 << 20) : 0;
            chargeBytes(usage.getTotalBytes());
            throw failure;
        }
    }

    /** Releases the reservation, and applies the limits even if only the rest of the node has grown. */
    public void finishTick() {
        applyLimits(usage);
        tickStartBytes = usage.getTotalBytes();
    }

    /** Returns the share of its limit that the state of the queries takes. */
    public double computeQueryShare() {
        return usage.queryBytes() / computeMaxQueryBytes();
    }

    /** Returns why the zone opens no further query, or null if it does. */
    public @Nullable String findRefusal() {
        return computeQueryShare() < 1
                ? null
                : "the queries in the area of this pickup take %d MB of memory, but its limit is %d MB; retry later"
                        .formatted(usage.queryBytes() >> 20, (long) computeMaxQueryBytes() >> 20);
    }

    /** Returns the bytes that the zone needs without its queries if it has exceeded a limit, and otherwise 0. */
    public long getRestartBytes() {
        return restartBytes;
    }

    public synchronized void close() {
        details.close();
        releaseBatches(queuedBytes);
        ledger.zones.remove(this);
        finishLoading();
        usage = Usage.NONE;
        chargeBytes(0);
    }

    private double computeExemptBytes(double maxHeapShare) {
        return heapBytes * Math.min(maxHeapShare, MAX_TOTAL_EXEMPT_SHARE / ledger.zones.size());
    }

    private double computeMaxQueryBytes() {
        return heapBytes * (ledger.isFull() ? MAX_QUERY_SHARE_IF_FULL : MAX_QUERY_SHARE);
    }

    private long sumZonesWithoutOwnReservation() {
        return ledger.getZoneBytes() - chargedBytes + usage.getTotalBytes();
    }

    /** Returns the new sum of all zones. */
    private long chargeBytes(long byteCount) {
        long previousBytes = chargedBytes;
        chargedBytes = Math.max(byteCount, expectedBytes);
        return ledger.zoneBytes.addAndGet(chargedBytes - previousBytes);
    }

    /** Loading zones and reservations do not count, because no zone with a cut may fail for their sake. */
    private void failIfLargest() {
        var sizes = ledger.zones.stream()
                .filter(account -> !account.isLoading)
                .mapToLong(account -> account.usage.getTotalBytes())
                .summaryStatistics();
        if (usage.getTotalBytes() >= Math.max(1, sizes.getMax())) {
            requireWithinLimit(sizes.getSum(), HeapLedger.MAX_SHARE, "is the largest");
        }
    }

    private void requireWithinTransientLimit(long totalBytes) {
        if (chargedBytes - tickStartBytes > computeExemptBytes(MAX_EXEMPT_GROWTH_SHARE)
                && totalBytes > ledger.computeTransientZoneLimit()) {
            throw createFailure(totalBytes, "grows");
        }
    }

    private void requireWithinLimit(long totalBytes, double heapShare, String predicate) {
        if (totalBytes > ledger.computeZoneLimit(heapShare)) {
            throw createFailure(totalBytes, predicate);
        }
    }

    private LimitExceededException createFailure(long totalBytes, String predicate) {
        restartBytes =
                isLoading ? Math.max(chargedBytes, usage.getTotalBytes() + refusedQueueBytes) : usage.truckBytes();
        return new LimitExceededException(
                "the zones need %d MB and the partitions %d MB of a heap of %d MB, and this zone %s: %s"
                        .formatted(totalBytes >> 20, ledger.getOtherBytes() >> 20, heapBytes >> 20, predicate, usage));
    }
}
