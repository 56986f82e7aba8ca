package com.dellwyn.skyline.server.gateway;

import static com.dellwyn.skyline.server.gateway.GatewayFixture.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResponse;
import com.dellwyn.skyline.server.gateway.WatchClient.HeldAnswer;
import io.grpc.Channel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A proxy holds the client's window updates, as a backlog of its requests would. */
final class SharedConnectionTest {
    /** Below half of the fixture's window, after which the client sends a window update. */
    private static final int HOLD_THRESHOLD_BYTES = 100_000;

    private static final int UPDATE_COUNT = 8_000;

    @AutoClose
    private final GatewayFixture fixture = new GatewayFixture();

    @AutoClose("shutdownNow")
    private final ExecutorService proxyThreads = Executors.newVirtualThreadPerTaskExecutor();

    private final AtomicInteger responseByteCount = new AtomicInteger();
    private final CompletableFuture<Void> holdEnd = new CompletableFuture<>();

    @Test
    void queryIsListedWhileAnotherResponseExhaustsTheWindow() throws Exception {
        try (ServerSocket proxy = new ServerSocket(0, 1, InetAddress.ofLiteral(GatewayFixture.HOST))) {
            var _ = proxyThreads.submit(() -> forwardConnection(proxy));
            Channel channel = fixture.openChannel(proxy.getLocalPort());
            WatchClient client = new WatchClient(fixture.fleet, channel);
            HeldAnswer held = client.subscribe("q", 45);
            client.waitUntilCurrent();
            Update update =
                    Update.newBuilder().setTruckId("T".repeat(60)).setRating(1).build();

            Future<UpdateResponse> response = SkylineGrpc.newFutureStub(channel)
                    .applyUpdates(UpdateRequest.newBuilder()
                            .addAllUpdates(Collections.nCopies(UPDATE_COUNT, update))
                            .build());
            waitUntilAsserted(() -> assertThat(responseByteCount).hasValueGreaterThan(HOLD_THRESHOLD_BYTES));
            int listingCount = held.listingCount;
            fixture.fleet.commitChanges(
                    IntStream.range(0, 5_000).boxed().collect(Collectors.toMap("%060d"::formatted, _ -> 1.0)));

            waitUntilAsserted(() -> assertThat(held.listingCount).isGreaterThan(listingCount + 1));
            assertThat(response).isNotDone();
            holdEnd.complete(null);
            assertThat(response.get().getResultsCount()).isEqualTo(UPDATE_COUNT);
            client.waitUntilCurrent();
        }
    }

    /** The other response leaves about 40 KB beside the reserve of 64 KB. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void queryIsListedWhileALargeAnswerWaitsForAWindowUpdateThatIsDue(boolean isFirstAnswer) throws Exception {
        assertThat(isListedBesideLargeAnswer(2_200, 1_600, isFirstAnswer)).isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "no listing can pass an answer that exceeds the window",
            withExceptions = AssertionError.class)
    void queryIsListedWhileAnAnswerExceedsTheWholeWindow() throws Exception {
        assertThat(isListedBesideLargeAnswer(1, 5_000, true)).isTrue();
    }

    /** Compares the stream with one on its own connection. A result of an update and a truck each take about 70 bytes. */
    private boolean isListedBesideLargeAnswer(int updateCount, int truckCount, boolean isFirstAnswer) throws Exception {
        try (ServerSocket proxy = new ServerSocket(0, 1, InetAddress.ofLiteral(GatewayFixture.HOST))) {
            var _ = proxyThreads.submit(() -> forwardConnection(proxy));
            Channel channel = fixture.openChannel(proxy.getLocalPort());
            WatchClient client = new WatchClient(fixture.fleet, channel);
            HeldAnswer held = client.subscribe("q", 45);
            WatchClient reference = new WatchClient(fixture, WatchClient.Transport.GRPC);
            HeldAnswer referenceAnswer = reference.subscribe("q", 45);
            client.waitUntilCurrent();
            Update update =
                    Update.newBuilder().setTruckId("T".repeat(60)).setRating(1).build();
            var _ = SkylineGrpc.newBlockingStub(channel)
                    .applyUpdates(UpdateRequest.newBuilder()
                            .addAllUpdates(Collections.nCopies(updateCount, update))
                            .build());

            fixture.fleet.commitChanges(
                    IntStream.range(0, truckCount).boxed().collect(Collectors.toMap("%060d"::formatted, _ -> 1.0)));
            if (isFirstAnswer) {
                fixture.coordinators.getFirst().dropQueries();
            }
            reference.waitUntilCurrent();
            int listingCount = held.listingCount;
            int referenceCount = referenceAnswer.listingCount;
            waitUntilAsserted(() -> assertThat(
                            held.listingCount >= listingCount + 2 || referenceAnswer.listingCount >= referenceCount + 6)
                    .isTrue());
            boolean isListed = held.listingCount >= listingCount + 2;

            holdEnd.complete(null);
            client.waitUntilCurrent();
            return isListed;
        }
    }

    private long forwardConnection(ServerSocket proxy) throws IOException {
        try (Socket client = proxy.accept();
                Socket gateway = new Socket(proxy.getInetAddress(), fixture.gateway.getPort())) {
            var _ = proxyThreads.submit(() -> copyBytes(client, gateway, _ -> {
                if (responseByteCount.get() > HOLD_THRESHOLD_BYTES) {
                    holdEnd.join();
                }
            }));
            return copyBytes(gateway, client, responseByteCount::addAndGet);
        }
    }

    /** Calls {@code readHandler} with the size of each read before forwarding it, and returns the total size. */
    private static long copyBytes(Socket source, Socket target, IntConsumer readHandler) throws IOException {
        byte[] buffer = new byte[8_192];
        long totalByteCount = 0;
        for (int byteCount; (byteCount = source.getInputStream().read(buffer)) >= 0; totalByteCount += byteCount) {
            readHandler.accept(byteCount);
            target.getOutputStream().write(buffer, 0, byteCount);
        }
        return totalByteCount;
    }
}
