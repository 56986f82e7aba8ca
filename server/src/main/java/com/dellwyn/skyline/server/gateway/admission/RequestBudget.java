package com.dellwyn.skyline.server.gateway.admission;

import com.dellwyn.skyline.server.memory.HeapLedger;
import com.dellwyn.skyline.server.runtime.TaskGuard;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpObject;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.server.DecoratingHttpServiceFunction;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.Codec;
import io.grpc.Decompressor;
import io.grpc.DecompressorRegistry;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.util.AttributeKey;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.LongSupplier;
import org.reactivestreams.Publisher;
import org.reactivestreams.Subscriber;
import org.reactivestreams.Subscription;

/** Charges the body of each request that it decorates to a {@link BodyBudget}, as the body arrives. */
public final class RequestBudget implements DecoratingHttpServiceFunction {
    /** The encodings for a decorated gRPC service, which also charge what a message expands to. */
    public static final DecompressorRegistry DECOMPRESSORS = DecompressorRegistry.emptyInstance()
            .with(Codec.Identity.NONE, false)
            .with(new MeteredGzip(), true);

    private static final AttributeKey<BodyBudget.Reservation> RESERVATION =
            AttributeKey.valueOf(RequestBudget.class, "reservation");
    private static final Duration EXPIRY_INTERVAL = Duration.ofSeconds(1);

    /** A gRPC message starts with a flag byte and its length. */
    private static final int GRPC_PREFIX_BYTES = 1 + Integer.BYTES;

    private final BodyBudget budget;

    /** {@code bulkCapacityCheck} throws if a large request would be refused after its upload. */
    public RequestBudget(
            int maxRequestBytes,
            HeapLedger ledger,
            Runnable bulkCapacityCheck,
            ScheduledExecutorService timer,
            LongSupplier nanoClock,
            MeterRegistry registry) {
        budget = new BodyBudget(
                maxRequestBytes,
                ledger,
                bulkCapacityCheck,
                registry.counter("skyline.gateway.refusals", "request", "body"),
                nanoClock);
        // A gRPC call has only the timeout that its client sets.
        TaskGuard.repeatTask(timer, EXPIRY_INTERVAL, budget::abortExpiredUploads);
    }

    /** Keeps the share of the request, if it has one, until {@code work} ends. That can be long after its client has left. */
    public static <T> CompletableFuture<T> holdUntilDone(ServiceRequestContext context, CompletableFuture<T> work) {
        BodyBudget.Reservation reservation = context.attr(RESERVATION);
        if (reservation != null) {
            reservation.addHolder();
            var _ = work.whenComplete((_, _) -> reservation.removeHolder());
        }
        return work;
    }

    /** Charges the objects that the request's body is decoded to, or throws a status. */
    public static void addDecodedBytes(ServiceRequestContext context, long byteCount) {
        Objects.requireNonNull(context.attr(RESERVATION)).addDecodedBytes(byteCount);
    }

    public long getHeldByteCount() {
        return budget.getHeldByteCount();
    }

    @Override
    public HttpResponse serve(HttpService delegate, ServiceRequestContext context, HttpRequest request)
            throws Exception {
        BodyBudget.Reservation reservation = budget.startUpload(
                status -> context.eventLoop().execute(() -> request.abort(status.asRuntimeException())));
        context.setAttr(RESERVATION, reservation);
        var _ = context.log().whenComplete().thenRun(reservation::removeHolder);
        var _ = request.whenComplete().whenComplete((_, _) -> reservation.endUpload());
        HttpRequest peeked = request.peekData(new BodyMeter(request, reservation)::addData);
        // A plain publisher, because Armeria's own streams collect the whole body before they run any peek.
        Publisher<HttpObject> body =
                subscriber -> peeked.subscribe(new ContextSubscriber(context, subscriber), context.eventLoop());
        HttpRequest meteredRequest = HttpRequest.of(request.headers(), body);
        context.updateRequest(meteredRequest);
        return delegate.serve(context, meteredRequest);
    }

    private static final class BodyMeter {
        private final BodyBudget.Reservation reservation;
        private boolean expectsGrpcPrefix;
        private long declaredByteCount;

        BodyMeter(HttpRequest request, BodyBudget.Reservation reservation) {
            this.reservation = reservation;
            MediaType type = request.contentType();
            expectsGrpcPrefix = type != null && type.subtype().startsWith("grpc");
            declaredByteCount = request.headers().contentLength();
        }

        void addData(HttpData data) {
            if (expectsGrpcPrefix && data.length() >= GRPC_PREFIX_BYTES) {
                declaredByteCount = data.byteBuf().getUnsignedInt(data.byteBuf().readerIndex() + 1);
            }
            expectsGrpcPrefix = false;
            reservation.addBytes(data.length(), declaredByteCount);
        }
    }

    /** Makes the request's context current while gRPC decodes, because a {@link Decompressor} gets only a stream. */
    private record ContextSubscriber(ServiceRequestContext context, Subscriber<? super HttpObject> delegate)
            implements Subscriber<HttpObject> {
        @Override
        public void onSubscribe(Subscription subscription) {
            delegate.onSubscribe(subscription);
        }

        @Override
        public void onNext(HttpObject object) {
            context.run(() -> delegate.onNext(object));
        }

        @Override
        public void onError(Throwable failure) {
            delegate.onError(failure);
        }

        @Override
        public void onComplete() {
            context.run(delegate::onComplete);
        }
    }

    private static final class MeteredGzip implements Decompressor {
        private final Codec gzip = new Codec.Gzip();

        @Override
        public String getMessageEncoding() {
            return gzip.getMessageEncoding();
        }

        @Override
        public InputStream decompress(InputStream compressed) throws IOException {
            BodyBudget.Reservation reservation =
                    Objects.requireNonNull(ServiceRequestContext.current().attr(RESERVATION));
            return new FilterInputStream(gzip.decompress(compressed)) {
                @Override
                public int read(byte[] buffer, int offset, int length) throws IOException {
                    int byteCount = super.read(buffer, offset, length);
                    reservation.addBytes(Math.max(0, byteCount), -1);
                    return byteCount;
                }
            };
        }
    }
}
