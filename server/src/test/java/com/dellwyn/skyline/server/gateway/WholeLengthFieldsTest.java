package com.dellwyn.skyline.server.gateway;

import static com.dellwyn.skyline.server.gateway.GatewayFixture.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class WholeLengthFieldsTest {
    @AutoClose
    private final GatewayFixture fixture = new GatewayFixture();

    /** The WebSocket runs over HTTP/2, whose DATA frames fix the chunks that TCP would leave to chance. */
    @Test
    void servesACommandWhereverItsHeaderIsDivided() throws IOException {
        try (RawConnection connection = RawConnection.openHttp2(fixture, 1 << 20)) {
            int streamId = connection.startWebSocket();
            int queryCount = 0;
            for (int payloadByteCount : new int[] {125, 200, 0x1FE}) {
                for (int splitOffset = 1; splitOffset < 10; splitOffset++) {
                    byte[] frame = encodeSubscribe(queryCount++, payloadByteCount);
                    connection.sendFrame(RawConnection.DATA, 0, streamId, Arrays.copyOf(frame, splitOffset));
                    connection.sendFrame(
                            RawConnection.DATA, 0, streamId, Arrays.copyOfRange(frame, splitOffset, frame.length));
                }
            }

            waitUntilAsserted(() -> assertThat(fixture.readGauge("queries")).isEqualTo(27));
        }
        fixture.waitUntilBudgetsAreEmpty();
    }

    static byte[] encodeSubscribe(int queryId, int payloadByteCount) {
        String json = "{\"subscribe\":{\"query_id\":\"%d\",\"pickup\":{\"lat\":45,\"lon\":-96},\"threshold\":0.3}}"
                .formatted(queryId);
        ByteBuffer frame = ByteBuffer.allocate(8 + payloadByteCount).put((byte) 0x81);
        if (payloadByteCount < 126) {
            frame.put((byte) (0x80 | payloadByteCount));
        } else {
            frame.put((byte) 0xFE).putShort((short) payloadByteCount);
        }
        frame.putInt(0).put((json + " ".repeat(payloadByteCount - json.length())).getBytes(StandardCharsets.US_ASCII));
        return Arrays.copyOf(frame.array(), frame.position());
    }
}
