package com.dellwyn.skyline.server.gateway.limit;

import com.dellwyn.skyline.server.model.Statuses;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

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

    /** An upload is stalled once it is {@link #STALL_TIMEOUT_NS} behind this rate. */
    static final int MIN_BYTES_PER_SECOND = 64 << 10;

    static final long STALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);
    static final Duration UPLOAD_TIMEOUT = Duration.ofSeconds(60);

    /** Exceeds the estimate for the largest valid request: 10,000 updates with 32 fixes each. */
    static final int MAX_DECODED_REQUEST_BYTES = 32 << 20;

    private static final int MAXIMAL_REQUEST_COUNT = 4;

    /** Limits the scans of all uploads that a burst of refusals causes. */
    private static final long SCAN_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final Status STALLED = Status.RESOURCE_EXHAUSTED.withDescription(
            "the request body arrived at less than %d bytes per second while other requests needed its share"
                    .formatted(MIN_BYTES_PER_SECOND));
    private static final Status TIMED_OUT = Status.DEADLINE_EXCEEDED.withDescription(
            "the request body did not arrive within %d s".formatted(UPLOAD_TIMEOUT.toSeconds()));

    private final long maxByteCount;
    private final long maxDecodedByteCount;
    private final Runnable bulkCapacityCheck;
    private final LongSupplier nanoClock;
    private final Set<Reservation> uploads = new LinkedHashSet<>();
    private long usedByteCount;
    private long totalDecodedByteCount;
    private int bulkUploadCount;
    private long lastScanNs;

    /** {@code bulkCapacityCheck} throws if a large request would be refused after its upload. */
    BodyBudget(int maxRequestBytes, Runnable bulkCapacityCheck, LongSupplier nanoClock) {
        long heapByteCount = Runtime.getRuntime().maxMemory();
        long maximalByteCount = (long) maxRequestBytes + REQUEST_OVERHEAD_BYTES;
        this.maxByteCount = Math.clamp(heapByteCount / 4, maximalByteCount, MAXIMAL_REQUEST_COUNT * maximalByteCount);
        this.maxDecodedByteCount = Math.max(MAX_DECODED_REQUEST_BYTES, heapByteCount / 8);
        this.bulkCapacityCheck = bulkCapacityCheck;
        this.nanoClock = nanoClock;
        lastScanNs = nanoClock.getAsLong() - SCAN_INTERVAL_NS;
    }

    /** {@code abortHandler} must end the request with the given status, and must not block or call this budget. */
    synchronized Reservation startUpload(Consumer<Status> abortHandler) {
        Reservation reservation = new Reservation(abortHandler);
        uploads.add(reservation);
        return reservation;
    }

    synchronized long getHeldByteCount() {
        return usedByteCount + totalDecodedByteCount;
    }

    synchronized void abortExpiredUploads() {
        long nowNs = nanoClock.getAsLong();
        abortUploads(upload -> nowNs - upload.startNs >= UPLOAD_TIMEOUT.toNanos(), TIMED_OUT);
    }

    private void abortStalledUploads() {
        long nowNs = nanoClock.getAsLong();
        if (nowNs - lastScanNs >= SCAN_INTERVAL_NS) {
            lastScanNs = nowNs;
            abortUploads(upload -> upload.byteCount > 0 && nowNs - upload.stallNs >= 0, STALLED);
        }
    }

    private void abortUploads(Predicate<Reservation> filter, Status status) {
        List<Reservation> selected = uploads.stream().filter(filter).toList();
        for (Reservation upload : selected) {
            upload.release();
            upload.abortHandler.accept(status);
        }
    }

    /** The share of one request. */
    final class Reservation {
        private final Consumer<Status> abortHandler;
        private final long startNs = nanoClock.getAsLong();
        private long stallNs;
        private long byteCount;
        private long decodedByteCount;
        private int holderCount = 1;
        private boolean isReleased;
        private boolean isBulkUpload;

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
                if (isReleased) {
                    throw STALLED.asRuntimeException();
                }
                long nowNs = nanoClock.getAsLong();
                long creditNs = TimeUnit.SECONDS.toNanos(addedByteCount) / MIN_BYTES_PER_SECOND;
                stallNs = nowNs
                        + (byteCount == 0 ? STALL_TIMEOUT_NS : Math.min(stallNs - nowNs + creditNs, STALL_TIMEOUT_NS));
                long chargedByteCount = addedByteCount + (byteCount == 0 ? REQUEST_OVERHEAD_BYTES : 0L);
                byteCount += chargedByteCount;
                usedByteCount += chargedByteCount;
                boolean isBulk = Math.max(byteCount, declaredByteCount) >= MIN_BULK_BYTES;
                if (isBulk && !isBulkUpload && uploads.contains(this)) {
                    isBulkUpload = true;
                    bulkUploadCount++;
                }
                requireCapacity();
                if (isBulk) {
                    bulkCapacityCheck.run();
                }
            }
        }

        /** Charges the objects that the body is decoded to, or throws a status. */
        void addDecodedBytes(long addedByteCount) {
            synchronized (BodyBudget.this) {
                if (isReleased) {
                    throw STALLED.asRuntimeException();
                }
                if (decodedByteCount + addedByteCount > MAX_DECODED_REQUEST_BYTES) {
                    throw Statuses.createInvalidArgument(
                            "the request has too many entries or unknown fields; decoded, it must take at most %d bytes"
                                    .formatted(MAX_DECODED_REQUEST_BYTES));
                }
                decodedByteCount += addedByteCount;
                totalDecodedByteCount += addedByteCount;
                if (totalDecodedByteCount > maxDecodedByteCount) {
                    throw refuseRequest(
                            "the gateway's decoded requests exceed %d bytes".formatted(maxDecodedByteCount));
                }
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
                if (uploads.remove(this) && isBulkUpload) {
                    bulkUploadCount--;
                }
            }
        }

        /** Idempotent. */
        void release() {
            synchronized (BodyBudget.this) {
                endUpload();
                isReleased = true;
                usedByteCount -= byteCount;
                byteCount = 0;
                totalDecodedByteCount -= decodedByteCount;
                decodedByteCount = 0;
            }
        }

        private void requireCapacity() {
            if (usedByteCount > maxByteCount || bulkUploadCount > MAX_BULK_UPLOAD_COUNT) {
                abortStalledUploads();
            }
            if (isReleased) {
                throw STALLED.asRuntimeException();
            }
            if (usedByteCount > maxByteCount) {
                throw refuseRequest("the gateway's requests in progress exceed %d bytes".formatted(maxByteCount));
            }
            if (bulkUploadCount > MAX_BULK_UPLOAD_COUNT) {
                throw refuseRequest("the gateway is already receiving %d requests of over %d bytes"
                        .formatted(MAX_BULK_UPLOAD_COUNT, MIN_BULK_BYTES));
            }
        }

        private StatusRuntimeException refuseRequest(String description) {
            release();
            return Status.RESOURCE_EXHAUSTED.withDescription(description).asRuntimeException();
        }
    }
}
