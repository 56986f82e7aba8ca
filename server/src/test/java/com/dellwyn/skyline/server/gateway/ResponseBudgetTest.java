package com.dellwyn.skyline.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.api.SkylineRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ResponseBudgetTest {
    /** The limit on responses is 8 times this. */
    private static final int MAX_UNSENT_BYTES = 64 << 10;

    private static final int STALLED_CONNECTION_COUNT = 12;
    private static final SkylineRequest QUERY = SkylineRequest.newBuilder()
            .setPickup(WatchClient.createPickup(45))
            .setThreshold(0.3)
            .build();

    private final AtomicLong clockOffsetNs = new AtomicLong();

    @AutoClose
    private final GatewayFixture fixture = new GatewayFixture(
            new GatewayOptions(
                    GatewayFixture.HOST,
                    0,
                    null,
                    null,
                    new GatewayOptions.Limits(1 << 20, 100, 1_000, MAX_UNSENT_BYTES)),
            GatewayFixture.createRuntime(() -> System.nanoTime() + clockOffsetNs.get()));

    @Test
    void smallStalledResponsesGiveWayToALargeOneThatIsRead() throws IOException {
        addTrucks(500);
        List<RawConnection> connections = new ArrayList<>();
        try {
            for (int index = 0; index < STALLED_CONNECTION_COUNT; index++) {
                RawConnection connection = RawConnection.openHttp2(fixture, 0);
                connections.add(connection);
                connection.sendMessage(connection.startCall(SkylineGrpc.getQuerySkylineMethod()), QUERY, true);
                var _ = connection.readUntilFrame(RawConnection.HEADERS);
            }
            clockOffsetNs.set(TimeUnit.SECONDS.toNanos(3));
            addTrucks(4_000);

            assertThat(fixture.createBlockingStub().querySkyline(QUERY).getTrucksCount())
                    .isEqualTo(4_001);
        } finally {
            for (RawConnection connection : connections) {
                connection.close();
            }
        }
        fixture.waitUntilBudgetsAreEmpty();
    }

    private void addTrucks(int truckCount) {
        fixture.fleet.commitChanges(
                IntStream.range(0, truckCount).boxed().collect(Collectors.toMap("%060d"::formatted, _ -> 1.0)));
    }
}
