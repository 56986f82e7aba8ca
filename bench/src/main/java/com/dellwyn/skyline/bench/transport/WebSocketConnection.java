package com.dellwyn.skyline.bench.transport;

import com.dellwyn.skyline.api.Answer;
import com.dellwyn.skyline.api.Error;
import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.Move;
import com.dellwyn.skyline.api.PackedAnswer;
import com.dellwyn.skyline.api.PackedChanges;
import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.SyncClock;
import com.dellwyn.skyline.api.Unsubscribe;
import com.dellwyn.skyline.api.WatchCommand;
import com.dellwyn.skyline.api.WatchFrame;
import com.dellwyn.skyline.client.PackedListener;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler.ClientHandshakeStateEvent;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Standing queries as JSON over one WebSocket. Like the client libraries, it asks for the compact encoding and for
 * timestamps. When the socket closes, its queries fail.
 */
final class WebSocketConnection extends SimpleChannelInboundHandler<WebSocketFrame> implements Transport.Connection {
    private final Map<String, PackedListener> listeners = new ConcurrentHashMap<>();
    private final AtomicLong receivedByteCount = new AtomicLong();
    private final AtomicLong queryCount = new AtomicLong();
    private final Channel channel;

    // Confined to the channel's event loop.
    /** The commands that wait for the handshake, or null after it. */
    private @Nullable List<String> queuedCommands = new ArrayList<>();

    private @Nullable String failure;
    private final FrameParser parser = new FrameParser(this::readsChanges);
    private long[] cut = {};

    WebSocketConnection(WebSocketConnector connector, String baseUrl) {
        ChannelFuture connection = connector.connectSocket(baseUrl, this);
        channel = connection.channel();
        connection.addListener(result -> {
            if (!result.isSuccess()) {
                failQueries(result.cause().toString());
            }
        });
    }

    @Override
    public Transport.QueryHandle subscribe(SkylineRequest query, PackedListener listener) {
        String queryId = "q" + queryCount.getAndIncrement();
        listeners.put(queryId, listener);
        sendCommand(WatchCommand.newBuilder().setSubscribe(Requests.toSubscribe(query, queryId)));
        return new Transport.QueryHandle() {
            @Override
            public void move(Pickup pickup) {
                sendCommand(WatchCommand.newBuilder()
                        .setMove(Move.newBuilder().setQueryId(queryId).setPickup(pickup)));
            }

            @Override
            public void unsubscribe() {
                listeners.remove(queryId);
                sendCommand(WatchCommand.newBuilder()
                        .setUnsubscribe(Unsubscribe.newBuilder().setQueryId(queryId)));
            }
        };
    }

    @Override
    public long getReceivedByteCount() {
        return receivedByteCount.get();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        List<String> commands = queuedCommands;
        if (event == ClientHandshakeStateEvent.HANDSHAKE_COMPLETE && commands != null) {
            queuedCommands = null;
            commands.addFirst(Requests.printJson(WatchCommand.newBuilder()
                    .setSyncClock(SyncClock.getDefaultInstance())
                    .build()));
            for (String json : commands) {
                var _ = context.write(new TextWebSocketFrame(json), context.voidPromise());
            }
            context.flush();
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, WebSocketFrame message) {
        if (message instanceof CloseWebSocketFrame close) {
            failQueries("WebSocket closed with status %d: %s".formatted(close.statusCode(), close.reasonText()));
            var _ = context.close();
        } else {
            byte[] json = ByteBufUtil.getBytes(message.content());
            receivedByteCount.addAndGet(json.length);
            onFrame(parser.parseFrame(json));
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        failQueries("WebSocket closed without a status");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        failQueries(error.toString());
        var _ = context.close();
    }

    private void sendCommand(WatchCommand.Builder command) {
        String json = Requests.printJson(command.build());
        channel.eventLoop().execute(() -> {
            if (failure != null) {
                failQueries(failure);
            } else if (queuedCommands != null) {
                queuedCommands.add(json);
            } else {
                var _ = channel.writeAndFlush(new TextWebSocketFrame(json), channel.voidPromise());
            }
        });
    }

    private boolean readsChanges(String queryId) {
        return !(listeners.get(queryId) instanceof Transport.SelectiveListener listener) || listener.readsChanges();
    }

    private void onFrame(WatchFrame frame) {
        if (frame.hasError()) {
            failQuery(frame.getError().getQueryId(), frame.getError());
        }
        if (frame.getCutDeltaCount() > 0) {
            cut = Arrays.copyOf(cut, frame.getCutDeltaCount());
            for (int partition = 0; partition < cut.length; partition++) {
                cut[partition] += frame.getCutDelta(partition);
            }
        }
        for (Answer answer : frame.getAnswersList()) {
            PackedListener listener = listeners.get(answer.getQueryId());
            if (listener != null) {
                listener.onAnswer(packAnswer(answer), answer.getRevision(), cut, frame.getStale());
            }
        }
    }

    private void failQueries(String message) {
        failure = message;
        Error error =
                Error.newBuilder().setCode("UNAVAILABLE").setMessage(message).build();
        listeners.keySet().forEach(queryId -> failQuery(queryId, error));
    }

    private void failQuery(String queryId, Error error) {
        PackedListener listener = listeners.remove(queryId);
        if (listener != null) {
            listener.onError(error);
        }
    }

    private static PackedAnswer packAnswer(Answer answer) {
        PackedAnswer.Builder packed =
                PackedAnswer.newBuilder().setReset(answer.getReset()).setTotalCount(answer.getTotalCount());
        if (answer.getUpsertsCount() + answer.getRemovalsCount() == 0) {
            return packed.build();
        }
        PackedChanges changes = new PackedChanges();
        for (Member member : answer.getUpsertsList()) {
            byte[] id = member.getTruckIdBytes().toByteArray();
            if (member.hasTruck()) {
                changes.addDetailedUpsert(id, 0, id.length, member.toByteArray());
            } else {
                changes.addUpsert(id, 0, id.length, member.getProbability());
            }
        }
        // Removals come last, so a frame that both upserts and removes one truck shows as a wrong answer.
        for (String truckId : answer.getRemovalsList()) {
            byte[] id = truckId.getBytes(StandardCharsets.UTF_8);
            changes.addRemoval(id, 0, id.length);
        }
        return packed.setChanges(changes.drain()).build();
    }
}
