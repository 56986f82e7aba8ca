package com.dellwyn.skyline.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.client.AnswerSnapshot;
import com.dellwyn.skyline.client.StandingQuery;
import com.dellwyn.skyline.client.Watcher;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.util.JsonFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every case of vectors/ through a running cluster. Standing queries start before the updates, one-shot ones after. */
@ExtendWith(SharedResources.class)
final class VectorsIT {
    private static final long VECTOR_START_TIME_MS = 1_700_000_000_000L;

    private final TestCluster cluster;
    private final String idPrefix;
    private final List<Long> minCut;

    VectorsIT(TestCluster cluster) {
        this.cluster = cluster;
        idPrefix = cluster.createIdPrefix();
        minCut = new ArrayList<>(cluster.readCurrentCut());
    }

    static List<Path> listVectors() throws IOException {
        try (Stream<Path> files = Files.list(Path.of(System.getProperty("skyline.root"), "vectors"))) {
            return files.filter(file -> file.toString().endsWith(".json"))
                    .sorted()
                    .toList();
        }
    }

    @ParameterizedTest
    @MethodSource("listVectors")
    void answersOverGrpc(Path file) throws Exception {
        JsonNode vector = readVector(file);
        try (Watcher watcher = cluster.client.openWatcher()) {
            List<StandingQuery> standingQueries = new ArrayList<>();
            for (JsonNode query : vector.get("queries")) {
                standingQueries.add(watcher.subscribe(createRequest(query)));
                standingQueries.getLast().awaitAnswer(_ -> true, Program.TIMEOUT);
            }
            UpdateRequest.Builder request = UpdateRequest.newBuilder();
            JsonFormat.parser().merge(formatUpdates(vector), request);
            for (UpdateResult result : cluster.client.applyUpdates(request.getUpdatesList())) {
                assertThat(result.hasError()).as("%s", result).isFalse();
                raiseMinCut(result.getPartition(), result.getSequence());
            }

            for (int index = 0; index < standingQueries.size(); index++) {
                JsonNode query = vector.get("queries").get(index);
                AnswerSnapshot answer =
                        standingQueries.get(index).awaitAnswer(held -> coversMinCut(held.cut()), Program.TIMEOUT);
                assertAnswer(query, answer.members().values());
                assertAnswer(
                        query, cluster.client.querySkyline(createRequest(query)).getTrucksList());
            }
        }
    }

    @ParameterizedTest
    @MethodSource("listVectors")
    void answersOverHttpAndWebSocket(Path file) throws Exception {
        JsonNode vector = readVector(file);
        JsonNode queries = vector.get("queries");
        List<JsonApi> gateways = cluster.getUrls().stream().map(JsonApi::new).toList();
        try (JsonApi.Socket socket = gateways.get(0).openSocket()) {
            for (int index = 0; index < queries.size(); index++) {
                socket.sendCommand(
                        "{\"subscribe\": " + createBody(queries.get(index)).put("query_id", "q" + index) + "}");
            }
            socket.awaitFrame(_ -> socket.answers.size() == queries.size());
            JsonApi.Response response = gateways.get(1).post("/v1/updates", formatUpdates(vector));
            assertThat(response.body().path("results"))
                    .as("%s", response)
                    .hasSize(vector.get("updates").size())
                    .noneMatch(result -> result.has("error"))
                    .allSatisfy(result -> raiseMinCut(
                            result.get("partition").asInt(),
                            result.get("sequence").asLong()));

            for (int index = 0; index < queries.size(); index++) {
                String queryId = "q" + index;
                socket.awaitFrame(frame -> frame.findValuesAsText("query_id").contains(queryId)
                        && coversMinCut(frame.get("cut")
                                .valueStream()
                                .map(JsonNode::asLong)
                                .toList()));
                assertAnswer(queries.get(index), socket.answers.get(queryId));
                JsonApi.Response answer = gateways.get(2).post("/v1/skyline", createBody(queries.get(index)));
                assertThat(answer.status()).as("%s", answer).isEqualTo(200);
                assertAnswer(
                        queries.get(index),
                        JsonApi.readProbabilities(answer.body().get("trucks")));
            }
        }
    }

    private JsonNode readVector(Path file) throws IOException {
        JsonNode vector = JsonApi.parseJson(Files.readString(file));
        // Positions at the vectors' own times would have expired on arrival.
        long timeOffsetMs = Instant.now().minusSeconds(60).toEpochMilli() - VECTOR_START_TIME_MS;
        for (JsonNode update : vector.get("updates")) {
            if (update.has("observed_at_ms")) {
                ((ObjectNode) update)
                        .put("observed_at_ms", update.get("observed_at_ms").asLong() + timeOffsetMs);
            }
            ((ObjectNode) update)
                    .put("truck_id", idPrefix + update.get("truck_id").asText());
        }
        assertThat(vector.get("queries")).isNotEmpty();
        return vector;
    }

    private static String formatUpdates(JsonNode vector) {
        return "{\"updates\": " + vector.get("updates") + "}";
    }

    private ObjectNode createBody(JsonNode query) {
        ObjectNode body = query.deepCopy();
        body.remove("expected");
        return body.set("min_cut", JsonApi.parseJson(minCut.toString()));
    }

    private SkylineRequest createRequest(JsonNode query) throws IOException {
        SkylineRequest.Builder request = SkylineRequest.newBuilder();
        JsonFormat.parser().merge(createBody(query).toString(), request);
        return request.build();
    }

    private void raiseMinCut(int partition, long sequence) {
        minCut.set(partition, Math.max(minCut.get(partition), sequence));
    }

    private boolean coversMinCut(List<Long> cut) {
        return TestCluster.coversCut(cut, minCut);
    }

    private void assertAnswer(JsonNode query, Collection<Member> members) {
        assertAnswer(query, members.stream().collect(Collectors.toMap(Member::getTruckId, Member::getProbability)));
    }

    private void assertAnswer(JsonNode query, Map<String, Double> answer) {
        assertThat(answer).as("%s", query).hasSize(query.get("expected").size());
        query.get("expected")
                .forEachEntry((truckId, probability) -> assertThat(answer.get(idPrefix + truckId))
                        .as("%s in %s", truckId, query)
                        .isCloseTo(probability.asDouble(), within(1e-9)));
    }
}
