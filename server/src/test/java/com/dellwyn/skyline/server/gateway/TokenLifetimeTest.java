package com.dellwyn.skyline.server.gateway;

import static com.dellwyn.skyline.server.gateway.GatewayFixture.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.api.ChangesRequest;
import com.dellwyn.skyline.api.ChangesResponse;
import com.dellwyn.skyline.api.ExportPage;
import com.dellwyn.skyline.api.ExportRequest;
import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResponse;
import com.dellwyn.skyline.server.security.Scope;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls whose token becomes invalid. */
class TokenLifetimeTest {
    private final FakeTokens tokens = new FakeTokens();

    @AutoClose
    private final GatewayFixture fixture = new GatewayFixture(tokens.createOptions());

    @ParameterizedTest
    @EnumSource
    void watchEndsWithItsTokenOrItsScopeAndOthersContinue(WatchClient.Transport transport) {
        WatchClient removed = startWatch(transport, "r");
        WatchClient reduced = startWatch(transport, "w");
        WatchClient other = startWatch(transport, "query");

        tokens.scopesByToken.remove("r");
        tokens.scopesByToken.put("w", Set.of(Scope.WRITE));

        boolean isWebSocket = transport == WatchClient.Transport.WEB_SOCKET;
        waitUntilAsserted(() -> assertThat(removed.endCode).isEqualTo(isWebSocket ? "4401" : "UNAUTHENTICATED"));
        waitUntilAsserted(() -> assertThat(reduced.endCode).isEqualTo(isWebSocket ? "4403" : "PERMISSION_DENIED"));
        if (isWebSocket) {
            assertThat(removed.errors.getLast().getCode()).isEqualTo("UNAUTHENTICATED");
        }
        waitUntilAsserted(() -> assertThat(fixture.readGauge("queries")).isEqualTo(1));
        assertThat(other.isEnded).isFalse();
    }

    @Test
    void grpcExportEndsWithItsToken() {
        fixture.fleet.exportPageCount = Integer.MAX_VALUE;
        fixture.token = "r";
        Iterator<ExportPage> pages = fixture.createBlockingStub().exportFleet(ExportRequest.getDefaultInstance());
        pages.next();

        tokens.scopesByToken.remove("r");

        assertThatThrownBy(() -> pages.forEachRemaining(_ -> {})).hasMessageStartingWith("UNAUTHENTICATED");
        waitUntilAsserted(() -> assertThat(fixture.fleet.openExportCount).hasValue(0));
    }

    @Test
    void httpExportIsAbortedWithItsToken() throws Exception {
        fixture.fleet.exportPageCount = Integer.MAX_VALUE;
        HttpRequest request = HttpRequest.newBuilder(fixture.createUri("http", "/v1/export"))
                .header("Authorization", "Bearer r")
                .build();
        try (InputStream body = fixture.httpClient
                .send(request, HttpResponse.BodyHandlers.ofInputStream())
                .body()) {
            assertThat(body.read()).isEqualTo('{');

            tokens.scopesByToken.remove("r");

            assertThatIOException().isThrownBy(() -> body.transferTo(OutputStream.nullOutputStream()));
        }
        waitUntilAsserted(() -> assertThat(fixture.fleet.openExportCount).hasValue(0));
    }

    @Test
    void grpcExportOfAStalledReaderEndsWithTheStatusOfItsToken() {
        fixture.fleet.exportPageCount = Integer.MAX_VALUE;
        fixture.token = "r";
        Iterator<ExportPage> pages = fixture.createBlockingStub().exportFleet(ExportRequest.getDefaultInstance());
        pages.next();
        int checkCount = tokens.checkCount.get();
        waitUntilAsserted(() -> assertThat(tokens.checkCount).hasValueGreaterThan(checkCount + 1));

        tokens.scopesByToken.remove("r");

        waitUntilAsserted(() -> assertThat(fixture.fleet.openExportCount).hasValue(0));
        assertThatThrownBy(() -> pages.forEachRemaining(_ -> {})).hasMessageStartingWith("UNAUTHENTICATED");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void grpcCallThatIsCompletedAfterTheRevocationIsNotExecuted(boolean sendsMessageFirst) {
        fixture.token = "w";
        // A client sends the headers of a unary call only with its end.
        var method = SkylineGrpc.getApplyUpdatesMethod().toBuilder()
                .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
                .build();
        ClientCall<UpdateRequest, UpdateResponse> call =
                fixture.createAsyncStub().getChannel().newCall(method, CallOptions.DEFAULT);
        CompletableFuture<Status> result = new CompletableFuture<>();
        call.start(
                new ClientCall.Listener<>() {
                    @Override
                    public void onClose(Status status, Metadata trailers) {
                        result.complete(status);
                    }
                },
                new Metadata());
        call.request(1);
        UpdateRequest request = UpdateRequest.newBuilder()
                .addUpdates(Update.newBuilder().setTruckId("T1").setRemove(true))
                .build();
        if (sendsMessageFirst) {
            call.sendMessage(request);
        }
        waitUntilHeadersAreAuthorized();

        tokens.scopesByToken.remove("w");
        if (!sendsMessageFirst) {
            call.sendMessage(request);
        }
        call.halfClose();

        assertThat(result.join().getCode()).isEqualTo(Status.Code.UNAUTHENTICATED);
        assertThat(fixture.fleet.appliedUpdates).isEmpty();
    }

    @Test
    void httpBodyThatArrivesAfterTheRevocationIsNotExecuted() throws Exception {
        String body = "{\"updates\": [{\"truck_id\": \"T1\", \"remove\": true}]}";
        try (Socket socket = new Socket(
                InetAddress.ofLiteral(GatewayFixture.HOST),
                fixture.createUri("http", "/").getPort())) {
            socket.getOutputStream()
                    .write(("POST /v1/updates HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer w\r\n"
                                    + "Content-Length: %d\r\n\r\n".formatted(body.length()))
                            .getBytes(StandardCharsets.UTF_8));
            waitUntilHeadersAreAuthorized();

            tokens.scopesByToken.remove("w");
            socket.getOutputStream().write(body.getBytes(StandardCharsets.UTF_8));

            assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 401");
        }
        assertThat(fixture.fleet.appliedUpdates).isEmpty();
    }

    @Test
    void readThatEndsAfterTheRevocationReturnsNothing() {
        fixture.token = "r";
        fixture.fleet.feedReadCompletion = new CompletableFuture<>();
        Future<ChangesResponse> response = SkylineGrpc.newFutureStub(
                        fixture.createAsyncStub().getChannel())
                .getChanges(ChangesRequest.getDefaultInstance());
        waitUntilAsserted(() -> assertThat(fixture.fleet.feedReadCount).hasValue(1));

        tokens.scopesByToken.remove("r");
        fixture.fleet.feedReadCompletion.complete(true);

        assertThatThrownBy(response::get).hasMessageContaining("UNAUTHENTICATED");
    }

    /** The first request of a connection is checked for the connection's budget, and then for its route. */
    private void waitUntilHeadersAreAuthorized() {
        waitUntilAsserted(() -> assertThat(tokens.checkCount).hasValue(2));
    }

    private WatchClient startWatch(WatchClient.Transport transport, String token) {
        fixture.token = token;
        WatchClient client = new WatchClient(fixture, transport);
        client.subscribe("q", 45);
        client.waitUntilCurrent();
        return client;
    }
}
