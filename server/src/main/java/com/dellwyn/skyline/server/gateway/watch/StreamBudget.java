package com.dellwyn.skyline.server.gateway.watch;

import com.dellwyn.skyline.server.memory.BytePool;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the bytes that all watch streams of a gateway hold for their clients: pending changes, and written messages that
 * have not left the machine. Past the limit, a stream gets first answers only as fast as it has read earlier ones, and a
 * stream that does not read loses what it holds. Thread-safe. See journal/overload-budgets.md.
 */
final class StreamBudget {
    /** What a stream may be sent before it has shown that it reads. */
    static final int INITIAL_WINDOW_BYTES = 32 << 10;

    static final long SUSPENSION_DELAY_NS = TimeUnit.SECONDS.toNanos(1);
    static final long RESET_DELAY_NS = TimeUnit.SECONDS.toNanos(3);

    /**
     * A stalled stream that holds fewer bytes is reset only after twice {@link #RESET_DELAY_NS}, if resetting the
     * larger ones has not been enough.
     */
    static final int MIN_RESET_BYTES = 64 << 10;

    /**
     * For this long per message, a stream that reads slowly does not count as stalled, unless it would keep new streams
     * from their answers.
     */
    static final long MAX_READ_NS = TimeUnit.SECONDS.toNanos(60);

    private static final int MIN_PROGRESS_BYTES = 64 << 10;

    /** Most changes of an account are smaller, and so do not touch the shared counter. */
    private static final int GRANULE_BYTES = 4 << 10;

    /**
     * A stream that has read nothing gets no first answer with details above the first multiple of the limit, and none
     * at all above the second.
     */
    private static final int DETAILS_LIMIT_FACTOR = 2;

    private static final int HARD_LIMIT_FACTOR = 4;
    private static final int CONNECTION_SHARE_DIVISOR = 8;
    private static final long CREDIT_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
    private static final int MAX_OPENING_CREDIT = 256;

    /** A first answer with details can take tens of milliseconds to encode, and thousands can be requested at once. */
    static final long UNPROVEN_DETAILS_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(40);

    static final int UNPROVEN_DETAILS_BURST_COUNT = 10;

    enum Verdict {
        KEEP,
        SUSPEND_QUERIES,
        RESET_STREAM
    }

    final BytePool pool;
    private final ConcurrentMap<Object, Long> byteCountsByConnection = new ConcurrentHashMap<>();

    /** When the answers with details that streams without credit have requested so far are paid for. */
    private final AtomicLong unprovenDetailsEndNs;

    StreamBudget(BytePool pool, long nowNs) {
        unprovenDetailsEndNs = new AtomicLong(nowNs);
        this.pool = pool;
    }

    /** The share of one stream. Confined to its event loop. */
    final class Account {
        private final BytePool.Account charge = pool.openAccount();
        private final Object connectionKey;
        private long pendingByteCount;
        private long unsentByteCount;
        private long writtenByteCount;

        /** The packed size of the writes that have left the machine. */
        private long readByteCount;

        private int unreadFirstAnswerCount;
        private int openingCredit;
        private long lastOpeningNs;
        private long lastDrainedNs;
        private long sentByteCount;

        /** The value of {@link #sentByteCount} at {@link #lastDrainedNs}. */
        private long drainedByteCount;

        private long progressByteCount;
        private long lastProgressNs;

        Account(Object connectionKey, long nowNs) {
            this.connectionKey = connectionKey;
            lastOpeningNs = nowNs - CREDIT_INTERVAL_NS;
            lastDrainedNs = nowNs;
            lastProgressNs = nowNs;
        }

        long getPendingByteCount() {
            return pendingByteCount;
        }

        /** Returns how many packed bytes the stream has shown that it can take. It grows like TCP's slow start. */
        long getWindowBytes() {
            return INITIAL_WINDOW_BYTES + 2 * readByteCount;
        }

        void addPendingBytes(int byteCount) {
            pendingByteCount += byteCount;
            updateCharge();
        }

        void onWrite(long packedByteCount, int firstAnswerCount) {
            writtenByteCount += packedByteCount;
            unreadFirstAnswerCount += firstAnswerCount;
        }

        /** Returns the share for good. A write can close its own stream, and report its bytes afterwards. */
        void close() {
            setCharge(0);
            charge.close();
        }

        /** Must be called after each write. */
        void setUnsentBytes(long byteCount, long nowNs) {
            onFlush(byteCount, false, nowNs);
        }

        /** {@code byteCount} is the total since the start of the stream. */
        void setSentBytes(long byteCount, long nowNs) {
            sentByteCount = byteCount;
            drainedByteCount = lastDrainedNs == nowNs ? byteCount : drainedByteCount;
            if (byteCount - progressByteCount >= MIN_PROGRESS_BYTES) {
                progressByteCount = byteCount;
                lastProgressNs = nowNs;
            }
        }

        void onFlush(long byteCount, boolean acceptsChanges, long nowNs) {
            unsentByteCount = byteCount;
            if (byteCount == 0) {
                lastDrainedNs = acceptsChanges ? nowNs : lastDrainedNs;
                readByteCount = writtenByteCount;
                openingCredit = Math.min(MAX_OPENING_CREDIT, openingCredit + 2 * unreadFirstAnswerCount);
                unreadFirstAnswerCount = 0;
            }
            updateCharge();
        }

        /** Returns whether {@link #tryStartOpening} would succeed. */
        boolean mayStartOpening(boolean hasDetails, long nowNs) {
            long totalByteCount = pool.getHeldBytes();
            if (hasDetails
                    && openingCredit == 0
                    && unprovenDetailsEndNs.get() - nowNs
                            >= UNPROVEN_DETAILS_BURST_COUNT * UNPROVEN_DETAILS_INTERVAL_NS) {
                return false;
            }
            if (!pool.isExceeded()) {
                return !hasDetails || openingCredit > 0 || unsentByteCount + pendingByteCount < INITIAL_WINDOW_BYTES;
            }
            if (nowNs - lastDrainedNs >= SUSPENSION_DELAY_NS) {
                return false;
            }
            return openingCredit > 0
                    || (charge.getBytes() < INITIAL_WINDOW_BYTES
                            && nowNs - lastOpeningNs >= CREDIT_INTERVAL_NS
                            && (readByteCount > 0 || admitsUnprovenStream(hasDetails, totalByteCount)));
        }

        boolean tryStartOpening(boolean hasDetails, long nowNs) {
            if (!mayStartOpening(hasDetails, nowNs)) {
                return false;
            }
            if (hasDetails && openingCredit == 0) {
                unprovenDetailsEndNs.updateAndGet(
                        endNs -> nowNs + Math.max(0, endNs - nowNs) + UNPROVEN_DETAILS_INTERVAL_NS);
            }
            lastOpeningNs = nowNs;
            openingCredit = Math.max(0, openingCredit - 1);
            return true;
        }

        Verdict judgeStream(long nowNs) {
            long stallNs = nowNs - lastDrainedNs;
            if (stallNs < SUSPENSION_DELAY_NS) {
                return Verdict.KEEP;
            }
            if (stallNs < MAX_READ_NS && charge.getOtherBytes() <= pool.getLimitBytes() * DETAILS_LIMIT_FACTOR) {
                stallNs = Math.min(stallNs, nowNs - lastProgressNs);
            }
            if (stallNs < SUSPENSION_DELAY_NS || !pool.isExceeded()) {
                return Verdict.KEEP;
            }
            int minResetBytes = stallNs >= 2 * RESET_DELAY_NS ? GRANULE_BYTES : MIN_RESET_BYTES;
            return stallNs >= RESET_DELAY_NS && unsentByteCount >= minResetBytes && !isReading(nowNs)
                    ? Verdict.RESET_STREAM
                    : Verdict.SUSPEND_QUERIES;
        }

        /**
         * Returns whether the client has read its unsent bytes at the minimum rate on average, and the heap has room for the rest. A
         * client that serves many streams on one thread reads each in bursts.
         */
        private boolean isReading(long nowNs) {
            long creditNs = BytePool.computeTransferNs(sentByteCount - drainedByteCount);
            return nowNs - lastDrainedNs < Math.min(MAX_READ_NS, RESET_DELAY_NS + creditNs) && !pool.isHeapFull();
        }

        /** The new streams of one connection must not take the room above the limit that those of the others need. */
        private boolean admitsUnprovenStream(boolean hasDetails, long totalByteCount) {
            long limitBytes = pool.getLimitBytes();
            return totalByteCount <= limitBytes * (hasDetails ? DETAILS_LIMIT_FACTOR : HARD_LIMIT_FACTOR)
                    && byteCountsByConnection.getOrDefault(connectionKey, 0L) <= limitBytes / CONNECTION_SHARE_DIVISOR;
        }

        private void updateCharge() {
            setCharge((pendingByteCount + unsentByteCount) / GRANULE_BYTES * GRANULE_BYTES);
        }

        private void setCharge(long byteCount) {
            long addedBytes = byteCount - charge.getBytes();
            if (addedBytes != 0 && !charge.isClosed()) {
                charge.addBytes(addedBytes);
                byteCountsByConnection.merge(
                        connectionKey, addedBytes, (sum, change) -> sum + change == 0 ? null : sum + change);
            }
        }
    }
}
