package com.dellwyn.skyline.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.api.DrainNodeRequest;
import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.api.StatusRequest;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.server.gateway.GatewayOptions.Limits;
import com.dellwyn.skyline.server.security.Credentials;
import com.linecorp.armeria.common.TlsKeyPair;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.TlsChannelCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.net.http.WebSocketHandshakeException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AccessControlTest {
    @AutoClose
    private GatewayFixture fixture;

    @Test
    void requiresTheRoleOfEachCall() throws Exception {
        fixture =
                new GatewayFixture(new GatewayOptions(GatewayFixture.HOST, 0, null, new FakeTokens(), Limits.DEFAULT));

        for (String path :
                List.of("/v1/status", "/v1/trucks/T", "/v1/export", "/v1/partitions/0/changes", "/metrics")) {
            assertThat(fetchStatusesByToken(path, null)).as(path).containsExactly(401, 200, 200, 200);
        }
        for (String path : List.of("/v1/skyline", "/v1/explain")) {
            assertThat(fetchStatusesByToken(path, "{}")).as(path).containsExactly(401, 400, 400, 400);
        }
        assertThat(fetchStatusesByToken("/v1/updates", "{}")).containsExactly(401, 403, 200, 200);
        assertThat(fetchStatusesByToken("/v1/nodes/1/drain", "")).containsExactly(401, 403, 403, 200);
        assertThat(fixture.sendRequest("/healthz", null).statusCode()).isEqualTo(200);

        assertThat(connectWebSocket(createWebSocketBuilder())).isEqualTo(401);
        assertThat(connectWebSocket(createWebSocketBuilder().subprotocols("skyline", "bearer.r")))
                .isEqualTo(101);
        assertThat(connectWebSocket(createWebSocketBuilder().header("Authorization", "Bearer r")))
                .isEqualTo(101);

        assertThatThrownBy(() -> fixture.createBlockingStub().getStatus(StatusRequest.getDefaultInstance()))
                .hasMessageStartingWith("UNAUTHENTICATED");
        assertThat(createStub("r").getStatus(StatusRequest.getDefaultInstance()).getNodesCount())
                .isEqualTo(1);
        assertThatThrownBy(() -> createStub("r").applyUpdates(UpdateRequest.getDefaultInstance()))
                .hasMessage(
                        "PERMISSION_DENIED: the token has the scopes [query, feed, monitor], but this call requires write or carrier");
        assertThatThrownBy(() -> createStub("w").drainNode(DrainNodeRequest.getDefaultInstance()))
                .hasMessageStartingWith("PERMISSION_DENIED");
        assertThat(fixture.admin.drainedNodeIds).containsExactly(1);
    }

    @Test
    void refusesOtherOriginsAndHostNames() throws Exception {
        fixture = new GatewayFixture();
        String ownOrigin = fixture.createUri("http", "").toString();

        assertThat(fixture.sendRequest("/v1/updates", "{}", "Origin", ownOrigin).statusCode())
                .isEqualTo(200);
        assertThat(connectWebSocket(createWebSocketBuilder().header("Origin", ownOrigin)))
                .isEqualTo(101);
        for (String origin : List.of("http://other.example", "http://127.0.0.1:1", "null")) {
            assertThat(fixture.sendRequest("/v1/updates", "{}", "Origin", origin)
                            .statusCode())
                    .isEqualTo(403);
            assertThat(connectWebSocket(createWebSocketBuilder().header("Origin", origin)))
                    .isEqualTo(403);
        }
        assertThat(fetchStatusWithHost("localhost:443\r\nOrigin: https://localhost"))
                .startsWith("HTTP/1.1 200");
        assertThat(fetchStatusWithHost("localhost:80\r\nOrigin: http://localhost"))
                .startsWith("HTTP/1.1 200");
        assertThat(fetchStatusWithHost("localhost:443\r\nOrigin: http://localhost"))
                .startsWith("HTTP/1.1 403");
        assertThat(fetchStatusWithHost("localhost:8080")).startsWith("HTTP/1.1 200");
        assertThat(fetchStatusWithHost("[::1]:8080")).startsWith("HTTP/1.1 200");
        assertThat(fetchStatusWithHost("localhost.example:8080")).startsWith("HTTP/1.1 403");
    }

    @Test
    void servesAnAllowedOriginWithCorsHeadersAndStillRequiresItsToken() throws Exception {
        String origin = "https://dispatch.example";
        fixture = new GatewayFixture(
                new GatewayOptions(GatewayFixture.HOST, 0, null, new FakeTokens(), Limits.DEFAULT, Set.of(origin)));
        HttpRequest preflight = HttpRequest.newBuilder(fixture.createUri("http", "/v1/updates"))
                .method("OPTIONS", HttpRequest.BodyPublishers.noBody())
                .headers("Origin", origin, "Access-Control-Request-Method", "POST")
                .build();

        try (HttpClient client = HttpClient.newHttpClient()) {
            assertThat(List.of(
                            client.send(preflight, HttpResponse.BodyHandlers.ofString()),
                            fixture.sendRequest("/v1/updates", "{}", "Origin", origin, "Authorization", "Bearer w"),
                            fixture.sendRequest("/v1/updates", "{", "Origin", origin, "Authorization", "Bearer w"),
                            fixture.sendRequest("/v1/updates", "{}", "Origin", origin),
                            fixture.sendRequest("/v1/absent", null, "Origin", origin)))
                    .allSatisfy(response -> assertThat(response.headers().allValues("access-control-allow-origin"))
                            .containsExactly(origin))
                    .map(HttpResponse::statusCode)
                    .containsExactly(204, 200, 400, 401, 404);
        }
        assertThat(connectWebSocket(
                        createWebSocketBuilder().header("Origin", origin).subprotocols("skyline", "bearer.r")))
                .isEqualTo(101);
        assertThat(fixture.sendRequest("/v1/status", null, "Origin", origin + ".org", "Authorization", "Bearer r")
                        .statusCode())
                .isEqualTo(403);
    }

    @Test
    void refusesConnectionsPastTheLimit() throws Exception {
        fixture = new GatewayFixture(
                new GatewayOptions(GatewayFixture.HOST, 0, null, null, new Limits(1_000, 1, 1, 64 << 20)));
        WatchClient client = new WatchClient(fixture, WatchClient.Transport.WEB_SOCKET);

        assertThatThrownBy(() -> fixture.sendRequest("/healthz", null)).isInstanceOf(IOException.class);

        client.subscribe("q", 45);
        client.waitUntilCurrent();
    }

    @ParameterizedTest
    @CsvSource({"4096, 3072", "20000, 15000", "1048576, 20000", "-1, 20000"})
    void connectionLimitLeavesFileDescriptorsToTheNode(long maxFileDescriptorCount, int expectedConnectionCount) {
        assertThat(Limits.createDefault(maxFileDescriptorCount).maxConnections())
                .isEqualTo(expectedConnectionCount);
    }

    @Test
    void servesOnlyTlsWhenConfigured(@TempDir Path directory) throws Exception {
        Credentials.create(directory, List.of());
        TlsKeyPair keyPair = Credentials.getGatewayTlsFiles(directory).readKeyPair();
        fixture = new GatewayFixture(new GatewayOptions(GatewayFixture.HOST, 0, () -> keyPair, null, Limits.DEFAULT));
        ManagedChannel channel = Grpc.newChannelBuilderForAddress(
                        GatewayFixture.HOST,
                        fixture.gateway.getPort(),
                        TlsChannelCredentials.newBuilder()
                                .trustManager(directory.resolve("ca.pem").toFile())
                                .build())
                .build();
        try {
            assertThat(SkylineGrpc.newBlockingStub(channel)
                            .getStatus(StatusRequest.getDefaultInstance())
                            .getNodesCount())
                    .isEqualTo(1);
        } finally {
            channel.shutdownNow();
        }
        assertThatThrownBy(() -> fixture.sendRequest("/healthz", null)).isInstanceOf(IOException.class);
    }

    /** Returns the HTTP status for an unknown token, then for the read, write and admin tokens. */
    private int[] fetchStatusesByToken(String path, String body) throws Exception {
        List<String> tokens = List.of("unknown", "r", "w", "a");
        int[] statuses = new int[tokens.size()];
        for (int index = 0; index < statuses.length; index++) {
            statuses[index] = fixture.sendRequest(path, body, "Authorization", "Bearer " + tokens.get(index))
                    .statusCode();
        }
        return statuses;
    }

    private SkylineGrpc.SkylineBlockingStub createStub(String token) {
        fixture.token = token;
        return fixture.createBlockingStub();
    }

    private WebSocket.Builder createWebSocketBuilder() {
        return fixture.httpClient.newWebSocketBuilder();
    }

    /** Returns the HTTP status of the handshake. */
    private int connectWebSocket(WebSocket.Builder builder) {
        try {
            builder.buildAsync(fixture.createUri("ws", "/v1/watch"), new WebSocket.Listener() {})
                    .join()
                    .abort();
            return 101;
        } catch (CompletionException e) {
            return ((WebSocketHandshakeException) e.getCause()).getResponse().statusCode();
        }
    }

    private String fetchStatusWithHost(String host) throws IOException {
        try (Socket socket = new Socket(InetAddress.ofLiteral(GatewayFixture.HOST), fixture.gateway.getPort())) {
            socket.getOutputStream()
                    .write("GET /v1/status HTTP/1.1\r\nHost: %s\r\nConnection: close\r\n\r\n"
                            .formatted(host)
                            .getBytes(StandardCharsets.US_ASCII));
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}
