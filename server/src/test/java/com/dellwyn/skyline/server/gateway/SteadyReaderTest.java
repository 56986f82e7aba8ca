package com.dellwyn.skyline.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.api.WatchCommand;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The gateway's clock advances only as the client reads. */
class SteadyReaderTest {
    private static final int WINDOW_BYTES = 512 << 10;
    private static final int ANSWER_BYTES = 8 << 20;

    private final AtomicLong nowNs = new AtomicLong(System.nanoTime());

    @AutoClose
    private final GatewayFixture fixture = new GatewayFixture(
            new GatewayOptions(GatewayFixture.HOST, 0, null, null, new GatewayOptions.Limits(1 << 20, 1, 10, 1 << 20)),
            GatewayFixture.createRuntime(nowNs::get));

    @Test
    void keepsAStreamThatNeedsSecondsForAnAnswerAboveTheBudget() throws IOException {
        fixture.fleet.commitChanges(
                IntStream.range(0, ANSWER_BYTES / 64).boxed().collect(Collectors.toMap("%064d"::formatted, _ -> 1.0)));
        try (RawConnection connection = RawConnection.openHttp2(fixture, WINDOW_BYTES)) {
            int streamId = connection.startCall(SkylineGrpc.getWatchPackedMethod());
            connection.sendMessage(
                    streamId,
                    WatchCommand.newBuilder()
                            .setSubscribe(WatchClient.createSubscribe("q", 45))
                            .build(),
                    false);

            for (int readByteCount = 0; readByteCount < ANSWER_BYTES * 3 / 4; ) {
                int byteCount =
                        connection.readUntilFrame(RawConnection.DATA).payload().remaining();
                connection.extendWindow(0, byteCount);
                connection.extendWindow(streamId, byteCount);
                nowNs.addAndGet(TimeUnit.SECONDS.toNanos(byteCount) / 1_500_000);
                readByteCount += byteCount;
            }
            // The gateway judges the stream at each flush, while its clock stands 4 s after the answer's start.
            connection.discardInput(500);

            assertThat(fixture.registry.counter("skyline.gateway.stream.resets").count())
                    .isZero();
            assertThat(fixture.readGauge("unsent.bytes")).isGreaterThan(ANSWER_BYTES);
        }
    }
}
