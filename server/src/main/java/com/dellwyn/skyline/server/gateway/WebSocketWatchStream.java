package com.dellwyn.skyline.server.gateway;

import com.dellwyn.skyline.api.WatchCommand;
import com.dellwyn.skyline.server.gateway.json.JsonReader;
import com.dellwyn.skyline.server.gateway.json.JsonWriter;
import com.dellwyn.skyline.server.gateway.watch.FrameBatch;
import com.dellwyn.skyline.server.gateway.watch.FrameSink;
import com.dellwyn.skyline.server.gateway.watch.PlainEncoder;
import com.dellwyn.skyline.server.gateway.watch.QueryService;
import com.dellwyn.skyline.server.gateway.watch.WatchSession;
import com.dellwyn.skyline.server.model.Statuses;
import com.fasterxml.jackson.databind.JsonNode;
import com.linecorp.armeria.common.websocket.WebSocket;
import com.linecorp.armeria.common.websocket.WebSocketCloseStatus;
import com.linecorp.armeria.common.websocket.WebSocketFrame;
import com.linecorp.armeria.common.websocket.WebSocketWriter;
import com.linecorp.armeria.server.ServiceRequestContext;
import com.linecorp.armeria.server.websocket.WebSocketService;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.netty.channel.EventLoop;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.reactivestreams.Subscriber;
import org.reactivestreams.Subscription;

/** Connects a WebSocket to a session. Confined to the connection's event loop. */
final class WebSocketWatchStream implements Subscriber<WebSocketFrame>, FrameSink {
    private static final int MAX_COMMAND_BYTES = 64 << 10;

    /** Larger commands end the connection instead of getting an error frame. */
    private static final int MAX_MESSAGE_BYTES = 1 << 20;

    private final WebSocketWriter output = WebSocket.streaming();
    private final WatchSession session;
    private boolean isReady = true;

    /** The answer to the latest ping, while the client does not read. */
    private @Nullable WebSocketFrame deferredPong;

    private WebSocketWatchStream(QueryService queries, EventLoop eventLoop) {
        this.session = queries.openSession(eventLoop, this);
        var _ = output.whenComplete().whenCompleteAsync((_, _) -> session.close(), eventLoop);
    }

    static WebSocketService createService(QueryService queries) {
        return WebSocketService.builder((context, input) -> startStream(queries, context, input))
                .subprotocols("skyline")
                // AccessControl checks the origin, and admits clients that send none.
                .allowedOrigins("*")
                .aggregateContinuation(true)
                .maxFramePayloadLength(MAX_MESSAGE_BYTES)
                .fallbackService((_, _) -> Errors.createResponse(
                                Status.INVALID_ARGUMENT.withDescription("/v1/watch requires a WebSocket upgrade"))
                        .toHttpResponse())
                .build();
    }

    private static WebSocket startStream(QueryService queries, ServiceRequestContext context, WebSocket input) {
        EventLoop eventLoop = context.eventLoop().withoutContext();
        WebSocketWatchStream stream = new WebSocketWatchStream(queries, eventLoop);
        input.subscribe(stream, eventLoop);
        return stream.output;
    }

    @Override
    public void onSubscribe(Subscription subscription) {
        subscription.request(Long.MAX_VALUE);
    }

    @Override
    public void onNext(WebSocketFrame frame) {
        switch (frame.type()) {
            case TEXT, BINARY -> onCommand(frame.array());
            case PING -> {
                deferredPong = WebSocketFrame.ofPong(frame.array());
                writeDeferredPong();
            }
            case CLOSE -> onComplete();
            case PONG, CONTINUATION -> {}
        }
    }

    @Override
    public void onError(Throwable failure) {
        session.close();
        output.close(failure);
    }

    @Override
    public void onComplete() {
        session.close();
        output.close();
    }

    @Override
    public boolean isReady() {
        return isReady;
    }

    @Override
    public void write(FrameBatch batch) {
        PlainEncoder.writeBatch(batch, JsonWriter::encodeMessage, json -> {
            var _ = output.tryWrite(WebSocketFrame.ofText(json));
        });
        awaitConsumption();
    }

    @Override
    public void abort(Status status) {
        WebSocketCloseStatus closeStatus = switch (status.getCode()) {
            case UNAVAILABLE -> WebSocketCloseStatus.ENDPOINT_UNAVAILABLE;
            case RESOURCE_EXHAUSTED -> WebSocketCloseStatus.POLICY_VIOLATION;
            default -> WebSocketCloseStatus.INTERNAL_SERVER_ERROR;
        };
        output.close(closeStatus, Objects.requireNonNullElse(status.getDescription(), ""));
    }

    private void onCommand(byte[] json) {
        String queryId = "";
        try {
            if (json.length > MAX_COMMAND_BYTES) {
                throw Statuses.createInvalidArgument(
                        "the command has %d bytes, but must have at most %d".formatted(json.length, MAX_COMMAND_BYTES));
            }
            JsonNode command = JsonReader.parseTree(json);
            queryId = command.findPath("query_id").asText("");
            session.onCommand(
                    JsonReader.mergeObject(command, WatchCommand.newBuilder()).build());
        } catch (StatusRuntimeException e) {
            session.sendError(queryId, e.getStatus());
        }
    }

    private void writeDeferredPong() {
        WebSocketFrame pong = deferredPong;
        if (isReady && pong != null && output.tryWrite(pong)) {
            deferredPong = null;
            awaitConsumption();
        }
    }

    private void awaitConsumption() {
        isReady = false;
        var _ = output.whenConsumed().thenRun(() -> {
            isReady = true;
            writeDeferredPong();
            session.onReady();
        });
    }
}
