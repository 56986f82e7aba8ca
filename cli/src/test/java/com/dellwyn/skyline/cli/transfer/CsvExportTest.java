package com.dellwyn.skyline.cli.transfer;

import static com.dellwyn.skyline.cli.transfer.ParsedFile.parseText;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.ExportPage;
import com.dellwyn.skyline.api.FieldTimes;
import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Update;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** What the reader makes of a CSV export. */
final class CsvExportTest {
    private static final Update TRUCK = Update.newBuilder()
            .setTruckId("T1")
            .setPricePerMile(2)
            .setRating(4)
            .setHoursLeft(8)
            .addFixes(Fix.newBuilder().setLat(41).setLon(-87).setWeight(1))
            .setObservedAtMs(1_700_000_000_000L)
            .setFieldTimesMs(FieldTimes.getDefaultInstance())
            .build();

    @Test
    void csvKeepsTheTimeOfClearedEquipment() throws IOException {
        Update truck = TRUCK.toBuilder()
                .setEquipment("")
                .setFieldTimesMs(FieldTimes.newBuilder().setEquipment(1_600_000_000_000L))
                .build();
        String text = exportTruck(truck);

        assertThat(parseText(text).updates()).containsExactly(truck);
        assertThat(parseText(text.replace(",equipment,", ",notes,")).updates()).containsExactly(TRUCK);
    }

    @Test
    void csvKeepsEquipmentThatTheNewestUpdateCleared() throws IOException {
        Update truck = TRUCK.toBuilder().setEquipment("").build();

        assertThat(parseText(exportTruck(truck)).updates())
                .containsExactly(truck.toBuilder()
                        .setFieldTimesMs(FieldTimes.newBuilder().setEquipment(truck.getObservedAtMs()))
                        .build());
    }

    private static String exportTruck(Update truck) throws IOException {
        var output = new ByteArrayOutputStream();
        new FleetWriter(FileFormat.CSV, output)
                .writePage(ExportPage.newBuilder().addTrucks(truck).build());
        return output.toString(UTF_8);
    }
}
