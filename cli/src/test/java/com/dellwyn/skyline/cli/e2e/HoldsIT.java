package com.dellwyn.skyline.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.dellwyn.skyline.api.ExplainRequest;
import com.dellwyn.skyline.api.ExplainResponse;
import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.HoldRequest;
import com.dellwyn.skyline.api.HoldResponse;
import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.client.SkylineClient;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.util.concurrent.Futures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Holds on real processes, through HTTP, the Java client and the command line. */
@ExtendWith(SharedResources.class)
final class HoldsIT {
    private final TestCluster cluster;
    private final String best;
    private final String second;

    @TempDir
    Path directory;

    HoldsIT(TestCluster cluster) {
        this.cluster = cluster;
        String prefix = cluster.createIdPrefix();
        best = prefix + "best";
        second = prefix + "second";
    }

    @BeforeEach
    void addTrucks() {
        cluster.removeAllTrucks();
        cluster.client.applyUpdates(List.of(createTruck(best, 2), createTruck(second, 3)));
    }

    @Test
    void exactlyOneDispatcherWinsEachRaceAcrossGateways() throws Exception {
        List<JsonApi> gateways = cluster.getUrls().stream().map(JsonApi::new).toList();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int race = 0; race < 20; race++) {
                List<Future<JsonApi.Response>> calls = new ArrayList<>();
                for (int index = 0; index < 6; index++) {
                    JsonApi gateway = gateways.get(index % gateways.size());
                    Map<String, Object> hold =
                            Map.of("truck_id", best, "hold_id", race + "-" + index, "ttl_seconds", 600);
                    calls.add(threads.submit(() -> postJson(gateway, "/v1/holds", hold)));
                }
                List<Integer> statuses = calls.stream()
                        .map(call -> Futures.getUnchecked(call).status())
                        .toList();
                assertThat(statuses).containsExactlyInAnyOrder(200, 409, 409, 409, 409, 409);

                Map<String, Object> winner = Map.of("truck_id", best, "hold_id", race + "-" + statuses.indexOf(200));
                assertThat(postJson(gateways.getFirst(), "/v1/holds/release", winner)
                                .body()
                                .fieldNames())
                        .toIterable()
                        .containsExactly("truck_id", "partition", "sequence");
            }
        }
    }

    @Test
    void refusalNamesItsCause() throws Exception {
        JsonApi gateway = new JsonApi(cluster.getUrls().getFirst());
        postJson(gateway, "/v1/holds/release", Map.of("truck_id", best, "hold_id", "ended"));
        Map<Map<String, Object>, String> expectedErrors = Map.of(
                Map.of("truck_id", best + "-unknown", "hold_id", "a"), "404 NOT_FOUND truck_id",
                Map.of("truck_id", best, "hold_id", "a", "max_price_per_mile", 1.999),
                        "400 FAILED_PRECONDITION truck_id",
                Map.of("truck_id", best, "hold_id", "a", "max_price_per_mile", 1.99996),
                        "400 FAILED_PRECONDITION truck_id",
                Map.of("truck_id", best, "hold_id", "ended"), "400 FAILED_PRECONDITION hold_id",
                Map.of("truck_id", best), "400 INVALID_ARGUMENT hold_id has 0 bytes",
                Map.of("hold_id", "a"), "400 INVALID_ARGUMENT truck_id has 0 bytes",
                Map.of("truck_id", best, "hold_id", "a", "ttl_seconds", 0), "400 INVALID_ARGUMENT ttl_seconds is 0",
                Map.of("truck_id", best, "hold_id", "a", "ttl", 5), "400 INVALID_ARGUMENT");

        for (Map.Entry<Map<String, Object>, String> expected : expectedErrors.entrySet()) {
            JsonApi.Response response = postJson(gateway, "/v1/holds", expected.getKey());
            JsonNode error = response.body().get("error");
            assertThat(response.status() + " " + error.get("code").asText() + " "
                            + error.get("message").asText())
                    .startsWith(expected.getValue());
        }
        assertThat(listMembers(cluster.client)).containsExactly(best);
    }

    @Test
    void heldTruckDominatesNobodyUntilItsHoldExpires() {
        HoldResponse response =
                cluster.client.holdTruck(createHold(best, "a").setTtlSeconds(5).build());

        assertThat(listMembers(cluster.client)).containsExactly(second);
        ExplainResponse explanation = cluster.client.explainTruck(ExplainRequest.newBuilder()
                .setTruckId(best)
                .setPickup(SkylineClient.createPickup(41, -87))
                .build());
        assertThat(explanation.getExclusionsList()).containsExactly("held");
        assertThat(explanation.getProbability()).isZero();
        assertThat(cluster.client
                        .getChanges(response.getPartition(), response.getSequence() - 1)
                        .getChangesList())
                .anyMatch(change ->
                        change.getTruckId().equals(best) && change.getTruck().getHeld());
        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(() -> assertThat(listMembers(cluster.client)).containsExactly(best));
    }

    @Test
    void refusalOfACommandWithAGivenIdEndsThatId() throws IOException {
        assertThat(cluster.startCommand("hold --hold-id repeated --max-price-per-mile 1", best)
                        .awaitExit()
                        .stderr())
                .contains("max_price_per_mile");

        assertThat(cluster.startCommand("hold --hold-id repeated", best)
                        .awaitExit()
                        .stderr())
                .contains("was released");
    }

    @Test
    void backupKeepsAHoldAndAnExportShowsOnlyTheFlag() throws IOException {
        String holdId = JsonApi.parseJson(
                        cluster.startCommand("hold --json", best).awaitSuccess())
                .get("hold_id")
                .asText();
        cluster.startCommand("hold --ttl 3600 --hold-id timed", second).awaitSuccess();
        Path backup = directory.resolve("backup.jsonl");
        cluster.startCommand("backup --output", backup).awaitSuccess();
        for (String name : List.of("fleet.csv", "fleet.jsonl")) {
            cluster.startCommand("export --output", directory.resolve(name)).awaitSuccess();
            assertThat(Files.readAllLines(directory.resolve(name)))
                    .filteredOn(line -> line.contains(best))
                    .singleElement()
                    .matches(line ->
                            (line.endsWith(",true,,") || line.contains("\"held\":true")) && !line.contains(holdId));
        }
        cluster.startCommand("import", directory.resolve("fleet.csv")).awaitSuccess();
        assertThat(listMembers(cluster.client)).isEmpty();
        cluster.startCommand("release --hold-id", holdId, best).awaitSuccess();
        cluster.startCommand("release --hold-id timed", second).awaitSuccess();

        try (TestCluster target = new TestCluster(cluster.distribution, 1)) {
            target.startCommand("restore", backup).awaitSuccess();

            assertThat(listMembers(target.client)).isEmpty();
            assertThatThrownBy(() ->
                            target.client.holdTruck(createHold(second, "other").build()))
                    .hasMessageStartingWith("ALREADY_EXISTS");
            target.startCommand("release --hold-id", holdId, best).awaitSuccess();
            assertThat(listMembers(target.client)).containsExactly(best);
        }
    }

    private static JsonApi.Response postJson(JsonApi gateway, String path, Map<String, ?> body)
            throws IOException, InterruptedException {
        return gateway.post(path, new ObjectMapper().writeValueAsString(body));
    }

    private static List<String> listMembers(SkylineClient client) {
        return client.querySkyline(TestCluster.createQuery(41, -87, 0.5).build()).getTrucksList().stream()
                .map(Member::getTruckId)
                .toList();
    }

    private static HoldRequest.Builder createHold(String truckId, String holdId) {
        return HoldRequest.newBuilder().setTruckId(truckId).setHoldId(holdId);
    }

    private static Update createTruck(String truckId, double pricePerMile) {
        return Update.newBuilder()
                .setTruckId(truckId)
                .setPricePerMile(pricePerMile)
                .setRating(4)
                .setHoursLeft(8)
                .addFixes(Fix.newBuilder().setLat(41).setLon(-87))
                .build();
    }
}
