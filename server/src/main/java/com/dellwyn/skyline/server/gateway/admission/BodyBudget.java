package com.dellwyn.skyline.server.gateway.admission;

import com.dellwyn.skyline.server.memory.BytePool;
import com.dellwyn.skyline.server.memory.HeapLedger;
import com.dellwyn.skyline.server.model.Statuses;
import io.grpc.Status;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Bounds the bodies in progress, the messages decoded from them, and the number of large uploads. A request past a bound
 * fails while its body is read, before it has any effect. So does a large one during an overload, since decoding it first
 * would delay the refusal of the next. A stalled upload keeps its share only until another request needs it.
 * Thread-safe.
 */
final class BodyBudget {
    /** Charged to each request with a body, so that the bound also limits the number of small requests. */
    static final int REQUEST_OVERHEAD_BYTES = 8 << 10;

    /** Only a request of hundreds of updates has a larger body. */
    static final int MIN_BULK_BYTES = 128 << 10;

    /** Concurrent bodies share the bandwidth, so without this limit a burst's requests would all arrive too late. */
    static final int MAX_BULK_UPLOAD_COUNT = 8;

    static final Duration UPLOAD_TIMEOUT = Duration.ofSeconds(60);

    /** Exceeds the estimate for the largest valid request: 10,000 updates with 32 fixes each. */
    static final int MAX_DECODED_REQUEST_BYTES = 32 << 20;

    private static final int MAXIMAL_REQUEST_COUNT = 4;

    private static final Status STALLED = Status.RESOURCE_EXHAUSTED.withDescription(
            "the request body arrived at less than %d bytes per second while other requests needed its share"
                    .formatted(BytePool.MIN_BYTES_PER_SECOND));
    private static final Status TIMED_OUT = Status.DEADLINE_EXCEEDED.withDescription(
            "the request body did not arrive within %d s".formatted(UPLOAD_TIMEOUT.toSeconds()));

    private final BytePool bodyPool;
    private final BytePool decodedPool;

    /** Counts uploads instead of bytes. */
    private final BytePool bulkUploadPool = new BytePool(MAX_BULK_UPLOAD_COUNT);

    private final Runnable bulkCapacityCheck;
    private final Counter refusals;
    private final LongSupplier nanoClock;

    /** The oldest first. */
    private final SequencedSet<Reservation> uploads = new LinkedHashSet<>();

    /** {@code bulkCapacityCheck} throws if a large request would be refused after its upload. */
    BodyBudget(
            int maxRequestBytes,
            HeapLedger ledger,
            Runnable bulkCapacityCheck,
            Counter refusals,
            LongSupplier nanoClock) {
        long heapByteCount = ledger.getHeapBytes();
        long maximalByteCount = (long) maxRequestBytes + REQUEST_OVERHEAD_BYTES;
        bodyPool = ledger.createTransientPool(
                Math.clamp(heapByteCount / 4, maximalByteCount, MAXIMAL_REQUEST_COUNT * maximalByteCount));
        decodedPool = ledger.createTransientPool(Math.max(MAX_DECODED_REQUEST_BYTES, heapByteCount / 8));
        this.bulkCapacityCheck = bulkCapacityCheck;
        this.refusals = refusals;
        this.nanoClock = nanoClock;
    }

    /** {@code abortHandler} must end the request with the given status, and must not block or call this budget. */
    synchronized Reservation startUpload(Consumer<Status> abortHandler) {
        Reservation reservation = new Reservation(abortHandler);
        uploads.add(reservation);
        return reservation;
    }

    long getHeldByteCount() {
        return bodyPool.getHeldBytes() + decodedPool.getHeldBytes();
    }

    synchronized void abortExpiredUploads() {
        while (!uploads.isEmpty() && nanoClock.getAsLong() - uploads.getFirst().startNs >= UPLOAD_TIMEOUT.toNanos()) {
            uploads.getFirst().abortUpload(TIMED_OUT);
        }
    }

    /** The share of one request. */
    final class Reservation {
        private final BytePool.Account body = bodyPool.openAccount(() -> abortUpload(STALLED));
        private final BytePool.Account bulkUpload = bulkUploadPool.openAccount();
        private final BytePool.Account decoded = decodedPool.openAccount();
        private final Consumer<Status> abortHandler;
        private final long startNs = nanoClock.getAsLong();
        private int holderCount = 1;

        private Reservation(Consumer<Status> abortHandler) {
            this.abortHandler = abortHandler;
        }

        /**
         * Charges received or decompressed bytes, or throws RESOURCE_EXHAUSTED.
         *
         * @param declaredByteCount the announced size of the whole body, or a negative number
         */
        void addBytes(int addedByteCount, long declaredByteCount) {
            synchronized (BodyBudget.this) {
                long nowNs = nanoClock.getAsLong();
                boolean isFirst = body.getBytes() == 0;
                body.addBytes(addedByteCount + (isFirst ? REQUEST_OVERHEAD_BYTES : 0L));
                boolean isBulk = Math.max(body.getBytes(), declaredByteCount) >= MIN_BULK_BYTES;
                if (uploads.contains(this)) {
                    long creditNs = body.getDeadlineNs() - nowNs + BytePool.computeTransferNs(addedByteCount);
                    body.setDeadline(nowNs + Math.min(isFirst ? Long.MAX_VALUE : creditNs, BytePool.STALL_TIMEOUT_NS));
                    if (isBulk) {
                        bulkUpload.addBytes(1 - bulkUpload.getBytes());
                    }
                }
                requireCapacity(bodyPool, "the gateway's requests in progress exceed %d bytes");
                requireCapacity(
                        bulkUploadPool,
                        "the gateway is already receiving %d requests of over " + MIN_BULK_BYTES + " bytes");
                if (isBulk) {
                    bulkCapacityCheck.run();
                }
            }
        }

        /** Charges the objects that the body is decoded to, or throws a status. */
        void addDecodedBytes(long addedByteCount) {
            synchronized (BodyBudget.this) {
                if (decoded.getBytes() + addedByteCount > MAX_DECODED_REQUEST_BYTES) {
                    throw Statuses.createInvalidArgument(
                            "the request has too many entries or unknown fields; decoded, it must take at most %d bytes"
                                    .formatted(MAX_DECODED_REQUEST_BYTES));
                }
                decoded.addBytes(addedByteCount);
                requireCapacity(decodedPool, "the gateway's decoded requests exceed %d bytes");
            }
        }

        /** The request itself is the first holder. */
        void addHolder() {
            synchronized (BodyBudget.this) {
                holderCount++;
            }
        }

        void removeHolder() {
            synchronized (BodyBudget.this) {
                if (--holderCount == 0) {
                    release();
                }
            }
        }

        void endUpload() {
            synchronized (BodyBudget.this) {
                uploads.remove(this);
                body.clearDeadline();
                bulkUpload.close();
            }
        }

        private void release() {
            endUpload();
            body.close();
            decoded.close();
        }

        private void abortUpload(Status status) {
            release();
            abortHandler.accept(status);
        }

        /** {@code refusal} has a {@code %d} for the limit of {@code pool}. */
        private void requireCapacity(BytePool pool, String refusal) {
            if (pool.isExceeded()) {
                bodyPool.evictAllStalled(nanoClock.getAsLong());
            }
            if (body.isClosed()) {
                throw STALLED.asRuntimeException();
            }
            if (pool.isExceeded()) {
                release();
                refusals.increment();
                throw Status.RESOURCE_EXHAUSTED
                        .withDescription(refusal.formatted(pool.getLimitBytes()))
                        .asRuntimeException();
            }
        }
    }
}
