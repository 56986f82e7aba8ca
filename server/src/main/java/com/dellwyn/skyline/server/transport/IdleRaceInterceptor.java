package com.dellwyn.skyline.server.transport;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;

/**
 * Fails a call with UNAVAILABLE if its channel enters the idle state as the call starts. gRPC throws IllegalStateException then,
 * which no caller retries.
 */
final class IdleRaceInterceptor implements ClientInterceptor {
    @Override
    public <Q, R> ClientCall<Q, R> interceptCall(MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
        return new ForwardingClientCall<>() {
            private volatile ClientCall<Q, R> call = next.newCall(method, options);

            @Override
            protected ClientCall<Q, R> delegate() {
                return call;
            }

            @Override
            public void start(Listener<R> listener, Metadata headers) {
                try {
                    call.start(listener, headers);
                } catch (IllegalStateException e) {
                    call = new FailedCall<>(
                            Status.UNAVAILABLE.withDescription(e.getMessage()).withCause(e), options);
                    call.start(listener, headers);
                }
            }
        };
    }
}
