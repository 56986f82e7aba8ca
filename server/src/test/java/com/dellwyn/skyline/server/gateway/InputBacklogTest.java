package com.dellwyn.skyline.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.GetTruckRequest;
import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.api.WatchCommand;
import com.dellwyn.skyline.server.gateway.connection.SlicedReads;
import com.dellwyn.skyline.server.gateway.connection.StreamWindow;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A gateway whose clock advances only in the reads of its sockets, so that every read uses up its time slice. */
final class InputBacklogTest {
    private static final long READ_STEP_NS = Duration.ofMillis(500).toNanos();
    private static final int WINDOW_BYTES = RawConnection.DEFAULT_WINDOW_BYTES;

    private final AtomicLong nowNs = new AtomicLong();
    private volatile boolean areReadsSlow;

    @AutoClose
    private final GatewayFixture fixture = new GatewayFixture(
            GatewayOptions.createPlaintext(GatewayFixture.HOST, 0), GatewayFixture.createRuntime(this::readClockNs));

    /** The client's window update could be behind any of the unread bytes. */
    @Test
    void queryIsListedFromTheReserveForAsLongAsTheGatewayIsBehindWithItsReads() throws IOException {
        // The fake fleet returns the id, so these responses exceed the window.
        GetTruckRequest request =
                GetTruckRequest.newBuilder().setTruckId("T".repeat(13_000)).build();
        try (RawConnection connection = RawConnection.openHttp2(fixture, WINDOW_BYTES)) {
            connection.sendMessage(
                    connection.startCall(SkylineGrpc.getWatchMethod()),
                    WatchCommand.newBuilder()
                            .setSubscribe(WatchClient.createSubscribe("q", 45))
                            .build(),
                    false);
            int byteCount = readDataByteCount(connection);
            for (int index = 0; index < 8; index++) {
                connection.sendMessage(connection.startCall(SkylineGrpc.getGetTruckMethod()), request, true);
            }
            while (byteCount < WINDOW_BYTES * 3 / 4) {
                byteCount += readDataByteCount(connection);
            }

            areReadsSlow = true;
            while (nowNs.get() < 2 * StreamWindow.EXHAUSTION_TIMEOUT_NS) {
                connection.sendFrame(RawConnection.PING, 0, 0, new byte[8]);
                byteCount += readDataByteCount(connection);
                assertThat(byteCount)
                        .as("bytes of the window used after %d ms", nowNs.get() / 1_000_000)
                        .isLessThan(WINDOW_BYTES * 7 / 8);
            }
        }
    }

    private static int readDataByteCount(RawConnection connection) throws IOException {
        return connection.readUntilFrame(RawConnection.DATA).payload().remaining();
    }

    private long readClockNs() {
        boolean isSlowRead = areReadsSlow
                && StackWalker.getInstance()
                        .walk(frames ->
                                frames.anyMatch(frame -> frame.getClassName().startsWith(SlicedReads.class.getName())));
        return nowNs.addAndGet(isSlowRead ? READ_STEP_NS : 0);
    }
}
