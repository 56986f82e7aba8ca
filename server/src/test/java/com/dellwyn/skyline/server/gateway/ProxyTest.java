package com.dellwyn.skyline.server.gateway;

import static com.dellwyn.skyline.server.gateway.GatewayFixture.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.api.SkylineRequest;
import com.linecorp.armeria.client.BlockingWebClient;
import com.linecorp.armeria.common.AggregatedHttpResponse;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.RequestHeaders;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What proxies, load balancers and HTTP libraries send and expect. */
class ProxyTest {
    private static final String UPDATE = "{\"truck_id\": \"T\", \"rating\": 4}";

    @AutoClose
    private final GatewayFixture fixture = new GatewayFixture(new GatewayOptions(
            GatewayFixture.HOST, 0, null, null, GatewayOptions.Limits.DEFAULT, Set.of("https://fleet.example")));

    private final BlockingWebClient client = BlockingWebClient.of(fixture.createUri("http", ""));

    @ParameterizedTest
    @CsvSource({
        "/healthz, upstream, accept, */*, 200",
        "/v1/status, upstream, accept, */*, 403",
        "/v1/status, fleet.example, accept, */*, 200",
        "/v1/status, upstream, x-forwarded-host, localhost, 403"
    })
    void hostNameIsCheckedExceptForProbes(String path, String host, String name, String value, int expectedStatus) {
        RequestHeaders headers = RequestHeaders.builder(HttpMethod.GET, path)
                .authority(host)
                .add(name, value)
                .build();

        assertThat(client.execute(headers).status().code()).isEqualTo(expectedStatus);
    }

    @ParameterizedTest
    @CsvSource({
        "x-forwarded-host, 'localhost:8443, inner', 200",
        "x-forwarded-host, localhost:9443, 403",
        "sec-fetch-site, same-origin, 200",
        "sec-fetch-site, same-site, 403"
    })
    void ownOriginIsRecognizedBehindAProxyThatReplacesTheHost(String name, String value, int expectedStatus)
            throws Exception {
        assertThat(fixture.sendRequest("/v1/status", null, "Origin", "https://localhost:8443", name, value)
                        .statusCode())
                .isEqualTo(expectedStatus);
    }

    @Test
    void largeResponseIsCompressedAndACompressedRequestIsNamed() throws Exception {
        String body = "{\"updates\": [" + (UPDATE + ",").repeat(999) + UPDATE + "]}";
        AggregatedHttpResponse compressed = client.prepare()
                .post("/v1/updates")
                .header("accept-encoding", "br;q=1.0, gzip;q=0.8")
                .content(body)
                .execute();

        assertThat(compressed.headers().get("content-encoding")).isEqualTo("gzip");
        assertThat(new GZIPInputStream(compressed.content().toInputStream()))
                .hasContent(fixture.sendRequest("/v1/updates", body).body());
        assertThat(fixture.sendRequest("/v1/updates", body, "Content-Encoding", "gzip")
                        .body())
                .contains("Content-Encoding");
    }

    @Test
    void readinessOfTheNodeIgnoresAnUnreachablePartition() throws Exception {
        fixture.fleet.isPartitionOneReachable = false;
        waitUntilAsserted(
                () -> assertThat(fixture.sendRequest("/readyz", null).body()).contains("a partition"));

        assertThat(fixture.sendRequest("/readyz?scope=node", null).statusCode()).isEqualTo(200);
        fixture.admin.hasRejoined = false;
        assertThat(fixture.sendRequest("/readyz?scope=node", null).statusCode()).isEqualTo(503);
    }

    /** gRPC puts an error's message in a header, whose size proxies and libraries limit. */
    @Test
    void errorQuotesOnlyPartOfALongValue() {
        RequestHeaders headers = RequestHeaders.builder(HttpMethod.POST, "/skyline.v1.Skyline/GetStatus")
                .add("content-type", "application/grpc")
                .add("origin", "https://" + "x".repeat(5_000))
                .build();
        SkylineRequest request = SkylineRequest.newBuilder()
                .setPickup(Pickup.newBuilder().setLat(41).setLon(-88))
                .setThreshold(0.5)
                .setLimit(1)
                .setOrderBy("€".repeat(50_000))
                .build();

        assertThat(client.execute(headers).headers().get("grpc-message"))
                .hasSizeLessThan(1_000)
                .contains("allowed_origins");
        assertThatThrownBy(() -> fixture.createBlockingStub().querySkyline(request))
                .hasMessageStartingWith("INVALID_ARGUMENT: order_by");
    }

    @Test
    void announcedGatewayIsNotReadyButServes() throws Exception {
        waitUntilAsserted(() ->
                assertThat(fixture.sendRequest("/readyz", null).statusCode()).isEqualTo(200));

        fixture.gateway.announceShutdown(Duration.ZERO);

        assertThat(fixture.sendRequest("/readyz", null).statusCode()).isEqualTo(503);
        assertThat(fixture.sendRequest("/healthz", null).statusCode()).isEqualTo(200);
        assertThat(fixture.sendRequest("/v1/trucks/T", null).statusCode()).isEqualTo(200);
    }

    @Test
    void updateInProgressFinishesAfterThePortHasClosed() throws IOException {
        int port = fixture.gateway.getPort();
        fixture.fleet.updateCompletion = new CompletableFuture<>();
        CompletableFuture<HttpResponse<String>> response = fixture.httpClient.sendAsync(
                HttpRequest.newBuilder(fixture.createUri("http", "/v1/updates"))
                        .POST(HttpRequest.BodyPublishers.ofString("{\"updates\": [" + UPDATE + "]}"))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
        waitUntilAsserted(() -> assertThat(fixture.fleet.appliedUpdates).hasSize(1));

        CompletableFuture<Void> closed = CompletableFuture.runAsync(fixture.gateway::close);
        waitUntilAsserted(() -> assertThatThrownBy(
                        () -> new Socket(InetAddress.ofLiteral(GatewayFixture.HOST), port).close())
                .isInstanceOf(ConnectException.class));
        fixture.fleet.updateCompletion.complete(true);

        assertThat(response.join().statusCode()).isEqualTo(200);
        closed.join();
    }
}
