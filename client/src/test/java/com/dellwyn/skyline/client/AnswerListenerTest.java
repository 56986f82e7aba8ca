package com.dellwyn.skyline.client;

import static com.dellwyn.skyline.client.WatcherTest.sendAnswer;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.api.Error;
import com.dellwyn.skyline.api.PackedAnswer;
import com.dellwyn.skyline.api.PackedFrame;
import com.dellwyn.skyline.api.PackedFrames;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.api.WatchCommand;
import com.dellwyn.skyline.client.FakeGateway.WatchCall;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
final class AnswerListenerTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final SkylineRequest QUERY = SkylineRequest.newBuilder()
            .setPickup(SkylineClient.createPickup(41, -88))
            .setThreshold(0.3)
            .build();

    private final FakeGateway gateway = new FakeGateway();
    private final SkylineClient client =
            new SkylineClient(new ClientOptions(List.of(gateway.getUrl())).setSilenceTimeout(TIMEOUT));
    private final CompletableFuture<Boolean> listenerRelease = new CompletableFuture<>();

    @AfterEach
    void closeAll() {
        listenerRelease.complete(true);
        client.close();
        gateway.close();
    }

    @Test
    void throwingListenerEndsOnlyItsQuery() throws Exception {
        Watcher watcher = client.openWatcher();
        StandingQuery failing = watcher.subscribe(QUERY, (_, _) -> {
            throw new IllegalStateException("planted failure");
        });
        WatchCall call = gateway.takeWatchCall();
        Subscribe failingCommand = call.takeCommand().getSubscribe();
        StandingQuery healthy = watcher.subscribe(QUERY);
        Subscribe healthyCommand = call.takeCommand().getSubscribe();

        sendAnswer(call, failingCommand, 1, true, List.of(1L), "+A");
        sendAnswer(call, healthyCommand, 1, true, List.of(1L), "+B");

        assertThat(healthy.awaitAnswer(_ -> true, TIMEOUT).members()).containsOnlyKeys("B");
        assertThatThrownBy(failing::getAnswer).hasMessageContaining("planted failure");
        assertThat(call.takeCommand().getUnsubscribe().getQueryId()).isEqualTo(failingCommand.getQueryId());
    }

    /** A listener that computes on a virtual thread would occupy a carrier of the client's other threads. */
    @Test
    void listenerRunsOnAPlatformThread() throws Exception {
        var thread = new CompletableFuture<Thread>();
        client.openWatcher().subscribe(QUERY, (_, _) -> thread.complete(Thread.currentThread()));
        WatchCall call = gateway.takeWatchCall();

        sendAnswer(call, call.takeCommand().getSubscribe(), 1, true, List.of(1L), "+A");

        assertThat(thread.get().isVirtual()).isFalse();
    }

    static Stream<Named<Throwable>> listFailures() {
        return Stream.of(
                Named.of("checked exception", new IOException("planted failure")),
                Named.of("error", new NoClassDefFoundError("planted failure")),
                Named.of("failing getMessage", new IllegalStateException() {
                    @Override
                    public String getMessage() {
                        throw new UnsupportedOperationException("planted failure");
                    }
                }));
    }

    @ParameterizedTest
    @MethodSource("listFailures")
    void anyThrowableInOnChangeEndsOnlyItsQuery(Throwable failure) throws Exception {
        Watcher watcher = client.openWatcher();
        StandingQuery healthy = watcher.subscribe(QUERY);
        WatchCall call = gateway.takeWatchCall();
        Subscribe healthyCommand = call.takeCommand().getSubscribe();
        watcher.subscribe(QUERY, (_, _) -> throwUnchecked(failure));
        Subscribe failingCommand = call.takeCommand().getSubscribe();

        sendAnswer(call, failingCommand, 1, true, List.of(1L), "+A");
        assertThat(call.takeCommand().getUnsubscribe().getQueryId()).isEqualTo(failingCommand.getQueryId());

        sendAnswer(call, healthyCommand, 1, true, List.of(1L), "+B");
        assertThat(healthy.awaitAnswer(_ -> true, TIMEOUT).members()).containsOnlyKeys("B");
    }

    @ParameterizedTest
    @MethodSource("listFailures")
    void anyThrowableAndAnInterruptInOnDisconnectEndOnlyTheirQuery(Throwable failure) throws Exception {
        Watcher watcher = client.openWatcher();
        watcher.subscribe(QUERY, new AnswerListener() {
            @Override
            public void onChange(StandingQuery query, AnswerChange change) {}

            @Override
            public void onDisconnect(Error cause) {
                Thread.currentThread().interrupt();
                throwUnchecked(failure);
            }
        });
        StandingQuery healthy = watcher.subscribe(QUERY);

        gateway.takeWatchCall().frames().onCompleted();

        WatchCall nextCall = gateway.takeWatchCall();
        sendAnswer(nextCall, nextCall.takeCommand().getSubscribe(), 1, true, List.of(1L), "+B");
        assertThat(healthy.awaitAnswer(_ -> true, TIMEOUT).members()).containsOnlyKeys("B");
        assertThat(nextCall.commands()).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("listFailures")
    void anyThrowableAndAnInterruptInCanResumeEndOnlyTheirQuery(Throwable failure) throws Exception {
        PackedStream stream = client.openPackedStream();
        stream.subscribe(QUERY, new ResumingListener(() -> {
            Thread.currentThread().interrupt();
            throwUnchecked(failure);
        }));
        WatchCall call = gateway.takeWatchCall();
        PackedAnswer.Builder answer = PackedAnswer.newBuilder()
                .setQueryId(call.takeCommand().getSubscribe().getQueryId())
                .setRevision(1)
                .setReset(true)
                .setResumeToken("token");
        stream.subscribe(QUERY.toBuilder().setThreshold(0.9).build(), new ResumingListener(() -> {}));
        call.frames()
                .onNext(PackedFrames.newBuilder()
                        .addFrames(PackedFrame.newBuilder().addCutDelta(1).addAnswers(answer))
                        .build());

        for (int reconnectCount = 0; reconnectCount < 2; reconnectCount++) {
            call.frames().onCompleted();
            call = gateway.takeWatchCall();
            WatchCommand command = call.takeCommand();
            assertThat((command.hasUnsubscribe() ? call.takeCommand() : command)
                            .getSubscribe()
                            .getThreshold())
                    .isEqualTo(0.9);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anotherThreadCanMoveAQueryDuringCanResume(boolean isRefused) throws Exception {
        var isWaiting = new CompletableFuture<Boolean>();
        Subscription subscription = client.openPackedStream().subscribe(QUERY, new ResumingListener(() -> {
            isWaiting.complete(true);
            listenerRelease.join();
        }));
        WatchCall call = gateway.takeWatchCall();
        String queryId = call.takeCommand().getSubscribe().getQueryId();
        PackedAnswer.Builder answer = PackedAnswer.newBuilder()
                .setQueryId(queryId)
                .setRevision(1)
                .setReset(true)
                .setResumeToken("token");
        call.frames()
                .onNext(PackedFrames.newBuilder()
                        .addFrames(PackedFrame.newBuilder().addCutDelta(1).addAnswers(answer))
                        .build());
        if (isRefused) {
            call.frames()
                    .onNext(PackedFrames.newBuilder()
                            .addErrors(Error.newBuilder().setQueryId(queryId).setCode("RESOURCE_EXHAUSTED"))
                            .build());
        } else {
            call.frames().onCompleted();
            call = gateway.takeWatchCall();
        }
        isWaiting.join();

        assertThat(CompletableFuture.supplyAsync(() -> subscription.move(QUERY.getPickup(), 0.9)))
                .succeedsWithin(TIMEOUT);
        listenerRelease.complete(true);

        if (isRefused) {
            assertThat(call.takeCommand().hasUnsubscribe()).isTrue();
        }
        WatchCommand command = call.takeCommand();
        Subscribe subscribe = (command.hasMove() ? call.takeCommand() : command).getSubscribe();
        assertThat(subscribe.getThreshold()).isEqualTo(0.9);
        assertThat(subscribe.hasResume()).isFalse();
        assertThat(subscribe.getMinCutList()).containsExactly(1L);
    }

    private record ResumingListener(Runnable onCanResume) implements PackedListener {
        @Override
        public void onAnswer(PackedAnswer answer, int revision, long[] cut, boolean stale) {}

        @Override
        public void onError(Error error) {}

        @Override
        public boolean canResume() {
            onCanResume.run();
            return true;
        }
    }

    /** Throws a checked exception too, as other JVM languages do. */
    @SuppressWarnings("unchecked")
    private static <T extends Throwable> void throwUnchecked(Throwable failure) throws T {
        throw (T) failure;
    }

    @Test
    void blockedListenerDelaysOnlyItsWatcherAndMissesNoChange() throws Exception {
        StandingQuery blocked = client.openWatcher().subscribe(QUERY, (_, _) -> listenerRelease.join());
        WatchCall blockedCall = gateway.takeWatchCall();
        Subscribe blockedCommand = blockedCall.takeCommand().getSubscribe();
        sendAnswer(blockedCall, blockedCommand, 1, true, List.of(1L), "+A");
        sendAnswer(blockedCall, blockedCommand, 1, false, List.of(1L), "+B");
        blocked.awaitAnswer(_ -> true, TIMEOUT);

        StandingQuery other = client.openWatcher().subscribe(QUERY);
        WatchCall otherCall = gateway.takeWatchCall();
        sendAnswer(otherCall, otherCall.takeCommand().getSubscribe(), 1, true, List.of(1L), "+C");
        assertThat(other.awaitAnswer(_ -> true, TIMEOUT).members()).containsOnlyKeys("C");
        assertThat(blocked.getAnswer().orElseThrow().members()).containsOnlyKeys("A");

        listenerRelease.complete(true);
        assertThat(blocked.awaitAnswer(answer -> answer.cut().equals(List.of(2L)), TIMEOUT)
                        .members())
                .containsOnlyKeys("A", "B");
    }
}
