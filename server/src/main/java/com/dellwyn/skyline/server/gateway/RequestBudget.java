package com.dellwyn.skyline.server.gateway;

import com.dellwyn.skyline.server.partition.Fleet;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpObject;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.server.DecoratingHttpServiceFunction;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.Status;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.reactivestreams.Publisher;

/**
 * Bounds the bytes of the request bodies in progress. A request past the bound fails while its body is read, before it
 * has any effect. So does a large one during an overload, since decoding it first would delay the refusal of the next.
 */
final class RequestBudget implements DecoratingHttpServiceFunction {
    /** Charged to each request with a body, so that the bound also limits the number of small requests. */
    private static final int REQUEST_OVERHEAD_BYTES = 8 << 10;

    private static final int MAXIMAL_REQUEST_COUNT = 4;

    /** Only a request of hundreds of updates has a larger body. */
    private static final int MIN_BULK_BYTES = 128 << 10;

    /** Concurrent bodies share the bandwidth, so without this limit a burst's requests would all arrive too late. */
    private static final int MAX_BULK_UPLOAD_COUNT = 8;

    /** A gRPC message starts with a flag byte and its length. */
    private static final int GRPC_PREFIX_BYTES = 1 + Integer.BYTES;

    private final Semaphore bulkUploadPermits = new Semaphore(MAX_BULK_UPLOAD_COUNT);
    private final Fleet fleet;
    private final long maxByteCount;
    private final AtomicLong usedByteCount = new AtomicLong();

    RequestBudget(int maxRequestBytes, Fleet fleet) {
        this.fleet = fleet;
        this.maxByteCount = MAXIMAL_REQUEST_COUNT * ((long) maxRequestBytes + REQUEST_OVERHEAD_BYTES);
    }

    @Override
    public HttpResponse serve(HttpService delegate, ServiceRequestContext context, HttpRequest request)
            throws Exception {
        Reservation reservation = new Reservation(request.headers());
        var _ = context.log().whenComplete().thenRun(reservation::release);
        var _ = request.whenComplete().whenComplete((_, _) -> reservation.endUpload());
        // A plain publisher, because Armeria's own streams collect the whole body before they run any peek.
        @SuppressWarnings("UnnecessaryMethodReference")
        Publisher<HttpObject> body = request.peekData(reservation::addData)::subscribe;
        HttpRequest meteredRequest = HttpRequest.of(request.headers(), body);
        context.updateRequest(meteredRequest);
        return delegate.serve(context, meteredRequest);
    }

    private final class Reservation {
        private final boolean isGrpc;
        private long declaredByteCount;
        private long byteCount;
        private boolean isReleased;
        private boolean isUploadEnded;
        private boolean holdsPermit;

        Reservation(RequestHeaders headers) {
            MediaType type = headers.contentType();
            isGrpc = type != null && type.subtype().startsWith("grpc");
            declaredByteCount = headers.contentLength();
        }

        synchronized void addData(HttpData data) {
            if (isReleased) {
                return;
            }
            if (isGrpc && byteCount == 0 && data.length() >= GRPC_PREFIX_BYTES) {
                declaredByteCount = data.byteBuf().getUnsignedInt(data.byteBuf().readerIndex() + 1);
            }
            long addedByteCount = data.length() + (byteCount == 0 ? REQUEST_OVERHEAD_BYTES : 0L);
            byteCount += addedByteCount;
            if (usedByteCount.addAndGet(addedByteCount) > maxByteCount) {
                release();
                throw Status.RESOURCE_EXHAUSTED
                        .withDescription("the gateway's requests in progress exceed %d bytes".formatted(maxByteCount))
                        .asRuntimeException();
            }
            if (Math.max(byteCount, declaredByteCount) >= MIN_BULK_BYTES) {
                fleet.checkBulkCapacity();
                acquireUploadPermit();
            }
        }

        synchronized void endUpload() {
            isUploadEnded = true;
            if (holdsPermit) {
                holdsPermit = false;
                bulkUploadPermits.release();
            }
        }

        private void acquireUploadPermit() {
            if (holdsPermit || isUploadEnded) {
                return;
            }
            holdsPermit = bulkUploadPermits.tryAcquire();
            if (!holdsPermit) {
                throw Status.RESOURCE_EXHAUSTED
                        .withDescription("the gateway is already receiving %d requests of over %d bytes"
                                .formatted(MAX_BULK_UPLOAD_COUNT, MIN_BULK_BYTES))
                        .asRuntimeException();
            }
        }

        synchronized void release() {
            endUpload();
            isReleased = true;
            usedByteCount.addAndGet(-byteCount);
            byteCount = 0;
        }
    }
}
