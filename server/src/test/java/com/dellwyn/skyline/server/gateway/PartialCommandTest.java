package com.dellwyn.skyline.server.gateway;

import static com.dellwyn.skyline.server.gateway.GatewayFixture.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.server.gateway.WatchClient.Transport;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Clients send the start of a watch command, and never its end. */
class PartialCommandTest {
    private static final int LIMIT_BYTES = 4 << 20;
    private static final int PART_BYTES = 16_000;
    private static final int STREAM_COUNT = 400;

    enum Part {
        GRPC_MESSAGE,
        WEB_SOCKET_FRAME,
        WEB_SOCKET_FRAGMENT_AND_PING
    }

    @AutoClose
    private final GatewayFixture fixture = new GatewayFixture(new GatewayOptions(
            GatewayFixture.HOST, 0, null, null, new GatewayOptions.Limits(1 << 20, 100, 1_000, LIMIT_BYTES)));

    @ParameterizedTest
    @EnumSource
    void endsTheStreamsWithTheOldestPartsAndServesTheOthers(Part part) throws IOException {
        List<WatchClient> clients = new ArrayList<>();
        for (Transport transport : Transport.values()) {
            clients.add(new WatchClient(fixture, transport));
            clients.getLast().subscribe("q", 45);
            clients.getLast().waitUntilCurrent();
        }
        try (RawConnection connection = RawConnection.openHttp2(fixture, 1 << 20)) {
            for (int index = 0; index < STREAM_COUNT; index++) {
                int streamId = part == Part.GRPC_MESSAGE
                        ? connection.startCall(SkylineGrpc.getWatchMethod())
                        : connection.startWebSocket();
                connection.sendFrame(RawConnection.DATA, 0, streamId, encodePart(part));
                connection.exchangePing();
            }

            waitUntilAsserted(() -> assertThat(fixture.readGauge("streams") - clients.size())
                    .isBetween(0.9 * LIMIT_BYTES / PART_BYTES, 1.0 * LIMIT_BYTES / PART_BYTES));
            for (WatchClient client : clients) {
                client.moveQuery("q", 46);
                client.waitUntilCurrent();
                client.disconnect();
            }
        }
        fixture.waitUntilBudgetsAreEmpty();
    }

    /** These fragments have no payload, so the limit on a message's size never applies. */
    @Test
    void closesAWebSocketWhoseMessageNeverEnds() {
        WatchClient client = new WatchClient(fixture, Transport.WEB_SOCKET);

        client.sendEmptyFragments(LIMIT_BYTES / 100);

        waitUntilAsserted(() -> assertThat(client.endCode).isEqualTo("1011"));
        fixture.waitUntilBudgetsAreEmpty();
    }

    private static byte[] encodePart(Part part) {
        ByteBuffer bytes = ByteBuffer.allocate(PART_BYTES);
        switch (part) {
            case GRPC_MESSAGE -> bytes.put((byte) 0).putInt(2 * PART_BYTES);
            case WEB_SOCKET_FRAME -> bytes.putShort((short) 0x81FE).putShort((short) (2 * PART_BYTES));
            case WEB_SOCKET_FRAGMENT_AND_PING ->
                bytes.putShort((short) 0x01FE)
                        .putShort((short) (PART_BYTES - 8 - 6))
                        .putShort(PART_BYTES - 6, (short) 0x8980);
        }
        return bytes.array();
    }
}
