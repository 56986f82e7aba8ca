package com.dellwyn.skyline.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.api.ExportPage;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.SkylineResponse;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateResponse;
import com.dellwyn.skyline.api.UpdateResult;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(120)
final class SkylineClientTest {
    private static final SkylineRequest QUERY = SkylineRequest.getDefaultInstance();
    private static final SkylineResponse ANSWER =
            SkylineResponse.newBuilder().addCut(7).build();

    @Test
    void failsOverFromOverloadedAndUnresponsiveGateways() {
        try (var overloaded = new FakeGateway();
                var unresponsive = new FakeGateway();
                var healthy = new FakeGateway();
                var client = new SkylineClient(
                        new ClientOptions(List.of(overloaded.getUrl(), unresponsive.getUrl(), healthy.getUrl()))
                                .setAttemptTimeout(Duration.ofMillis(500)))) {
            overloaded.queryHandler = _ -> {
                throw Status.RESOURCE_EXHAUSTED.asRuntimeException();
            };
            healthy.queryHandler = _ -> ANSWER;
            for (int index = 0; index < 3; index++) {
                assertThat(client.querySkyline(QUERY)).isEqualTo(ANSWER);
            }
        }
    }

    /** The operating system accepts connections to the silent port, and nothing reads them. */
    @Test
    void leavesASilentGatewayBeforeAnyAttemptTimesOut() throws Exception {
        try (var silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                var healthy = new FakeGateway();
                var client = new SkylineClient(
                        new ClientOptions(List.of("http://127.0.0.1:" + silent.getLocalPort(), healthy.getUrl()))
                                .setTimeout(Duration.ofHours(1))
                                .setAttemptTimeout(Duration.ofHours(1))
                                .setSilenceTimeout(Duration.ofMillis(800)))) {
            healthy.queryHandler = _ -> ANSWER;
            healthy.updateHandler = request -> UpdateResponse.newBuilder()
                    .addAllResults(Collections.nCopies(
                            request.getUpdatesCount(),
                            UpdateResult.newBuilder().setApplied(true).build()))
                    .build();
            List<Callable<Boolean>> calls = List.of(
                    () -> client.querySkyline(QUERY).equals(ANSWER),
                    () -> client.applyUpdates(List.of(Update.getDefaultInstance()))
                            .getFirst()
                            .getApplied());
            try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
                for (Future<Boolean> result : threads.invokeAll(Collections.nCopies(4, calls).stream()
                        .flatMap(List::stream)
                        .toList())) {
                    assertThat(result.get()).isTrue();
                }
            }
        }
    }

    /** A load balancer answers pings itself, and passes the first request of each kind to a silent gateway. */
    @Test
    void repeatsAnUnansweredCallToTheOnlyUrl() {
        var queryCount = new AtomicInteger();
        var exportCount = new AtomicInteger();
        try (var balancer = new FakeGateway();
                var client = new SkylineClient(new ClientOptions(List.of(balancer.getUrl()))
                        .setTimeout(Duration.ofMinutes(1))
                        .setAttemptTimeout(Duration.ofMillis(200)))) {
            balancer.queryHandler = _ -> queryCount.getAndIncrement() == 0 ? null : ANSWER;
            balancer.exportHandler = _ -> exportCount.getAndIncrement() == 0 ? null : ExportPage.getDefaultInstance();

            assertThat(client.querySkyline(QUERY)).isEqualTo(ANSWER);
            assertThat(client.exportFleet()).hasSize(1);
        }
    }

    /** nginx takes its gateways in turn, so other clients' calls can send every attempt to a silent one. */
    @Test
    @ExpectedToFail("each attempt lasts twice as long as the one before, so only three fit in the timeout")
    void outlastsThreeUnansweredAttemptsAtTheOnlyUrl() {
        var queryCount = new AtomicInteger();
        try (var balancer = new FakeGateway();
                var client = new SkylineClient(new ClientOptions(List.of(balancer.getUrl()))
                        .setTimeout(Duration.ofMillis(1_200))
                        .setAttemptTimeout(Duration.ofMillis(200)))) {
            balancer.queryHandler = _ -> queryCount.getAndIncrement() < 3 ? null : ANSWER;

            assertThat(client.querySkyline(QUERY)).isEqualTo(ANSWER);
        }
    }

    @Test
    void doesNotRetryARefusal() {
        var callCount = new AtomicInteger();
        try (var gateway = new FakeGateway();
                var client = new SkylineClient(gateway.getUrl())) {
            gateway.queryHandler = _ -> {
                callCount.incrementAndGet();
                throw Status.INVALID_ARGUMENT
                        .withDescription("pickup is missing")
                        .asRuntimeException();
            };
            assertThatThrownBy(() -> client.querySkyline(QUERY)).hasMessage("INVALID_ARGUMENT: pickup is missing");
            assertThat(callCount).hasValue(1);
        }
    }

    @Test
    void retriesARefusalThatIsNotTheGateways() {
        var callCount = new AtomicInteger();
        try (var gateway = new FakeGateway() {
                    @Override
                    public void querySkyline(SkylineRequest request, StreamObserver<SkylineResponse> observer) {
                        observer.onNext(ANSWER);
                        if (callCount.incrementAndGet() == 1) {
                            // After the response headers this status has empty trailers, as one from a GOAWAY has.
                            observer.onError(Status.PERMISSION_DENIED.asException());
                        } else {
                            observer.onCompleted();
                        }
                    }
                };
                var client = new SkylineClient(gateway.getUrl())) {
            assertThat(client.querySkyline(QUERY)).isEqualTo(ANSWER);
            assertThat(callCount).hasValue(2);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"", "gateway:7400", "ftp://gateway", "http://", "http://gateway:99999", "http://gateway/v1"})
    void refusesAMalformedUrl(String url) {
        assertThatThrownBy(() -> new ClientOptions(List.of(url)))
                .hasMessageContaining("url is \"" + url + "\"; expected http://HOST:PORT");
    }
}
