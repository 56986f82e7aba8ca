package com.dellwyn.skyline.server.gateway;

import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.server.DecoratingHttpServiceFunction;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.Status;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the bytes of the request bodies in progress. A request past the bound fails while its body is read, before it
 * has any effect.
 */
final class RequestBudget implements DecoratingHttpServiceFunction {
    /** Charged to each request with a body, so that the bound also limits the number of small requests. */
    private static final int REQUEST_OVERHEAD_BYTES = 8 << 10;

    private static final int MAXIMAL_REQUEST_COUNT = 4;

    private final long maxByteCount;
    private final AtomicLong usedByteCount = new AtomicLong();

    RequestBudget(int maxRequestBytes) {
        this.maxByteCount = MAXIMAL_REQUEST_COUNT * ((long) maxRequestBytes + REQUEST_OVERHEAD_BYTES);
    }

    @Override
    public HttpResponse serve(HttpService delegate, ServiceRequestContext context, HttpRequest request)
            throws Exception {
        Reservation reservation = new Reservation();
        var _ = context.log().whenComplete().thenRun(reservation::release);
        HttpRequest meteredRequest = request.peekData(data -> reservation.addBytes(data.length()));
        context.updateRequest(meteredRequest);
        return delegate.serve(context, meteredRequest);
    }

    private final class Reservation {
        private long byteCount;
        private boolean isReleased;

        synchronized void addBytes(int dataByteCount) {
            if (isReleased) {
                return;
            }
            long addedByteCount = dataByteCount + (byteCount == 0 ? REQUEST_OVERHEAD_BYTES : 0L);
            byteCount += addedByteCount;
            if (usedByteCount.addAndGet(addedByteCount) > maxByteCount) {
                release();
                throw Status.RESOURCE_EXHAUSTED
                        .withDescription("the gateway's requests in progress exceed %d bytes".formatted(maxByteCount))
                        .asRuntimeException();
            }
        }

        synchronized void release() {
            isReleased = true;
            usedByteCount.addAndGet(-byteCount);
            byteCount = 0;
        }
    }
}
