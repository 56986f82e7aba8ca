package com.dellwyn.skyline.server.gateway;

import static com.dellwyn.skyline.server.gateway.GatewayFixture.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.gateway.GatewayFixture.View;
import com.dellwyn.skyline.server.gateway.WatchClient.HeldAnswer;
import com.dellwyn.skyline.server.gateway.WatchClient.Transport;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** {@link WatchClient} checks exactness and monotonic cuts for every frame of these tests. */
class WatchFaultTest {
    private static final long SEED = Long.getLong("seed", 1);

    private final GatewayFixture fixture = new GatewayFixture();
    private final FakeFleet fleet = fixture.fleet;
    private final FakeCoordinator preferred = fixture.coordinators.get(0);
    private final FakeCoordinator fallback = fixture.coordinators.get(1);

    @AfterEach
    void closeFixture() {
        fixture.close();
        assertThat(preferred.violations).isEmpty();
        assertThat(fallback.violations).isEmpty();
    }

    @Test
    void failsOverFromASilentCoordinatorAndReturnsOnlyOnceItsZoneIsWarm() {
        fallback.lagSequenceCount = 1;
        fleet.commitChanges(Map.of("A", 1.0));
        WatchClient client = new WatchClient(fixture, Transport.GRPC_PACKED);
        HeldAnswer held = client.subscribe("q", 45);
        client.waitUntilCurrent();

        preferred.isSilent = true;
        waitUntilAsserted(() -> assertThat(fallback.getQueryCount()).isEqualTo(1));
        assertThat(fallback.receivedOpenings.getLast().getMinCutList()).containsExactly(1L, FakeFleet.IDLE_SEQUENCE);
        int listingCount = held.listingCount;
        waitUntilAsserted(() -> assertThat(held.listingCount).isGreaterThan(listingCount));
        fallback.lagSequenceCount = 0;
        fleet.commitChanges(Map.of("B", 1.0));
        client.waitUntilCurrent();

        preferred.coldZones = _ -> true;
        preferred.isSilent = false;
        waitUntilAsserted(() -> assertThat(preferred.getShadowCount()).isEqualTo(1));
        fleet.commitChanges(Map.of("C", 1.0));
        client.waitUntilCurrent();

        preferred.coldZones = _ -> false;
        waitUntilAsserted(() -> assertThat(fallback.getQueryCount()).isZero());
        fleet.commitChanges(Map.of("D", 1.0));
        client.waitUntilCurrent();
    }

    @Test
    void reportsAnUnconfirmedPartitionOnlyIfTheGatewayIsNotJustSaturated() {
        WatchClient client = new WatchClient(fixture, Transport.GRPC_PACKED);
        HeldAnswer held = client.subscribe("q", 45);
        client.waitUntilCurrent();
        fleet.isPartitionOneReachable = false;
        waitUntilAsserted(() -> assertThat(held.isStale).isTrue());
        waitUntilReachability("unsettled");

        fixture.unreachableNodeId = FakeFleet.LEADER_NODE_ID;
        waitUntilReachability("incomplete");
        fixture.unreachableNodeId = -1;
        waitUntilReachability("unsettled");

        preferred.repliesToProbes = false;
        waitUntilReachability("incomplete");
    }

    private void waitUntilReachability(String expected) {
        waitUntilAsserted(
                () -> assertThat(fixture.sendRequest("/reachz", null).body()).isEqualTo(expected + "\n"));
    }

    @Test
    void staysWithTheOnlyEvaluatorWhileItLags() {
        WatchClient client = new WatchClient(fixture, Transport.GRPC_PACKED);
        HeldAnswer held = client.subscribe("q", 45);
        client.waitUntilCurrent();

        preferred.lagSequenceCount = 1;
        fleet.commitChanges(Map.of("A", 1.0));
        waitUntilAsserted(() -> assertThat(held.isStale).isTrue());
        int listingCount = held.listingCount;
        waitUntilAsserted(() -> assertThat(held.listingCount).isGreaterThan(listingCount));

        assertThat(fallback.receivedOpenings).isEmpty();
    }

    @Test
    void withholdsAReplacementsAnswerThatLiesBelowTheClientsCut() {
        WatchClient client = new WatchClient(fixture, Transport.GRPC_PACKED);
        HeldAnswer held = client.subscribe("q", 45);
        client.waitUntilCurrent();
        fallback.coldZones = _ -> true;
        fallback.lagSequenceCount = 1;
        fixture.view = new View(2, 0, List.of(1, 0));
        waitUntilAsserted(() -> assertThat(fallback.getShadowCount()).isEqualTo(1));
        fleet.commitChanges(Map.of("A", 1.0));
        client.waitUntilCurrent();

        fallback.coldZones = _ -> false;
        waitUntilAsserted(() -> assertThat(preferred.getQueryCount()).isZero());
        int listingCount = held.listingCount;
        waitUntilAsserted(() -> assertThat(held.listingCount).isGreaterThan(listingCount));

        fallback.lagSequenceCount = 0;
        waitUntilAsserted(() -> assertThat(held.resetCount).isGreaterThan(1));
        client.waitUntilCurrent();
    }

    @Test
    void pacesOpeningsPerZoneSoThatAColdZoneBlocksNoOther() {
        int queryCount = 1_000;
        fixture.coordinators.forEach(
                coordinator -> coordinator.coldZones = zone -> zone.getTile().getMinV() == 0);
        WatchClient client = new WatchClient(fixture, Transport.GRPC_PACKED);
        for (int index = 0; index < queryCount; index++) {
            client.subscribe("north" + index, 45);
        }
        HeldAnswer south = client.subscribe("south", 30);

        waitUntilAsserted(() -> assertThat(south.revision).isEqualTo(1));
        assertThat(preferred.getQueryCount()).isLessThan(queryCount / 4);

        fixture.coordinators.forEach(coordinator -> coordinator.coldZones = _ -> false);
        client.waitUntilCurrent();
    }

    @ParameterizedTest
    @EnumSource
    void suspendsAClientThatStopsReadingAndResetsItLater(Transport transport) {
        WatchClient slowClient = new WatchClient(fixture, transport);
        WatchClient otherClient = new WatchClient(fixture, Transport.GRPC_PACKED);
        HeldAnswer slow = slowClient.subscribe("q", 45);
        otherClient.subscribe("q", 30);
        slowClient.waitUntilCurrent();

        slowClient.setPaused(true);
        waitUntilAsserted(() -> {
            double probability = 1.0 / (2 + fleet.getSequence());
            fleet.commitChanges(IntStream.range(0, 5_000)
                    .boxed()
                    .collect(Collectors.toMap(index -> "%060d".formatted(index), _ -> probability)));
            otherClient.waitUntilCurrent();
            assertThat(preferred.getQueryCount()).isEqualTo(1);
        });
        assertThat(fixture.registry.counter("skyline.gateway.suspensions").count())
                .isPositive();

        slowClient.setPaused(false);
        slowClient.waitUntilCurrent();
        assertThat(slow.resetCount).isGreaterThan(1);
    }

    /** The large frame exceeds the HTTP/2 window and the receive buffer, so its end waits on the gateway's machine. */
    @Test
    void marksAFrameStaleThatExpiresWhileItWaitsForASlowClient() {
        List<WatchClient> slowClients = Arrays.stream(Transport.values())
                .map(transport -> new WatchClient(fixture, transport))
                .toList();
        List<HeldAnswer> slowAnswers =
                slowClients.stream().map(client -> client.subscribe("q", 45)).toList();
        WatchClient otherClient = new WatchClient(fixture, Transport.GRPC_PACKED);
        HeldAnswer other = otherClient.subscribe("q", 45);
        slowClients.forEach(WatchClient::waitUntilCurrent);
        slowClients.forEach(client -> client.setPaused(true));
        fleet.commitChanges(Map.of("A", 1.0));
        waitUntilAsserted(() -> assertThat(slowClients).allMatch(client -> client.hasStoppedReading));

        long sequence = fleet.commitChanges(
                IntStream.range(0, 20_000).boxed().collect(Collectors.toMap("%060d"::formatted, _ -> 1.0)));
        otherClient.waitUntilCurrent();
        fleet.isPartitionOneReachable = false;
        waitUntilAsserted(() -> assertThat(other.isStale).isTrue());

        slowClients.forEach(client -> client.setPaused(false));
        slowClients.forEach(WatchClient::waitUntilCurrent);
        assertThat(slowAnswers).extracting(held -> held.lastFreshSequence).doesNotContain(sequence);
    }

    /** The fixture's gRPC clients refuse messages above 4 MiB. */
    @ParameterizedTest
    @EnumSource(names = {"GRPC", "GRPC_PACKED"})
    void splitsManyLargeAnswersIntoBoundedMessages(Transport transport) {
        fleet.commitChanges(IntStream.range(0, 3_000).boxed().collect(Collectors.toMap("%060d"::formatted, _ -> 1.0)));
        WatchClient client = new WatchClient(fixture, transport);
        for (int index = 0; index < 100; index++) {
            client.subscribe("q" + index, index % 2 == 0 ? 45 : 30);
        }
        client.waitUntilCurrent();
    }

    @Test
    void staysExactAndMonotonicUnderRandomFaults() throws InterruptedException {
        Random random = new Random(SEED);
        int queryCount = 8;
        List<WatchClient> clients = Arrays.stream(Transport.values())
                .map(transport -> new WatchClient(fixture, transport))
                .toList();
        clients.forEach(
                client -> IntStream.range(0, queryCount).forEach(index -> client.subscribe("q" + index, 33 + index)));
        for (int step = 0; step < 1_500; step++) {
            fleet.commitChanges(Map.of("T" + random.nextInt(20), random.nextInt(3) / 2.0));
            FakeCoordinator coordinator = fixture.coordinators.get(random.nextInt(2));
            int action = random.nextInt(400);
            if (action < 160) {
                clients.get(action % clients.size())
                        .moveQuery("q" + random.nextInt(queryCount), random.nextInt(25, 50));
            } else if (action < 180) {
                coordinator.lagSequenceCount = random.nextInt(40);
            } else if (action < 192) {
                List<Integer> nodeIds = random.nextBoolean() ? List.of(0, 1) : List.of(1, 0);
                fixture.view = new View(
                        fixture.view.version() + 1, random.nextInt(-1, 2) / 10.0, nodeIds, 2, random.nextInt(1, 3));
            } else if (action < 200) {
                boolean isCold = random.nextInt(3) == 0;
                coordinator.coldZones = _ -> isCold;
            } else if (action < 202 && step > 700) {
                coordinator.failStreams();
            }
            // Lets faults overlap with flushes and answers in flight.
            Thread.sleep(3);
        }
        for (FakeCoordinator coordinator : fixture.coordinators) {
            coordinator.lagSequenceCount = 0;
            coordinator.coldZones = _ -> false;
        }
        clients.forEach(WatchClient::waitUntilCurrent);
        clients.forEach(WatchClient::disconnect);
        waitUntilAsserted(() ->
                assertThat(preferred.getQueryCount() + fallback.getQueryCount()).isZero());
    }
}
