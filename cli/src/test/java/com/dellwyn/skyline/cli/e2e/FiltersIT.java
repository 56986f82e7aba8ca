package com.dellwyn.skyline.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.NameList;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.client.StandingQuery;
import com.dellwyn.skyline.client.Watcher;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Filters over four trucks of which each beats the next. A radius of 100 miles makes a list of carriers private. */
@ExtendWith(SharedResources.class)
final class FiltersIT {
    private static final String QUERY = "\"pickup\": {\"lat\": 41.88, \"lon\": -87.63}, \"threshold\": 0.3";

    private final TestCluster cluster;
    private final JsonApi api;

    FiltersIT(TestCluster cluster) {
        this.cluster = cluster;
        api = new JsonApi(cluster.getUrls().getFirst());
    }

    @BeforeEach
    void storeFleet() {
        cluster.client.applyUpdates(List.of(
                createTruck(0, "A"),
                createTruck(1, "B", "hazmat"),
                createTruck(2, "C", "hazmat", "Team Driver"),
                createTruck(3, "")));
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 500})
    void oneShotIsTheSkylineOfTheMatchingTrucks(int miles) throws IOException, InterruptedException {
        Map<String, List<String>> expectedIds = Map.of(
                "\"require_tags\": [], \"exclude_carriers\": []", List.of("F0"),
                "\"require_tags\": [\"HAZMAT\", \"team-driver\"]", List.of("F2"),
                "\"exclude_carriers\": [\"A\", \"b\"]", List.of("F1"),
                "\"exclude_carriers\": [\"A\", \"B\", \"C\"], \"limit\": 5", List.of("F3"),
                "\"only_carriers\": [\"B\", \"C\"], \"exclude_carriers\": [\"B\"]", List.of("F2"),
                "\"only_carriers\": []", List.of());
        for (var entry : expectedIds.entrySet()) {
            JsonNode answer = api.post("/v1/skyline", "{%s, %s}".formatted(formatQuery(miles), entry.getKey()))
                    .body();

            assertThat(answer.get("trucks"))
                    .as(entry.getKey())
                    .extracting(member -> member.get("truck_id").asText())
                    .isEqualTo(entry.getValue());
        }
    }

    @Test
    void invalidListIsRefusedWithItsCause() throws IOException, InterruptedException {
        Map<String, String> expectedMessages = Map.of(
                "\"require_tags\": [\"a\", \" \"]",
                "require_tags[1] is empty",
                "\"only_carriers\": [\"\"]",
                "only_carriers[0] has 0 bytes of UTF-8, but must have 1 to 64",
                "\"exclude_carriers\": \"A\"",
                "exclude_carriers is",
                "\"exclude_carriers\": [%s\"A\"]".formatted("\"A\",".repeat(1_000)),
                "exclude_carriers has 1001 entries");
        for (var entry : expectedMessages.entrySet()) {
            JsonApi.Response response = api.post("/v1/skyline", "{%s, %s}".formatted(QUERY, entry.getKey()));

            assertThat(response.status()).isEqualTo(400);
            assertThat(response.body().at("/error/message").asText()).startsWith(entry.getValue());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 500})
    void webSocketResumesAndMovesWithTheLongestLists(int miles) throws InterruptedException {
        String subscribe =
                "{\"subscribe\": {\"query_id\": \"q\", %s, \"only_carriers\": %s, \"exclude_carriers\": %s%s}}";
        String only = formatList(createLongestList("o", "A", "B", "C"));
        String excluded = formatList(createLongestList("e", "A"));
        JsonNode heldFrame;
        try (JsonApi.Socket socket = api.openSocket()) {
            socket.sendCommand(subscribe.formatted(formatQuery(miles), only, excluded, ""));
            heldFrame = socket.awaitFrame(frame -> frame.at("/answers/0/reset").asBoolean());
            assertThat(socket.answers.get("q")).containsOnlyKeys("F1");
        }
        cluster.client.applyUpdates(
                List.of(Update.newBuilder().setTruckId("F1").setCarrierId("A").build()));

        try (JsonApi.Socket socket = new JsonApi(cluster.getUrls().getLast()).openSocket()) {
            String resume = ", \"resume\": {\"token\": %s, \"cut\": %s}"
                    .formatted(heldFrame.at("/answers/0/resume_token"), heldFrame.get("cut"));
            socket.sendCommand(subscribe.formatted(formatQuery(miles), only, excluded, resume));
            JsonNode entry =
                    socket.awaitFrame(frame -> frame.path("answers").has(0)).at("/answers/0");
            assertThat(entry.get("reset").asBoolean()).isFalse();
            assertThat(entry.get("removals")).extracting(JsonNode::asText).containsExactly("F1");
            assertThat(socket.answers.get("q")).containsOnlyKeys("F2");

            List<Map.Entry<String, Set<String>>> moves = List.of(
                    Map.entry("\"exclude_carriers\": [\"A\", \"C\"]", Set.of()),
                    Map.entry("\"clear_only_carriers\": true", Set.of("F3")),
                    Map.entry("\"exclude_carriers\": [], \"require_tags\": [\"hazmat\"]", Set.of("F1")),
                    Map.entry("\"require_tags\": []", Set.of("F0")));
            for (int index = 0; index < moves.size(); index++) {
                int revision = index + 2;
                socket.sendCommand("{\"move\": {\"query_id\": \"q\", %s}}"
                        .formatted(moves.get(index).getKey()));
                socket.awaitFrame(frame -> frame.at("/answers/0/revision").asInt() == revision);
                assertThat(socket.answers.get("q").keySet())
                        .isEqualTo(moves.get(index).getValue());
            }
        }
    }

    @Test
    void javaClientMovesBetweenTheMethodsWithTheLongestLists() throws InterruptedException, TimeoutException {
        SkylineRequest.Builder request = TestCluster.createQuery(41.88, -87.63, 0.3)
                .setLimit(2)
                .setOnlyCarriers(NameList.newBuilder().addAllNames(createLongestList("j", "A", "B", "C")))
                .setExcludeCarriers(NameList.newBuilder().addAllNames(createLongestList("k", "A")));
        try (Watcher watcher = cluster.client.openWatcher()) {
            StandingQuery query =
                    watcher.subscribe(request.setMaxDistanceMiles(100).build());
            awaitTruck(query, 1, "F1");
            request.getExcludeCarriersBuilder().setNames(1, "B");
            awaitTruck(query, query.move(request.build()), "F2");
            awaitTruck(query, query.move(request.clearMaxDistanceMiles().build()), "F2");
            awaitTruck(query, query.move(request.clearExcludeCarriers().build()), "F0");
        }
    }

    @Test
    void commandLineFiltersAndExplains(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("blocked.txt"), "\uFEFFA\r\n\r\n B \r\n");
        String query =
                " --lat 41.88 --lon -87.63 --threshold 0.3 --max-distance-miles 90 " + cluster.formatMinCutOption();

        assertThat(cluster.startCommand("query --exclude-carriers-file " + file + query)
                        .awaitSuccess())
                .matches("TRUCK .*\nF2 .*\n1 truck.*\n");
        assertThat(cluster.startCommand("explain F0 --require-tags hazmat --only-carriers B,C" + query)
                        .awaitSuccess())
                .contains("because of: require_tags, only_carriers.", "a filter excludes it");
        assertThat(cluster.startCommand("explain F2 --exclude-carriers A" + query)
                        .awaitSuccess())
                .contains("because of: threshold.", "\nF1 ")
                .doesNotContain("F0");
    }

    private String formatQuery(int miles) {
        return "%s, \"max_distance_miles\": %d, \"min_cut\": %s".formatted(QUERY, miles, cluster.readCurrentCut());
    }

    private static void awaitTruck(StandingQuery query, int revision, String truckId)
            throws InterruptedException, TimeoutException {
        var _ = query.awaitAnswer(
                answer -> answer.revision() == revision
                        && answer.members().keySet().equals(Set.of(truckId)),
                Program.TIMEOUT);
    }

    /** The other ids have 64 bytes, nearly all of which JSON must escape. */
    private static List<String> createLongestList(String prefix, String... carriers) {
        return Stream.concat(
                        Stream.of(carriers),
                        IntStream.range(carriers.length, 1_000)
                                .mapToObj(index -> "%s%03d".formatted(prefix, index) + "\1".repeat(60)))
                .toList();
    }

    private static String formatList(List<String> names) {
        return names.stream()
                .collect(Collectors.joining("\", \"", "[\"", "\"]"))
                .replace("\1", "\\u0001");
    }

    private static Update createTruck(int rank, String carrier, String... tags) {
        return Update.newBuilder()
                .setTruckId("F" + rank)
                .setPricePerMile(1 + rank)
                .setRating(4)
                .setHoursLeft(8)
                .addFixes(Fix.newBuilder().setLat(42 + rank / 10.0).setLon(-87.63))
                .setCarrierId(carrier)
                .setTags(NameList.newBuilder().addAllNames(List.of(tags)))
                .build();
    }
}
