package com.dellwyn.skyline.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.cli.output.ProgressBar;
import com.dellwyn.skyline.cli.transfer.Exporter;
import com.dellwyn.skyline.cli.transfer.FileFormat;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup restores whole, or the import fails. */
@ExtendWith(SharedResources.class)
final class BackupIT {
    private static final String CSV_OF_SECOND_RELEASE = """
            truck_id,price_per_mile,rating,hours_left,equipment,observed_at,lat,lon,weight,available,expired
            %s,2.0,4.0,8.0,,2023-11-14T22:13:20Z,41.0,-87.0,1.0,,
            """;
    private static final String JSON_OF_FIRST_RELEASE = """
            {"truck_id":"%s","price_per_mile":2.0,"rating":4.0,"hours_left":8.0,"observed_at_ms":1700000000000,\
            "fixes":[{"lat":41.0,"lon":-87.0,"weight":1.0}]}""";

    private final TestCluster cluster;

    @TempDir
    Path directory;

    BackupIT(TestCluster cluster) {
        this.cluster = cluster;
    }

    @BeforeEach
    void storeTombstones() throws IOException {
        String prefix = cluster.createIdPrefix();
        startImport(IntStream.range(0, 3)
                        .mapToObj(index -> "{\"truck_id\": \"" + prefix + index + "\", \"remove\": true}")
                        .toList())
                .awaitSuccess();
    }

    @Test
    void truncatedBackupOfTheCommandFails() throws IOException {
        assertOnlyWholeBackupRestores(cluster.startCommand("export --format jsonl"));
    }

    @Test
    void truncatedBackupOfTheHttpApiFails() throws IOException {
        assertOnlyWholeBackupRestores(cluster.distribution.startProgram(
                "curl", "-sSf", cluster.getUrls().getFirst() + "/v1/export"));
    }

    @Test
    void firstReleasesBackupWithATimeInSecondsRestores() throws IOException {
        String truckId = cluster.createIdPrefix();
        String line = """
                {"truck_id":"%s","price_per_mile":2.0,"rating":4.0,"hours_left":8.0,"observed_at_ms":1700000000,\
                "fixes":[{"lat":41.0,"lon":-87.0,"weight":1.0}]}""".formatted(truckId);

        assertThat(startImport(List.of(line)).awaitExit().stderr()).contains("looks like epoch seconds");
        assertThat(startOldExportImport(line).awaitExit().exitCode()).isZero();
    }

    @Test
    void fixAtTheOriginRestoresOnlyFromAnExport() throws IOException {
        String line = """
                {"truck_id":"%s","price_per_mile":2.0,"rating":4.0,"hours_left":8.0,\
                "fixes":[{"lat":0.0,"lon":0.0,"weight":1.0}],"observed_at_ms":1700000000000,"remove":false}""".formatted(cluster.createIdPrefix());

        assertThat(startImport(List.of(line)).awaitExit().stderr()).contains("0,0, which a tracker");
        assertThat(startOldExportImport(line).awaitSuccess()).startsWith("1 applied");
    }

    /** The truck's tracker was a minute ahead at the export, and its price has changed since. */
    @ParameterizedTest
    @ValueSource(strings = {CSV_OF_SECOND_RELEASE, JSON_OF_FIRST_RELEASE})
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

        Program.Result unstated = cluster.startCommand("import", file).awaitExit();
        assertThat(unstated.exitCode()).isOne();
        assertThat(unstated.stderr()).contains("may undo later updates; pass --old-export");
        cluster.startCommand("import", "--old-export", file).awaitSuccess();
        assertThat(getPrice(truckId)).isEqualTo(9);

        cluster.startCommand("import", "--no-old-export", file).awaitSuccess();
        assertThat(getPrice(truckId)).isEqualTo(2);
    }

    @Test
    void secondReleasesCsvWithATimeInSecondsAndAFixAtTheOriginRestores() throws IOException {
        String truckId = cluster.createIdPrefix();
        Path file = Files.writeString(
                directory.resolve("old.csv"),
                CSV_OF_SECOND_RELEASE.formatted(truckId)
                        + truckId + "-seconds,3.0,4.0,8.0,,1970-01-20T16:13:20Z,41.0,-87.0,1.0,,\n"
                        + truckId + "-origin,4.0,4.0,8.0,,2023-11-14T22:13:20Z,0.0,0.0,1.0,,\n");

        Program.Result unstated = cluster.startCommand("import", file).awaitExit();
        assertThat(unstated.stdout()).startsWith("1 applied");
        assertThat(unstated.stderr().lines()).hasSize(2).allMatch(line -> line.contains("pass --old-export"));

        cluster.startCommand("import", "--old-export", file).awaitSuccess();
        assertThat(Stream.of("", "-seconds", "-origin").map(suffix -> getPrice(truckId + suffix)))
                .containsExactly(2.0, 3.0, 4.0);
    }

    @Test
    void backupWithTheCutInTheBodyRestores() throws IOException {
        assertOnlyWholeBackupRestores(cluster.distribution.startProgram(
                "curl", "-sSf", cluster.getUrls().getFirst() + "/v1/export?cut=body"));
    }

    @Test
    void exportSyncsItsFileAndThenItsDirectory() throws IOException {
        Path events = directory.resolve("events.jfr");
        try (ProgressBar progress = new ProgressBar(new PrintWriter(Writer.nullWriter()));
                Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            new Exporter(cluster.client, FileFormat.JSONL, progress).exportToFile(directory.resolve("backup.jsonl"));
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
    void emptyBackupRestores() throws IOException {
        assertThat(startImport(List.of()).awaitSuccess()).startsWith("0 applied");
    }

    @Test
    void exportToStandardOutputByPathKeepsTheFileThatTheShellOpened() throws IOException {
        Path file = Files.writeString(directory.resolve("exports.csv"), "earlier\n");

        cluster.distribution
                .startProgram(
                        "bash",
                        "-c",
                        "bin/skyline export --url \"$0\" -o /dev/stdout >> \"$1\"",
                        cluster.getUrls().getFirst(),
                        file)
                .awaitSuccess();

        assertThat(file).content().startsWith("earlier\ntruck_id,");
    }

    private void assertOnlyWholeBackupRestores(Program export) throws IOException {
        List<String> lines = export.awaitSuccess().lines().toList();

        Program.Result truncated =
                startImport(lines.subList(0, lines.size() - 1)).awaitExit();

        assertThat(truncated.exitCode()).isOne();
        assertThat(truncated.stderr()).contains("lacks its last line");
        startImport(lines.reversed()).awaitSuccess();
    }

    private double getPrice(String truckId) {
        return cluster.client.getTruck(truckId).orElseThrow().getTruck().getPricePerMile();
    }

    private Program startOldExportImport(String line) throws IOException {
        return cluster.startCommand("import", "--old-export", Files.writeString(directory.resolve("old.jsonl"), line));
    }

    private Program startImport(List<String> lines) throws IOException {
        return cluster.startCommand("import", Files.write(directory.resolve("backup.jsonl"), lines));
    }
}
