package com.dellwyn.skyline.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.ChangesRequest;
import com.dellwyn.skyline.api.SkylineGrpc;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class FeedReadBudgetTest {
    /** This many concurrent pages delay another client's acknowledgements by seconds on 3 cores. */
    private static final int READ_COUNT = 256;

    @Test
    void gatewayBoundsTheConcurrentFeedReadsOfOneClient() {
        try (GatewayFixture fixture = new GatewayFixture()) {
            fixture.fleet.feedReadCompletion = new CompletableFuture<>();
            HttpRequest request = HttpRequest.newBuilder(fixture.createUri("http", "/v1/partitions/0/changes"))
                    .build();
            AtomicInteger responseCount = new AtomicInteger();
            for (int index = 0; index < READ_COUNT; index++) {
                var _ = fixture.httpClient
                        .sendAsync(request, HttpResponse.BodyHandlers.discarding())
                        .thenRun(responseCount::incrementAndGet);
            }
            GatewayFixture.waitUntilAsserted(() -> assertThat(fixture.fleet.feedReadCount.get() + responseCount.get())
                    .isGreaterThanOrEqualTo(READ_COUNT));
            int concurrentReadCount = fixture.fleet.feedReadCount.get();
            fixture.fleet.feedReadCompletion.complete(true);

            assertThat(concurrentReadCount).isLessThan(READ_COUNT);
        }
    }

    /** More reads than any limit admits at once, so one that kept its share would block the last. */
    @Test
    void unreadAndCancelledPagesBlockNoOtherRead() throws Exception {
        try (GatewayFixture fixture = new GatewayFixture();
                RawConnection connection = RawConnection.openHttp2(fixture, 0)) {
            for (int index = 0; index < READ_COUNT; index++) {
                int streamId = connection.startCall(SkylineGrpc.getGetChangesMethod());
                connection.sendMessage(streamId, ChangesRequest.getDefaultInstance(), true);
                var _ = connection.readUntilFrame(RawConnection.HEADERS);
            }
            try (RawConnection pipeline = new RawConnection(fixture)) {
                pipeline.sendText(
                        "GET /v1/partitions/0/changes HTTP/1.1\r\nHost: localhost\r\n\r\n".repeat(READ_COUNT));
                GatewayFixture.waitUntilAsserted(
                        () -> assertThat(fixture.fleet.feedReadCount).hasValueGreaterThan(READ_COUNT));
            }

            assertThat(fixture.sendRequest("/v1/partitions/0/changes", null).statusCode())
                    .isEqualTo(200);
            assertThat(fixture.sendRequest("/v1/export", null).statusCode()).isEqualTo(200);
        }
    }
}
