package com.dellwyn.skyline.server.transport;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import org.jspecify.annotations.Nullable;

/** A call that fails on another thread, as a network failure would, so a retrying caller does not recurse. */
final class FailedCall<Q, R> extends ClientCall<Q, R> {
    private final Status status;
    private final Executor executor;

    FailedCall(Status status, CallOptions options) {
        this.status = status;
        // A blocking stub wakes only through its own executor.
        this.executor = Objects.requireNonNullElse(options.getExecutor(), ForkJoinPool.commonPool());
    }

    @Override
    public void start(Listener<R> listener, Metadata headers) {
        executor.execute(() -> listener.onClose(status, new Metadata()));
    }

    @Override
    public boolean isReady() {
        return false;
    }

    @Override
    public void request(int messageCount) {}

    @Override
    public void cancel(@Nullable String message, @Nullable Throwable cause) {}

    @Override
    public void halfClose() {}

    @Override
    public void sendMessage(Q message) {}
}
