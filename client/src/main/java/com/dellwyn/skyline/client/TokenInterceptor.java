package com.dellwyn.skyline.client;

import com.dellwyn.skyline.api.SkylineGrpc;
import io.grpc.CallCredentials;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Adds a provider's token to each call, and asks the provider again after a refusal. While a new token may still help, it
 * reports UNAUTHENTICATED as UNAVAILABLE, so that calls retry and streams resume. Thread-safe.
 */
final class TokenInterceptor implements ClientInterceptor {
    /** A gateway learns a new token or signing key within this time. */
    private static final long RENEWAL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long MIN_PROVIDER_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Callable<String> provider;
    private final LongSupplier clockNanos;
    private @Nullable CompletableFuture<String> token;
    private long requestedAtNanos;
    private boolean isRefused;

    /** Whether a gateway has accepted a token since the last refusal. A first token that is refused is not retried. */
    private boolean wasAccepted;

    /** Whether a gateway has accepted any token. From then on, standing queries wait for a valid one without a limit. */
    private boolean wasEverAccepted;

    private long providedAtNanos;
    private long retryDeadlineNanos;

    TokenInterceptor(Callable<String> provider, LongSupplier clockNanos) {
        this.provider = provider;
        this.clockNanos = clockNanos;
        retryDeadlineNanos = clockNanos.getAsLong();
    }

    static Metadata createHeaders(String token) {
        Metadata headers = new Metadata();
        headers.put(Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + token);
        return headers;
    }

    @Override
    public <Q, R> ClientCall<Q, R> interceptCall(MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
        if (!SkylineGrpc.SERVICE_NAME.equals(method.getServiceName())) {
            return next.newCall(method, options);
        }
        CompletableFuture<String> callToken = getToken();
        return new SimpleForwardingClientCall<>(
                next.newCall(method, options.withCallCredentials(new PendingCredentials(callToken)))) {
            @Override
            public void start(Listener<R> listener, Metadata headers) {
                super.start(
                        new SimpleForwardingClientCallListener<>(listener) {
                            @Override
                            public void onHeaders(Metadata responseHeaders) {
                                recordAcceptance();
                                super.onHeaders(responseHeaders);
                            }

                            @Override
                            public void onClose(Status status, Metadata trailers) {
                                boolean isRetried = recordStatus(
                                        status.getCode(), callToken, method.equals(SkylineGrpc.getWatchPackedMethod()));
                                super.onClose(
                                        isRetried
                                                ? Status.UNAVAILABLE.withDescription(
                                                        "the token is being renewed: " + status.getDescription())
                                                : status,
                                        trailers);
                            }
                        },
                        headers);
            }
        };
    }

    private synchronized CompletableFuture<String> getToken() {
        long nowNanos = clockNanos.getAsLong();
        if (token == null
                || ((isRefused || token.isCompletedExceptionally())
                        && nowNanos - requestedAtNanos >= MIN_PROVIDER_INTERVAL_NANOS)) {
            CompletableFuture<String> request = new CompletableFuture<>();
            Threads.startThread(() -> requestToken(request));
            token = request;
            requestedAtNanos = nowNanos;
            isRefused = false;
        }
        return token;
    }

    private void requestToken(CompletableFuture<String> request) {
        try {
            String value = ClientOptions.requireWellFormedToken(provider.call());
            synchronized (this) {
                providedAtNanos = clockNanos.getAsLong();
            }
            request.complete(value);
        } catch (Exception | Error e) {
            request.completeExceptionally(e);
        }
    }

    private synchronized void recordAcceptance() {
        wasAccepted = true;
        wasEverAccepted = true;
    }

    /** Returns whether {@code code} is a refusal of {@code callToken} that should be retried. */
    private synchronized boolean recordStatus(Status.Code code, CompletableFuture<String> callToken, boolean isWatch) {
        if (code != Status.Code.UNAUTHENTICATED) {
            // The other final errors, such as NOT_FOUND, follow the check of the token, and come without headers.
            if (!RetryPolicy.isRetryable(code.name())) {
                recordAcceptance();
            }
            return false;
        }
        long nowNanos = clockNanos.getAsLong();
        boolean isFirstRefusal = callToken == token && !isRefused;
        isRefused |= isFirstRefusal;
        // A token can also expire unused, as during an outage.
        if (wasAccepted || (isFirstRefusal && nowNanos - providedAtNanos > RENEWAL_TIMEOUT_NANOS)) {
            wasAccepted = false;
            retryDeadlineNanos = nowNanos + RENEWAL_TIMEOUT_NANOS;
        }
        return (isWatch && wasEverAccepted) || nowNanos - retryDeadlineNanos < 0;
    }

    private static final class PendingCredentials extends CallCredentials {
        private final CompletableFuture<String> token;

        PendingCredentials(CompletableFuture<String> token) {
            this.token = token;
        }

        @Override
        public void applyRequestMetadata(RequestInfo request, Executor executor, MetadataApplier applier) {
            var unused = token.whenComplete((value, failure) -> {
                if (failure == null) {
                    applier.apply(createHeaders(value));
                } else {
                    applier.fail(Status.UNAVAILABLE.withDescription("the token provider failed: " + failure));
                }
            });
        }
    }
}
