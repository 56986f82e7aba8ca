package com.dellwyn.skyline.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.api.BackupPage;
import com.dellwyn.skyline.api.BackupSummary;
import com.dellwyn.skyline.api.FieldTimes;
import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.NameList;
import com.dellwyn.skyline.api.RestoreRequest;
import com.dellwyn.skyline.api.RestoreResponse;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.api.TruckRow;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.cli.output.ProgressBar;
import com.dellwyn.skyline.cli.transfer.InputFile;
import com.dellwyn.skyline.cli.transfer.OutputFile;
import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import com.google.protobuf.UnknownFieldSet;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which requests a restore sends for a whole file, and that it sends none for a damaged one. */
final class RestorerTest {
    private final Queue<RestoreRequest> requests = new ConcurrentLinkedQueue<>();
    private final StringWriter messages = new StringWriter();
    private final ProgressBar progress = new ProgressBar(new PrintWriter(messages));

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"backup.jsonl", "backup.jsonl.gz"})
    void backupOfSeveralBlocksRestoresEveryRow(String name) throws IOException {
        List<TruckRow> rows = createRows(9_000);

        assertThat(restoreBytes(writeBackup(name, rows))).containsExactlyInAnyOrderElementsOf(rows);
        assertThat(List.copyOf(requests))
                .allMatch(request -> request.getSummary().equals(createSummary(rows)))
                .satisfies(all -> assertThat(
                                all.getFirst().hasBegin() && all.getLast().hasFinish())
                        .isTrue());
        assertThat(messages.toString()).doesNotContain("Note");
    }

    @Test
    void requestsWithLargeRowsStayBelowOneMebibyte() throws IOException {
        List<TruckRow> rows = createRows(2_000).stream()
                .map(row -> row.toBuilder()
                        .setUpdate(row.getUpdate().toBuilder()
                                .addAllFixes(
                                        Collections.nCopies(31, row.getUpdate().getFixes(0)))
                                .setTags(NameList.newBuilder()
                                        .addAllNames(IntStream.range(10, 26)
                                                .mapToObj(tag -> "t".repeat(28) + tag)
                                                .toList()))
                                .setEquipment("e".repeat(30)))
                        .build())
                .toList();

        assertThat(restoreBytes(writeBackup("backup.jsonl", rows))).hasSameSizeAs(rows);
        assertThat(requests).map(RestoreRequest::getSerializedSize).allMatch(size -> size < 1 << 20);
    }

    @Test
    void backupOfAnEmptyClusterRestores() throws IOException {
        assertThat(restoreBytes(writeBackup("backup.jsonl", List.of()))).isEmpty();
        assertThat(requests).hasSize(2);
    }

    @Test
    void everyTruncationAndEveryChangedByteSendsNothing() throws IOException {
        byte[] backup = writeBackup("backup.jsonl", createRows(2));
        for (int index = 0; index < backup.length; index++) {
            assertSendsNothing(Arrays.copyOf(backup, index));
            byte[] changed = backup.clone();
            changed[index] ^= 1;
            assertSendsNothing(changed);
        }
        assertSendsNothing(Bytes.concat(backup, backup));
        byte[] compressed = writeBackup("backup.jsonl.gz", createRows(2));
        for (int length = 0; length < compressed.length; length++) {
            assertSendsNothing(Arrays.copyOf(compressed, length));
        }
    }

    @Test
    void missingOrRepeatedLineSendsNothing() throws IOException {
        List<String> lines = splitLines(writeBackup("backup.jsonl", createRows(3)));
        for (int index = 0; index < lines.size(); index++) {
            List<String> changed = new ArrayList<>(lines);
            changed.add(index, lines.get(index));
            assertSendsNothing(joinLines(changed));
            changed.subList(index, index + 2).clear();
            assertSendsNothing(joinLines(changed));
        }
    }

    @Test
    void backupOfALaterFormatNamesItsVersion() throws IOException {
        String text = new String(writeBackup("backup.jsonl", createRows(1)), UTF_8);

        assertThatThrownBy(() ->
                        restoreBytes(text.replace("backup\":1", "backup\":2").getBytes(UTF_8)))
                .hasMessageContaining("skyline_backup is 2, but");
    }

    @Test
    void incompleteBackupKeepsThePreviousFile() throws IOException {
        List<TruckRow> rows = createRows(2);
        byte[] previous = writeBackup("backup.jsonl", rows);
        TruckRow laterRow = rows.getLast().toBuilder()
                .setUnknownFields(
                        UnknownFieldSet.newBuilder().mergeVarintField(99, 1).build())
                .build();

        for (List<TruckRow> received : List.of(rows.subList(0, 1), List.of(rows.getFirst(), laterRow))) {
            assertThatThrownBy(() -> writeBackup("backup.jsonl", createSummary(rows), received))
                    .hasMessageMatching(".*(expected 2|does not know).*");
            assertThat(directory.resolve("backup.jsonl")).hasBinaryContent(previous);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void everyExportOfEveryReleaseRestoresTheTrucksThatItServed(int release) throws IOException {
        Map<String, byte[]> files = GoldenExports.readFiles(release);
        List<Truck> servedTrucks = GoldenExports.parseTrucks(files);
        for (String name : GoldenExports.listExportNames(files)) {
            messages.getBuffer().setLength(0);
            List<Update> updates = Lists.transform(restoreBytes(files.get(name)), TruckRow::getUpdate);

            assertThat(updates)
                    .as(name)
                    .filteredOn(update -> !update.getRemove() && update.hasPricePerMile())
                    .map(update -> GoldenExports.normalizeTruck(GoldenExports.toTruck(update)))
                    .containsExactlyInAnyOrderElementsOf(servedTrucks);
            assertThat(updates.size() - servedTrucks.size())
                    .as("removed and incomplete trucks of %s", name)
                    .isEqualTo(release == 1 || name.endsWith(".csv") ? 0 : 4);
            assertThat(messages.toString().contains("could not be verified"))
                    .as(name)
                    .isEqualTo(release < 4 || name.endsWith(".csv"));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5, 6})
    void exportWithMarkersSendsNothingIfItLacksLines(int release) throws IOException {
        Map<String, byte[]> files = GoldenExports.readFiles(release);
        for (String name : GoldenExports.listExportNames(files)) {
            List<String> lines = splitLines(files.get(name));
            for (int count = 1; count < lines.size() && name.endsWith(".jsonl"); count++) {
                assertSendsNothing(joinLines(lines.subList(0, count)));
            }
            if (release > 3 && name.endsWith(".jsonl")) {
                assertSendsNothing(joinLines(lines.subList(2, lines.size())));
                assertThat(restoreBytes(joinLines(lines.reversed()))).hasSize(24);
                requests.clear();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"truck_id\":\"B\",\"rating\":4}",
                "{\"truck_id\":\"B\",\"rating\":9,\"observed_at_ms\":5}",
                "{\"truck_id\":\"A\",\"rating\":4,\"observed_at_ms\":6}",
                "{\"truck_id\":\"B\",\"rat"
            })
    void exportWithABadLastLineSendsNothing(String line) throws IOException {
        byte[] bytes = joinLines(List.of("{\"truck_id\":\"A\",\"rating\":4,\"observed_at_ms\":5}", line));

        assertThatThrownBy(() -> restoreBytes(bytes)).hasMessageContaining("the cluster is unchanged: line 2: ");
        assertThat(requests).isEmpty();
    }

    @Test
    void exportWithALoweredTimeRestores() throws IOException {
        String line = "{\"truck_id\":\"A\",\"rating\":4,\"observed_at_ms\":5,\"field_times_ms\":{\"lowered\":9}}";

        assertThat(restoreBytes(line.getBytes(UTF_8))).hasSize(1);
    }

    @Test
    void importRecognizesBackupsAndNoFileOfUpdates() throws IOException {
        assertThat(isBackup(writeBackup("backup.jsonl.gz", createRows(1)))).isTrue();
        for (int release = 1; release <= 6; release++) {
            Map<String, byte[]> files = GoldenExports.readFiles(release);
            for (String name : GoldenExports.listExportNames(files)) {
                assertThat(isBackup(files.get(name))).isEqualTo(release > 1 && name.endsWith(".jsonl"));
            }
        }
        assertThat(isBackup("{\"truck_id\": \"\\\"field_times_ms\\\"\", \"rating\": 4 }".getBytes(UTF_8)))
                .isFalse();
    }

    private boolean isBackup(byte[] bytes) throws IOException {
        try (var input = new InputFile(Files.write(directory.resolve("input"), bytes))) {
            return Restorer.isBackup(input);
        }
    }

    private void assertSendsNothing(byte[] bytes) {
        assertThatThrownBy(() -> restoreBytes(bytes), "restored: %s", new String(bytes, UTF_8))
                .hasMessageMatching("(?s).*input (is empty|cannot be restored|is truncated).*");
        assertThat(requests).isEmpty();
    }

    /** Returns the rows that are sent. */
    private List<TruckRow> restoreBytes(byte[] bytes) throws IOException {
        requests.clear();
        try (var input = new InputFile(Files.write(directory.resolve("input"), bytes))) {
            new Restorer(this::recordRequest, progress).restoreFile(input, false);
        }
        return requests.stream()
                .flatMap(request -> request.getRows().getRowsList().stream())
                .toList();
    }

    private RestoreResponse recordRequest(RestoreRequest request) {
        requests.add(request);
        return RestoreResponse.getDefaultInstance();
    }

    private byte[] writeBackup(String name, List<TruckRow> rows) throws IOException {
        return writeBackup(name, createSummary(rows), rows);
    }

    private byte[] writeBackup(String name, BackupSummary summary, List<TruckRow> rows) throws IOException {
        Stream<BackupPage> pages = Stream.concat(Stream.of(List.<TruckRow>of()), Lists.partition(rows, 700).stream())
                .map(page -> BackupPage.newBuilder()
                        .setSummary(summary)
                        .addAllRows(page)
                        .build());
        Path file = directory.resolve(name);
        new OutputFile(file).writeFile(output -> new BackupWriter(progress).writeBackup(pages, output));
        return Files.readAllBytes(file);
    }

    private static BackupSummary createSummary(List<TruckRow> rows) {
        return BackupSummary.newBuilder()
                .addCut(7)
                .setTakenAtMs(1_700_000_000_000L)
                .setRowCount(rows.size())
                .setNewestSentAtMs(5)
                .build();
    }

    private static List<TruckRow> createRows(int rowCount) {
        return IntStream.range(0, rowCount)
                .mapToObj(index -> TruckRow.newBuilder()
                        .setUpdate(Update.newBuilder()
                                .setTruckId("é\n\"🚚" + index)
                                .setObservedAtMs(index)
                                .addFixes(Fix.newBuilder()
                                        .setLat(index / 1e7)
                                        .setLon(0)
                                        .setWeight(1e-12 * (1 + index)))
                                .setFieldTimesMs(FieldTimes.getDefaultInstance()))
                        .setVersion(1 + index)
                        .setPositionAgeMs(index)
                        .setAssignedAfterMs(-1)
                        .build())
                .toList();
    }

    private static List<String> splitLines(byte[] bytes) {
        return new String(bytes, UTF_8).lines().toList();
    }

    private static byte[] joinLines(List<String> lines) {
        return lines.stream().collect(Collectors.joining("\n", "", "\n")).getBytes(UTF_8);
    }
}
