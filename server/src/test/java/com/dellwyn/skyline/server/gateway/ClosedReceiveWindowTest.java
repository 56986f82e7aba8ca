package com.dellwyn.skyline.server.gateway;

import static com.dellwyn.skyline.server.gateway.GatewayFixture.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.gateway.WatchClient.HeldAnswer;
import com.dellwyn.skyline.server.gateway.WatchClient.Transport;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** A WebSocket client stops reading, and frames of a few KB fill its TCP receive window. */
@EnabledOnOs(OS.LINUX)
class ClosedReceiveWindowTest {
    private static final int COMMIT_COUNT = 10;
    private static final int TRUCKS_PER_COMMIT = 60;
    private static final String FRESH_SUFFIX = "false}";
    private static final String STALE_SUFFIX = "true }";

    @AutoClose
    private final GatewayFixture fixture = new GatewayFixture();

    @Test
    void freshFlagsWaitOnlyInTheReceiversSocket() throws IOException {
        WatchClient reader = new WatchClient(fixture, Transport.GRPC_PACKED);
        HeldAnswer held = reader.subscribe("q", 45);
        try (RawConnection connection = RawConnection.openHttp2(fixture, 1 << 30)) {
            connection.sendFrame(
                    RawConnection.DATA, 0, connection.startWebSocket(), WholeLengthFieldsTest.encodeSubscribe(1, 100));
            InputStream input = connection.socket.getInputStream();
            var _ = readThrough(input, "", FRESH_SUFFIX);
            for (int index = 0; index < COMMIT_COUNT; index++) {
                fixture.fleet.commitChanges(IntStream.range(index * TRUCKS_PER_COMMIT, (index + 1) * TRUCKS_PER_COMMIT)
                        .boxed()
                        .collect(Collectors.toMap("%060d"::formatted, _ -> 1.0)));
                reader.waitUntilCurrent();
            }
            fixture.fleet.isPartitionOneReachable = false;
            waitUntilAsserted(() -> assertThat(held.isStale).isTrue());

            String received = new String(input.readNBytes(input.available()), StandardCharsets.ISO_8859_1);
            String withheld = readThrough(input, received, STALE_SUFFIX).substring(received.length());

            assertThat(received).contains(FRESH_SUFFIX);
            assertThat(withheld.contains(FRESH_SUFFIX))
                    .as("a fresh flag has waited in the gateway's socket")
                    .isFalse();
        }
    }

    /** Returns {@code prefix} and the input up to the end of the next {@code suffix}. */
    private static String readThrough(InputStream input, String prefix, String suffix) throws IOException {
        StringBuilder text = new StringBuilder(prefix);
        do {
            int nextByte = input.read();
            assertThat(nextByte).isNotNegative();
            text.append((char) nextByte);
        } while (text.indexOf(suffix, text.length() - suffix.length()) < 0);
        return text.toString();
    }
}
