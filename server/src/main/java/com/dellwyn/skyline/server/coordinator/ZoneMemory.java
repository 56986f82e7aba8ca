package com.dellwyn.skyline.server.coordinator;

import com.dellwyn.skyline.engine.zone.MemoryBudget;
import com.dellwyn.skyline.engine.zone.Zone;
import com.dellwyn.skyline.server.runtime.HeapCorrection;
import com.dellwyn.skyline.server.runtime.HeapGenerations;
import com.dellwyn.skyline.server.runtime.HeapLimits;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The heap usage that the zones of one coordinator report or reserve, within the {@link HeapLimits}. As it grows, the zones with
 * the most query state refuse queries, then loading zones stop, and then the largest zone fails. See
 * journal/bugs/uncounted-memory.md. Thread-safe.
 */
final class ZoneMemory {
    /** Thrown on the thread of a zone that must be discarded. */
    static final class LimitExceededException extends IllegalStateException {
        private static final long serialVersionUID = 1;

        LimitExceededException(String message) {
            super(message);
        }
    }

    /** The rest of the node counts with at least this share. */
    private static final double MIN_OTHER_HEAP_SHARE = 0.2;

    /** Of one zone's query state, before and after the node is full. */
    private static final double MAX_QUERY_HEAP_SHARE = 0.3;

    private static final double MAX_QUERY_HEAP_SHARE_IF_FULL = 0.02;

    /** At the transient limit, a zone that grows by less in a tick is not the cause, so it waits for another to fail. */
    private static final double MAX_EXEMPT_GROWTH_HEAP_SHARE = 0.002;

    /** The same for the batches that wait for a zone's thread. */
    private static final double MAX_EXEMPT_QUEUE_HEAP_SHARE = 0.01;

    private final long heapBytes;
    private final LongSupplier partitionBytes;
    private final LongUnaryOperator uncountedBytes;
    private final HeapGenerations generations;
    private final AtomicLong usedBytes = new AtomicLong();
    private final AtomicLong detailBytes = new AtomicLong();
    private final Set<Account> accounts = ConcurrentHashMap.newKeySet();

    /** Creates the accounts of a node without partitions. */
    ZoneMemory(long heapBytes) {
        this(heapBytes, () -> 0);
    }

    ZoneMemory(long heapBytes, LongSupplier partitionBytes) {
        this(heapBytes, partitionBytes, _ -> 0);
    }

    ZoneMemory(long heapBytes, LongSupplier partitionBytes, LongUnaryOperator uncountedBytes) {
        this(heapBytes, partitionBytes, uncountedBytes, HeapGenerations.UNBOUNDED);
    }

    /** {@code uncountedBytes} lowers the limits of loading zones; see {@link HeapCorrection#computeUncountedBytes}. */
    ZoneMemory(
            long heapBytes,
            LongSupplier partitionBytes,
            LongUnaryOperator uncountedBytes,
            HeapGenerations generations) {
        this.generations = generations;
        this.uncountedBytes = uncountedBytes;
        this.heapBytes = heapBytes;
        this.partitionBytes = partitionBytes;
    }

    long getUsedBytes() {
        return usedBytes.get();
    }

    /** Returns whether the node is not full with {@code byteCount} more bytes. */
    boolean hasCapacity(long byteCount) {
        return getUsedBytes() + byteCount < computeLimitBytes(HeapLimits.FULL_SHARE);
    }

    /** Returns the bytes that loading zones may add, which is negative past their limit. */
    long computeLoadableBytes() {
        return (long) computeLimitBytes(HeapLimits.LOADING_SHARE) - getUsedBytes() - computeUncountedBytes();
    }

    private long computeUncountedBytes() {
        return uncountedBytes.applyAsLong(getUsedBytes() + partitionBytes.getAsLong());
    }

    boolean hasLoadingZone() {
        return accounts.stream().anyMatch(account -> account.isLoading);
    }

    private double computeLimitBytes(double heapShare) {
        return heapShare * heapBytes - Math.max((double) partitionBytes.getAsLong(), MIN_OTHER_HEAP_SHARE * heapBytes);
    }

    private boolean exceedsTransientLimit(long totalBytes) {
        return totalBytes + partitionBytes.getAsLong() > HeapLimits.MAX_TRANSIENT_SHARE * heapBytes;
    }

    Account openAccount() {
        Account account = new Account();
        accounts.add(account);
        return account;
    }

    /** The usage of one zone. Used on that zone's thread, unless stated. */
    final class Account implements MemoryBudget {
        final DetailBudget details = new DetailBudget(heapBytes, detailBytes);

        private volatile Usage usage = Usage.NONE;
        private volatile boolean isLoading;
        ;

        /** This account's part of {@code usedBytes}: the usage with its reservation, and at least {@code expectedBytes}. */
        private volatile long chargedBytes;

        private long expectedBytes;
        private long restartBytes;
        private long tickStartBytes;

        /** The batches that wait for the zone's thread, which are part of {@code usedBytes} too. Guarded by this account. */
        private long queuedBytes;

        private boolean isClosed;

        /** What the batches would have taken with the first one that did not fit, or 0. */
        private volatile long refusedQueueBytes;

        /** Charges at least {@code byteCount} bytes, under the limit for loading zones, until {@link #finishLoading}. */
        void startLoading(long byteCount) {
            isLoading = true;
            expectedBytes = byteCount;
            chargeBytes(0);
        }

        /**
         * Charges a batch that waits for the zone's thread. Returns false if it must be dropped, and then for all later ones too.
         * The zone fails at its next report. Thread-safe.
         */
        synchronized boolean tryChargeBatch(long byteCount) {
            if (isClosed || refusedQueueBytes > 0) {
                return false;
            }
            if (byteCount == 0) {
                return true;
            }
            if (queuedBytes + byteCount > MAX_EXEMPT_QUEUE_HEAP_SHARE * heapBytes
                    && exceedsTransientLimit(getUsedBytes() + byteCount)) {
                refuseBatches(byteCount);
                return false;
            }
            queuedBytes += byteCount;
            usedBytes.addAndGet(byteCount);
            return true;
        }

        /** Drops all later batches, because one that needs {@code byteCount} bytes is missing. Thread-safe. */
        synchronized void refuseBatches(long byteCount) {
            refusedQueueBytes = Math.max(refusedQueueBytes, queuedBytes + byteCount);
        }

        /** Returns the length beyond which a batch could not be decoded now. Receiving a far longer one would end the node. Thread-safe. */
        long computeMaxBatchBytes() {
            long otherBytes = getUsedBytes() - chargedBytes + usage.getTotalBytes() + partitionBytes.getAsLong();
            double freeBytes = HeapLimits.MAX_TRANSIENT_SHARE * heapBytes - otherBytes;
            return (long) Math.max(MAX_EXEMPT_QUEUE_HEAP_SHARE * heapBytes, freeBytes / Zone.PEAK_BYTES_PER_BATCH_BYTE);
        }

        /** Ends the charges of batches that have left the queue. Thread-safe. */
        synchronized void releaseBatches(long byteCount) {
            long releasedBytes = Math.min(byteCount, queuedBytes);
            queuedBytes -= releasedBytes;
            usedBytes.addAndGet(-releasedBytes);
        }

        void finishLoading() {
            isLoading = false;
            expectedBytes = 0;
        }

        @Override
        public void checkUsage(Usage newUsage) {
            boolean hasGrown = newUsage.getTotalBytes() > usage.getTotalBytes();
            usage = newUsage;
            long totalBytes = chargeBytes(newUsage.getTotalBytes());
            if (refusedQueueBytes > 0) {
                throw createFailure(totalBytes, "has no room for %d MB of batches".formatted(refusedQueueBytes >> 20));
            }
            if (isLoading) {
                requireWithinLimit(totalBytes + computeUncountedBytes(), HeapLimits.LOADING_SHARE, "loads");
            } else if (totalBytes > computeLimitBytes(HeapLimits.MAX_SHARE)) {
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
                    requireWithinLimit(totalBytes + computeUncountedBytes(), HeapLimits.MAX_SHARE, "loads");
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
            long zoneBytes = getUsedBytes() - chargedBytes + usage.getTotalBytes() + otherBytes;
            if (arrayBytes > MAX_EXEMPT_GROWTH_HEAP_SHARE * heapBytes && !canAllocateArray(arrayBytes, zoneBytes)) {
                LimitExceededException failure = createFailure(
                        zoneBytes + arrayBytes,
                        "has no contiguous memory for an array of %d MB".formatted(arrayBytes >> 20));
                // Another attempt can succeed only with more free memory than this one had.
                restartBytes += isLoading ? Math.max(0, computeLoadableBytes()) + (1 << 20) : 0;
                chargeBytes(usage.getTotalBytes());
                throw failure;
            }
        }

        /** Releases the reservation, and applies the limits even if only the rest of the node has grown. */
        void finishTick() {
            checkUsage(usage);
            tickStartBytes = usage.getTotalBytes();
        }

        /** Returns the share of its limit that the state of the queries takes. */
        double computeQueryShare() {
            return (double) usage.queryBytes() / computeMaxQueryBytes();
        }

        private double computeMaxQueryBytes() {
            return heapBytes * (hasCapacity(0) ? MAX_QUERY_HEAP_SHARE : MAX_QUERY_HEAP_SHARE_IF_FULL);
        }

        /** Returns why the zone opens no further query, or null if it does. */
        @Nullable
        String findRefusal() {
            double maxBytes = computeMaxQueryBytes();
            return usage.queryBytes() < maxBytes
                    ? null
                    : "the queries in the area of this pickup take %d MB of memory, but its limit is %d MB; retry later"
                            .formatted(usage.queryBytes() >> 20, (long) maxBytes >> 20);
        }

        /** Returns the bytes that the zone needs without its queries if it has exceeded a limit, and otherwise 0. */
        long getRestartBytes() {
            return restartBytes;
        }

        synchronized void close() {
            isClosed = true;
            releaseBatches(queuedBytes);
            accounts.remove(this);
            details.releaseCharges();
            finishLoading();
            usage = Usage.NONE;
            chargeBytes(0);
        }

        /** Returns the new sum of all zones. */
        private long chargeBytes(long byteCount) {
            long previousBytes = chargedBytes;
            chargedBytes = Math.max(byteCount, expectedBytes);
            return usedBytes.addAndGet(chargedBytes - previousBytes);
        }

        /** Loading zones and reservations do not count, because no zone with a cut may fail for their sake. */
        private void failIfLargest() {
            var sizes = accounts.stream()
                    .filter(account -> !account.isLoading)
                    .mapToLong(account -> account.usage.getTotalBytes())
                    .summaryStatistics();
            if (usage.getTotalBytes() >= Math.max(1, sizes.getMax())) {
                requireWithinLimit(sizes.getSum(), HeapLimits.MAX_SHARE, "is the largest");
            }
        }

        private void requireWithinTransientLimit(long totalBytes) {
            if (chargedBytes - tickStartBytes > MAX_EXEMPT_GROWTH_HEAP_SHARE * heapBytes
                    && exceedsTransientLimit(totalBytes)) {
                throw createFailure(totalBytes, "grows");
            }
        }

        private boolean canAllocateArray(long arrayBytes, long zoneBytes) {
            return generations.canAllocateArray(arrayBytes, zoneBytes + partitionBytes.getAsLong());
        }

        private void requireWithinLimit(long totalBytes, double heapShare, String predicate) {
            if (totalBytes > computeLimitBytes(heapShare)) {
                throw createFailure(totalBytes, predicate);
            }
        }

        private LimitExceededException createFailure(long totalBytes, String predicate) {
            restartBytes =
                    isLoading ? Math.max(chargedBytes, usage.getTotalBytes() + refusedQueueBytes) : usage.truckBytes();
            return new LimitExceededException(
                    "the zones need %d MB and the partitions %d MB of a heap of %d MB, and this zone %s: %s"
                            .formatted(
                                    totalBytes >> 20,
                                    partitionBytes.getAsLong() >> 20,
                                    heapBytes >> 20,
                                    predicate,
                                    usage));
        }
    }
}
