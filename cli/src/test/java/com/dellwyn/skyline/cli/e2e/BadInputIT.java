package com.dellwyn.skyline.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.client.Watcher;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Bad input gets an error that names its field, and harms no other request. */
@ExtendWith(SharedResources.class)
final class BadInputIT {
    private static final String FIX = "{\"lat\": 41, \"lon\": -88}";
    private static final String TRUCK =
            "{\"truck_id\": \"ID\", \"price_per_mile\": 2, \"rating\": 4, \"hours_left\": 8, \"fixes\": [" + FIX + "]}";
    private static final String SUBSCRIBE =
            "{\"subscribe\": {\"query_id\": \"%s\", \"pickup\": " + FIX + ", \"threshold\": %s}}";

    private final TestCluster cluster;
    private final JsonApi api;

    BadInputIT(TestCluster cluster) {
        this.cluster = cluster;
        api = new JsonApi(cluster.getUrls().getFirst());
    }

    static Stream<Arguments> listBadUpdates() {
        String invalid = "INVALID_ARGUMENT";
        return Stream.of(
                Arguments.of(TRUCK.replace(": 2,", ": 1001,"), invalid, "price_per_mile"),
                Arguments.of(TRUCK.replace(": 4,", ": \"NaN\","), invalid, "rating"),
                Arguments.of(TRUCK.replace(": 8,", ": -1,"), invalid, "hours_left"),
                Arguments.of(TRUCK.replace("41", "90.1"), invalid, "lat"),
                Arguments.of(TRUCK.replace("-88", "-88, \"weight\": 0"), invalid, "weight"),
                Arguments.of(TRUCK.replace(", \"lon\": -88", ""), invalid, "lon"),
                Arguments.of(TRUCK.replace(FIX, ""), invalid, "fixes"),
                Arguments.of(TRUCK.replace(FIX, String.join(",", Collections.nCopies(33, FIX))), invalid, "fixes"),
                Arguments.of(TRUCK.replace("ID", ""), invalid, "truck_id"),
                Arguments.of(TRUCK.replace("ID", "é".repeat(33)), invalid, "truck_id"),
                Arguments.of(TRUCK.replace("rating", "ratng"), invalid, "ratng"),
                Arguments.of(TRUCK.replace("]}", "], \"observed_at_ms\": 99999999999999}"), invalid, "observed_at_ms"),
                Arguments.of("{\"truck_id\": \"ID\", \"fixes\": [{\"lat\": 0, \"lon\": 0}]}", invalid, "0,0"));
    }

    @ParameterizedTest
    @MethodSource("listBadUpdates")
    void badUpdateDoesNotFailItsBatch(String update, String code, String field) throws Exception {
        String truckId = cluster.createIdPrefix();
        JsonApi.Response response =
                api.post("/v1/updates", "{\"updates\": [" + update + ", " + TRUCK.replace("ID", truckId) + "]}");

        assertThat(response.status()).as("%s", response).isEqualTo(200);
        assertError(response.body().at("/results/0"), code, field);
        assertThat(api.get("/v1/trucks/" + truckId).body().at("/truck/rating").asDouble())
                .isEqualTo(4);
        assertThat(api.get("/v1/trucks/ID").status()).isEqualTo(404);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"pickup": {"lat": 41, "lon": -88}, "threshold": 0}                       | INVALID_ARGUMENT | threshold
            {"pickup": {"lat": 41, "lon": 181}, "threshold": 1}                       | INVALID_ARGUMENT | lon
            {"threshold": 1}                                                          | INVALID_ARGUMENT | pickup
            {"pickup": {"lat": 41, "lon": -88}, "threshold": 1, "radius": 1}          | INVALID_ARGUMENT | radius
            {"pickup": {"lat": 41, "lon": -88}, "threshold": 1, "min_cut": [1]}       | INVALID_ARGUMENT | min_cut
            {"pickup": {"lat": 41, "lon": -88}, "threshold": 1, "min_cut": [0,0,0,999999999]} | OUT_OF_RANGE | min_cut
            {"pickup": {"lat": 41,                                                    | INVALID_ARGUMENT | JSON
            """)
    void badQueryIsRefused(String body, String code, String field) throws Exception {
        JsonApi.Response response = api.post("/v1/skyline", body);
        assertThat(response.status()).as("%s", response).isEqualTo(400);
        assertError(response.body(), code, field);
    }

    @Test
    void oversizedBatchIsRefusedWhole() throws Exception {
        List<String> updates = Collections.nCopies(10_001, TRUCK);
        JsonApi.Response response = api.post("/v1/updates", "{\"updates\": " + updates + "}");

        assertThat(response.body().at("/error/message").asText()).contains("updates", "10001");
        assertThat(cluster.exportTrucks()).isEmpty();
    }

    @Test
    void badCommandsLeaveTheSocketsOtherQueryRunning() throws Exception {
        try (JsonApi.Socket socket = api.openSocket()) {
            socket.sendCommand(SUBSCRIBE.formatted("good", 0.5));
            socket.sendCommand(SUBSCRIBE.formatted("good", 0.5));
            assertError(socket.awaitFrame(frame -> frame.has("error")), "", "good");
            socket.sendCommand(SUBSCRIBE.formatted("bad", 2));
            assertError(socket.awaitFrame(frame -> frame.has("error")), "INVALID_ARGUMENT", "threshold");
            socket.sendCommand("{\"subscribe\":");
            assertError(socket.awaitFrame(frame -> frame.has("error")), "INVALID_ARGUMENT", "JSON");

            String truckId = cluster.createIdPrefix();
            api.post("/v1/updates", "{\"updates\": [" + TRUCK.replace("ID", truckId) + "]}");
            socket.awaitFrame(frame -> frame.findValuesAsText("truck_id").contains(truckId));
            assertThat(socket.answers).containsOnlyKeys("good");
        }
    }

    @Test
    void clientReportsARefusedQuery() {
        SkylineRequest query = TestCluster.createQuery(Double.NaN, 0, 0.5).build();
        assertThatThrownBy(() -> cluster.client.querySkyline(query)).hasMessageContainingAll("INVALID_ARGUMENT", "NaN");
        try (Watcher watcher = cluster.client.openWatcher()) {
            assertThatThrownBy(() -> watcher.subscribe(query).awaitAnswer(_ -> true, Program.TIMEOUT))
                    .hasMessageContainingAll("INVALID_ARGUMENT", "NaN");
        }
    }

    private static void assertError(JsonNode holder, String code, String field) {
        assertThat(holder.at("/error/code").asText())
                .as("%s", holder)
                .isNotEmpty()
                .startsWith(code);
        assertThat(holder.at("/error/message").asText()).contains(field);
    }
}
