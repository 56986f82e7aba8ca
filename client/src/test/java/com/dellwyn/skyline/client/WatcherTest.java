package com.dellwyn.skyline.client;

import static com.dellwyn.skyline.client.SkylineClient.createPickup;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.api.Error;
import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.Move;
import com.dellwyn.skyline.api.PackedAnswer;
import com.dellwyn.skyline.api.PackedChanges;
import com.dellwyn.skyline.api.PackedFrame;
import com.dellwyn.skyline.api.PackedFrames;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.SkylineResponse;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.client.FakeGateway.WatchCall;
import com.google.protobuf.ByteString;
import com.google.protobuf.Int32Value;
import io.grpc.Status;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
final class WatcherTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final SkylineRequest QUERY = SkylineRequest.newBuilder()
            .setPickup(createPickup(41, -88))
            .setThreshold(0.3)
            .setMinRating(4)
            .setEquipment("reefer")
            .setIncludeDetails(true)
            .addAllMinCut(List.of(1L, 2L))
            .build();

    private final BlockingQueue<WatchCall> calls = new LinkedBlockingQueue<>();
    private final FakeGateway firstGateway = new FakeGateway(calls);
    private final FakeGateway secondGateway = new FakeGateway(calls);
    private final BlockingQueue<AnswerChange> changes = new LinkedBlockingQueue<>();
    private SkylineClient client = createClient(TIMEOUT);

    @AfterEach
    void closeAll() {
        client.close();
        firstGateway.close();
        secondGateway.close();
    }

    @Test
    void resumesWithTheLastCutAndTheLatestPickup() throws Exception {
        StandingQuery query = client.openWatcher().subscribe(QUERY, (_, change) -> changes.add(change));
        WatchCall call = firstGateway.takeWatchCall();
        Subscribe subscribe = call.takeCommand().getSubscribe();
        assertThat(subscribe.getMinCutList()).containsExactly(1L, 2L);
        sendAnswer(call, subscribe, 1, true, List.of(5L, 9L), "+A", "+B");
        assertThat(query.move(createPickup(42, -88))).isEqualTo(2);
        assertThat(query.move(createPickup(43, -88), 0.5)).isEqualTo(3);
        sendAnswer(call, subscribe, 2, false, List.of(1L, 0L), "+C", "-A", "-unknown");
        assertThat(query.awaitAnswer(answer -> answer.revision() == 2, TIMEOUT).members())
                .containsOnlyKeys("B", "C");

        call.gateway().close();
        WatchCall nextCall = firstGateway.takeWatchCall();
        Subscribe resumed = nextCall.takeCommand().getSubscribe();
        assertThat(query.getAnswer().orElseThrow().stale()).isTrue();
        assertThat(resumed)
                .isEqualTo(Subscribe.newBuilder()
                        .setQueryId(resumed.getQueryId())
                        .setPickup(createPickup(43, -88))
                        .setThreshold(0.5)
                        .setMinRating(4)
                        .setEquipment("reefer")
                        .setIncludeDetails(true)
                        .addAllMinCut(List.of(6L, 9L))
                        .build());
        sendAnswer(nextCall, resumed, 1, true, List.of(8L, 9L), "+C", "+D");

        assertThat(changes.take().upserts()).hasSize(2);
        assertThat(changes.take().removals()).containsExactly("A");
        Member added = Member.newBuilder().setTruckId("D").setProbability(1).build();
        assertThat(changes.take())
                .isEqualTo(new AnswerChange(3, List.of(8L, 9L), false, List.of(added), List.of("B"), 2));
        assertThat(query.move(createPickup(44, -88))).isEqualTo(4);
        assertThat(nextCall.takeCommand().getMove().getThreshold()).isEqualTo(0.5);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sendsItsLastTokenOnlyForAListenerThatKeepsItsAnswer(boolean keepsAnswer) throws Exception {
        if (keepsAnswer) {
            client.openWatcher().subscribe(QUERY);
        } else {
            client.openPackedStream().subscribe(QUERY, new PackedListener() {
                @Override
                public void onAnswer(PackedAnswer answer, int revision, long[] cut, boolean stale) {}

                @Override
                public void onError(Error error) {}
            });
        }
        WatchCall call = firstGateway.takeWatchCall();
        Subscribe subscribe = call.takeCommand().getSubscribe();
        PackedAnswer.Builder first = PackedAnswer.newBuilder()
                .setQueryId(subscribe.getQueryId())
                .setRevision(1)
                .setReset(true)
                .setResumeToken("token");
        call.frames()
                .onNext(PackedFrames.newBuilder()
                        .addFrames(PackedFrame.newBuilder()
                                .addAllCutDelta(List.of(5L, 9L))
                                .addAnswers(first))
                        .build());
        sendAnswer(call, subscribe, 1, false, List.of(1L, 0L), "+A");
        call.frames().onCompleted();

        Subscribe resumed = firstGateway.takeWatchCall().takeCommand().getSubscribe();

        assertThat(resumed.getResume().getToken()).isEqualTo(keepsAnswer ? "token" : "");
        assertThat(keepsAnswer ? resumed.getResume().getCutList() : resumed.getMinCutList())
                .containsExactly(6L, 9L);
    }

    @Test
    void eachQueryResumesFromItsOwnCut() throws Exception {
        Watcher watcher = client.openWatcher();
        watcher.subscribe(QUERY);
        WatchCall call = firstGateway.takeWatchCall();
        Subscribe first = call.takeCommand().getSubscribe();
        StandingQuery second = watcher.subscribe(QUERY);
        sendAnswer(call, first, 1, true, List.of(10L, 20L));
        sendAnswer(call, call.takeCommand().getSubscribe(), 1, true, List.of(-3L, 1L));
        second.awaitAnswer(_ -> true, TIMEOUT);

        call.frames().onCompleted();
        WatchCall nextCall = firstGateway.takeWatchCall();
        assertThat(List.of(nextCall.takeCommand(), nextCall.takeCommand()))
                .extracting(command -> command.getSubscribe().getMinCutList())
                .containsExactlyInAnyOrder(List.of(10L, 20L), List.of(7L, 21L));
    }

    @Test
    void reconnectsWhenTheStreamIsSilent() throws Exception {
        client.close();
        client = createClient(Duration.ofMillis(500));
        client.openWatcher().subscribe(QUERY);
        firstGateway.takeWatchCall();
        assertThat(firstGateway.takeWatchCall().takeCommand().getSubscribe().getPickup())
                .isEqualTo(QUERY.getPickup());
    }

    @Test
    void leavesAStaleGatewayOnlyOnceAnotherIsFresh() throws Exception {
        client.close();
        client = createClient(Duration.ofMillis(800));
        var probeCount = new AtomicInteger();
        firstGateway.queryHandler = _ -> SkylineResponse.newBuilder()
                .setStale(probeCount.incrementAndGet() < 2)
                .build();
        secondGateway.queryHandler = firstGateway.queryHandler;
        client.openWatcher().subscribe(QUERY);
        WatchCall call = firstGateway.takeWatchCall();

        WatchCall nextCall = null;
        while (nextCall == null) {
            call.frames()
                    .onNext(PackedFrames.newBuilder()
                            .addFrames(PackedFrame.newBuilder().setStale(true))
                            .build());
            nextCall = calls.poll(20, TimeUnit.MILLISECONDS);
        }
        assertThat(probeCount).hasValue(2);
        assertThat(nextCall.gateway()).isNotSameAs(call.gateway());
    }

    @Test
    void returnsToItsFirstGatewayOnceThatIsReady() throws Exception {
        client.close();
        var options = new ClientOptions(List.of(firstGateway.getUrl(), secondGateway.getUrl()))
                .setSilenceTimeout(Duration.ofHours(1));
        options.minReturnDelay = Duration.ofMillis(10);
        client = new SkylineClient(options);
        StandingQuery query = client.openWatcher().subscribe(QUERY);
        WatchCall call = firstGateway.takeWatchCall();
        FakeGateway home = call.gateway();
        var refusedChecks = new Semaphore(0);
        home.healthHandler = () -> {
            refusedChecks.release();
            return HealthCheck.NOT_SERVING;
        };
        call.frames().onCompleted();
        WatchCall awayCall = firstGateway.takeWatchCall();
        assertThat(awayCall.gateway()).isNotSameAs(home);
        sendAnswer(awayCall, awayCall.takeCommand().getSubscribe(), 1, true, List.of(5L, 9L), "+A");
        query.awaitAnswer(_ -> true, TIMEOUT);
        refusedChecks.drainPermits();
        refusedChecks.acquire(10);
        assertThat(calls).isEmpty();

        home.healthHandler = () -> HealthCheck.SERVING;

        WatchCall homeCall = firstGateway.takeWatchCall();
        assertThat(homeCall.gateway()).isSameAs(home);
        assertThat(homeCall.takeCommand().getSubscribe().getMinCutList()).containsExactly(5L, 9L);
    }

    @Test
    void leavesACutOffGatewayBeforeTheSilenceTimeout() throws Exception {
        client.close();
        client = createClient(Duration.ofHours(1));
        client.openWatcher().subscribe(QUERY);
        WatchCall call = firstGateway.takeWatchCall();
        call.gateway().partitionsHealth = HealthCheck.NOT_SERVING;

        WatchCall nextCall = null;
        while (nextCall == null) {
            call.frames()
                    .onNext(PackedFrames.newBuilder()
                            .addFrames(PackedFrame.newBuilder().setStale(true))
                            .build());
            nextCall = calls.poll(20, TimeUnit.MILLISECONDS);
        }
        assertThat(nextCall.gateway()).isNotSameAs(call.gateway());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leavesACutOffGatewayThatSendsOnlyKeepalives(boolean hadEarlierQuery) throws Exception {
        client.close();
        client = createClient(Duration.ofHours(1));
        Watcher watcher = client.openWatcher();
        StandingQuery query = watcher.subscribe(QUERY);
        WatchCall call = firstGateway.takeWatchCall();
        if (hadEarlierQuery) {
            sendAnswer(call, call.takeCommand().getSubscribe(), 1, true, List.of(1L, 2L));
            query.awaitAnswer(_ -> true, TIMEOUT);
            query.unsubscribe();
            watcher.subscribe(QUERY);
        }
        call.gateway().partitionsHealth = HealthCheck.NOT_SERVING;

        assertThat(sendKeepalivesUntilReconnect(call).gateway()).isNotSameAs(call.gateway());
    }

    @Test
    void waitsForAFirstAnswerOnlyWhileItsGatewayIsReady() throws Exception {
        client.close();
        client = createClient(Duration.ofSeconds(2));
        var healthCheckCount = new AtomicInteger();
        for (FakeGateway gateway : List.of(firstGateway, secondGateway)) {
            gateway.queryHandler = _ -> SkylineResponse.getDefaultInstance();
        }
        client.openWatcher().subscribe(QUERY);
        WatchCall call = firstGateway.takeWatchCall();
        call.gateway().healthHandler =
                () -> healthCheckCount.getAndIncrement() == 0 ? HealthCheck.SERVING : HealthCheck.NOT_SERVING;

        assertThat(sendKeepalivesUntilReconnect(call).gateway()).isNotSameAs(call.gateway());
        assertThat(healthCheckCount).hasValueGreaterThan(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"INVALID_ARGUMENT", "UNAVAILABLE"})
    void answerAfterARefusedMoveDoesNotGetThatMovesRevision(String code) throws Exception {
        Watcher watcher = client.openWatcher();
        StandingQuery moved = watcher.subscribe(QUERY, (_, change) -> changes.add(change));
        WatchCall call = firstGateway.takeWatchCall();
        String movedId = call.takeCommand().getSubscribe().getQueryId();
        StandingQuery other = watcher.subscribe(QUERY);
        String otherId = call.takeCommand().getSubscribe().getQueryId();
        int refusedRevision =
                moved.move(QUERY.toBuilder().setEquipment("refused").build());
        moved.move(QUERY);

        call.frames()
                .onNext(PackedFrames.newBuilder()
                        .addErrors(Error.newBuilder().setQueryId(movedId).setCode(code))
                        .addFrames(PackedFrame.newBuilder()
                                .addAnswers(PackedAnswer.newBuilder()
                                        .setQueryId(movedId)
                                        .setRevision(refusedRevision))
                                .addAnswers(PackedAnswer.newBuilder()
                                        .setQueryId(otherId)
                                        .setRevision(1)))
                        .build());

        other.awaitAnswer(_ -> true, TIMEOUT);
        assertThat(changes).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oversizedCommandIsNotSentAndEndsOnlyItsQuery(boolean isMove) throws Exception {
        SkylineRequest oversized =
                QUERY.toBuilder().setEquipment("x".repeat(200_000)).build();
        Watcher watcher = client.openWatcher();
        watcher.subscribe(QUERY);
        WatchCall call = firstGateway.takeWatchCall();
        String validId = call.takeCommand().getSubscribe().getQueryId();

        StandingQuery query = watcher.subscribe(isMove ? QUERY : oversized);
        if (isMove) {
            call.takeCommand();
            query.move(oversized);
        }

        assertThat(call.takeCommand().getUnsubscribe().getQueryId()).isNotIn("", validId);
        assertThatThrownBy(() -> query.awaitAnswer(_ -> true, TIMEOUT))
                .hasMessageStartingWith("INVALID_ARGUMENT: the query has 2000");
    }

    @Test
    void keepsAStaleGatewayWhoseCutsAdvanceUntilItLosesAPartition() throws Exception {
        client.close();
        client = createClient(Duration.ofMillis(800));
        var healthCheckCount = new AtomicInteger();
        firstGateway.queryHandler = _ -> SkylineResponse.getDefaultInstance();
        secondGateway.queryHandler = firstGateway.queryHandler;
        client.openWatcher().subscribe(QUERY);
        WatchCall call = firstGateway.takeWatchCall();
        call.gateway().healthHandler =
                () -> healthCheckCount.incrementAndGet() < 2 ? HealthCheck.SERVING : Int32Value.of(2);

        WatchCall nextCall = null;
        while (nextCall == null) {
            call.frames()
                    .onNext(PackedFrames.newBuilder()
                            .addFrames(PackedFrame.newBuilder().addCutDelta(1).setStale(true))
                            .build());
            nextCall = calls.poll(20, TimeUnit.MILLISECONDS);
        }
        assertThat(healthCheckCount).hasValueGreaterThanOrEqualTo(2);
    }

    /** The listener of a packed stream blocks the event loop, so its frames wait in the socket. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deliversFramesAsStaleThatWaitedForASlowListener(boolean blocksEventLoop) throws Exception {
        Duration frameWaitTimeout = Duration.ofMillis(300);
        client.close();
        client = new SkylineClient(new ClientOptions(List.of(firstGateway.getUrl()))
                .setSilenceTimeout(TIMEOUT)
                .setFrameWaitTimeout(frameWaitTimeout));
        BlockingQueue<Boolean> staleFlags = new LinkedBlockingQueue<>();
        var release = new CompletableFuture<Void>();
        Consumer<Boolean> listener = stale -> {
            staleFlags.add(stale);
            release.join();
        };
        if (blocksEventLoop) {
            client.openPackedStream().subscribe(QUERY, new PackedListener() {
                @Override
                public void onAnswer(PackedAnswer answer, int revision, long[] cut, boolean stale) {
                    listener.accept(stale);
                }

                @Override
                public void onError(Error error) {}
            });
        } else {
            client.openWatcher().subscribe(QUERY, (_, change) -> listener.accept(change.stale()));
        }
        WatchCall call = firstGateway.takeWatchCall();
        Subscribe subscribe = call.takeCommand().getSubscribe();
        sendAnswer(call, subscribe, 1, true, List.of(1L, 2L));
        staleFlags.take();

        int waitingCount = 40;
        for (int index = 0; index < waitingCount; index++) {
            sendAnswer(call, subscribe, 1, false, List.of(1L, 0L));
        }
        Thread.sleep(frameWaitTimeout.multipliedBy(2));
        release.complete(null);
        for (int index = 0; index < waitingCount; index++) {
            assertThat(staleFlags.take())
                    .as("the flag of waiting frame %d", index)
                    .isTrue();
        }
        do {
            sendAnswer(call, subscribe, 1, false, List.of(1L, 0L));
        } while (staleFlags.take());
    }

    @Test
    void refusalEndsOnlyItsQuery() throws Exception {
        Watcher watcher = client.openWatcher();
        StandingQuery refused = watcher.subscribe(QUERY);
        WatchCall call = firstGateway.takeWatchCall();
        String refusedId = call.takeCommand().getSubscribe().getQueryId();
        StandingQuery accepted = watcher.subscribe(QUERY);
        Subscribe subscribe = call.takeCommand().getSubscribe();
        Error.Builder error =
                Error.newBuilder().setQueryId(refusedId).setCode("OUT_OF_RANGE").setMessage("min_cut");
        call.frames().onNext(PackedFrames.newBuilder().addErrors(error).build());
        sendAnswer(call, subscribe, 1, true, List.of(1L, 2L), "+A");

        assertThat(accepted.awaitAnswer(_ -> true, TIMEOUT).members()).containsOnlyKeys("A");
        assertThatThrownBy(refused::getAnswer).hasMessage("OUT_OF_RANGE: min_cut");
    }

    @Test
    void resourceExhaustionRepeatsAResumeAndAMove() throws Exception {
        StandingQuery query = client.openWatcher().subscribe(QUERY);
        WatchCall call = firstGateway.takeWatchCall();
        sendAnswer(call, call.takeCommand().getSubscribe(), 1, true, List.of(5L, 9L), "+A");
        call.frames().onCompleted();
        WatchCall nextCall = firstGateway.takeWatchCall();
        Consumer<String> refuseCommand = queryId -> nextCall.frames()
                .onNext(PackedFrames.newBuilder()
                        .addErrors(Error.newBuilder().setQueryId(queryId).setCode("RESOURCE_EXHAUSTED"))
                        .build());

        refuseCommand.accept(nextCall.takeCommand().getSubscribe().getQueryId());

        assertThat(nextCall.takeCommand().hasUnsubscribe()).isTrue();
        Subscribe repeated = nextCall.takeCommand().getSubscribe();
        assertThat(repeated.getMinCutList()).containsExactly(5L, 9L);
        sendAnswer(nextCall, repeated, 1, true, List.of(6L, 9L), "+B");
        query.awaitAnswer(answer -> answer.members().containsKey("B"), TIMEOUT);

        int revision = query.move(createPickup(42, -88));
        refuseCommand.accept(nextCall.takeCommand().getMove().getQueryId());

        assertThat(nextCall.takeCommand().getUnsubscribe().getQueryId()).isEqualTo(repeated.getQueryId());
        Subscribe moved = nextCall.takeCommand().getSubscribe();
        assertThat(moved.getPickup()).isEqualTo(createPickup(42, -88));
        sendAnswer(nextCall, moved, 1, true, List.of(7L, 9L), "+C");
        assertThat(query.awaitAnswer(answer -> answer.revision() == revision, TIMEOUT)
                        .members())
                .containsOnlyKeys("C");
    }

    @Test
    void refusalOfTheStreamEndsItsQueries() throws Exception {
        StandingQuery query = client.openWatcher().subscribe(QUERY);
        firstGateway.takeWatchCall().frames().onError(Status.UNAUTHENTICATED.asException());
        assertThatThrownBy(() -> query.awaitAnswer(_ -> true, TIMEOUT)).hasMessageStartingWith("UNAUTHENTICATED");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void closingTheWatcherOrTheClientMarksAnswersStale(boolean closesClient) throws Exception {
        Watcher watcher = client.openWatcher();
        StandingQuery query = watcher.subscribe(QUERY);
        WatchCall call = firstGateway.takeWatchCall();
        sendAnswer(call, call.takeCommand().getSubscribe(), 1, true, List.of(1L, 2L), "+A");
        query.awaitAnswer(answer -> !answer.stale(), TIMEOUT);

        (closesClient ? client : watcher).close();

        assertThat(query.getAnswer().orElseThrow().stale()).isTrue();
        assertThat(query.getAnswer().orElseThrow().members()).containsOnlyKeys("A");
    }

    @Test
    void reconnectsAfterARefusalThatIsNotTheGateways() throws Exception {
        StandingQuery query = client.openWatcher().subscribe(QUERY);
        WatchCall call = firstGateway.takeWatchCall();
        sendAnswer(call, call.takeCommand().getSubscribe(), 1, true, List.of(1L, 2L), "+A");
        query.awaitAnswer(_ -> true, TIMEOUT);

        // After the response headers this status has empty trailers, as one that gRPC derives from a GOAWAY has.
        call.frames().onError(Status.PERMISSION_DENIED.asException());

        assertThat(query.awaitAnswer(AnswerSnapshot::stale, TIMEOUT).members()).containsOnlyKeys("A");
        assertThat(firstGateway.takeWatchCall().takeCommand().getSubscribe().getMinCutList())
                .containsExactly(1L, 2L);
    }

    @Test
    void malformedChangesEndTheQuery() throws Exception {
        StandingQuery query = client.openWatcher().subscribe(QUERY);
        WatchCall call = firstGateway.takeWatchCall();
        PackedAnswer.Builder answer = PackedAnswer.newBuilder()
                .setQueryId(call.takeCommand().getSubscribe().getQueryId())
                .setRevision(1)
                .setChanges(ByteString.fromHex("4541"));

        call.frames()
                .onNext(PackedFrames.newBuilder()
                        .addFrames(PackedFrame.newBuilder().addAnswers(answer))
                        .build());

        assertThatThrownBy(() -> query.awaitAnswer(_ -> true, TIMEOUT)).hasMessageStartingWith("DATA_LOSS: changes ");
    }

    @Test
    void invalidMoveIsNotSentAndUnsubscribeIs() throws Exception {
        StandingQuery query = client.openWatcher().subscribe(QUERY);
        WatchCall call = firstGateway.takeWatchCall();
        String queryId = call.takeCommand().getSubscribe().getQueryId();

        assertThatThrownBy(() -> query.move(createPickup(91, 0))).hasMessageContaining("pickup.lat is 91.0");
        query.unsubscribe();
        assertThat(call.takeCommand().getUnsubscribe().getQueryId()).isEqualTo(queryId);
    }

    @Test
    void moveReplacesTheLimitsAndTheEquipment() throws Exception {
        StandingQuery query = client.openWatcher().subscribe(QUERY);
        WatchCall call = firstGateway.takeWatchCall();
        String queryId = call.takeCommand().getSubscribe().getQueryId();

        query.move(QUERY.toBuilder().clearMinRating().setEquipment("flatbed").build());

        assertThat(call.takeCommand().getMove())
                .isEqualTo(Move.newBuilder()
                        .setQueryId(queryId)
                        .setPickup(QUERY.getPickup())
                        .setThreshold(0.3)
                        .setClearLimits(true)
                        .setClearWindow(true)
                        .setEquipment("flatbed")
                        .build());
    }

    @Test
    void frameThatWasDelayedInTransitIsStale() throws Exception {
        StandingQuery query = client.openWatcher().subscribe(QUERY);
        WatchCall call = firstGateway.takeWatchCall();
        PackedAnswer.Builder answer = PackedAnswer.newBuilder()
                .setQueryId(call.takeCommand().getSubscribe().getQueryId())
                .setRevision(1);
        PackedFrames.Builder message =
                PackedFrames.newBuilder().addFrames(PackedFrame.newBuilder().addAnswers(answer));

        call.frames().onNext(message.setSentAtMs(-14_000).build());
        assertThat(query.awaitAnswer(_ -> true, TIMEOUT).stale()).isTrue();

        call.frames().onNext(message.setSentAtMs(TIMEOUT.toMillis()).build());
        query.awaitAnswer(held -> !held.stale(), TIMEOUT);
    }

    private WatchCall sendKeepalivesUntilReconnect(WatchCall call) throws InterruptedException {
        while (calls.isEmpty()) {
            call.frames().onNext(PackedFrames.getDefaultInstance());
            Thread.sleep(20);
        }
        return calls.remove();
    }

    private SkylineClient createClient(Duration silenceTimeout) {
        return new SkylineClient(new ClientOptions(List.of(firstGateway.getUrl(), secondGateway.getUrl()))
                .setSilenceTimeout(silenceTimeout)
                .setFrameWaitTimeout(TIMEOUT));
    }

    /** Each change is a truck id after + for an upsert or - for a removal. */
    static void sendAnswer(
            WatchCall call, Subscribe query, int revision, boolean reset, List<Long> cutDelta, String... changes) {
        var packed = new PackedChanges();
        for (String change : changes) {
            if (change.startsWith("+")) {
                packed.addUpsert(change.getBytes(UTF_8), 1, change.length() - 1, 1);
            } else {
                packed.addRemoval(change.getBytes(UTF_8), 1, change.length() - 1);
            }
        }
        PackedAnswer.Builder answer = PackedAnswer.newBuilder()
                .setQueryId(query.getQueryId())
                .setRevision(revision)
                .setReset(reset)
                .setChanges(packed.drain());
        PackedFrame.Builder frame =
                PackedFrame.newBuilder().addAllCutDelta(cutDelta).addAnswers(answer);
        call.frames().onNext(PackedFrames.newBuilder().addFrames(frame).build());
    }
}
