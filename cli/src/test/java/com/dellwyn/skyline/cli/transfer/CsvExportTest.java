package com.dellwyn.skyline.cli.transfer;

import static com.dellwyn.skyline.cli.transfer.ParsedFile.parseText;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.ExportPage;
import com.dellwyn.skyline.api.FieldTimes;
import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.NameList;
import com.dellwyn.skyline.api.Update;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(strings = {"hazmat", "hazmat lift_gate", "a,b c|d \"e\"", "[a]", "=1+1 007"})
    void csvKeepsTheCarrierAndTheTags(String tags) throws IOException {
        Update truck = TRUCK.toBuilder()
                .setCarrierId(tags)
                .setTags(NameList.newBuilder().addAllNames(List.of(tags.split(" "))))
                .build();

        assertThat(parseText(exportTruck(truck)).updates()).containsExactly(truck);
    }

    @Test
    void csvKeepsAClearedCarrierAndClearedTags() throws IOException {
        Update truck = TRUCK.toBuilder()
                .setCarrierId("")
                .setTags(NameList.getDefaultInstance())
                .setFieldTimesMs(FieldTimes.newBuilder().setCarrierId(5).setTags(6))
                .build();
        String text = exportTruck(truck);

        assertThat(parseText(text).updates()).containsExactly(truck);
        assertThat(parseText(text.replace(",carrier_id,tags", ",handheld,tag")).updates())
                .containsExactly(TRUCK);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,Tags\nT,\"Hazmat, Lift gate\"\n",
                "id,tags\nT,Hazmat|Lift gate|\n",
                "{\"truck_id\": \"T\", \"tags\": [\"Hazmat\", \"Lift gate\"], \"rating\": null}\n"
            })
    void tagsAreReadAsPeopleWriteThem(String text) throws IOException {
        assertThat(parseText(text).updates())
                .singleElement()
                .matches(update -> update.getTags().getNamesList().equals(List.of("Hazmat", "Lift gate")));
    }

    private static String exportTruck(Update truck) throws IOException {
        var output = new ByteArrayOutputStream();
        new FleetWriter(FileFormat.CSV, output)
                .writePage(ExportPage.newBuilder().addTrucks(truck).build());
        return output.toString(UTF_8);
    }
}
