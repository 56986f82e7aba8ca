package com.dellwyn.skyline.server.gateway;

import static com.dellwyn.skyline.server.gateway.GatewayFixture.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.dellwyn.skyline.api.Error;
import com.dellwyn.skyline.api.Move;
import com.dellwyn.skyline.api.Unsubscribe;
import com.dellwyn.skyline.api.WatchCommand;
import com.dellwyn.skyline.server.gateway.WatchClient.HeldAnswer;
import com.dellwyn.skyline.server.gateway.WatchClient.Transport;
import com.dellwyn.skyline.server.proto.OpenQuery;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WatchTest {
    private final GatewayFixture fixture = new GatewayFixture();
    private final FakeFleet fleet = fixture.fleet;
    private final FakeCoordinator coordinator = fixture.coordinators.getFirst();

    @AfterEach
    void closeFixture() {
        fixture.close();
        assertThat(coordinator.violations).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void followsChangesAndMovesUntilDisconnected(Transport transport) {
        fleet.commitChanges(Map.of("A", 1.0, "B", 0.5));
        WatchClient client = new WatchClient(fixture, transport);
        HeldAnswer held = client.subscribe("q", 45);
        client.waitUntilCurrent();

        fleet.commitChanges(Map.of("A", 0.0, "B", 0.75, "C", 1.0));
        client.moveQuery("q", 46);
        client.waitUntilCurrent();
        assertThat(held.resetCount).isEqualTo(1);

        client.moveQuery("q", 30);
        client.waitUntilCurrent();
        assertThat(held.revision).isEqualTo(3);
        int listingCount = held.listingCount;
        waitUntilAsserted(() -> assertThat(held.listingCount).isGreaterThan(listingCount));

        client.disconnect();
        waitUntilAsserted(() -> assertThat(coordinator.getQueryCount()).isZero());
    }

    @Test
    void endsAQueryWhoseOpeningOrMoveIsRefused() {
        coordinator.refusedLatE7 = 460_000_000;
        WatchClient client = new WatchClient(fixture, Transport.GRPC);
        client.subscribe("kept", 44);
        client.subscribe("moved", 45);
        client.waitUntilCurrent();

        client.subscribe("opened", 46);
        client.moveQuery("moved", 46);

        waitUntilAsserted(() -> assertThat(client.errors)
                .extracting(error -> error.getQueryId() + " " + error.getCode() + " " + error.getMessage())
                .containsExactlyInAnyOrder(
                        "opened RESOURCE_EXHAUSTED threshold is too low",
                        "moved RESOURCE_EXHAUSTED threshold is too low"));
        waitUntilAsserted(() -> assertThat(coordinator.getQueryCount()).isEqualTo(1));
    }

    @ParameterizedTest
    @EnumSource
    void answersBadCommandsWithErrorFrames(Transport transport) {
        WatchClient client = new WatchClient(fixture, transport);
        HeldAnswer held = client.subscribe("q", 45);
        client.sendCommand(WatchCommand.newBuilder().setSubscribe(WatchClient.createSubscribe("q", 46)));
        client.sendCommand(WatchCommand.newBuilder().setMove(Move.newBuilder().setQueryId("other")));
        client.sendCommand(WatchCommand.newBuilder()
                .setUnsubscribe(Unsubscribe.newBuilder().setQueryId("other")));
        client.sendCommand(WatchCommand.newBuilder()
                .setMove(Move.newBuilder().setQueryId("q").setPickup(WatchClient.createPickup(91))));
        client.sendCommand(WatchCommand.newBuilder().setSubscribe(WatchClient.createSubscribe("", 45)));
        client.sendCommand(WatchCommand.newBuilder()
                .setSubscribe(WatchClient.createSubscribe("short", 45).addMinCut(0)));
        client.sendCommand(WatchCommand.newBuilder());
        client.sendCommand(WatchCommand.newBuilder()
                .setSubscribe(
                        WatchClient.createSubscribe("future", 45).addMinCut(99).addMinCut(0)));

        waitUntilAsserted(() -> assertThat(client.errors)
                .extracting(Error::getQueryId, Error::getCode)
                .containsExactly(
                        tuple("q", "ALREADY_EXISTS"),
                        tuple("other", "NOT_FOUND"),
                        tuple("other", "NOT_FOUND"),
                        tuple("q", "INVALID_ARGUMENT"),
                        tuple("", "INVALID_ARGUMENT"),
                        tuple("short", "INVALID_ARGUMENT"),
                        tuple("", "INVALID_ARGUMENT"),
                        tuple("future", "OUT_OF_RANGE")));
        fleet.commitChanges(Map.of("A", 1.0));
        client.waitUntilCurrent();
        assertThat(held.revision).isEqualTo(1);

        client.sendCommand(WatchCommand.newBuilder()
                .setUnsubscribe(Unsubscribe.newBuilder().setQueryId("q")));
        waitUntilAsserted(() -> assertThat(coordinator.getQueryCount()).isZero());
    }

    @Test
    void writesTheDocumentedJsonFrames() {
        WatchClient client = new WatchClient(fixture, Transport.WEB_SOCKET);
        client.sendText("{\"subscribe\": {\"query_id\": \"x\", \"radius\": 3}}");
        client.sendText("{\"move\": {}, \"unsubscribe\": {}}");
        client.sendText("{\"subscribe\"");
        client.subscribe("q", 45);
        client.waitUntilCurrent();

        assertThat(client.errors)
                .extracting(Error::getMessage)
                .satisfiesExactly(
                        message -> assertThat(message).startsWith("subscribe.radius is an unknown field"),
                        message -> assertThat(message).startsWith("move and unsubscribe are both set"),
                        message -> assertThat(message).startsWith("malformed JSON at line 1, column 13"));
        assertThat(client.texts.getFirst())
                .matches("\\{\"error\":\\{\"code\":\"INVALID_ARGUMENT\",\"message\":\"[^\"]*\",\"query_id\":\"x\"}}");
        assertThat(client.texts.get(3).replaceFirst("(resume_token\":\")[\\w-]+", "$1TOKEN"))
                .isEqualTo("""
                        {"cut":[0,7],"answers":[{"query_id":"q","revision":1,"reset":true,\
                        "upserts":[{"truck_id":"lat:450000000","probability":1.0}],"removals":[],\
                        "resume_token":"TOKEN"}],"stale":false}""");
    }

    @Test
    void forwardsLimitsInStoredUnits() {
        coordinator.coldZones = _ -> true;
        new WatchClient(fixture, Transport.GRPC)
                .sendCommand(WatchCommand.newBuilder()
                        .setSubscribe(WatchClient.createSubscribe("q", 45)
                                .setIncludeDetails(true)
                                .setMaxDistanceMiles(250)
                                .setMaxPricePerMile(2.0005)
                                .setMinRating(4.5)
                                .setMinHoursLeft(8)
                                .setEquipment("Dry Van")));

        waitUntilAsserted(() -> assertThat(coordinator.receivedOpenings).isNotEmpty());
        OpenQuery open = coordinator.receivedOpenings.getFirst();
        assertThat(open.getZone().getSelector()).isEqualTo("dry_van");
        assertThat(open.getSpec().toString()).isEqualToIgnoringWhitespace("""
                        lat_e7: 450000000 lon_e7: -960000000 threshold: 0.3 include_details: true
                        max_distance_miles: 250.0 max_price: 2000 min_rating: 450 min_hours: 800""");
    }

    @Test
    void moveChangesKeepsAndClearsLimitsAndEquipment() {
        WatchClient client = new WatchClient(fixture, Transport.WEB_SOCKET);
        client.subscribe("q", 45);
        client.waitUntilCurrent();

        assertOpeningAfterMove(client, "\"min_rating\": 4, \"equipment\": \"Dry Van\"", "dry_van", "min_rating: 400");
        client.sendText("{\"move\": {\"query_id\": \"q\", \"equipment\": \"reefer\", \"min_rating\": 6}}");
        assertOpeningAfterMove(client, "\"max_price_per_mile\": 2", "dry_van", "max_price: 2000 min_rating: 400");
        assertOpeningAfterMove(client, "\"clear_limits\": true, \"min_hours_left\": 8", "", "min_hours: 800");
        waitUntilAsserted(() -> assertThat(client.errors)
                .extracting(Error::getMessage)
                .containsExactly("min_rating is 6, but must be in [0, 5]"));
    }

    private void assertOpeningAfterMove(WatchClient client, String moveFields, String equipment, String limits) {
        client.sendText("{\"move\": {\"query_id\": \"q\", " + moveFields + "}}");
        waitUntilAsserted(() -> {
            OpenQuery open = coordinator.receivedOpenings.getLast();
            assertThat(open.getZone().getSelector()).isEqualTo(equipment);
            assertThat(open.getSpec().toString())
                    .isEqualToIgnoringWhitespace("lat_e7: 450000000 lon_e7: -960000000 threshold: 0.3 " + limits);
        });
    }

    @Test
    void stampsFramesInTheClientsClockAfterSyncClock() {
        WatchClient client = new WatchClient(fixture, Transport.WEB_SOCKET);
        client.sendText("{\"sync_clock\": {\"client_time_ms\": 7000000}}");
        client.subscribe("q", 45);
        client.waitUntilCurrent();

        assertThat(client.texts.getFirst()).containsPattern(",\"sent_at_ms\":70\\d{5},\"stale\":false}$");
    }

    @Test
    void holdsTheFirstAnswerBelowMinCut() {
        coordinator.lagSequenceCount = 1;
        long sequence = fleet.commitChanges(Map.of("A", 1.0));
        WatchClient client = new WatchClient(fixture, Transport.GRPC_PACKED);
        client.subscribe("q", 45, sequence, 0L);
        waitUntilAsserted(() -> assertThat(coordinator.getQueryCount()).isEqualTo(1));

        coordinator.lagSequenceCount = 0;
        client.waitUntilCurrent();
        assertThat(client.errors).isEmpty();
    }

    @Test
    void marksFramesStaleWhileAPartitionOrTheCutLags() {
        WatchClient client = new WatchClient(fixture, Transport.GRPC_PACKED);
        HeldAnswer held = client.subscribe("q", 45);
        client.waitUntilCurrent();

        fleet.isPartitionOneReachable = false;
        waitUntilAsserted(() -> assertThat(held.isStale).isTrue());
        fleet.commitChanges(Map.of("A", 1.0));
        client.waitUntilCurrent();
        fleet.isPartitionOneReachable = true;
        waitUntilAsserted(() -> assertThat(held.isStale).isFalse());

        fixture.coordinators.forEach(lagging -> lagging.lagSequenceCount = 1);
        fleet.commitChanges(Map.of("B", 1.0));
        waitUntilAsserted(() -> assertThat(held.isStale).isTrue());
    }

    @Test
    void spreadsTheEndsOfManyQueriesOverTime() {
        List<WatchClient> clients = Stream.generate(() -> new WatchClient(fixture, Transport.GRPC_PACKED))
                .limit(4)
                .toList();
        clients.forEach(client -> IntStream.range(0, 200).forEach(index -> client.subscribe("q" + index, 45)));
        clients.forEach(WatchClient::waitUntilCurrent);

        long startNanos = System.nanoTime();
        fixture.gateway.close();

        waitUntilAsserted(() -> assertThat(clients).allMatch(client -> client.isEnded));
        // 800 queries take 400 ms. A slow machine can only delay the last stream's end.
        assertThat(clients).anyMatch(client -> client.endNanos - startNanos >= TimeUnit.MILLISECONDS.toNanos(200));
    }

    /** The large answer gets a fragmented frame of its own. */
    @Test
    void sendsCompactFramesOnRequest() throws Exception {
        assertThat(fixture.sendRequest("/v1/watch?encoding=small", null).body()).contains("must be plain or compact");
        fixture.watchPath = "/v1/watch?encoding=compact";
        WatchClient client = new WatchClient(fixture, Transport.WEB_SOCKET);
        client.subscribe("north", 45);
        client.subscribe("south", 30);
        client.waitUntilCurrent();

        for (int truckCount : List.of(1, 2_000, 2)) {
            fixture.fleet.commitChanges(IntStream.range(0, truckCount)
                    .boxed()
                    .collect(Collectors.toMap("%060d"::formatted, _ -> 1.0 / (1 + truckCount % 3))));
            client.waitUntilCurrent();
        }

        assertThat(client.texts).allMatch(text -> text.startsWith("{\"cut_delta\":["));
    }
}
