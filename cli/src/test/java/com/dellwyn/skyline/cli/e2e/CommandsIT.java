package com.dellwyn.skyline.cli.e2e;

import static com.dellwyn.skyline.cli.e2e.JsonApi.parseJson;
import static com.dellwyn.skyline.cli.e2e.JsonApi.readProbabilities;
import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.server.launch.NodeProcess;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** The commands that connect to a cluster. */
@ExtendWith(SharedResources.class)
final class CommandsIT {
    private static final String PICKUP = " --lat 41.88 --lon -87.63";
    private static final String QUERY = PICKUP + " --threshold 0.2";

    private final TestCluster cluster;

    @TempDir
    Path directory;

    CommandsIT(TestCluster cluster) {
        this.cluster = cluster;
    }

    @Test
    void queryAndExplainAnswerForAnImportedFleet() {
        assertThat(cluster.startCommand("import examples/fleet.csv").awaitSuccess())
                .startsWith("4 applied, 0 unchanged");
        String minCut = cluster.formatMinCutOption();

        assertThat(queryAsJson(minCut)).isEqualTo(Map.of("T1", 1.0, "T2", 0.25, "T3", 1.0));
        assertThat(queryAsJson(minCut + " --equipment Dry-Van")).isEqualTo(Map.of("T4", 1.0));
        assertThat(queryAsJson(minCut + " --max-distance-miles 5 --max-price-per-mile 2.5 --min-rating 4"))
                .isEqualTo(Map.of("T1", 0.75));
        Program.Result table = cluster.startCommand("query --sort price --rows 2" + QUERY, minCut)
                .awaitExit();
        assertThat(table.stderr()).isEmpty();
        assertThat(table.stdout()).matches("TRUCK .*\nT3 +1 .* 1.750 .*flatbed +\\d+ s\nT1 .*\n2 of 3 trucks.*\n");
        assertThat(cluster.startCommand("explain T2" + PICKUP, minCut).awaitSuccess())
                .matches("(?s).*\nT2 +0.25 .*beat it.*\nT1 +0.75 .*");
        assertThat(cluster.startCommand("explain T1 --max-distance-miles 5" + QUERY, minCut)
                        .awaitSuccess())
                .matches("(?s).*\nT1 +0.75 .*It is in the answer.*");
        assertThat(cluster.startCommand("explain T2 --threshold 0.3 --min-rating 5" + PICKUP, minCut)
                        .awaitSuccess())
                .contains("not in the answer, because of: threshold, min_rating.");
        assertThat(cluster.startCommand("explain T2 --equipment tanker" + QUERY, minCut)
                        .awaitSuccess())
                .matches("(?s).*\nT2 +0 .*not in the answer, because of: equipment.*")
                .contains("It is not compared")
                .doesNotContain("No truck");
        assertThat(cluster.startCommand("explain T4 --equipment dry_van" + QUERY, minCut)
                        .awaitSuccess())
                .contains("No truck with this equipment beats it");
        assertThat(cluster.startCommand("explain T4 --equipment dry_van --max-distance-miles 100" + QUERY, minCut)
                        .awaitSuccess())
                .contains("No truck with this equipment beats it from within the radius");
    }

    @Test
    void watchPrintsTheAnswerAndItsChanges() {
        cluster.startCommand("import examples/fleet.csv").awaitSuccess();
        String minCut = cluster.formatMinCutOption();
        assertThat(cluster.startCommand("watch --duration 0.1" + QUERY, minCut).awaitSuccess())
                .containsPattern("\nT2 +0.25 ")
                .doesNotContain("\033");

        try (Program watch = cluster.startCommand("watch --json" + QUERY, minCut)) {
            watch.awaitOutput(output -> output.contains("T2"));
            cluster.client.applyUpdates(
                    List.of(Update.newBuilder().setTruckId("T1").setRemove(true).build()));
            String output = watch.awaitOutput(text -> text.contains("\"removals\":[\"T1\"]") && text.endsWith("\n"));
            Map<String, Double> answer = new HashMap<>();
            output.lines()
                    .forEach(line -> JsonApi.Socket.applyEntry(parseJson(line).at("/answers/0"), answer));
            assertThat(answer).isEqualTo(Map.of("T2", 1.0, "T3", 1.0));
        }
    }

    @Test
    void jsonOutputHasOnlyTheRequestedRows() {
        cluster.startCommand("import examples/fleet.csv").awaitSuccess();
        String options = " --json --sort price --rows 1" + QUERY;
        String minCut = cluster.formatMinCutOption();
        assertThat(parseJson(cluster.startCommand("query" + options, minCut).awaitSuccess())
                        .get("trucks"))
                .extracting(member -> member.get("truck_id").asText())
                .containsExactly("T3");

        try (Program watch = cluster.startCommand("watch" + options, minCut)) {
            assertThat(watch.awaitOutput(text -> text.endsWith("\n")))
                    .contains("\"T3\"")
                    .doesNotContain("\"T1\"");
            cluster.client.applyUpdates(
                    List.of(Update.newBuilder().setTruckId("T3").setRemove(true).build()));
            String output = watch.awaitOutput(text -> text.contains("\"removals\":[\"T3\"]") && text.endsWith("\n"));
            Map<String, Double> answer = new HashMap<>();
            output.lines()
                    .forEach(line -> JsonApi.Socket.applyEntry(parseJson(line).at("/answers/0"), answer));
            assertThat(answer).containsOnlyKeys("T1");
        }
    }

    @Test
    void importReportsBadRowsByLineAndAppliesTheOthers() throws IOException {
        Path file = Files.writeString(directory.resolve("fleet.csv"), """
                truck_id;price_per_mile;rating;hours_left;lat;lon
                good\033[2J;2,5;4;8;41;-88
                range;2,5;7;8;41;-88
                text;2,5;high;8;41;-88
                partial;2,5;;;;
                """);
        Program.Result result = cluster.startCommand("import", file).awaitExit();

        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.stdout())
                .contains(
                        "2 applied",
                        "2 failed",
                        "Rows skipped: 2 of 4",
                        "\"partial\", lacks rating, hours_left, fixes");
        assertThat(result.stderr()).contains("line 3: rating is 7", "line 4: rating is \"high\"");
        assertThat(cluster.startCommand("query" + QUERY, cluster.formatMinCutOption())
                        .awaitSuccess())
                .contains("good\\u001b[2J")
                .doesNotContain("\033");
    }

    @Test
    void csvExportImportsAsTheSameTrucks() throws IOException {
        String prefix = cluster.createIdPrefix();
        Path source = Files.writeString(directory.resolve("source.jsonl"), """
                {"truck_id": "=PREFIX1", "price_per_mile": 2.125, "rating": 4.5, "hours_left": 8, "equipment": "@van",\
                 "fixes": [{"lat": 41.1234567, "lon": -88, "weight": 0.1}, {"lat": 1e-7, "lon": 180, "weight": 1e12}]}
                {"truck_id": " PREFIX, \\"é\\"", "price_per_mile": 0, "rating": 0, "hours_left": 100, "lat": 30, "lon": -90}
                """.replace("PREFIX", prefix));
        cluster.startCommand("import", source).awaitSuccess();
        List<Update> trucks = cluster.exportTrucks();
        Path export = directory.resolve("fleet.csv");
        cluster.startCommand("export --output", export).awaitSuccess();
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(export)))
                .isEqualTo("rw-------");

        // The originals' tombstones would hide the restored trucks, so these get new ids.
        cluster.removeAllTrucks();
        String newPrefix = cluster.createIdPrefix();
        Files.writeString(export, Files.readString(export).replace(prefix, newPrefix));
        cluster.startCommand("import", export).awaitSuccess();
        assertThat(cluster.exportTrucks())
                .hasSize(2)
                .containsExactlyInAnyOrderElementsOf(trucks.stream()
                        .map(truck -> truck.toBuilder()
                                .setTruckId(truck.getTruckId().replace(prefix, newPrefix))
                                .build())
                        .toList());
        assertThat(cluster.startCommand("import", export).awaitSuccess()).startsWith("0 applied, 2 unchanged");
    }

    @Test
    void removalWithoutATimeAppliesToATruckWhoseClockIsAhead() throws IOException {
        String truckId = cluster.createIdPrefix();
        Path file = Files.writeString(directory.resolve("removal.jsonl"), """
                {"id": "ID", "price": 2, "rating": 4, "hours": 8, "lat": 41, "lon": -88, "observed_at_ms": TIME}
                {"id": "ID", "rating": 5}
                {"id": "ID", "remove": true}
                """.replace("ID", truckId)
                .replace("TIME", Long.toString(System.currentTimeMillis() + 240_000)));

        assertThat(cluster.startCommand("import --json", file).awaitSuccess())
                .contains("\"applied\":3,\"unchanged\":0", "\"rows\":3,\"superseded_rows\":0,\"skipped_rows\":0");
        assertThat(cluster.client.getTruck(truckId)).isEmpty();
    }

    @Test
    void rowOfWhichOneFieldIsSupersededDoesNotCountAsApplied() throws IOException {
        Path file = Files.writeString(directory.resolve("partial.jsonl"), """
                {"id": "ID", "available": true, "observed_at_ms": 1700000000002}
                {"id": "ID", "price": 3, "available": false, "observed_at_ms": 1700000000001}
                """.replace("ID", cluster.createIdPrefix()));

        assertThat(cluster.startCommand("import --json", file).awaitSuccess())
                .contains("{\"applied\":1,", "\"partly_applied\":1");
    }

    @Test
    void onlyARestoreMayHaveTimesFarAheadOfTheClock() throws IOException {
        String removal = "{\"truck_id\": \"%s\", \"remove\": true, \"observed_at_ms\": 4000000000000}\n"
                .formatted(cluster.createIdPrefix());
        Path file = Files.writeString(directory.resolve("future.jsonl"), removal);
        assertThat(cluster.startCommand("import", file).awaitExit().stderr()).contains("at most 5 minutes ahead");

        assertThat(cluster.startCommand("restore --only-missing", file).awaitSuccess())
                .startsWith("1 rows added");
    }

    @Test
    void unavailableTruckIsInNoAnswerAndHidesNobody() throws IOException {
        String prefix = cluster.createIdPrefix();
        Path file = Files.writeString(directory.resolve("fleet.csv"), """
                truck_id,price,rating,hours,lat,lon,accuracy,available,driver
                PREFIXbooked,1,5,9,41.89,-87.63,25,no,Ann
                PREFIXfree,2,4,8,41.99,-87.63,,,Bo
                """.replace("PREFIX", prefix));
        assertThat(cluster.startCommand("import", file).awaitExit().stderr()).contains("Ignored columns: \"driver\".");

        assertThat(queryAsJson(cluster.formatMinCutOption())).isEqualTo(Map.of(prefix + "free", 1.0));
        assertThat(cluster.startCommand("explain " + prefix + "booked" + QUERY).awaitSuccess())
                .contains("because of: unavailable");
        cluster.client.applyUpdates(List.of(Update.newBuilder()
                .setTruckId(prefix + "booked")
                .setAvailable(true)
                .build()));
        assertThat(queryAsJson(cluster.formatMinCutOption())).containsOnlyKeys(prefix + "booked");

        cluster.client.applyUpdates(List.of(Update.newBuilder()
                .setTruckId(prefix + "free")
                .setAvailable(false)
                .build()));
        assertThat(cluster.startCommand("explain " + prefix + "free" + QUERY).awaitSuccess())
                .contains("because of: unavailable.");
    }

    @Test
    void emptyAnswerPointsOutAMisspelledEquipment() {
        assertThat(cluster.startCommand("query --threshold 0.3 --equipment Refer" + PICKUP)
                        .awaitSuccess())
                .contains("Hint: equipment is \"refer\", which few or no trucks have");
    }

    @Test
    void statusListsNodesAndPartitions() {
        JsonNode status = parseJson(cluster.startCommand("status --json").awaitSuccess());
        assertThat(status.get("nodes").findValuesAsText("url")).containsExactlyElementsOf(cluster.getUrls());
        assertThat(status.get("partitions"))
                .hasSize(TestCluster.PARTITION_COUNT)
                .allMatch(partition -> partition.get("replicas").size() == 3);
        assertThat(cluster.startCommand("status --all").awaitSuccess())
                .contains(cluster.getUrls())
                .contains("PARTITION", "ZONE");
    }

    @Test
    void failuresAreOneLineWithAnExitCode() {
        assertFailure(cluster.startCommand("query --threshold 2" + PICKUP), 2, "threshold is 2");
        assertFailure(cluster.startCommand("watch --threshold 0" + PICKUP), 2, "threshold is 0");
        assertFailure(cluster.startCommand("query --lat north"), 2, "--lat");
        assertFailure(cluster.startCommand("explain absent" + PICKUP), 1, "NOT_FOUND");
        assertFailure(cluster.startCommand("import absent.csv"), 1, "absent.csv: no such file");
        assertFailure(cluster.startCommand("drain 99"), 1, "99");
        assertFailure(cluster.distribution.startSkyline("cluster", "stop", "--data-dir", "absent"), 1, "absent");
    }

    @Test
    void invalidClusterOptionsAndTokenFilesExitWith2() throws IOException {
        String dataDirectory = directory.resolve("cluster").toString();
        assertFailure(
                cluster.distribution.startSkyline("cluster", "start", "--data-dir", dataDirectory, "--nodes", "0"),
                2,
                "nodes is 0");
        Path tokenFile = Files.writeString(directory.resolve("read.token"), "token", StandardCharsets.UTF_16);
        assertFailure(cluster.startCommand("status --token-file " + tokenFile), 2, "read.token");
        assertFailure(cluster.startCommand("status --token-file " + directory), 2, "--token-file");
    }

    @Test
    void secondNodeOnADataDirectoryIsRefused() {
        NodeProcess node = cluster.getNodes().getFirst();
        Program.Result result = cluster.distribution
                .startSkyline("node", "--config", node.configFile())
                .awaitExit();

        assertThat(result.exitCode()).as("%s", result).isEqualTo(2);
        assertThat(result.stderr()).contains("data_dir " + node.dataDirectory() + " is in use by another process");
    }

    @Test
    void benchVerifiesAnswers() {
        String url = cluster.getUrls().getFirst();
        String output = cluster.distribution
                .startSkyline((Object[])
                        ("bench --workload independent --scale 0.001 --warmup 1 --duration 3 --json --url " + url)
                                .split(" "))
                .awaitSuccess();
        JsonNode report = parseJson(output.lines().toList().getLast());

        assertThat(report.get("answers_verified").asInt()).isPositive();
        assertThat(report.get("answers_wrong").asInt()).isZero();
    }

    private Map<String, Double> queryAsJson(String options) {
        JsonNode answer = parseJson(
                cluster.startCommand("query --json " + options + QUERY).awaitSuccess());
        assertThat(answer.get("cut")).isNotEmpty().allMatch(JsonNode::isIntegralNumber);
        return readProbabilities(answer.get("trucks"));
    }

    private static void assertFailure(Program program, int exitCode, String message) {
        Program.Result result = program.awaitExit();
        assertThat(result.exitCode()).as("%s", result).isEqualTo(exitCode);
        assertThat(result.stdout()).isEmpty();
        assertThat(result.stderr()).startsWith("skyline: ").hasLineCount(1).contains(message);
    }
}
