package com.dellwyn.skyline.server.gateway;

import static com.dellwyn.skyline.server.gateway.GatewayFixture.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.WatchCommand;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class HttpApiTest {
    private static final String PICKUP = "\"pickup\": {\"lat\": 45, \"lon\": -96}";

    @AutoClose
    private final GatewayFixture fixture = new GatewayFixture(new GatewayOptions(
            GatewayFixture.HOST, 0, null, null, new GatewayOptions.Limits(100_000, 10, 100, 64 << 20)));

    @Test
    void failsOnlyTheUpdatesThatCannotBeDecoded() throws Exception {
        HttpResponse<String> response =
                fixture.sendRequest("/v1/updates", """
                {"updates": [{"truck_id": "a", "colour": 1}, {"truck_id": "b", "observed_at_ms": "12", "rating": NaN},
                  {"truck_id": "c", "fixes": [{"lat": "north"}]}, {"truck_id": "d", "fixes": []}, 7,
                  {"truck_id": "e", "observed_at_ms": 1.5}, {"truck_id": "f", "observed_at_ms": 13, "rating": null}]}""", "Content-Type", "application/x-www-form-urlencoded");

        JsonNode results = new ObjectMapper().readTree(response.body()).path("results");
        assertThat(results.findValuesAsText("truck_id")).containsExactly("a", "b", "c", "d", "", "e", "f");
        assertThat(results.get(1).toString())
                .isEqualTo(
                        "{\"truck_id\":\"b\",\"partition\":0,\"sequence\":0,\"applied\":false,\"missing_fields\":[]}");
        assertThat(results.get(2).toString()).isEqualTo("""
                        {"truck_id":"c","error":{"code":"INVALID_ARGUMENT",\
                        "message":"fixes[0].lat is \\"north\\", but must be a number"}}""");
        assertThat(fixture.fleet.appliedUpdates)
                .containsExactly(
                        Update.newBuilder()
                                .setTruckId("b")
                                .setObservedAtMs(12)
                                .setRating(Double.NaN)
                                .build(),
                        Update.newBuilder().setTruckId("f").setObservedAtMs(13).build());
        waitUntilAsserted(() -> assertThat(fixture.sendRequest("/metrics", null).body())
                .contains(
                        "skyline_gateway_updates_total{code=\"INVALID_ARGUMENT\",outcome=\"failed\"} 5.0",
                        "skyline_gateway_updates_total{code=\"OK\",outcome=\"superseded\"} 2.0",
                        "skyline_gateway_request_seconds_count{route=\"/v1/updates\"} 1"));
    }

    @Test
    void refusesBadRequestsWithJsonErrors() throws Exception {
        String updates = "/v1/updates";
        assertInvalid(updates, "", "the JSON value is empty, but must be an object");
        assertInvalid(updates, "[]", "must be an object");
        assertInvalid(updates, "{updates: []}", "malformed JSON at line 1, column 2");
        assertInvalid(updates, "{\"updates\": []} {}", "malformed JSON");
        assertInvalid(updates, "{\"updates\": [], \"updates\": []}", "Duplicate field 'updates'");
        assertInvalid(updates, "{\"updates\": 3}", "updates is 3, but must be an array");
        assertInvalid(
                updates,
                "{\"update\": []}",
                "update is an unknown field; the fields are [updates, writer_id, first_pending_number]");
        assertInvalid(updates, "[".repeat(1_000), "exceeds the maximum allowed (16)");
        assertInvalid(updates, "{\"updates\": [" + "{},".repeat(10_000) + "{}]}", "updates has 10001 entries");
        assertInvalid(updates, " ".repeat(100_001), "at most 100000 bytes");
        assertThat(fixture.fleet.appliedUpdates).isEmpty();

        String skyline = "/v1/skyline";
        assertInvalid(skyline, "{" + PICKUP + "}", "threshold is missing");
        assertInvalid(skyline, "{\"exclude_carriers\": {}}", "exclude_carriers is {}, but must be an array");
        assertInvalid(skyline, "{" + PICKUP + ", \"threshold\": 0}", "threshold is 0, but must be in [1E-6, 1]");
        assertInvalid(skyline, "{\"pickup\": {\"lat\": 45}, \"threshold\": 1}", "pickup.lon is missing");
        assertInvalid(skyline, "{" + PICKUP + ", \"threshold\": 1, \"min_cut\": [0, -1]}", "min_cut[1] is -1");
        assertInvalid(skyline, "{" + PICKUP + ", \"threshold\": 1, \"min_rating\": 6}", "min_rating is 6");
        assertError(
                skyline,
                "{" + PICKUP + ", \"threshold\": 1, \"min_cut\": [0, \"8\"]}",
                400,
                "OUT_OF_RANGE",
                "min_cut[1] is 8");

        assertInvalid("/v1/partitions/x/changes", null, "partition is \"x\"");
        assertInvalid("/v1/partitions/0/changes?since=1", null, "since is an unknown parameter");
        assertInvalid("/v1/watch", null, "requires a WebSocket upgrade");
        assertError("/v1/trucks/absent", null, 404, "NOT_FOUND", "no such truck");
        assertError("/v1/nothing", null, 404, "NOT_FOUND", "GET /v1/nothing matches no route");
        assertError("/v1/nothing?access_token=secret", null, 404, "NOT_FOUND", "GET /v1/nothing matches no route");
        assertError("/nothing", "{}", 404, "NOT_FOUND", "POST /nothing matches no route");
        assertError(updates, null, 405, "UNIMPLEMENTED", "unsupported method");
    }

    @Test
    void decodesTruckIdsInPaths() throws Exception {
        Map<String, String> idsByPath = Map.of(
                "a/b",
                "a/b",
                "a%2Fb",
                "a/b",
                "a//b/",
                "a//b/",
                "a+b%20c",
                "a+b c",
                "%C3%A9%25%3F;x",
                "é%?;x",
                "%2541",
                "%41");
        for (Map.Entry<String, String> entry : idsByPath.entrySet()) {
            assertThat(fetchJson("/v1/trucks/" + entry.getKey(), null)
                            .at("/truck/truck_id")
                            .asText())
                    .isEqualTo(entry.getValue());
        }
        assertThat(fetchJson("/v1/truck", "{\"truck_id\": \"..\"}")
                        .at("/truck/truck_id")
                        .asText())
                .isEqualTo("..");
    }

    @Test
    void printsDefaultsNullsAndMaps() throws Exception {
        assertThat(fixture.sendRequest("/v1/partitions/1/changes?after=4", null).body())
                .isEqualTo("""
                        {"changes":[{"sequence":5,"truck_id":"p1","version":0,"truck":null,"partition":0,"committed_at_ms":null}],"through":5}""");
        assertThat(fetchJson("/v1/status", null).at("/nodes/0/metrics").toString())
                .isEqualTo("{\"load\":0.5}");
        assertThat(fixture.sendRequest("/v1/nodes/3/drain", "").body()).isEqualTo("{}");
        assertThat(fixture.admin.drainedNodeIds).containsExactly(3);
    }

    @Test
    void answersOneShotQueriesAfterEarlierUpdatesOrSaysStale() throws Exception {
        String query = "{" + PICKUP + ", \"threshold\": 0.3}";
        fixture.fleet.commitChanges(Map.of("A", 0.5));
        waitUntilAsserted(() ->
                assertThat(fixture.sendRequest("/v1/skyline", query).body()).isEqualTo("""
                        {"cut":[1,7],"stale":false,"trucks":[{"truck_id":"lat:450000000","probability":1.0},\
                        {"truck_id":"A","probability":0.5}],"total_count":2}"""));

        fixture.coordinators.forEach(coordinator -> coordinator.lagSequenceCount = 1);
        fixture.fleet.commitChanges(Map.of("B", 1.0));
        assertThat(fixture.sendRequest("/v1/skyline", query).body()).startsWith("{\"cut\":[1,7],\"stale\":true");

        fixture.coordinators.forEach(coordinator -> coordinator.lagSequenceCount = 0);
        fixture.fleet.isPartitionOneReachable = false;
        assertThat(fixture.sendRequest("/v1/skyline", query).body()).startsWith("{\"cut\":[2,7],\"stale\":true");
        waitUntilAsserted(() ->
                assertThat(fixture.coordinators.getFirst().getQueryCount()).isZero());
    }

    @Test
    void explainsOnlyARecordThatDidNotChangeMeanwhile() throws Exception {
        String request = "{\"truck_id\": \"T\", " + PICKUP;
        AtomicLong readCount = new AtomicLong();
        fixture.fleet.truckVersions = () -> Math.min(3, readCount.incrementAndGet());
        fixture.fleet.commitChanges(Map.of());

        JsonNode explanation = fetchJson("/v1/explain", request + "}");

        assertThat(explanation.at("/truck/rating").asInt()).isEqualTo(3);
        assertThat(explanation.path("cut").toString()).isEqualTo("[1,7]");
        assertError("/v1/explain", request + ", \"equipment\": \"reefer\"}", 400, "FAILED_PRECONDITION", "reefer");
        fixture.fleet.truckVersions = readCount::incrementAndGet;
        assertError("/v1/explain", request + "}", 409, "ABORTED", "changed during each");
    }

    @Test
    void refusedRequestsConsumeNoEquipmentQuota() throws Exception {
        WatchClient client = new WatchClient(fixture, WatchClient.Transport.GRPC);
        for (int index = 0; index < 65; index++) {
            String fields = "{%s, \"equipment\": \"type_%d\", ".formatted(PICKUP, index);
            String query = fields + "\"threshold\": 1, \"min_cut\": ";
            assertInvalid("/v1/skyline", query + "[0]}", "min_cut has 1 entries");
            assertError("/v1/skyline", query + "[0, 8]}", 400, "OUT_OF_RANGE", "min_cut[1] is 8");
            assertInvalid("/v1/explain", fields + "\"truck_id\": \"T\", \"min_cut\": [0]}", "min_cut has 1 entries");
            assertError("/v1/explain", fields + "\"truck_id\": \"absent\"}", 404, "NOT_FOUND", "no such truck");
            assertError("/v1/explain", fields + "\"truck_id\": \"T\"}", 400, "FAILED_PRECONDITION", "type_");
            client.sendCommand(WatchCommand.newBuilder()
                    .setSubscribe(WatchClient.createSubscribe("q", 45)
                            .setEquipment("type_" + index)
                            .addMinCut(0)));
        }

        waitUntilAsserted(() -> assertThat(client.errors).hasSize(65));
        assertThat(client.errors).allMatch(error -> error.getCode().equals("INVALID_ARGUMENT"));
    }

    @Test
    void refusesAnEquipmentNamePastTheQuota() throws Exception {
        String query = "{" + PICKUP + ", \"threshold\": 1, \"equipment\": \"type_%d\"}";
        for (int index = 0; index < 64; index++) {
            fetchJson("/v1/skyline", query.formatted(index));
        }

        assertError("/v1/skyline", query.formatted(64), 429, "RESOURCE_EXHAUSTED", "type_64");
        waitUntilAsserted(() -> assertThat(fixture.sendRequest("/metrics", null).body())
                .contains("skyline_gateway_queries 0", "skyline_gateway_streams 0"));
    }

    @Test
    void exportsJsonLinesAndNeverTruncatesSilently() throws Exception {
        HttpResponse<String> response = fixture.sendRequest("/v1/export", null);
        assertThat(response.body().lines()).hasSize(3).endsWith("{\"truck_id\":\"T2\",\"remove\":false\t\t\t\t\t}");
        assertThat(response.headers().firstValue("skyline-cut")).contains("0,7");

        HttpResponse<String> withCutLine = fixture.sendRequest("/v1/export?cut=body", null);
        assertThat(withCutLine.body()).isEqualTo("{\"cut\":[0,7]}\n" + response.body());
        assertThat(withCutLine.headers().firstValue("skyline-cut")).isEmpty();
        assertError("/v1/export?cut=trailer", null, 400, "INVALID_ARGUMENT", "trailer");

        fixture.fleet.failingExportPageIndex = 0;
        assertError("/v1/export", null, 503, "UNAVAILABLE", "");
        fixture.fleet.failingExportPageIndex = 2;
        assertThatThrownBy(() -> fixture.sendRequest("/v1/export", null)).isInstanceOf(IOException.class);
        waitUntilAsserted(() -> assertThat(fixture.fleet.openExportCount).hasValue(0));
    }

    @Test
    void servesProbesAndMetrics() throws Exception {
        waitUntilAsserted(() ->
                assertThat(fixture.sendRequest("/readyz", null).statusCode()).isEqualTo(200));
        assertThat(fixture.sendRequest("/metrics", null).body()).contains("skyline_gateway_queries 0");
        waitUntilAsserted(
                () -> assertThat(fixture.sendRequest("/reachz", null).body()).isEqualTo("complete\n"));

        fixture.admin.hasRejoined = false;
        assertThat(fixture.sendRequest("/readyz", null).statusCode()).isEqualTo(503);
        fixture.admin.hasLoadedZones = false;
        fixture.admin.hasRejoined = true;
        assertThat(fixture.sendRequest("/readyz", null).body()).contains(GatewayRole.LOADING_ZONES_REASON);
        fixture.admin.hasLoadedZones = true;

        fixture.fleet.isPartitionOneReachable = false;
        waitUntilAsserted(() ->
                assertThat(fixture.sendRequest("/readyz", null).statusCode()).isEqualTo(503));
        assertThat(fixture.sendRequest("/healthz", null).statusCode()).isEqualTo(200);
        waitUntilAsserted(
                () -> assertThat(fixture.sendRequest("/reachz", null).body()).isEqualTo("incomplete\n"));
    }

    private JsonNode fetchJson(String path, String body) throws Exception {
        HttpResponse<String> response = fixture.sendRequest(path, body);
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        return new ObjectMapper().readTree(response.body());
    }

    private void assertInvalid(String path, String body, String message) throws Exception {
        assertError(path, body, 400, "INVALID_ARGUMENT", message);
    }

    private void assertError(String path, String body, int httpStatus, String code, String message) throws Exception {
        HttpResponse<String> response = fixture.sendRequest(path, body);
        assertThat(response.statusCode()).as(response.body()).isEqualTo(httpStatus);
        JsonNode json = new ObjectMapper().readTree(response.body());
        assertThat(json.fieldNames()).toIterable().as(path).containsExactly("error");
        assertThat(json.at("/error/code").asText()).isEqualTo(code);
        assertThat(json.at("/error/message").asText()).contains(message);
    }
}
