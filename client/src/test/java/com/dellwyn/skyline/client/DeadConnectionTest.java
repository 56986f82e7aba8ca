package com.dellwyn.skyline.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.api.ExportPage;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.SkylineResponse;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A proxy discards the bytes of its open connections, and forwards those of new ones. */
@Timeout(120)
final class DeadConnectionTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final SkylineRequest QUERY = SkylineRequest.getDefaultInstance();
    private static final SkylineResponse ANSWER =
            SkylineResponse.newBuilder().addCut(1).build();

    private final FakeGateway gateway = new FakeGateway();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    /** The connections of earlier generations are dead. */
    private final AtomicInteger generation = new AtomicInteger();

    private String proxyUrl;

    @BeforeEach
    void startProxy() throws IOException {
        gateway.queryHandler = _ -> ANSWER;
        var listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        proxyUrl = "http://127.0.0.1:" + listener.getLocalPort();
        var _ = threads.submit(() -> {
            try (listener) {
                while (true) {
                    Socket downstream = listener.accept();
                    var upstream = new Socket(
                            listener.getInetAddress(),
                            URI.create(gateway.getUrl()).getPort());
                    startForwarding(downstream, upstream, generation.get());
                    startForwarding(upstream, downstream, generation.get());
                }
            }
        });
    }

    @AfterEach
    void stopProxy() {
        threads.shutdownNow();
        gateway.close();
    }

    @Test
    void oneTimeoutReplacesEverySilentConnection() {
        var options = new ClientOptions(Collections.nCopies(3, proxyUrl)).setSilenceTimeout(Duration.ofHours(1));
        try (var pool = new GatewayPool(options)) {
            List<Gateway> targets =
                    Stream.generate(pool::selectForRequest).limit(3).toList();
            targets.forEach(target -> querySkyline(pool, target, TIMEOUT));
            generation.incrementAndGet();

            assertThatThrownBy(() -> querySkyline(pool, targets.getFirst(), Duration.ofMillis(100)))
                    .isInstanceOf(StatusRuntimeException.class)
                    .hasMessageStartingWith("DEADLINE_EXCEEDED");

            assertThat(targets)
                    .map(target -> querySkyline(pool, target, TIMEOUT))
                    .containsOnly(ANSWER);
        }
    }

    @Test
    void callToTheOnlyGatewayIsRetriedOnANewConnection() {
        try (var client =
                new SkylineClient(new ClientOptions(List.of(proxyUrl)).setAttemptTimeout(Duration.ofSeconds(1)))) {
            client.querySkyline(QUERY);
            generation.incrementAndGet();

            assertThat(client.querySkyline(QUERY)).isEqualTo(ANSWER);
        }
    }

    /** HAProxy stops reading a whole connection while one of its streams is not consumed. */
    @Test
    void callDoesNotShareTheConnectionOfAnExport() {
        gateway.exportHandler = _ -> ExportPage.getDefaultInstance();
        try (var client = new SkylineClient(
                        new ClientOptions(List.of(proxyUrl)).setTimeout(TIMEOUT).setAttemptTimeout(TIMEOUT));
                Stream<ExportPage> _ = client.exportFleet()) {
            generation.incrementAndGet();

            assertThat(client.querySkyline(QUERY)).isEqualTo(ANSWER);
        }
    }

    private static SkylineResponse querySkyline(GatewayPool pool, Gateway target, Duration timeout) {
        return pool.callGateway(target, timeout.toNanos(), stub -> stub.querySkyline(QUERY));
    }

    private void startForwarding(Socket source, Socket destination, int connectionGeneration) {
        var _ = threads.submit(() -> {
            try (destination) {
                byte[] buffer = new byte[4096];
                for (int byteCount; (byteCount = source.getInputStream().read(buffer)) >= 0; ) {
                    if (generation.get() == connectionGeneration) {
                        destination.getOutputStream().write(buffer, 0, byteCount);
                    }
                }
            }
            return null;
        });
    }
}
