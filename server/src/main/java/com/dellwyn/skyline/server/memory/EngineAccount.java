package com.dellwyn.skyline.server.memory;

import com.dellwyn.skyline.engine.candidate.PrunerBudget;
import java.util.concurrent.atomic.AtomicLong;

/** The entry of one partition's engine in the {@link HeapLedger}. Thread-safe. */
public final class EngineAccount implements PrunerBudget {
    /** Pruners for filters get certificates up to this share. */
    private static final double SECONDARY_PRUNER_SHARE = 0.65;

    /** Above this share, pruners for filters release their certificates. */
    private static final double MAX_SECONDARY_PRUNER_SHARE = 0.8;

    /** The limit of the entries that wait for all engines. */
    private static final double MAX_QUEUE_SHARE = 0.1;

    final int partition;

    // Both are guarded by engines. The first includes the reservations of the current batch.
    long usedBytes;
    long buildBytes;

    private final HeapLedger ledger;
    private final EngineMemory engines;
    private final AtomicLong queuedBytes = new AtomicLong();

    EngineAccount(HeapLedger ledger, int partition) {
        this.ledger = ledger;
        this.partition = partition;
        engines = ledger.engines;
        usedBytes = engines.estimateEngineBytes(partition);
        buildBytes = engines.estimateBuildBytes(partition);
    }

    @Override
    public boolean tryReserveBytes(long byteCount, boolean isSecondary) {
        synchronized (engines) {
            return addIfFree(
                    byteCount,
                    ledger.computeFreeBytes(isSecondary ? SECONDARY_PRUNER_SHARE : HeapLedger.LOADING_SHARE));
        }
    }

    @Override
    public boolean tryReserveStreamBytes(long byteCount, boolean isSecondary) {
        synchronized (engines) {
            return addIfFree(
                    byteCount,
                    ledger.computeUnallocatedBytes(
                            isSecondary ? HeapLedger.MAX_SHARE : HeapLedger.MAX_TRANSIENT_SHARE));
        }
    }

    @Override
    public boolean isExceededBySecondaries() {
        return ledger.computeFreeBytes(MAX_SECONDARY_PRUNER_SHARE) < 0;
    }

    @Override
    public boolean isExceededByCertificates() {
        return ledger.computeZoneLimit(HeapLedger.MAX_SHARE) < 0;
    }

    /** Replaces the usage and all reservations, including that of the build. */
    public void setUsedBytes(long byteCount) {
        engines.resizeAccount(this, byteCount, 0);
    }

    /**
     * Charges an entry that waits for the engine. Returns false if all queues exceed their limit and this one is at least as long as
     * their mean. The engine must then restart from the rows.
     */
    public boolean tryChargeEntry(long byteCount) {
        long ownBytes = queuedBytes.addAndGet(byteCount);
        long totalBytes = engines.queuedBytes.addAndGet(byteCount);
        if (totalBytes <= MAX_QUEUE_SHARE * ledger.heapBytes) {
            return true;
        }
        synchronized (engines) {
            return ownBytes * engines.accounts.size() < totalBytes;
        }
    }

    public void releaseEntries(long byteCount) {
        queuedBytes.addAndGet(-byteCount);
        engines.queuedBytes.addAndGet(-byteCount);
    }

    /** Must follow the engine's last tick and its last entry. Idempotent. */
    public void close() {
        synchronized (engines) {
            releaseEntries(queuedBytes.get());
            engines.accounts.remove(this);
            engines.updateSums();
        }
    }

    private boolean addIfFree(long byteCount, long freeBytes) {
        if (byteCount > freeBytes) {
            return false;
        }
        engines.resizeAccount(this, usedBytes + byteCount, buildBytes);
        return true;
    }
}
