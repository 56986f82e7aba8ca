package com.dellwyn.skyline.server.memory;

import java.util.Collections;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Sums the bytes that clients or peers make a node hold. A charge always succeeds. Past the limit, the caller refuses its request
 * or evicts accounts. Thread-safe, and lock-free for accounts without a deadline.
 */
public final class BytePool {
    /** A transfer is stalled once it is {@link #STALL_TIMEOUT_NS} behind this rate. */
    public static final int MIN_BYTES_PER_SECOND = 64 << 10;

    public static final long STALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

    private final long minLimitBytes;
    private final long maxLimitBytes;
    private final LongSupplier freeBytes;
    private final AtomicLong heldBytes = new AtomicLong();
    private final NavigableSet<Account> evictableAccounts = new TreeSet<>((left, right) ->
            Long.signum(left.deadlineNs == right.deadlineNs ? left.id - right.id : left.deadlineNs - right.deadlineNs));
    private long nextId;

    public BytePool(long limitBytes) {
        this(limitBytes, limitBytes, () -> 0);
    }

    /** Between its two bounds, the limit is what the pool holds plus {@code freeBytes}, which may be negative. */
    BytePool(long minLimitBytes, long maxLimitBytes, LongSupplier freeBytes) {
        this.minLimitBytes = minLimitBytes;
        this.maxLimitBytes = maxLimitBytes;
        this.freeBytes = freeBytes;
    }

    /** Returns the time that {@code byteCount} bytes take at the minimum rate. */
    public static long computeTransferNs(long byteCount) {
        return TimeUnit.SECONDS.toNanos(byteCount) / MIN_BYTES_PER_SECOND;
    }

    public long getLimitBytes() {
        return Math.clamp(getHeldBytes() + freeBytes.getAsLong(), minLimitBytes, maxLimitBytes);
    }

    public long getHeldBytes() {
        return heldBytes.get();
    }

    public boolean isExceeded() {
        long byteCount = getHeldBytes();
        return byteCount > minLimitBytes && (byteCount > maxLimitBytes || isHeapFull());
    }

    /** Returns whether the heap has no room for further bytes of this pool. */
    public boolean isHeapFull() {
        return freeBytes.getAsLong() < 0;
    }

    public Account openAccount() {
        return new Account(() -> {});
    }

    /** {@code evictionHandler} runs under the pool's lock after the account is closed, and must not block. */
    public Account openAccount(Runnable evictionHandler) {
        return new Account(evictionHandler);
    }

    /** Evicts accounts that are past their deadlines, the earliest first. Returns whether the pool is then within its limit. */
    public synchronized boolean evictStalled(long nowNs) {
        while (isExceeded() && hasStalledAccount(nowNs)) {
            evictableAccounts.first().evict();
        }
        return !isExceeded();
    }

    public synchronized void evictAllStalled(long nowNs) {
        while (hasStalledAccount(nowNs)) {
            evictableAccounts.first().evict();
        }
    }

    /** Evicts the largest account that has a deadline. There must be one. */
    public synchronized void evictLargest() {
        Collections.max(evictableAccounts, Comparator.comparingLong(Account::getBytes))
                .evict();
    }

    private boolean hasStalledAccount(long nowNs) {
        return !evictableAccounts.isEmpty() && nowNs - evictableAccounts.first().deadlineNs >= 0;
    }

    /** The bytes of one request, stream or connection. */
    public final class Account {
        private static final long CLOSED = -1;

        private final AtomicLong byteCount = new AtomicLong();
        private final Runnable evictionHandler;
        private long deadlineNs;
        private long id = -1;

        private Account(Runnable evictionHandler) {
            this.evictionHandler = evictionHandler;
        }

        public long getBytes() {
            return Math.max(0, byteCount.get());
        }

        /** Returns what the pool's other accounts hold. */
        public long getOtherBytes() {
            return getHeldBytes() - getBytes();
        }

        public boolean isClosed() {
            return byteCount.get() == CLOSED;
        }

        /** {@code addedBytes} may be negative. A closed account ignores it. */
        public void addBytes(long addedBytes) {
            if (byteCount.getAndUpdate(count -> count == CLOSED ? CLOSED : count + addedBytes) != CLOSED) {
                heldBytes.addAndGet(addedBytes);
            }
        }

        public void releaseBytes() {
            subtractBytes(byteCount.getAndUpdate(count -> Math.min(count, 0)));
        }

        /** Makes the account evictable, and stalled from {@code newDeadlineNs} on. */
        public void setDeadline(long newDeadlineNs) {
            synchronized (BytePool.this) {
                clearDeadline();
                deadlineNs = newDeadlineNs;
                id = nextId++;
                if (!isClosed()) {
                    evictableAccounts.add(this);
                }
            }
        }

        public long getDeadlineNs() {
            synchronized (BytePool.this) {
                return deadlineNs;
            }
        }

        public void clearDeadline() {
            synchronized (BytePool.this) {
                evictableAccounts.remove(this);
            }
        }

        /** Idempotent. */
        public void close() {
            subtractBytes(byteCount.getAndSet(CLOSED));
            clearDeadline();
        }

        private void subtractBytes(long previousCount) {
            if (previousCount > 0) {
                heldBytes.addAndGet(-previousCount);
            }
        }

        private void evict() {
            close();
            evictionHandler.run();
        }
    }
}
