package com.dellwyn.skyline.cli.transfer;

import static com.dellwyn.skyline.cli.transfer.ParsedFile.parseText;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.BackupMarkers;
import com.dellwyn.skyline.api.ExportPage;
import com.dellwyn.skyline.api.FieldTimes;
import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Update;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the reader makes of the exports of each version. The gateway restores any update with {@code field_times_ms}. */
final class ExportRestoreTest {
    private static final String JSON_PREFIX = """
            {"truck_id":"T\\"1","price_per_mile":2.0,"rating":4.0,"hours_left":8.0,""";
    private static final String JSON_FIXES = """
            "fixes":[{"lat":0.0,"lon":0.0,"weight":1.0E-12},{"lat":41.5,"lon":-87.0,"weight":3.0}]""";
    private static final String COMMAND_LINE =
            JSON_PREFIX + "\"equipment\":\"reefer\",\"observed_at_ms\":1700000000," + JSON_FIXES + "}\n";
    private static final String HTTP_LINE =
            JSON_PREFIX + JSON_FIXES + ",\"observed_at_ms\":1700000000,\"remove\":false,\"equipment\":\"reefer\"}\n";
    private static final String CSV_HEADER =
            "truck_id,price_per_mile,rating,hours_left,equipment,observed_at,lat,lon,weight";
    private static final String CSV_ROW = "\nT1,2.0,4.0,8.0,,1970-01-20T16:13:20Z,0.0,0.0,1.0";

    private static final Update TRUCK = Update.newBuilder()
            .setTruckId("T1")
            .setPricePerMile(2)
            .setRating(4)
            .setHoursLeft(8)
            .addFixes(Fix.newBuilder().setLat(41).setLon(-87).setWeight(1))
            .setObservedAtMs(1_700_000_000_000L)
            .setFieldTimesMs(FieldTimes.getDefaultInstance())
            .build();

    @ParameterizedTest
    @ValueSource(
            strings = {
                COMMAND_LINE,
                HTTP_LINE,
                CSV_HEADER + CSV_ROW + "\n",
                CSV_HEADER + ",available,expired" + CSV_ROW + ",,\n"
            })
    void fileWithTheTextOfAnOldExportGetsFieldTimesOnlyOnRequest(String text) throws IOException {
        List<Update> updates = parseText(text).updates();

        assertThat(updates).noneMatch(Update::hasFieldTimesMs);
        assertThat(updates)
                .extracting(update -> LegacyExports.addFieldTimes(update).getFieldTimesMs())
                .containsExactly(FieldTimes.newBuilder()
                        .setFullUpdate(1_700_000_000)
                        .setUpperBound(1_700_000_000)
                        .build());
    }

    @Test
    void bareTombstoneGetsFieldTimesOnlyInABackup() throws IOException {
        String removal = "{\"truck_id\":\"T2\",\"remove\":true,\"observed_at_ms\":1700000000000}\n";
        String httpRemoval = "{\"truck_id\":\"T2\",\"observed_at_ms\":1700000000000,\"remove\":true\t }\n";
        String unmarkedTruck = COMMAND_LINE.replace("]}", "],\"field_times_ms\":{}}");

        assertThat(parseText(removal).updates()).noneMatch(Update::hasFieldTimesMs);
        for (String backup : List.of(httpRemoval, unmarkedTruck + removal)) {
            assertThat(parseText(backup).updates().getLast())
                    .isEqualTo(parseText(removal).updates().getFirst().toBuilder()
                            .setFieldTimesMs(FieldTimes.getDefaultInstance())
                            .build());
        }
    }

    @Test
    void csvKeepsTheTimeOfClearedEquipment() throws IOException {
        Update truck = TRUCK.toBuilder()
                .setEquipment("")
                .setFieldTimesMs(FieldTimes.newBuilder().setEquipment(1_600_000_000_000L))
                .build();
        String text = exportTrucks(FileFormat.CSV, truck, 1);

        assertThat(parseText(text).updates()).containsExactly(truck);
        assertThat(parseText(text.replace(",equipment,", ",notes,")).updates()).containsExactly(TRUCK);
    }

    @Test
    void csvKeepsEquipmentThatTheNewestUpdateCleared() throws IOException {
        Update truck = TRUCK.toBuilder().setEquipment("").build();

        assertThat(parseText(exportTrucks(FileFormat.CSV, truck, 1)).updates())
                .containsExactly(truck.toBuilder()
                        .setFieldTimesMs(FieldTimes.newBuilder().setEquipment(truck.getObservedAtMs()))
                        .build());
    }

    @Test
    void incompleteBackupFailsEvenIfTheFileHasALastLine() throws IOException {
        String backup = exportTrucks(FileFormat.JSONL, TRUCK, 6);
        String firstLine = backup.substring(0, backup.indexOf('\n') + 1);

        assertThat(parseText(backup + backup).errors()).isEmpty();
        for (String text : List.of(firstLine + backup, backup + firstLine, backup.substring(firstLine.length()))) {
            assertThat(parseText(text).errors()).singleElement().asString().contains("their last lines count 6");
        }
    }

    @Test
    void backupThatEndsAfterItsCutLineFailsUnlessTheFleetIsEmpty() throws IOException {
        ExportPage.Builder page = ExportPage.newBuilder().addCut(7);
        assertThat(parseText(BackupMarkers.formatCutLine(page.build())).errors())
                .isEmpty();
        String cutLine = BackupMarkers.formatCutLine(page.setTotalTruckCount(6).build());

        assertThat(parseText(cutLine).errors()).singleElement().asString().contains("lacks its last line");
        assertThat(parseText(cutLine + exportTrucks(FileFormat.JSONL, TRUCK, 6)).errors())
                .isEmpty();
    }

    @Test
    void backupWithoutALineCountRestores() throws IOException {
        String backup = exportTrucks(FileFormat.JSONL, TRUCK, 6);
        String backupWithoutCount = backup.replace("]\t\t \t }", "]\t }");

        assertThat(backupWithoutCount).isNotEqualTo(backup);
        assertThat(parseText(backupWithoutCount + backup).errors()).isEmpty();
    }

    private static String exportTrucks(FileFormat format, Update truck, int truckCount) throws IOException {
        var output = new ByteArrayOutputStream();
        new FleetWriter(format, output)
                .writePage(ExportPage.newBuilder()
                        .addAllTrucks(Collections.nCopies(truckCount, truck))
                        .setTotalTruckCount(truckCount)
                        .build());
        return output.toString(UTF_8);
    }
}
