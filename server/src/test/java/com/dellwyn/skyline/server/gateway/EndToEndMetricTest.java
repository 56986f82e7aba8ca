package com.dellwyn.skyline.server.gateway;

import static com.dellwyn.skyline.server.gateway.GatewayFixture.waitUntilAsserted;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import io.grpc.Status;
import io.micrometer.core.instrument.Timer;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The tests step the gateway's clock forward, and assert lower bounds only. */
class EndToEndMetricTest {
    private static final UpdateRequest REQUEST = UpdateRequest.newBuilder()
            .addAllUpdates(IntStream.range(0, 400)
                    .mapToObj(index -> Update.newBuilder()
                            .setTruckId("T" + index)
                            .setRating(4)
                            .build())
                    .toList())
            .build();

    private final AtomicLong offsetNs = new AtomicLong();

    @AutoClose
    private final GatewayFixture fixture = new GatewayFixture(
            GatewayOptions.createPlaintext(GatewayFixture.HOST, 0),
            GatewayFixture.createRuntime(() -> System.nanoTime() + offsetNs.get()));

    @BeforeEach
    void subscribeQuery() {
        WatchClient client = new WatchClient(fixture, WatchClient.Transport.GRPC);
        client.subscribe("q", 45);
        client.waitUntilCurrent();
    }

    @Test
    void delayCountsFromTheRefusedFirstAttempt() {
        fixture.fleet.updateCompletion = CompletableFuture.failedFuture(Status.UNAVAILABLE.asRuntimeException());
        assertThatThrownBy(this::sendUpdates).hasMessageContaining("UNAVAILABLE");
        offsetNs.addAndGet(SECONDS.toNanos(3));
        fixture.fleet.updateCompletion = CompletableFuture.completedFuture(true);
        fixture.fleet.commitChanges(Map.of("A", 1.0));

        sendUpdates();

        assertDelayIsAtLeast(3);
    }

    @Test
    void queryThatNeverGetsTheUpdateIsRecorded() {
        fixture.coordinators.forEach(coordinator -> coordinator.isSilent = true);
        fixture.fleet.commitChanges(Map.of("A", 1.0));

        sendUpdates();
        offsetNs.addAndGet(SECONDS.toNanos(10));

        assertDelayIsAtLeast(10);
    }

    private void sendUpdates() {
        var _ = fixture.createBlockingStub().applyUpdates(REQUEST);
    }

    private void assertDelayIsAtLeast(double seconds) {
        Timer delays = fixture.registry.get("skyline.gateway.end.to.end").timer();
        waitUntilAsserted(() -> assertThat(delays.mean(SECONDS)).isGreaterThanOrEqualTo(seconds));
        assertThat(fixture.registry.scrape()).contains("skyline_gateway_end_to_end_seconds_bucket{le=\"2.0\"} 0");
    }
}
