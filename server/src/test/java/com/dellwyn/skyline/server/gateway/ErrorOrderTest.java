package com.dellwyn.skyline.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Move;
import com.dellwyn.skyline.api.WatchCommand;
import com.dellwyn.skyline.server.gateway.WatchClient.HeldAnswer;
import com.dellwyn.skyline.server.gateway.WatchClient.Transport;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ErrorOrderTest {
    /** With ids of {@link #ID_BYTES}, these errors fill more than two batches. */
    private static final int ERROR_COUNT = 180;

    private static final int ID_BYTES = 10_000;

    @AutoClose
    private final GatewayFixture fixture = new GatewayFixture();

    /** A client needs the refusal to know which move a revision belongs to. */
    @Test
    void refusalPrecedesTheAnswerToTheNextMoveBehindABacklogOfErrors() {
        WatchClient client = new WatchClient(fixture, Transport.GRPC);
        HeldAnswer held = client.subscribe("q", 45);
        client.waitUntilCurrent();
        client.setPaused(true);
        for (int index = 0; index < ERROR_COUNT; index++) {
            client.sendCommand(
                    WatchCommand.newBuilder().setMove(Move.newBuilder().setQueryId("x".repeat(ID_BYTES))));
        }
        client.sendCommand(WatchCommand.newBuilder()
                .setMove(Move.newBuilder().setQueryId("q").setThreshold(2)));
        client.moveQuery("q", 46);
        WatchClient other = new WatchClient(fixture, Transport.GRPC);
        other.subscribe("other", 45);
        // Meanwhile the coordinator answers the move, and a flush becomes due.
        for (int index = 0; index < 4; index++) {
            fixture.fleet.commitChanges(Map.of("T" + index, 1.0));
            other.waitUntilCurrent();
        }

        client.setPaused(false);
        client.waitUntilCurrent();

        assertThat(held.errorCountAtRevision).isEqualTo(ERROR_COUNT + 1);
    }
}
