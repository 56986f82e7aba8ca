package com.dellwyn.skyline.server.gateway;

import com.dellwyn.skyline.api.WatchCommand;
import com.dellwyn.skyline.api.json.JsonReader;
import com.dellwyn.skyline.server.gateway.connection.PartialCommandBudget;
import com.dellwyn.skyline.server.gateway.connection.SendQueue;
import com.dellwyn.skyline.server.gateway.connection.WholeLengthFields;
import com.dellwyn.skyline.server.gateway.json.JsonWriter;
import com.dellwyn.skyline.server.gateway.watch.ClientStream;
import com.dellwyn.skyline.server.gateway.watch.PlainEncoder;
import com.dellwyn.skyline.server.gateway.watch.QueryService;
import com.dellwyn.skyline.server.gateway.watch.WatchSession;
import com.dellwyn.skyline.server.model.Statuses;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.linecorp.armeria.common.stream.ClosedStreamException;
import com.linecorp.armeria.common.websocket.WebSocket;
import com.linecorp.armeria.common.websocket.WebSocketCloseStatus;
import com.linecorp.armeria.common.websocket.WebSocketFrame;
import com.linecorp.armeria.common.websocket.WebSocketWriter;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import com.linecorp.armeria.server.websocket.WebSocketService;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.netty.channel.EventLoop;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.reactivestreams.Subscriber;
import org.reactivestreams.Subscription;

/** Connects a WebSocket to a session. Confined to the connection's event loop. */
final class WebSocketWatchStream implements Subscriber<WebSocketFrame>, ClientStream {
    /** Holds the largest cut, of 92 KiB, and the longest lists of carriers with every byte escaped, of 756 KiB. */
    private static final int MAX_COMMAND_BYTES = 896 << 10;

    /** Larger commands end the connection instead of getting an error frame. */
    private static final int MAX_MESSAGE_BYTES = 1 << 20;

    /** A longer close frame is a protocol error, which a client reports as 1006 without a reason. */
    private static final int MAX_REASON_BYTES = 123;

    private static final int MAX_FRAME_HEADER_BYTES = 10;

    private final WebSocketWriter output = WebSocket.streaming();
    private final WatchSession session;
    private final SendQueue sendQueue;
    private boolean isPongInFlight;
    private boolean isWithinMessage;

    /** The answer to the latest ping, while the client does not read. */
    private @Nullable WebSocketFrame deferredPong;

    private WebSocketWatchStream(QueryService queries, EventLoop eventLoop, SendQueue sendQueue, boolean isCompact) {
        this.sendQueue = sendQueue;
        this.session = queries.openSession(eventLoop, PlainEncoder.createForJson(isCompact), this);
        var _ = output.whenComplete().whenCompleteAsync((_, _) -> session.close(), eventLoop);
    }

    static HttpService createService(QueryService queries, PartialCommandBudget partialCommands) {
        HttpService service = WebSocketService.builder((context, input) -> startStream(queries, context, input))
                .subprotocols("skyline")
                // OriginCheck checks the origin, and admits clients that send none.
                .allowedOrigins("*")
                .aggregateContinuation(true)
                .maxFramePayloadLength(MAX_MESSAGE_BYTES)
                .fallbackService((_, _) -> Errors.createResponse(
                                Status.INVALID_ARGUMENT.withDescription(
                                        "/v1/watch requires a WebSocket upgrade; a proxy must pass on the Upgrade and Connection headers"))
                        .toHttpResponse())
                .build();
        HttpService checkedService = service.decorate((delegate, context, request) -> {
            try {
                var _ = requestsCompactFrames(context);
            } catch (StatusRuntimeException e) {
                return Errors.createResponse(e.getStatus()).toHttpResponse();
            }
            return delegate.serve(context, request);
        });
        return partialCommands.meterCommands(checkedService, account -> new WholeLengthFields(account)::alignChunk);
    }

    /** Throws INVALID_ARGUMENT for an unknown value of the parameter {@code encoding}. */
    private static boolean requestsCompactFrames(ServiceRequestContext context) {
        String encoding = context.queryParams().get("encoding", "plain");
        if (!encoding.equals("plain") && !encoding.equals("compact")) {
            throw Statuses.createInvalidArgument(
                    "encoding is \"%s\", but must be plain or compact".formatted(encoding));
        }
        return encoding.equals("compact");
    }

    private static WebSocket startStream(QueryService queries, ServiceRequestContext context, WebSocket input) {
        EventLoop eventLoop = context.eventLoop().withoutContext();
        WebSocketWatchStream stream = new WebSocketWatchStream(
                queries, eventLoop, new SendQueue(context, queries::getMonotonicNs), requestsCompactFrames(context));
        AccessControl.setStreamEnd(context, stream::endForToken);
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
    public int getWindowBytes() {
        return output.demand() > 0 ? Math.max(0, sendQueue.getWindowBytes() - MAX_FRAME_HEADER_BYTES) : 0;
    }

    @Override
    public boolean isWindowUpdateDue() {
        return sendQueue.isWindowUpdateDue();
    }

    @Override
    public int getSharedWindowBytes() {
        return sendQueue.getSharedWindowBytes();
    }

    @Override
    public Object getConnectionKey() {
        return sendQueue.getConnectionKey();
    }

    @Override
    public int getSocketWindowBytes() {
        return sendQueue.getSocketWindowBytes();
    }

    @Override
    public void writeBytes(byte[] message, int startOffset, int endOffset) {
        boolean isFinal = endOffset == message.length;
        byte[] fragment = isFinal && startOffset == 0 ? message : Arrays.copyOfRange(message, startOffset, endOffset);
        writeFrame(fragment, isFinal);
    }

    @Override
    public void writeFragment(byte[] fragment) {
        writeFrame(fragment, false);
    }

    @Override
    public void abort(Status status) {
        WebSocketCloseStatus closeStatus = switch (status.getCode()) {
            case UNAVAILABLE -> WebSocketCloseStatus.ENDPOINT_UNAVAILABLE;
            case RESOURCE_EXHAUSTED -> WebSocketCloseStatus.POLICY_VIOLATION;
            default -> WebSocketCloseStatus.INTERNAL_SERVER_ERROR;
        };
        closeWithReason(closeStatus, Objects.requireNonNullElse(status.getDescription(), ""));
    }

    @Override
    public void reset() {
        sendQueue.resetExclusiveConnection();
        output.abort(ClosedStreamException.get());
    }

    /** The close code also reaches a client that is within a fragmented message, which an error frame cannot interrupt. */
    private void endForToken(Status status) {
        session.close();
        if (!isWithinMessage) {
            writeFrame(JsonWriter.encodeError(Statuses.toError(status)), true);
        }
        // The codes from 4000 are the application's. These end in the HTTP status.
        int closeCode = status.getCode() == Status.Code.UNAUTHENTICATED ? 4401 : 4403;
        closeWithReason(WebSocketCloseStatus.valueOf(closeCode), status.getCode() + ": " + status.getDescription());
    }

    private void closeWithReason(WebSocketCloseStatus closeStatus, String reason) {
        output.close(
                closeStatus,
                Ascii.truncate(CharMatcher.ascii().negate().replaceFrom(reason, '?'), MAX_REASON_BYTES, "..."));
    }

    private void writeFrame(byte[] fragment, boolean isFinal) {
        sendQueue.prepareWrite(fragment.length + MAX_FRAME_HEADER_BYTES);
        var _ = output.tryWrite(
                isWithinMessage
                        ? WebSocketFrame.ofContinuation(fragment, isFinal)
                        : WebSocketFrame.ofText(fragment, isFinal));
        isWithinMessage = !isFinal;
    }

    private void onCommand(byte[] json) {
        try {
            if (json.length > MAX_COMMAND_BYTES) {
                throw Statuses.createInvalidArgument(
                        "the command has %d bytes, but must have at most %d".formatted(json.length, MAX_COMMAND_BYTES));
            }
            JsonNode command = JsonReader.parseTree(json);
            session.onCommand(
                    JsonReader.mergeObject(command, WatchCommand.newBuilder()).build());
        } catch (StatusRuntimeException e) {
            session.sendError(JsonReader.findText(json, "query_id"), e.getStatus());
        }
    }

    private void writeDeferredPong() {
        WebSocketFrame pong = deferredPong;
        if (!isPongInFlight && pong != null && output.tryWrite(pong)) {
            deferredPong = null;
            isPongInFlight = true;
            var _ = output.whenConsumed().thenRun(() -> {
                isPongInFlight = false;
                writeDeferredPong();
            });
        }
    }
}
