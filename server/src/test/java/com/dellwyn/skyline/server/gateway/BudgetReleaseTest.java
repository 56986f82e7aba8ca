package com.dellwyn.skyline.server.gateway;

import static com.dellwyn.skyline.server.gateway.GatewayFixture.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.api.ExplainRequest;
import com.dellwyn.skyline.api.ExportRequest;
import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.WatchCommand;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import io.grpc.MethodDescriptor;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketException;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Clients on real sockets that stop reading, cancel, time out or vanish. */
class BudgetReleaseTest {
    private static final int LIMIT_BYTES = 256 << 10;
    private static final WatchCommand SUBSCRIBE = WatchCommand.newBuilder()
            .setSubscribe(WatchClient.createSubscribe("q", 45))
            .build();
    private static final SkylineRequest QUERY = SkylineRequest.newBuilder()
            .setPickup(WatchClient.createPickup(45))
            .setThreshold(0.3)
            .build();

    private record Call(MethodDescriptor<?, ?> method, MessageLite message) {}

    private static final List<Call> CALLS = List.of(
            new Call(SkylineGrpc.getWatchMethod(), SUBSCRIBE),
            new Call(SkylineGrpc.getWatchPackedMethod(), SUBSCRIBE),
            new Call(SkylineGrpc.getQuerySkylineMethod(), QUERY),
            new Call(
                    SkylineGrpc.getExplainTruckMethod(),
                    ExplainRequest.newBuilder()
                            .setTruckId("T")
                            .setPickup(QUERY.getPickup())
                            .build()),
            new Call(SkylineGrpc.getApplyUpdatesMethod(), UpdateRequest.getDefaultInstance()),
            new Call(SkylineGrpc.getExportFleetMethod(), ExportRequest.getDefaultInstance()),
            new Call(HealthGrpc.getCheckMethod(), Empty.getDefaultInstance()),
            new Call(HealthGrpc.getWatchMethod(), Empty.getDefaultInstance()),
            new Call(ServerReflectionGrpc.getServerReflectionInfoMethod(), Empty.getDefaultInstance()));

    @AutoClose
    private final GatewayFixture fixture = new GatewayFixture(new GatewayOptions(
            GatewayFixture.HOST, 0, null, null, new GatewayOptions.Limits(1 << 20, 100, 1_000, LIMIT_BYTES)));

    /** An answer is below the size at which a blocked stream is reset first. */
    @BeforeEach
    void addTrucks() {
        fixture.fleet.commitChanges(
                IntStream.range(0, 500).boxed().collect(Collectors.toMap("%060d"::formatted, _ -> 1.0)));
    }

    @Test
    void streamsThatWereNeverWrittenToDoNotBlockOtherClients() throws IOException {
        try (RawConnection connection = RawConnection.openHttp2(fixture, 0)) {
            for (int index = 0; index < 200; index++) {
                connection.sendMessage(connection.startCall(SkylineGrpc.getWatchMethod()), SUBSCRIBE, false);
            }
            waitUntilAsserted(() -> assertThat(fixture.registry
                            .counter("skyline.gateway.suspensions")
                            .count())
                    .isPositive());

            waitUntilAsserted(
                    () -> assertThat(fixture.readGauge("unsent.bytes")).isLessThanOrEqualTo(LIMIT_BYTES));
            assertThat(fixture.createBlockingStub().querySkyline(QUERY).getTrucksCount())
                    .isEqualTo(501);
        }
        fixture.waitUntilBudgetsAreEmpty();
    }

    @Test
    void resetsAConnectionThatLeavesItsResponsesUnread() throws IOException {
        try (RawConnection connection = RawConnection.openHttp2(fixture, 0)) {
            assertThatThrownBy(() -> {
                        for (int index = 0; index < 100; index++) {
                            connection.sendMessage(
                                    connection.startCall(SkylineGrpc.getQuerySkylineMethod()), QUERY, true);
                            var _ = connection.readUntilFrame(RawConnection.HEADERS);
                        }
                    })
                    .isInstanceOfAny(SocketException.class, EOFException.class);
        }
        fixture.waitUntilBudgetsAreEmpty();
    }

    @Test
    void budgetsReturnToZeroAfterCallsEndAtAnyPoint() throws IOException {
        Random random = new Random(1);
        for (int round = 0; round < 400; round++) {
            try (RawConnection connection =
                    RawConnection.openHttp2(fixture, List.of(0, 100, 1 << 20).get(random.nextInt(3)))) {
                Call call = CALLS.get(round % CALLS.size());
                int streamId = connection.startCall(call.method(), "grpc-timeout", random.nextBoolean() ? "1m" : "1H");
                if (random.nextInt(4) > 0) {
                    connection.sendMessage(streamId, call.message(), random.nextBoolean());
                }
                connection.discardInput(1 + random.nextInt(5));
                if (random.nextBoolean()) {
                    connection.cancelCall(streamId);
                    connection.discardInput(1);
                }
            } catch (SocketException _) {
                // Armeria closes a connection if a call ends while its response waits for the window.
            }
        }
        try (RawConnection upload = new RawConnection(fixture)) {
            fixture.waitUntilBudgetsAreEmpty();
            upload.sendText("POST /v1/updates HTTP/1.1\r\nHost: localhost\r\nContent-Length: 100\r\n\r\n{");
            waitUntilAsserted(() -> assertThat(fixture.readGauge("body.bytes")).isPositive());
        }

        fixture.waitUntilBudgetsAreEmpty();
        waitUntilAsserted(() -> assertThat(fixture.fleet.openExportCount).hasValue(0));
    }
}
