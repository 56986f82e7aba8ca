package com.dellwyn.skyline.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.PackedAnswer;
import com.dellwyn.skyline.api.PackedFrame;
import com.dellwyn.skyline.api.PackedFrames;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.client.FakeGateway.WatchCall;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs on virtual clocks. Each test starts with a fresh answer whose listener is blocked. */
@Timeout(120)
final class AnswerAgeTest {
    private static final Duration HOUR = Duration.ofHours(1);

    private final AtomicLong monotonicMs = new AtomicLong();
    private final AtomicLong systemOffsetMs = new AtomicLong();

    @AutoClose
    private final FakeGateway gateway = new FakeGateway();

    private final BlockingQueue<Boolean> staleFlags = new LinkedBlockingQueue<>();
    private final CompletableFuture<Boolean> listenerRelease = new CompletableFuture<>();

    @AutoClose
    private SkylineClient client;

    private StandingQuery query;
    private WatchCall call;
    private String queryId;

    @BeforeEach
    void receiveFirstAnswer() throws Exception {
        var options = new ClientOptions(List.of(gateway.getUrl()))
                .setSilenceTimeout(HOUR)
                .setFrameWaitTimeout(HOUR);
        options.monotonicClockNanos = () -> TimeUnit.MILLISECONDS.toNanos(monotonicMs.get());
        options.systemClockMs = () -> monotonicMs.get() + systemOffsetMs.get();
        client = new SkylineClient(options);
        query = client.openWatcher().subscribe(SkylineRequest.getDefaultInstance(), (_, change) -> {
            staleFlags.add(change.stale());
            listenerRelease.join();
        });
        call = gateway.takeWatchCall();
        queryId = call.takeCommand().getSubscribe().getQueryId();
        sendFrame(0);
        assertThat(staleFlags.take()).isFalse();
    }

    @AfterEach
    void releaseListener() {
        listenerRelease.complete(true);
    }

    @Test
    void answerIsStaleAfterTwoSecondsWhileAListenerBlocks() throws Exception {
        monotonicMs.set(2_000);
        assertThat(query.getAnswer().orElseThrow().stale()).isFalse();
        monotonicMs.set(2_001);
        assertThat(query.getAnswer().orElseThrow().stale()).isTrue();

        listenerRelease.complete(true);
        sendFrame(2_001);
        assertThat(staleFlags.take()).isFalse();
        assertThat(query.getAnswer().orElseThrow().stale()).isFalse();
    }

    @Test
    void awaitAnswerNoticesStalenessWithoutAnEvent() throws Exception {
        monotonicMs.set(2_000);
        AnswerSnapshot answer = query.awaitAnswer(_ -> monotonicMs.getAndIncrement() > 2_000, HOUR);
        assertThat(answer.stale()).isTrue();
    }

    @Test
    void suspensionAgesAnswersAndFramesAlsoAfterABackwardStep() throws Exception {
        systemOffsetMs.addAndGet(-HOUR.toMillis());
        assertThat(query.getAnswer().orElseThrow().stale()).isFalse();

        systemOffsetMs.addAndGet(60_000);
        assertThat(query.getAnswer().orElseThrow().stale()).isTrue();
        listenerRelease.complete(true);
        sendFrame(100);
        assertThat(staleFlags.take()).isTrue();
        sendFrame(60_000);
        assertThat(staleFlags.take()).isFalse();
    }

    private void sendFrame(long sentAtMs) {
        PackedAnswer.Builder answer =
                PackedAnswer.newBuilder().setQueryId(queryId).setRevision(1);
        call.frames()
                .onNext(PackedFrames.newBuilder()
                        .setSentAtMs(sentAtMs)
                        .addFrames(PackedFrame.newBuilder().addAnswers(answer))
                        .build());
    }
}
