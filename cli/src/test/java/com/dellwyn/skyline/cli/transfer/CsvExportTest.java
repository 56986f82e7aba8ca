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
import java.util.regex.Pattern;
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

    private static final Update CLOUD = TRUCK.toBuilder()
            .addFixes(Fix.newBuilder().setLat(43).setLon(-87).setWeight(99))
            .build();
    private static final String EXPORT_TIME = "2023-11-14T22:13:20Z";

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
    @ValueSource(
            strings = {
                "hazmat",
                "hazmat lift_gate",
                "a,b c|d \"e\"",
                "[a]",
                "=1+1 007",
                "{a}",
                "('a')",
                "NULL",
                "#N/A",
                "17.0",
                "a\u0085"
            })
    void csvKeepsTheCarrierAndTheTags(String tags) throws IOException {
        Update truck = TRUCK.toBuilder()
                .setCarrierId(tags)
                .setTags(NameList.newBuilder().addAllNames(List.of(tags.split(" "))))
                .build();

        assertThat(parseText(exportTruck(truck)).updates()).containsExactly(truck);
    }

    @ParameterizedTest
    @ValueSource(strings = {"{'a', 'b'}", "('a', 'b')", "set()", "()"})
    void pythonCollectionOfTagsIsRefused(String cell) throws IOException {
        assertThat(parseText("id,tags\nT,\"" + cell + "\"\n").errors())
                .singleElement()
                .asString()
                .contains(cell, "JSON array");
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
                "id;tags\nT;{Hazmat,\"Lift gate\"}\n",
                "{\"truck_id\": \"T\", \"tags\": [\"Hazmat\", \"Lift gate\"], \"rating\": null}\n"
            })
    void tagsAreReadAsPeopleWriteThem(String text) throws IOException {
        assertThat(parseText(text).updates())
                .singleElement()
                .matches(update -> update.getTags().getNamesList().equals(List.of("Hazmat", "Lift gate")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "2023-11-15T00:00:00Z"})
    void editOfOneRowKeepsTheOtherFixes(String time) throws IOException {
        ParsedFile file = parseText(editFirstRow(exportTruck(CLOUD), time, ",2.0,", ",2.2,"));

        assertThat(file.errors()).isEmpty();
        assertThat(file.updates()).singleElement().satisfies(update -> {
            assertThat(update.getPricePerMile()).isEqualTo(2.2);
            assertThat(update.getFixesList()).isEqualTo(CLOUD.getFixesList());
            assertThat(update.hasFieldTimesMs()).isFalse();
        });
    }

    @Test
    void editedCopyOfARowIsAnotherUpdate() throws IOException {
        String text = exportTruck(TRUCK);
        String copy = editFirstRow(text, "2023-11-15T00:00:00Z", ",41.0,", ",42.0,");

        assertThat(parseText(text + copy).updates())
                .map(update -> update.getFixesList().stream().map(Fix::getLat).toList())
                .containsExactly(List.of(41.0), List.of(42.0));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", EXPORT_TIME})
    void refusesATruckThatLacksSomeOfItsRows(String time) throws IOException {
        String text = editFirstRow(exportTruck(CLOUD), time, ",2.0,", ",2.2,").replaceFirst(".*\n$", "");

        assertThat(parseText(text).updates()).isEmpty();
        assertThat(parseText(text).errors()).singleElement().asString().contains("line 2", "2 fixes", "has 1");
        assertThat(parseText(text.replaceFirst("observed_at=[^,]*", "")).updates())
                .hasSize(1);
    }

    @Test
    void refusesAPartlyEditedTruckOfAnExportWithoutCounts() throws IOException {
        String text = exportTruck(CLOUD).replace(" fix_count=2", "");
        ParsedFile edited = parseText(editFirstRow(text, "2023-11-15T00:00:00Z", ",2.0,", ",2.2,"));

        assertThat(parseText(text).updates()).containsExactly(CLOUD);
        assertThat(edited.updates()).isEmpty();
        assertThat(edited.errors()).singleElement().asString().contains("line 2", "same observed_at");
    }

    @Test
    void onlyANewPositionEndsTheExpiry() throws IOException {
        String text = exportTruck(CLOUD.toBuilder().setExpired(true).build());

        assertThat(parseText(editFirstRow(text, "", ",41.0,", ",41.0001,")).updates())
                .map(Update::getExpired)
                .containsExactly(false);
        assertThat(parseText(editFirstRow(text, "", ",2.0,", ",2.2,")).updates())
                .map(Update::getExpired)
                .containsExactly(true);
    }

    private static String editFirstRow(String text, String time, String oldCell, String newCell) {
        return text.replaceFirst(EXPORT_TIME, time).replaceFirst(Pattern.quote(oldCell), newCell);
    }

    private static String exportTruck(Update truck) throws IOException {
        var output = new ByteArrayOutputStream();
        new FleetWriter(FileFormat.CSV, output)
                .writePage(ExportPage.newBuilder().addTrucks(truck).build());
        return output.toString(UTF_8);
    }
}
