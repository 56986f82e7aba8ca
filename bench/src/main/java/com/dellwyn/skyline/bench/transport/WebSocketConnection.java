package com.dellwyn.skyline.bench.transport;

import com.dellwyn.skyline.api.Answer;
import com.dellwyn.skyline.api.Error;
import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.Move;
import com.dellwyn.skyline.api.PackedAnswer;
import com.dellwyn.skyline.api.PackedChanges;
import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.Unsubscribe;
import com.dellwyn.skyline.api.WatchCommand;
import com.dellwyn.skyline.api.WatchFrame;
import com.dellwyn.skyline.bench.measure.Cuts;
import com.dellwyn.skyline.client.PackedListener;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Standing queries as JSON over one WebSocket. When the socket closes, its queries fail. */
final class WebSocketConnection implements Transport.Connection, WebSocket.Listener {
    private final Map<String, PackedListener> listeners = new ConcurrentHashMap<>();
    private final AtomicLong receivedByteCount = new AtomicLong();
    private final AtomicLong queryCount = new AtomicLong();
    private final StringBuilder partialMessage = new StringBuilder();
    /** A WebSocket accepts one send at a time, so each is chained to the previous one. */
    private CompletableFuture<WebSocket> lastSend;

    WebSocketConnection(Endpoints endpoints, HttpClient http, String baseUrl) {
        lastSend = endpoints.openWebSocket(http, baseUrl, this);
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
    public @Nullable CompletionStage<?> onText(WebSocket socket, CharSequence data, boolean isLast) {
        // Generated truck ids are ASCII, so one character is one byte.
        receivedByteCount.addAndGet(data.length());
        partialMessage.append(data);
        if (isLast) {
            onFrame(FrameParser.parseFrame(partialMessage.toString()));
            partialMessage.setLength(0);
            partialMessage.trimToSize();
        }
        socket.request(1);
        return null;
    }

    @Override
    public @Nullable CompletionStage<?> onClose(WebSocket socket, int statusCode, String reason) {
        failQueries("WebSocket closed with status %d: %s".formatted(statusCode, reason));
        return null;
    }

    @Override
    public void onError(WebSocket socket, Throwable error) {
        failQueries(error.toString());
    }

    private synchronized void sendCommand(WatchCommand.Builder command) {
        String json = Requests.printJson(command.build());
        lastSend = lastSend.thenCompose(socket -> socket.sendText(json, true)).whenCompleteAsync((_, error) -> {
            if (error != null) {
                failQueries(error.toString());
            }
        });
    }

    private void onFrame(WatchFrame frame) {
        if (frame.hasError()) {
            failQuery(frame.getError().getQueryId(), frame.getError());
        }
        long[] cut = Cuts.toArray(frame.getCutList());
        for (Answer answer : frame.getAnswersList()) {
            PackedListener listener = listeners.get(answer.getQueryId());
            if (listener != null) {
                listener.onAnswer(packAnswer(answer), answer.getRevision(), cut, frame.getStale());
            }
        }
    }

    private void failQueries(String message) {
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
        return PackedAnswer.newBuilder()
                .setReset(answer.getReset())
                .setTotalCount(answer.getTotalCount())
                .setChanges(changes.drain())
                .build();
    }
}
