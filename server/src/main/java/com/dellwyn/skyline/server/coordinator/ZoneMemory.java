package com.dellwyn.skyline.server.coordinator;

import com.dellwyn.skyline.engine.zone.MemoryBudget;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The heap usage that the zones of one coordinator report, and its limits. As it grows, the zones with the most query state
 * refuse queries, then new zones wait, and then the largest zone fails. See journal/memory-admission.md. Thread-safe.
 */
final class ZoneMemory {
    private static final double FULL_HEAP_SHARE = 0.55;
    private static final double MAX_HEAP_SHARE = 0.7;

    /** The share that the two limits leave to the node's partitions. What those need beyond it lowers both. */
    private static final double PARTITION_HEAP_SHARE = 0.2;

    /** Keeps some memory for zones, so that a node whose rows are at their limit still answers queries. */
    private static final double MAX_EXCESS_HEAP_SHARE = 0.5;

    /** Of one zone's query state, before and after the zones reach FULL_HEAP_SHARE. */
    private static final double MAX_QUERY_HEAP_SHARE = 0.3;

    private static final double MAX_QUERY_HEAP_SHARE_IF_FULL = 0.02;

    private final long heapBytes;
    private final LongSupplier partitionBytes;
    private final AtomicLong usedBytes = new AtomicLong();
    private final AtomicLong detailBytes = new AtomicLong();
    private final Set<Account> accounts = ConcurrentHashMap.newKeySet();

    /** Creates the accounts of a node without partitions. */
    ZoneMemory(long heapBytes) {
        this(heapBytes, () -> 0);
    }

    ZoneMemory(long heapBytes, LongSupplier partitionBytes) {
        this.heapBytes = heapBytes;
        this.partitionBytes = partitionBytes;
    }

    long getUsedBytes() {
        return usedBytes.get();
    }

    /** Returns whether a zone or standbys of {@code byteCount} bytes may be added. */
    boolean hasCapacity(long byteCount) {
        return getUsedBytes() + byteCount < computeLimitBytes(FULL_HEAP_SHARE);
    }

    private double computeLimitBytes(double heapShare) {
        double excessBytes = partitionBytes.getAsLong() - PARTITION_HEAP_SHARE * heapBytes;
        return heapShare * heapBytes - Math.clamp(excessBytes, 0, MAX_EXCESS_HEAP_SHARE * heapBytes);
    }

    Account openAccount() {
        Account account = new Account();
        accounts.add(account);
        return account;
    }

    /** The usage of one zone. Used on that zone's thread. */
    final class Account implements MemoryBudget {
        final DetailBudget details = new DetailBudget(heapBytes, detailBytes);

        private volatile Usage usage = Usage.NONE;
        private boolean hasExceededLimit;

        @Override
        public void checkUsage(Usage newUsage) {
            long ownBytes = newUsage.getTotalBytes();
            long totalBytes = usedBytes.addAndGet(ownBytes - usage.getTotalBytes());
            usage = newUsage;
            if (totalBytes > computeLimitBytes(MAX_HEAP_SHARE)
                    && accounts.stream().allMatch(other -> other.usage.getTotalBytes() <= ownBytes)) {
                hasExceededLimit = true;
                throw new IllegalStateException(
                        "the zones need %d MB and the partitions %d MB of a heap of %d MB, and this zone is the largest: %s"
                                .formatted(
                                        totalBytes >> 20, partitionBytes.getAsLong() >> 20, heapBytes >> 20, newUsage));
            }
        }

        /** Returns why the zone opens no further query, or null if it does. */
        @Nullable
        String findRefusal() {
            double maxBytes = heapBytes * (hasCapacity(0) ? MAX_QUERY_HEAP_SHARE : MAX_QUERY_HEAP_SHARE_IF_FULL);
            return usage.queryBytes() < maxBytes
                    ? null
                    : "the queries in the area of this pickup take %d MB of memory, but its limit is %d MB; retry later"
                            .formatted(usage.queryBytes() >> 20, (long) maxBytes >> 20);
        }

        /** Returns the bytes that the zone needs without its queries if it has exceeded the limit, and otherwise 0. */
        long getRestartBytes() {
            return hasExceededLimit ? usage.truckBytes() : 0;
        }

        void close() {
            accounts.remove(this);
            details.releaseCharges();
            usedBytes.addAndGet(-usage.getTotalBytes());
            usage = Usage.NONE;
        }
    }
}
