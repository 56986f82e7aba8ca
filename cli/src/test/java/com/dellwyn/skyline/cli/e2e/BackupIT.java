package com.dellwyn.skyline.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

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
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** A backup restores whole, or the import fails. */
@ExtendWith(SharedResources.class)
final class BackupIT {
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

    private Program startOldExportImport(String line) throws IOException {
        return cluster.startCommand("import", "--old-export", Files.writeString(directory.resolve("old.jsonl"), line));
    }

    private Program startImport(List<String> lines) throws IOException {
        return cluster.startCommand("import", Files.write(directory.resolve("backup.jsonl"), lines));
    }
}
