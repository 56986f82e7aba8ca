package com.dellwyn.skyline.cli.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.api.TruckRow;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.cli.backup.GoldenExports;
import com.dellwyn.skyline.cli.transfer.OutputFile;
import com.dellwyn.skyline.client.SkylineClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.List;
import java.util.zip.GZIPInputStream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The commands backup, restore and export on real processes. */
@ExtendWith(SharedResources.class)
final class BackupIT {
    private final TestCluster cluster;

    @TempDir
    Path directory;

    BackupIT(TestCluster cluster) {
        this.cluster = cluster;
    }

    @ParameterizedTest
    @ValueSource(strings = {"restore", "import"})
    void onlyAWholeBackupMovesTheFleetToAnEmptyCluster(String command) throws IOException {
        cluster.startCommand("restore --only-missing", writeExport(6, cluster.createIdPrefix()))
                .awaitSuccess();
        Path backup = directory.resolve("backup.jsonl.gz");
        cluster.startCommand("backup --output", backup).awaitSuccess();
        byte[] text = readCompressed(backup);
        Path truncated = Files.write(
                directory.resolve("truncated.jsonl"),
                new String(text, UTF_8).lines().limit(5).toList());

        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(backup)))
                .isEqualTo("rw-------");
        assertFails(cluster.startCommand(command, backup), 1, "restore --only-missing");
        try (TestCluster target = new TestCluster(cluster.distribution, 1)) {
            assertFails(target.startCommand(command, truncated), 1, "truncated");
            assertFails(target.startCommand(command, Files.createFile(directory.resolve("empty.jsonl"))), 2, "empty");
            assertThat(readRows(target.client)).isEmpty();

            target.startCommand(command, backup).awaitSuccess();
            assertThat(readRows(target.client)).containsExactlyInAnyOrderElementsOf(readRows(cluster.client));
            var query = TestCluster.createQuery(41, -87, 0.01).build();
            assertThat(target.client.querySkyline(query).getTrucksList())
                    .isNotEmpty()
                    .isEqualTo(cluster.client.querySkyline(query).getTrucksList());
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"truck_id\":\"%s\",\"price_per_mile\":2.0,\"rating\":4.0,\"hours_left\":8.0,\"observed_at_ms\":1700000000000,"
                        + "\"fixes\":[{\"lat\":41.0,\"lon\":-87.0,\"weight\":1.0}]}\n",
                """
                truck_id,price_per_mile,rating,hours_left,equipment,observed_at,lat,lon,weight,available,expired
                %s,2.0,4.0,8.0,,2023-11-14T22:13:20Z,41.0,-87.0,1.0,,
                """
            })
    void oldExportUndoesAnUpdateOnlyIfItIsStatedToBeNone(String template) throws IOException {
        String truckId = cluster.createIdPrefix();
        Path file = Files.writeString(directory.resolve("old"), template.formatted(truckId));
        Update.Builder update = Update.newBuilder().setTruckId(truckId).setObservedAtMs(1_700_000_000_000L);
        cluster.client.applyUpdates(List.of(
                update.clone().addFixes(Fix.newBuilder().setLat(41).setLon(-87)).build(),
                update.setPricePerMile(9)
                        .setRating(4)
                        .setHoursLeft(8)
                        .setObservedAtMs(1_699_999_940_000L)
                        .build()));

        assertFails(cluster.startCommand("import", file), 1, "may undo later updates");
        assertThat(cluster.client.getTruck(truckId).orElseThrow().getTruck().getPricePerMile())
                .isEqualTo(9);

        cluster.startCommand("import --no-old-export", file).awaitSuccess();
        assertThat(cluster.client.getTruck(truckId).orElseThrow().getTruck().getPricePerMile())
                .isEqualTo(2);
    }

    /** The positions of the recordings are years old, so they expire on arrival. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void exportOfEveryReleaseRestoresTheTrucksThatItServed(int release) throws IOException {
        String prefix = cluster.createIdPrefix();
        List<Truck> expectedTrucks = GoldenExports.parseTrucks(GoldenExports.readFiles(release));

        cluster.startCommand("restore --only-missing", writeExport(release, prefix))
                .awaitSuccess();

        assertThat(cluster.exportTrucks()).hasSameSizeAs(expectedTrucks);
        for (Truck expected : expectedTrucks) {
            Truck restored = cluster.client
                    .getTruck(prefix + expected.getTruckId())
                    .orElseThrow()
                    .getTruck();
            assertThat(GoldenExports.normalizeTruck(restored).toBuilder()
                            .setTruckId(expected.getTruckId())
                            .setExpired(expected.getExpired())
                            .build())
                    .isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            export -o           | fleet.jsonl.gz   | {"truck_id"
            export >            | fleet.jsonl      | {"truck_id"
            export >            | fleet.NDJSON.gz  | {"truck_id"
            export -o           | fleet.jsonl.tmp  | {"truck_id"
            export -o           | fleet.csv.gz     | truck_id,
            export >            | fleet            | truck_id,
            backup -o - >       | fleet.jsonl.gz   | {"skyline_backup"
            """)
    void fileHasTheFormatOfItsName(String command, String name, String start) throws IOException {
        cluster.startCommand("import", Files.writeString(directory.resolve("input"), "id,rating\nT,4\n"))
                .awaitSuccess();
        Path file = directory.resolve(name);

        startShell(command, file).awaitSuccess();

        assertThat(name.endsWith(".gz") ? readCompressed(file) : Files.readAllBytes(file))
                .asString(UTF_8)
                .startsWith(start);
    }

    @ParameterizedTest
    @CsvSource({
        "export -o, fleet.jsonl.zst",
        "export >, fleet.xlsx",
        "export -o, fleet.bak",
        "export --format csv -o, fleet.jsonl",
        "backup -o, fleet.csv",
        "backup -o, fleet.tar.gz"
    })
    void nameThatSuggestsAnotherFormatIsRefused(String command, String name) {
        assertFails(startShell(command, directory.resolve(name)), 2, "suggests");
    }

    @Test
    void fileIsSyncedAndThenItsDirectory() throws IOException {
        Path events = directory.resolve("events.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            new OutputFile(directory.resolve("backup.jsonl")).writeFile(output -> output.write('x'));
            recording.stop();
            recording.dump(events);
        }

        String directoryName = directory.toRealPath().toString();
        assertThat(RecordingFile.readAllEvents(events).stream()
                        .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                        .map(event -> event.getString("path"))
                        .filter(path -> path != null && path.startsWith(directoryName)))
                .satisfiesExactly(
                        path -> assertThat(path).endsWith(".tmp"),
                        path -> assertThat(path).isEqualTo(directoryName));
    }

    @Test
    void exportToStandardOutputByPathKeepsTheFileThatTheShellOpened() throws IOException {
        Path file = Files.writeString(directory.resolve("exports.csv"), "earlier\n");

        startShell("export -o /dev/stdout >>", file).awaitSuccess();

        assertThat(file).content().startsWith("earlier\ntruck_id,");
    }

    /** {@code command} ends with an option or a redirection, which gets {@code file}. */
    private Program startShell(String command, Path file) {
        return cluster.distribution.startProgram(
                "bash",
                "-c",
                "SKYLINE_URL=\"$0\" bin/skyline " + command + " \"$1\"",
                cluster.getUrls().getFirst(),
                file);
    }

    /** Writes the recorded JSON Lines export of {@code release}, with {@code prefix} before each id. */
    private Path writeExport(int release, String prefix) throws IOException {
        String text = new String(GoldenExports.readFiles(release).get("command.jsonl"), UTF_8);
        return Files.writeString(
                directory.resolve("export.jsonl"), text.replace("\"truck_id\":\"", "\"truck_id\":\"" + prefix));
    }

    private static void assertFails(Program program, int exitCode, String message) {
        Program.Result result = program.awaitExit();
        assertThat(result.stderr()).contains(message);
        assertThat(result.exitCode()).isEqualTo(exitCode);
    }

    private static byte[] readCompressed(Path file) throws IOException {
        try (var input = new GZIPInputStream(Files.newInputStream(file))) {
            return input.readAllBytes();
        }
    }

    private static List<TruckRow> readRows(SkylineClient client) {
        try (var pages = client.backupFleet()) {
            return pages.flatMap(page -> page.getRowsList().stream())
                    .map(row -> row.toBuilder().clearPositionAgeMs().build())
                    .toList();
        }
    }
}
