package com.dellwyn.skyline.server.launch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.dellwyn.skyline.api.Change;
import com.dellwyn.skyline.api.ChangesResponse;
import com.dellwyn.skyline.api.FieldTimes;
import com.dellwyn.skyline.api.GetTruckResponse;
import com.dellwyn.skyline.api.HoldRequest;
import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.SkylineResponse;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.api.json.JsonReader;
import com.dellwyn.skyline.client.SkylineClient;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.Message;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Starts three nodes on the data directories of a released version, and expects the responses that it gave on them. Both their
 * snapshots and their logs hold handoffs and tombstones. See src/test/golden/write_cluster.py.
 */
final class GoldenClusterTest {
    private static final String FIRST_RELEASE = "0.1.0";
    private static final int PARTITION_COUNT = 2;
    private static final long TIME_MS = 1_700_000_000_000L;

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {FIRST_RELEASE, "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.7.0"})
    void opensTheDirectoriesWholeAndContinuesOnThem(String release) throws IOException {
        JsonNode responses = extractArchive(release);
        boolean isFirstRelease = release.equals(FIRST_RELEASE);
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            assertThat(directory.resolve("node-" + nodeId + "/raft/snapshots/control.snapshot"))
                    .isNotEmptyFile();
        }
        try (ClusterFixture fixture = new ClusterFixture(directory, 3, PARTITION_COUNT)) {
            // The stored cluster state names the ports of the recording.
            Map<Integer, String> peerAddresses = fixture.cluster.getNodes().stream()
                    .collect(Collectors.toMap(
                            NodeProcess::id,
                            node -> node.loadConfig().getSettings().getPeerAddress()));
            peerAddresses
                    .keySet()
                    .forEach(nodeId -> fixture.cluster.updateSettings(
                            nodeId,
                            settings -> settings.setClusterName(
                                            responses.get("cluster_name").asText())
                                    .putAllPeerAddressOverrides(peerAddresses)));
            if (release.equals("0.7.0")) {
                // As in the recording, whose positions were old on arrival.
                peerAddresses
                        .keySet()
                        .forEach(nodeId -> fixture.cluster.updateSettings(
                                nodeId, settings -> settings.getPolicyBuilder().setPositionTtlSeconds(0)));
            }
            fixture.cluster.startStoppedNodes();
            try (SkylineClient client = fixture.openClient()) {
                assertReadsAndFeedsEqual(responses, client);
                assertExportEquals(responses, client, isFirstRelease);
                assertAnswerEquals(responses, client);
                for (String prefix : List.of("snapshot-", "log-")) {
                    assertStoredTimesDecideUpdates(prefix, client, isFirstRelease);
                    if (release.equals("0.7.0")) {
                        assertStoredHoldsDecideRequests(prefix, client);
                    }
                }
            }
        }
    }

    private static void assertReadsAndFeedsEqual(JsonNode responses, SkylineClient client) throws IOException {
        for (JsonNode json : responses.get("reads")) {
            GetTruckResponse.Builder expected = parseJson(json, GetTruckResponse.newBuilder());
            setDefaultAvailability(expected.getTruckBuilder());
            GetTruckResponse read =
                    client.getTruck(expected.getTruck().getTruckId()).orElseThrow();
            assertThat(read.getSequence()).isGreaterThanOrEqualTo(expected.getSequence());
            assertThat(read).isEqualTo(expected.setSequence(read.getSequence()).build());
        }
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            List<Change> expected = new ArrayList<>();
            for (JsonNode json : responses.get("changes").get(partition)) {
                Change.Builder change = parseJson(json, Change.newBuilder());
                if (change.hasTruck()) {
                    setDefaultAvailability(change.getTruckBuilder());
                }
                expected.add(change.setPartition(partition).build());
            }
            List<Change> changes = new ArrayList<>();
            long after = 0;
            ChangesResponse page = client.getChanges(partition, after);
            while (page.getThrough() > after) {
                changes.addAll(page.getChangesList());
                after = page.getThrough();
                page = client.getChanges(partition, after);
            }

            assertThat(changes).isNotEmpty().isEqualTo(expected);
        }
    }

    private static void assertExportEquals(JsonNode responses, SkylineClient client, boolean isFirstRelease)
            throws IOException {
        List<Update> expected = new ArrayList<>();
        for (JsonNode json : responses.get("export")) {
            Update.Builder update = parseJson(json, Update.newBuilder());
            // Before version 0.4.0, a removal without values lacked the empty field_times_ms.
            expected.add(
                    (update.getRemove() ? update.mergeFieldTimesMs(FieldTimes.getDefaultInstance()) : update).build());
        }
        List<Update> trucks = new ArrayList<>();
        List<Update> absentTrucks = new ArrayList<>();
        client.exportFleet(page -> {
            trucks.addAll(page.getTrucksList());
            absentTrucks.addAll(page.getAbsentTrucksList());
        });
        if (!isFirstRelease) {
            trucks.addAll(absentTrucks);
            assertThat(trucks).containsExactlyInAnyOrderElementsOf(expected);
            return;
        }
        assertThat(trucks)
                .extracting(truck -> (truck.getEquipment().isEmpty()
                                ? truck.toBuilder().clearEquipment()
                                : truck.toBuilder())
                        .clearFieldTimesMs()
                        .build())
                .containsExactlyInAnyOrderElementsOf(expected);
        assertThat(absentTrucks)
                .extracting(Update::getTruckId)
                .containsExactlyInAnyOrder("snapshot-1", "snapshot-unknown", "log-1", "log-unknown");
    }

    private static void assertAnswerEquals(JsonNode responses, SkylineClient client) throws IOException {
        SkylineResponse.Builder expected = parseJson(responses.get("answer"), SkylineResponse.newBuilder());
        SkylineRequest.Builder query = parseJson(responses.get("query"), SkylineRequest.newBuilder());
        Map<String, Double> answer =
                client.querySkyline(query.addAllMinCut(expected.getCutList()).build()).getTrucksList().stream()
                        .collect(Collectors.toMap(Member::getTruckId, Member::getProbability));
        assertThat(answer).hasSize(expected.getTrucksCount());
        expected.getTrucksList()
                .forEach(member ->
                        assertThat(answer.get(member.getTruckId())).isCloseTo(member.getProbability(), within(1e-9)));
    }

    private static void assertStoredTimesDecideUpdates(String prefix, SkylineClient client, boolean isFirstRelease) {
        List<UpdateResult> results = client.applyUpdates(List.of(
                // Version 0.1.0 let this removal lose to a newer position.
                createUpdate(prefix + "0", 10).setRemove(true).build(),
                createUpdate(prefix + "1", 10).setRating(1).build(),
                createUpdate(prefix + "2", 9).setEquipment("reefer").build(),
                // Older than the return. It drops only the time that 0.1.0 gave the empty equipment, so it is not
                // applied.
                createUpdate(prefix + "2", 19).setRemove(true).build(),
                createUpdate(prefix + "3", 29).setRating(1).build(),
                createUpdate(prefix + "3", 1).setPricePerMile(1).build(),
                createUpdate(prefix + "6", 1).setAvailable(false).build()));
        assertThat(results)
                .noneMatch(UpdateResult::hasError)
                .extracting(UpdateResult::getApplied)
                .containsExactly(isFirstRelease, false, false, false, false, true, true);
        assertThat(client.getTruck(prefix + "2")).isPresent();
        assertThat(client.getTruck(prefix + "0")).isEmpty();
        assertThat(client.getTruck(prefix + "6").orElseThrow().getVersion()).isEqualTo(3);
    }

    private static void assertStoredHoldsDecideRequests(String prefix, SkylineClient client) {
        HoldRequest.Builder request = HoldRequest.newBuilder().setHoldId("ended");
        assertThatThrownBy(() ->
                        client.holdTruck(request.setTruckId(prefix + "held").build()))
                .hasMessageContaining("held");
        assertThatThrownBy(() ->
                        client.holdTruck(request.setTruckId(prefix + "released").build()))
                .hasMessageContaining("was released");
    }

    /** Version 0.1.0 did not have the field. */
    private static void setDefaultAvailability(Truck.Builder truck) {
        truck.setAvailable(!truck.hasAvailable() || truck.getAvailable());
    }

    private static Update.Builder createUpdate(String truckId, long offsetMs) {
        return Update.newBuilder().setTruckId(truckId).setObservedAtMs(TIME_MS + offsetMs);
    }

    private static <B extends Message.Builder> B parseJson(JsonNode json, B builder) {
        return JsonReader.mergeObject(json, builder);
    }

    /** Returns the recorded responses. */
    private JsonNode extractArchive(String release) throws IOException {
        ClusterFixture.extractGoldenArchive("cluster-" + release + ".zip", directory);
        return new ObjectMapper().readTree(directory.resolve("responses.json").toFile());
    }
}
