package com.dellwyn.skyline.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class FeedReadBudgetTest {
    /** This many concurrent pages delay another client's acknowledgements by seconds on 3 cores. */
    private static final int READ_COUNT = 256;

    @Test
    @ExpectedToFail(value = "reads of the change feed have no budget", withExceptions = AssertionError.class)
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
}
