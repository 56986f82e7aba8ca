package com.dellwyn.skyline.server.candidate;

import com.dellwyn.skyline.engine.candidate.PrunerBudget;
import com.dellwyn.skyline.server.runtime.HeapCorrection;
import com.dellwyn.skyline.server.runtime.HeapLimits;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;

/** The heap usage of the candidate engines of one node, and the budget for their certificates. Thread-safe. */
final class CandidateMemory {
    /** An engine's certificates are one array, of which a second exists while it grows or is compacted. */
    private static final double COPY_SHARE_OF_LARGEST_ENGINE = 0.7;

    private final long heapBytes;
    private final LongSupplier otherBytes;
    private final LongUnaryOperator uncountedBytes;
    private final Set<Account> accounts = new HashSet<>();
    private volatile long usedBytes;

    /**
     * {@code otherBytes} returns the heap usage of the rest of the node, and must not block. For {@code uncountedBytes}, see
     * {@link HeapCorrection#computeUncountedBytes}.
     */
    CandidateMemory(long heapBytes, LongSupplier otherBytes, LongUnaryOperator uncountedBytes) {
        this.uncountedBytes = uncountedBytes;
        this.heapBytes = heapBytes;
        this.otherBytes = otherBytes;
    }

    long getUsedBytes() {
        return usedBytes;
    }

    synchronized Account openAccount() {
        Account account = new Account();
        accounts.add(account);
        return account;
    }

    private boolean hasCapacity(long byteCount, double heapShare) {
        long countedBytes = otherBytes.getAsLong() + usedBytes;
        return countedBytes + uncountedBytes.applyAsLong(countedBytes) + byteCount <= heapShare * heapBytes;
    }

    private void updateUsedBytes() {
        var sizes = accounts.stream().mapToLong(account -> account.engineBytes).summaryStatistics();
        usedBytes = sizes.getSum() + (long) (COPY_SHARE_OF_LARGEST_ENGINE * Math.max(0, sizes.getMax()));
    }

    /** The usage of one engine. */
    final class Account implements PrunerBudget {
        private long engineBytes;

        @Override
        public boolean tryReserveBytes(long byteCount, boolean isSecondary) {
            synchronized (CandidateMemory.this) {
                boolean fits = hasCapacity(
                        byteCount, isSecondary ? HeapLimits.SECONDARY_PRUNER_SHARE : HeapLimits.LOADING_SHARE);
                if (fits) {
                    setUsedBytes(engineBytes + byteCount);
                }
                return fits;
            }
        }

        @Override
        public boolean isExceededBySecondaries() {
            return !hasCapacity(0, HeapLimits.MAX_SECONDARY_PRUNER_SHARE);
        }

        /** Replaces the usage and the reservations. */
        void setUsedBytes(long byteCount) {
            synchronized (CandidateMemory.this) {
                engineBytes = byteCount;
                updateUsedBytes();
            }
        }

        void close() {
            synchronized (CandidateMemory.this) {
                accounts.remove(this);
                updateUsedBytes();
            }
        }
    }
}
