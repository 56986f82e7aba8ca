package com.dellwyn.skyline.server.transport;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A channel whose calls are always ready. It keeps what they send, and responds only when the test does. */
public final class RecordingChannel extends Channel {
    public final List<Object> messages = new ArrayList<>();

    private Consumer<Object> responder;

    /** Passes {@code response} to the latest call. */
    public void sendResponse(Object response) {
        responder.accept(response);
    }

    @Override
    public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
        return new ClientCall<>() {
            @Override
            @SuppressWarnings("unchecked")
            public void start(Listener<R> listener, Metadata headers) {
                responder = response -> listener.onMessage((R) response);
            }

            @Override
            public void sendMessage(Q message) {
                messages.add(message);
            }

            @Override
            public void request(int messageCount) {}

            @Override
            public void cancel(String message, Throwable cause) {}

            @Override
            public void halfClose() {}
        };
    }

    @Override
    public String authority() {
        return "test";
    }
}
