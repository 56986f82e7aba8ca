package com.dellwyn.skyline.server.gateway;

import static com.dellwyn.skyline.server.gateway.GatewayFixture.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.server.gateway.GatewayOptions.Limits;
import com.dellwyn.skyline.server.gateway.connection.StreamResets;
import io.grpc.ManagedChannel;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthGrpc;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.SocketException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PublicPortGuardTest {
    private static final int MAX_CONNECTION_COUNT = 40;
    private static final int MAX_PIPELINE_DEPTH = 128;
    private static final String[] TOKEN = {"authorization", "Bearer r"};

    private volatile LongSupplier nanoClock = System::nanoTime;

    @AutoClose
    private final GatewayFixture fixture = new GatewayFixture(
            new GatewayOptions(
                    GatewayFixture.HOST,
                    0,
                    null,
                    new FakeTokens(),
                    new Limits(32 << 20, 10, MAX_CONNECTION_COUNT, 64 << 20)),
            GatewayFixture.createRuntime(() -> nanoClock.getAsLong()));

    private final List<RawConnection> connections = new ArrayList<>();

    @AfterEach
    void resetConnectionsAndRequireEmptyBudgets() throws IOException {
        for (RawConnection connection : connections) {
            connection.close();
        }
        fixture.waitUntilBudgetsAreEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "Authorization: Bearer r\r\n"})
    void answersAllPipelinedRequestsOfAClientThatReads(String header) throws Exception {
        RawConnection connection = openHttp1();
        BufferedReader reader = openReader(connection);
        for (int round = 0; round < 8; round++) {
            startPipelining(connection, "GET /healthz", header, MAX_PIPELINE_DEPTH);

            assertThat(reader.lines().filter("ok"::equals).limit(MAX_PIPELINE_DEPTH))
                    .hasSize(MAX_PIPELINE_DEPTH);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "Authorization: Bearer r\r\n"})
    void stopsReadingPipelinedRequestsWhoseResponsesAccumulate(String header) throws IOException {
        RawConnection connection = openBlockedHttp1();
        startPipelining(connection, "GET /healthz", header, 64);
        waitUntilAsserted(() -> assertThat(fixture.readGauge("open.requests")).isEqualTo(65));
        startPipelining(connection, "GET /healthz", header, 50);

        // Each ping takes a pass of an event loop, in which it would read more requests.
        for (RawConnection other : List.of(openHttp2(), openHttp2())) {
            for (int index = 0; index < 200; index++) {
                other.exchangePing();
            }
        }

        assertThat(fixture.readGauge("open.requests")).isEqualTo(65);
    }

    /** Armeria answers these requests without any decorator. */
    @Test
    void closesAnAnonymousConnectionWhoseResponsesAccumulate() throws IOException {
        startPipelining(openBlockedHttp1(), "OPTIONS *", "", 40_000);

        waitUntilAsserted(() -> assertThat(fixture.readGauge("connections")).isZero());
    }

    @Test
    void closesTheAnonymousConnectionWithTheMostCalls() throws IOException {
        RawConnection light = openHttp2();
        RawConnection authenticated = openHttp2();
        startHealthWatches(light, 1);
        startHealthWatches(authenticated, 5_000, TOKEN);

        assertThatThrownBy(() -> startHealthWatches(openHttp2(), 5_000))
                .isInstanceOfAny(SocketException.class, EOFException.class);

        light.exchangePing();
        authenticated.exchangePing();
    }

    @Test
    void refusesALongServiceNameThatAWatchWouldRetain() {
        HealthCheckRequest request =
                HealthCheckRequest.newBuilder().setService("x".repeat(60_000)).build();

        ManagedChannel channel = fixture.openChannel(fixture.gateway.getPort());
        try {
            assertThatThrownBy(() ->
                            HealthGrpc.newBlockingStub(channel).watch(request).next())
                    .hasMessageStartingWith("RESOURCE_EXHAUSTED");
        } finally {
            channel.shutdownNow();
        }
    }

    @Test
    void refusesALargeHealthRequestBeforeItsEnd() throws IOException {
        RawConnection connection = openHttp1();

        connection.sendText(formatHealthHeaders("Check", 30 << 20) + "\0".repeat(70_000));

        assertThat(openReader(connection).lines().takeWhile(line -> !line.isEmpty()))
                .contains("grpc-status: 8");
    }

    @Test
    void idleConnectionsDoNotLockOutAClientWithAToken() throws Exception {
        RawConnection authenticated = openHttp2();
        startHealthWatches(authenticated, 1, TOKEN);
        for (int index = 0; index < 2 * MAX_CONNECTION_COUNT; index++) {
            openHttp2().exchangePing();
            waitUntilAsserted(() -> assertThat(fixture.readGauge("connections")).isLessThan(MAX_CONNECTION_COUNT - 1));
        }

        assertThat(fixture.sendRequest("/v1/status", null, TOKEN).statusCode()).isEqualTo(200);
        authenticated.exchangePing();
    }

    /** A GOAWAY, which clients would report as RESOURCE_EXHAUSTED, fails the ping with an AssertionError. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void closesAConnectionThatResetsTooManyCallsWithoutGoaway(boolean hasToken) throws IOException {
        long frozenNs = System.nanoTime();
        nanoClock = () -> frozenNs;
        RawConnection connection = openHttp2();
        String[] headers = hasToken ? TOKEN : new String[0];
        int burstCount = StreamResets.BURST_COUNT / (hasToken ? 1 : StreamResets.ANONYMOUS_WEIGHT);
        resetCalls(connection, burstCount, headers);

        assertThatThrownBy(() -> resetCalls(connection, 1, headers))
                .isInstanceOfAny(SocketException.class, EOFException.class);
    }

    @Test
    void endsARefusedCallWithoutCancellingIt() throws IOException {
        RawConnection connection = openHttp2();

        var _ = connection.startCall(SkylineGrpc.getApplyUpdatesMethod(), TOKEN);

        var _ = connection.readUntilFrame(RawConnection.HEADERS);
        assertThat(connection.readUntilFrame(RawConnection.RST_STREAM).payload().getInt())
                .as("error code")
                .isZero();
    }

    private static void startPipelining(RawConnection connection, String target, String header, int requestCount) {
        Thread.startVirtualThread(() -> {
            try {
                connection.sendText(
                        (target + " HTTP/1.1\r\nHost: localhost\r\n" + header + "\r\n").repeat(requestCount));
            } catch (IOException _) {
                // The connection may end before the last request.
            }
        });
    }

    /** The connection's first response never ends, so all later ones stay in the gateway. */
    private RawConnection openBlockedHttp1() throws IOException {
        RawConnection connection = openHttp1();
        connection.sendText(formatHealthHeaders("Watch", 5) + "\0".repeat(5));
        assertThat(openReader(connection).readLine()).isEqualTo("HTTP/1.1 200 OK");
        return connection;
    }

    private static void resetCalls(RawConnection connection, int callCount, String... headers) throws IOException {
        for (int index = 1; index <= callCount; index++) {
            connection.cancelCall(connection.startCall(HealthGrpc.getCheckMethod(), headers));
            if (index % 100 == 0 || index == callCount) {
                connection.exchangePing();
            }
        }
    }

    private static void startHealthWatches(RawConnection connection, int callCount, String... headers)
            throws IOException {
        for (int index = 1; index <= callCount; index++) {
            connection.sendMessage(
                    connection.startCall(HealthGrpc.getWatchMethod(), headers),
                    HealthCheckRequest.getDefaultInstance(),
                    true);
            if (index % 100 == 0 || index == callCount) {
                connection.exchangePing();
            }
        }
    }

    private static String formatHealthHeaders(String method, int bodyByteCount) {
        return "POST /grpc.health.v1.Health/%s HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/grpc\r\nContent-Length: %d\r\n\r\n"
                .formatted(method, bodyByteCount);
    }

    private static BufferedReader openReader(RawConnection connection) throws IOException {
        return new BufferedReader(new InputStreamReader(connection.socket.getInputStream(), StandardCharsets.US_ASCII));
    }

    private RawConnection openHttp1() throws IOException {
        connections.add(new RawConnection(fixture));
        return connections.getLast();
    }

    private RawConnection openHttp2() throws IOException {
        connections.add(RawConnection.openHttp2(fixture, 1 << 30));
        return connections.getLast();
    }
}
