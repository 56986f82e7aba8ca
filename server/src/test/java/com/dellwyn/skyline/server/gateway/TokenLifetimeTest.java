package com.dellwyn.skyline.server.gateway;

import static com.dellwyn.skyline.server.gateway.GatewayFixture.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.api.ExportPage;
import com.dellwyn.skyline.api.ExportRequest;
import com.dellwyn.skyline.server.security.Scope;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Iterator;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Streams whose token becomes invalid. */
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

    private WatchClient startWatch(WatchClient.Transport transport, String token) {
        fixture.token = token;
        WatchClient client = new WatchClient(fixture, transport);
        client.subscribe("q", 45);
        client.waitUntilCurrent();
        return client;
    }
}
