package com.dellwyn.skyline.cli.e2e;

import static com.dellwyn.skyline.cli.e2e.JsonApi.parseJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.SkylineResponse;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.client.AnswerSnapshot;
import com.dellwyn.skyline.client.StandingQuery;
import com.dellwyn.skyline.client.Watcher;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Windows over a fleet in which no truck beats another: a higher index is dearer, has more hours, and is nearer. */
@ExtendWith(SharedResources.class)
final class WindowsIT {
    private static final int TRUCK_COUNT = 300;
    private static final String QUERY = "\"pickup\": {\"lat\": 41.88, \"lon\": -87.63}, \"threshold\": 0.3";

    private final TestCluster cluster;
    private final JsonApi api;

    WindowsIT(TestCluster cluster) {
        this.cluster = cluster;
        api = new JsonApi(cluster.getUrls().getFirst());
    }

    @BeforeEach
    void storeFleet() {
        cluster.client.applyUpdates(IntStream.range(0, TRUCK_COUNT)
                .mapToObj(index -> createTruck("W" + index, index))
                .toList());
    }

    @Test
    void oneShotListsTheWindowInEachOrder() throws IOException, InterruptedException {
        Map<String, List<String>> expectedIds = Map.of(
                "\"order_by\": \"price_per_mile\"", List.of("W0", "W1"),
                "\"order_by\": \"price_per_mile\", \"offset\": 299", List.of("W299"),
                "\"order_by\": \"distance\", \"offset\": 100", List.of("W199", "W198"),
                "\"order_by\": \"hours_left\"", List.of("W299", "W298"),
                "\"order_by\": \"rating\"", List.of("W299", "W298"),
                "\"offset\": 1", List.of("W298", "W297"),
                "\"offset\": 10000", List.of(),
                "\"order_by\": \"score\", \"score_weights\": {\"price_per_mile\": 2, \"hours_left\": 1}",
                        List.of("W0", "W1"),
                "\"order_by\": \"score\", \"score_weights\": {\"price_per_mile\": 1, \"hours_left\": 1}",
                        List.of("W299", "W298"));
        for (var entry : expectedIds.entrySet()) {
            JsonNode answer = api.post("/v1/skyline", "{%s, \"limit\": 2, %s}".formatted(QUERY, entry.getKey()))
                    .body();

            assertThat(answer.get("trucks"))
                    .as(entry.getKey())
                    .extracting(member -> member.at("/truck/truck_id").asText())
                    .isEqualTo(entry.getValue());
            assertThat(answer.get("total_count").asInt()).isEqualTo(TRUCK_COUNT);
        }
    }

    @Test
    void equalTrucksAreInTheUtf8OrderOfTheirIds() {
        List<String> ids = List.of("V10", "V9", "\uff21", "\ud83d\ude9a");
        cluster.client.applyUpdates(ids.stream().map(id -> createTruck(id, -1)).toList());
        SkylineRequest.Builder request = createWindow("price_per_mile", 4);

        assertThat(cluster.client.querySkyline(request.build()).getTrucksList())
                .extracting(Member::getTruckId)
                .isEqualTo(ids);
        SkylineResponse page =
                cluster.client.querySkyline(request.setOffset(2).setLimit(1).build());
        assertThat(page.getTrucksList()).extracting(Member::getTruckId).containsExactly("\uff21");
    }

    @Test
    void invalidWindowIsRefusedWithItsCause() throws IOException, InterruptedException {
        Map<String, String> expectedMessages = Map.of(
                "\"limit\": 0", "limit is 0, but must be in [1, 1000]",
                "\"limit\": 1001", "limit is 1001",
                "\"limit\": 1, \"offset\": -1", "offset is -1",
                "\"limit\": 1, \"offset\": 10001", "offset is 10001",
                "\"offset\": 0", "limit is missing, but offset requires it",
                "\"order_by\": \"rating\"", "limit is missing, but order_by requires it",
                "\"limit\": 1, \"order_by\": \"cost\"", "order_by is \"cost\", but must be price_per_mile,",
                "\"limit\": 1, \"order_by\": \"score\"", "score_weights is missing",
                "\"limit\": 1, \"score_weights\": {}", "score_weights requires the order_by \"score\"",
                "\"limit\": 1, \"order_by\": \"score\", \"score_weights\": {\"rating\": -1}",
                        "score_weights.rating is -1");
        for (var entry : expectedMessages.entrySet()) {
            JsonApi.Response response = api.post("/v1/skyline", "{%s, %s}".formatted(QUERY, entry.getKey()));

            assertThat(response.status()).isEqualTo(400);
            assertThat(response.body().at("/error/message").asText()).startsWith(entry.getValue());
        }
    }

    @Test
    void webSocketGetsOnlyTheChangesOfItsWindowAndResumes() throws InterruptedException {
        String subscribe =
                "{\"subscribe\": {\"query_id\": \"q\", %s, \"order_by\": \"price_per_mile\", \"limit\": 2%s}}";
        JsonNode heldFrame;
        try (JsonApi.Socket socket = api.openSocket()) {
            socket.sendCommand(subscribe.formatted(QUERY, ", \"min_cut\": " + cluster.readCurrentCut()));
            socket.awaitFrame(frame -> hasTotalCount(frame, TRUCK_COUNT));
            removeTrucks(100, 101);
            socket.awaitFrame(frame -> {
                assertThat(frame.at("/answers/0/upserts")).isEmpty();
                assertThat(frame.at("/answers/0/removals")).isEmpty();
                return hasTotalCount(frame, TRUCK_COUNT - 1);
            });
            removeTrucks(0, 1);
            heldFrame = socket.awaitFrame(frame -> hasTotalCount(frame, TRUCK_COUNT - 2));
            assertThat(socket.answers.get("q")).containsOnlyKeys("W1", "W2");
        }
        removeTrucks(1, 2);

        try (JsonApi.Socket socket = new JsonApi(cluster.getUrls().getLast()).openSocket()) {
            socket.sendCommand(subscribe.formatted(
                    QUERY,
                    ", \"min_cut\": %s, \"resume\": {\"token\": %s, \"cut\": %s}"
                            .formatted(
                                    cluster.readCurrentCut(),
                                    heldFrame.at("/answers/0/resume_token"),
                                    heldFrame.get("cut"))));
            JsonNode entry = socket.awaitFrame(frame ->
                            frame.has("answers") && !frame.get("answers").isEmpty())
                    .at("/answers/0");

            assertThat(entry.get("reset").asBoolean()).isFalse();
            assertThat(entry.get("removals")).extracting(JsonNode::asText).containsExactly("W1");
            assertThat(socket.answers.get("q")).containsKey("W3");
            assertThat(entry.get("total_count").asInt()).isEqualTo(TRUCK_COUNT - 3);
        }
    }

    @Test
    void javaClientSortsAWindowThroughRefillsAndMoves() throws InterruptedException, TimeoutException {
        try (Watcher watcher = cluster.client.openWatcher()) {
            StandingQuery query =
                    watcher.subscribe(createWindow("price_per_mile", 3).build());
            assertThat(awaitIds(query, 1, TRUCK_COUNT)).containsExactly("W0", "W1", "W2");
            removeTrucks(0, 98);
            assertThat(awaitIds(query, 1, 202)).containsExactly("W98", "W99", "W100");

            int revision = query.move(createWindow("distance", 2).setOffset(1).build());
            assertThat(awaitIds(query, revision, 202)).containsExactly("W298", "W297");
            revision = query.move(TestCluster.createQuery(41.88, -87.63, 0.3).build());
            assertThat(awaitIds(query, revision, 202)).hasSize(202);
            assertThat(query.getAnswer().orElseThrow().members().values()).noneMatch(Member::hasTruck);
            revision = query.move(createWindow("hours_left", 1).build());
            assertThat(awaitIds(query, revision, 202)).containsExactly("W299");
        }
    }

    @Test
    void commandLineSelectsAWindow() {
        String query = " --lat 41.88 --lon -87.63 --threshold 0.3 " + cluster.formatMinCutOption();
        String window = " --order-by score --score-weights price=2,hours=1 --offset 9 --limit 2";

        assertThat(cluster.startCommand("query" + window + query).awaitSuccess())
                .matches("TRUCK .*\nW9 .*\nW10 .*\n2 of 300 trucks.*\n");
        assertThat(cluster.startCommand("watch --duration 0.1" + window + query).awaitSuccess())
                .containsPattern("\nW9 .*\nW10 .*\n.* 2 of 300 trucks");
        String frame = cluster.startCommand("watch --json --duration 0.1" + window + query)
                .awaitSuccess()
                .lines()
                .findFirst()
                .orElseThrow();
        assertThat(hasTotalCount(parseJson(frame), TRUCK_COUNT)).isTrue();
        assertThat(cluster.startCommand("query --sort price --rows 5000" + query)
                        .awaitSuccess())
                .contains("\n300 trucks");
        assertThat(cluster.startCommand("query --offset 3" + query).awaitExit().stderr())
                .contains("--offset requires --limit");
        assertThat(cluster.startCommand("query --order-by score --score-weights price=1" + query)
                        .awaitExit()
                        .stderr())
                .contains("--order-by score requires --limit");
    }

    private static Update createTruck(String truckId, int index) {
        return Update.newBuilder()
                .setTruckId(truckId)
                .setPricePerMile(1 + index / 100.0)
                .setRating(4)
                .setHoursLeft(1 + index / 100.0)
                .addFixes(Fix.newBuilder().setLat(45 - index / 100.0).setLon(-87.63))
                .build();
    }

    private static SkylineRequest.Builder createWindow(String orderBy, int limit) {
        return TestCluster.createQuery(41.88, -87.63, 0.3).setOrderBy(orderBy).setLimit(limit);
    }

    private static boolean hasTotalCount(JsonNode frame, int totalCount) {
        return frame.at("/answers/0/total_count").asInt() == totalCount;
    }

    private static List<String> awaitIds(StandingQuery query, int revision, int totalCount)
            throws InterruptedException, TimeoutException {
        AnswerSnapshot answer = query.awaitAnswer(
                snapshot -> snapshot.revision() == revision && snapshot.totalCount() == totalCount, Program.TIMEOUT);
        return List.copyOf(answer.members().keySet());
    }

    private void removeTrucks(int firstIndex, int endIndex) {
        cluster.client.applyUpdates(IntStream.range(firstIndex, endIndex)
                .mapToObj(index -> Update.newBuilder()
                        .setTruckId("W" + index)
                        .setRemove(true)
                        .build())
                .toList());
    }
}
