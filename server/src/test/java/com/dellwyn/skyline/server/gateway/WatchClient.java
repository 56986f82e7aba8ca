package com.dellwyn.skyline.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Answer;
import com.dellwyn.skyline.api.Error;
import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.Move;
import com.dellwyn.skyline.api.PackedAnswer;
import com.dellwyn.skyline.api.PackedChanges;
import com.dellwyn.skyline.api.PackedFrame;
import com.dellwyn.skyline.api.PackedFrames;
import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.api.WatchCommand;
import com.dellwyn.skyline.api.WatchFrame;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.util.JsonFormat;
import io.grpc.Channel;
import io.grpc.Status;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.ClientResponseObserver;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.http.WebSocket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** A watch stream over any transport. It checks every listed answer for exactness and monotonic cuts and revisions. */
final class WatchClient {
    private static final ObjectMapper JSON_MAPPER = new ObjectMapper();

    enum Transport {
        WEB_SOCKET,
        GRPC,
        GRPC_PACKED
    }

    /** What the client holds for one query. */
    static final class HeldAnswer {
        final Map<String, Double> members = new HashMap<>();
        final List<Integer> latitudesByRevision = new CopyOnWriteArrayList<>();
        volatile String resumeToken = "";
        volatile long sequence;
        volatile long lastFreshSequence;
        volatile int revision;

        /** The errors that the stream had received before the first entry of {@link #revision}. */
        volatile int errorCountAtRevision;

        volatile int listingCount;
        volatile int resetCount;
        volatile int staleCount;
        volatile boolean isStale;
    }

    final List<Error> errors = new CopyOnWriteArrayList<>();
    final List<String> texts = new CopyOnWriteArrayList<>();
    volatile boolean isEnded;
    volatile long endNanos;
    volatile boolean hasStoppedReading;

    /** The name of the gRPC status, or the WebSocket close code. */
    volatile String endCode = "";

    private final FakeFleet fleet;
    private final Map<String, HeldAnswer> answers = new ConcurrentHashMap<>();
    private final List<Throwable> violations = new CopyOnWriteArrayList<>();
    private final long[] packedCut = new long[2];
    private WebSocket webSocket;
    private ClientCallStreamObserver<WatchCommand> commands;
    private volatile boolean isPaused;
    private boolean isDisconnected;

    WatchClient(GatewayFixture fixture, Transport transport) {
        fleet = fixture.fleet;
        switch (transport) {
            case WEB_SOCKET ->
                webSocket = fixture.httpClient
                        .newWebSocketBuilder()
                        .header("Authorization", "Bearer " + fixture.token)
                        .buildAsync(fixture.createUri("ws", fixture.watchPath), new TextListener())
                        .join();
            case GRPC -> fixture.createAsyncStub().watch(createObserver(this::onFrame));
            case GRPC_PACKED -> fixture.createAsyncStub().watchPacked(createObserver(this::onPackedFrames));
        }
    }

    WatchClient(FakeFleet fleet, Channel channel) {
        this.fleet = fleet;
        SkylineGrpc.newStub(channel).watch(createObserver(this::onFrame));
    }

    static Pickup createPickup(int latitude) {
        return Pickup.newBuilder().setLat(latitude).setLon(-96).build();
    }

    static Subscribe.Builder createSubscribe(String queryId, int latitude) {
        return Subscribe.newBuilder()
                .setQueryId(queryId)
                .setPickup(createPickup(latitude))
                .setThreshold(0.3);
    }

    HeldAnswer subscribe(String queryId, int latitude, Long... minCut) {
        HeldAnswer held = new HeldAnswer();
        held.latitudesByRevision.add(latitude);
        held.sequence = minCut.length == 0 ? 0 : minCut[0];
        answers.put(queryId, held);
        sendCommand(WatchCommand.newBuilder()
                .setSubscribe(createSubscribe(queryId, latitude).addAllMinCut(List.of(minCut))));
        return held;
    }

    /** Continues a query of a disconnected client on this stream, with its latest pickup. */
    void resumeQuery(String queryId, HeldAnswer held) {
        int latitude = held.latitudesByRevision.getLast();
        held.latitudesByRevision.clear();
        held.latitudesByRevision.add(latitude);
        held.revision = 0;
        answers.put(queryId, held);
        Subscribe.Builder subscribe = createSubscribe(queryId, latitude);
        if (!held.resumeToken.isEmpty()) {
            subscribe
                    .getResumeBuilder()
                    .setToken(held.resumeToken)
                    .addCut(held.sequence)
                    .addCut(FakeFleet.IDLE_SEQUENCE);
        }
        sendCommand(WatchCommand.newBuilder().setSubscribe(subscribe));
    }

    /** Disconnects, and returns a client on a new stream that continues every query. */
    WatchClient reconnect(GatewayFixture fixture, Transport transport) {
        disconnect();
        assertThat(violations).isEmpty();
        WatchClient next = new WatchClient(fixture, transport);
        answers.forEach(next::resumeQuery);
        return next;
    }

    void moveQuery(String queryId, int latitude) {
        answers.get(queryId).latitudesByRevision.add(latitude);
        sendCommand(WatchCommand.newBuilder()
                .setMove(Move.newBuilder().setQueryId(queryId).setPickup(createPickup(latitude))));
    }

    void sendCommand(WatchCommand.Builder command) {
        if (webSocket == null) {
            commands.onNext(command.build());
            return;
        }
        try {
            sendText(JsonFormat.printer().preservingProtoFieldNames().print(command));
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError(e);
        }
    }

    void sendText(String text) {
        webSocket.sendText(text, true).join();
    }

    /** Stops early if the connection is closed. */
    void sendEmptyFragments(int fragmentCount) {
        for (int index = 0; index < fragmentCount && !webSocket.isOutputClosed(); index++) {
            webSocket.sendText("", false).exceptionally(_ -> webSocket).join();
        }
    }

    void setPaused(boolean isPausedNow) {
        isPaused = isPausedNow;
        requestMessage();
    }

    void halfClose() {
        commands.onCompleted();
    }

    void disconnect() {
        synchronized (this) {
            isDisconnected = true;
        }
        if (webSocket == null) {
            commands.cancel("the test disconnects", null);
        } else {
            webSocket.abort();
        }
    }

    /** Waits until every query holds its latest revision at the fleet's sequence. */
    void waitUntilCurrent() {
        GatewayFixture.waitUntilAsserted(() -> assertThat(!violations.isEmpty()
                        || answers.values().stream()
                                .allMatch(held -> held.sequence == fleet.getSequence()
                                        && held.revision == held.latitudesByRevision.size()))
                .isTrue());
        assertThat(violations).isEmpty();
    }

    private void requestMessage() {
        if (!isPaused && webSocket != null) {
            webSocket.request(1);
        } else if (!isPaused && commands != null) {
            commands.request(1);
        }
    }

    private void onFrame(WatchFrame frame) {
        if (frame.hasError()) {
            errors.add(frame.getError());
        }
        for (int partition = 0; partition < frame.getCutDeltaCount(); partition++) {
            packedCut[partition] += frame.getCutDelta(partition);
        }
        for (Answer answer : frame.getAnswersList()) {
            List<String> removals = answer.getRemovalsList();
            assertThat(answer.getUpsertsList()).noneMatch(member -> removals.contains(member.getTruckId()));
            applyAnswer(
                    answer.getQueryId(),
                    answer.getRevision(),
                    answer.getReset(),
                    answer.getResumeToken(),
                    frame.getCutCount() > 0 ? frame.getCut(0) : packedCut[0],
                    frame.getStale(),
                    members -> {
                        removals.forEach(members::remove);
                        answer.getUpsertsList()
                                .forEach(member -> members.put(member.getTruckId(), member.getProbability()));
                    });
        }
    }

    private void onPackedFrames(PackedFrames message) {
        errors.addAll(message.getErrorsList());
        for (PackedFrame frame : message.getFramesList()) {
            for (int partition = 0; partition < frame.getCutDeltaCount(); partition++) {
                packedCut[partition] += frame.getCutDelta(partition);
            }
            assertThat(packedCut[1]).isEqualTo(FakeFleet.IDLE_SEQUENCE);
            for (PackedAnswer answer : frame.getAnswersList()) {
                applyAnswer(
                        answer.getQueryId(),
                        answer.getRevision(),
                        answer.getReset(),
                        answer.getResumeToken(),
                        packedCut[0],
                        frame.getStale(),
                        members -> PackedChanges.decode(answer.getChanges(), new MapVisitor(members)));
            }
        }
    }

    private void applyAnswer(
            String queryId,
            int revision,
            boolean isReset,
            String resumeToken,
            long sequence,
            boolean isStale,
            Consumer<Map<String, Double>> changes) {
        HeldAnswer held = answers.get(queryId);
        assertThat(sequence).isGreaterThanOrEqualTo(held.sequence);
        assertThat(revision).isGreaterThanOrEqualTo(held.revision);
        if (isReset) {
            held.members.clear();
        }
        changes.accept(held.members);
        int latE7 = held.latitudesByRevision.get(revision - 1) * 10_000_000;
        assertThat(held.members.equals(fleet.computeAnswer(sequence, latE7)))
                .as("query %s is exact at sequence %d", queryId, sequence)
                .isTrue();
        synchronized (held) {
            held.resetCount += isReset ? 1 : 0;
            held.staleCount += isStale ? 1 : 0;
            held.listingCount++;
        }
        held.lastFreshSequence = isStale ? held.lastFreshSequence : sequence;
        // Within a revision, only a change of the evaluator brings a token.
        assertThat(resumeToken)
                .isNotEqualTo(revision == held.revision && !held.resumeToken.isEmpty() ? held.resumeToken : "");
        held.resumeToken = resumeToken.isEmpty() ? held.resumeToken : resumeToken;
        held.errorCountAtRevision = revision == held.revision ? held.errorCountAtRevision : errors.size();
        held.isStale = isStale;
        held.sequence = sequence;
        held.revision = revision;
    }

    private synchronized <T> void checkMessage(T message, Consumer<T> handler) {
        if (isDisconnected) {
            return;
        }
        try {
            handler.accept(message);
        } catch (AssertionError | RuntimeException e) {
            violations.add(e);
        }
    }

    private <T> StreamObserver<T> createObserver(Consumer<T> handler) {
        return new ClientResponseObserver<WatchCommand, T>() {
            @Override
            public void beforeStart(ClientCallStreamObserver<WatchCommand> requests) {
                requests.disableAutoRequestWithInitial(1);
                commands = requests;
            }

            @Override
            public void onNext(T message) {
                checkMessage(message, handler);
                hasStoppedReading = isPaused;
                if (!hasStoppedReading) {
                    commands.request(1);
                }
            }

            @Override
            public void onError(Throwable failure) {
                endCode = Status.fromThrowable(failure).getCode().name();
                endNanos = System.nanoTime();
                isEnded = true;
            }

            @Override
            public void onCompleted() {
                isEnded = true;
            }
        };
    }

    private final class TextListener implements WebSocket.Listener {
        private final List<String> parts = new ArrayList<>();

        @Override
        public CompletionStage<?> onText(WebSocket socket, CharSequence part, boolean isLast) {
            parts.add(part.toString());
            if (isLast) {
                String text = String.join("", parts);
                parts.clear();
                if (texts.size() < 10) {
                    texts.add(text);
                }
                checkMessage(text, this::onJson);
            }
            hasStoppedReading = isPaused;
            if (!hasStoppedReading) {
                socket.request(1);
            }
            return null;
        }

        @Override
        public CompletionStage<?> onClose(WebSocket socket, int statusCode, String reason) {
            endCode = String.valueOf(statusCode);
            isEnded = true;
            return null;
        }

        /** The answer has no details. A resume token is whole only if its prefix is new. */
        private static void addCompactAnswer(JsonNode fields, WatchFrame.Builder frame) {
            Answer.Builder answer = frame.addAnswersBuilder()
                    .setQueryId(fields.get(0).asText())
                    .setRevision(fields.get(1).asInt())
                    .setReset(fields.path(3).asBoolean());
            if (fields.has(6)) {
                answer.setResumeToken(fields.path(8).asText() + fields.get(6).asText());
            }
            fields.path(4)
                    .forEach(member -> answer.addUpsertsBuilder()
                            .setTruckId(member.get(0).asText())
                            .setProbability(member.get(1).asDouble()));
            fields.path(5).forEach(truckId -> answer.addRemovals(truckId.asText()));
        }

        private void onJson(String text) {
            WatchFrame.Builder frame = WatchFrame.newBuilder();
            try {
                JsonNode tree = JSON_MAPPER.readTree(text);
                if (tree.path("answers").path(0).isArray()) {
                    ((ObjectNode) tree).remove("answers").forEach(fields -> addCompactAnswer(fields, frame));
                }
                JsonFormat.parser().merge(tree.toString(), frame);
            } catch (IOException e) {
                throw new AssertionError(e);
            }
            onFrame(frame.build());
        }
    }

    private record MapVisitor(Map<String, Double> members) implements PackedChanges.Visitor {
        @Override
        public void onRemoval(byte[] bytes, int idOffset, int idLength) {
            members.remove(new String(bytes, idOffset, idLength, StandardCharsets.UTF_8));
        }

        @Override
        public void onUpsert(byte[] bytes, int idOffset, int idLength, double probability) {
            members.put(new String(bytes, idOffset, idLength, StandardCharsets.UTF_8), probability);
        }

        @Override
        public void onDetailedUpsert(Member member) {
            members.put(member.getTruckId(), member.getProbability());
        }
    }
}
