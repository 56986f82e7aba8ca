package com.dellwyn.skyline.client;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ClientInterceptors.CheckedForwardingClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;

/**
 * Ends a call with UNAVAILABLE if its channel's shutdown has cancelled it before its start. gRPC throws
 * IllegalStateException then, which no caller retries.
 */
final class ShutdownRaceInterceptor implements ClientInterceptor {
    @Override
    public <Q, R> ClientCall<Q, R> interceptCall(MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
        return new CheckedForwardingClientCall<>(next.newCall(method, options)) {
            @Override
            protected void checkedStart(Listener<R> listener, Metadata headers) {
                try {
                    delegate().start(listener, headers);
                } catch (IllegalStateException e) {
                    throw Status.UNAVAILABLE
                            .withDescription(e.getMessage())
                            .withCause(e)
                            .asRuntimeException();
                }
            }
        };
    }
}
