package com.dellwyn.skyline.server.gateway;

import static com.dellwyn.skyline.server.gateway.GatewayFixture.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.WatchCommand;
import com.dellwyn.skyline.server.gateway.WatchClient.Transport;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** How watch streams end, and how many queries they may hold together. */
class WatchLifecycleTest {
    private final GatewayFixture fixture = new GatewayFixture();

    @AfterEach
    void closeFixture() {
        fixture.close();
    }

    @ParameterizedTest
    @EnumSource(names = {"GRPC", "GRPC_PACKED"})
    void sendsFramesAfterAHalfCloseUntilTheCallIsCancelled(Transport transport) {
        WatchClient client = new WatchClient(fixture, transport);
        client.subscribe("q", 45);
        client.halfClose();
        client.waitUntilCurrent();

        fixture.fleet.commitChanges(Map.of("A", 1.0));
        client.waitUntilCurrent();
        assertThat(client.isEnded).isFalse();

        client.disconnect();
        waitForQueryCount(0);
    }

    @ParameterizedTest
    @CsvSource({"WEB_SOCKET, 1001", "GRPC, UNAVAILABLE", "GRPC_PACKED, UNAVAILABLE"})
    void endsStreamsWithTheDocumentedCodeOnShutdown(Transport transport, String expectedCode) {
        WatchClient client = new WatchClient(fixture, transport);
        client.subscribe("q", 45);
        client.waitUntilCurrent();

        fixture.gateway.close();

        waitUntilAsserted(() -> assertThat(client.isEnded).isTrue());
        assertThat(client.endCode).isEqualTo(expectedCode);
    }

    @Test
    void refusesQueriesInAFullHeapOnceTheyExceedTheirMinimumShare() {
        AtomicLong usedBytes = new AtomicLong(GatewayFixture.HEAP_BYTES);
        fixture.ledger.addClientUsage(usedBytes::get);
        fixture.coordinators.forEach(coordinator -> coordinator.coldZones = _ -> true);
        List<WatchClient> clients =
                Stream.generate(this::openFullStream).limit(7).toList();

        waitUntilAsserted(() -> assertThat(clients.stream().flatMap(client -> client.errors.stream()))
                .hasSize(70_000 - (int) fixture.readGauge("queries"))
                .isNotEmpty()
                .allMatch(error -> error.getMessage().contains("no memory")));
        int acceptedCount = (int) fixture.readGauge("queries");
        assertThat(acceptedCount).isBetween(50_000, 65_000);

        usedBytes.set(0);
        new WatchClient(fixture, Transport.GRPC_PACKED).subscribe("accepted", 45);
        waitForQueryCount(acceptedCount + 1);
    }

    @Test
    void refusesAQueryPastTheLimitOfTheGatewayUntilAStreamEnds() {
        fixture.coordinators.forEach(coordinator -> coordinator.coldZones = _ -> true);
        List<WatchClient> fullClients =
                Stream.generate(this::openFullStream).limit(20).toList();
        waitForQueryCount(200_000);
        WatchClient client = new WatchClient(fixture, Transport.GRPC_PACKED);

        client.subscribe("refused", 45);
        waitUntilAsserted(() -> assertThat(client.errors).hasSize(1));
        assertThat(client.errors.getFirst().getCode()).isEqualTo("RESOURCE_EXHAUSTED");

        fullClients.getFirst().disconnect();
        waitForQueryCount(190_000);
        client.subscribe("accepted", 45);
        waitForQueryCount(190_001);
    }

    private WatchClient openFullStream() {
        WatchClient client = new WatchClient(fixture, Transport.GRPC_PACKED);
        for (int index = 0; index < 10_000; index++) {
            client.sendCommand(WatchCommand.newBuilder().setSubscribe(WatchClient.createSubscribe("q" + index, 45)));
        }
        return client;
    }

    private void waitForQueryCount(int expectedCount) {
        waitUntilAsserted(() -> assertThat(
                        fixture.registry.get("skyline.gateway.queries").gauge().value())
                .isEqualTo(expectedCount));
    }
}
