package com.dellwyn.skyline.connectors.kafka;

import static com.dellwyn.skyline.connectors.kafka.UpdateDecoder.decodeUpdate;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.api.Change;
import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.NameList;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.api.Update;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.data.Timestamp;
import org.apache.kafka.connect.errors.DataException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RecordConversionTest {
    private static final Update TRUCK = Update.newBuilder()
            .setTruckId("T7")
            .setPricePerMile(2.1)
            .setRating(4.5)
            .setHoursLeft(8)
            .addFixes(Fix.newBuilder().setLat(41.88).setLon(-87.63).setWeight(1))
            .setEquipment("reefer")
            .setAvailable(false)
            .setExpired(true)
            .setHeld(true)
            .setCarrierId("acme")
            .setTags(NameList.newBuilder().addNames("hazmat"))
            .build();

    @Test
    void everyFormOfAValueGivesTheSameUpdate() {
        var schema = SchemaBuilder.struct()
                .field("rating", SchemaBuilder.float32())
                .field("hours_left", SchemaBuilder.float64().optional().defaultValue(11.0))
                .field("observed_at_ms", Timestamp.SCHEMA);
        Struct struct = new Struct(schema)
                .put("rating", 4.5f)
                .put("observed_at_ms", Date.from(Instant.ofEpochMilli(1_800_000_000_000L)));
        String json = "{\"rating\": 4.5, \"observed_at_ms\": 1800000000000}";
        Update expected = Update.newBuilder()
                .setTruckId("7")
                .setRating(4.5)
                .setObservedAtMs(1_800_000_000_000L)
                .build();
        for (Object value : List.of(
                json, json.getBytes(UTF_8), Map.of("rating", 4.5, "observed_at_ms", 1_800_000_000_000L), struct)) {
            for (Object key : List.of("7", "7".getBytes(UTF_8), 7L)) {
                assertThat(decodeUpdate(key, value)).isEqualTo(expected);
            }
        }
    }

    @Test
    void nullValueRemovesTheTruckOfItsKey() {
        assertThat(decodeUpdate("T7", null))
                .isEqualTo(Update.newBuilder().setTruckId("T7").setRemove(true).build());
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"T1\"", "{\"truck_id\":\"T2\"}", "[7]", "\0\0\0A", "A\uFFFD"})
    void serializedKeyIsNoTruckId(String key) {
        for (Object form : List.of(key, key.getBytes(UTF_8))) {
            assertThatThrownBy(() -> decodeUpdate(form, null))
                    .isInstanceOf(DataException.class)
                    .hasMessageContaining("looks like JSON or binary data");
            assertThat(decodeUpdate(form, "{\"truck_id\": \"T7\"}").getTruckId())
                    .isEqualTo("T7");
        }
    }

    @Test
    void errorsNameTheirCause() {
        assertThatThrownBy(() -> decodeUpdate(null, null))
                .isInstanceOf(DataException.class)
                .hasMessageContaining("no truck_id, and the key is null");
        assertThatThrownBy(() -> decodeUpdate(new byte[] {-1}, "{}")).hasMessageContaining("UTF-8");
        assertThatThrownBy(() -> decodeUpdate("T7", Map.of("price", 2)))
                .isInstanceOf(DataException.class)
                .hasMessageContaining("price is an unknown field");
    }

    @Test
    void emptyListOfFixesIsRefusedAsOverHttp() {
        assertThatThrownBy(() -> decodeUpdate("T7", "{\"rating\": 4, \"fixes\": []}"))
                .isInstanceOf(DataException.class)
                .hasMessageContaining("fixes has 0 entries");
    }

    @Test
    void exportedTruckHasTheDefaultsOfTheFeed() {
        Update.Builder exported =
                Update.newBuilder().setTruckId("T7").setEquipment("").setCarrierId("");

        assertThat(ChangeEncoder.convertExportedTruck(
                                exported.setTags(NameList.getDefaultInstance()).build())
                        .getTruck())
                .isEqualTo(
                        Truck.newBuilder().setTruckId("T7").setAvailable(true).build());
    }

    @Test
    void publishedTruckHasEveryExportedField() {
        Change change = ChangeEncoder.convertExportedTruck(
                TRUCK.toBuilder().setObservedAtMs(5).build());
        var value = (Struct)
                ChangeEncoder.createRecord("trucks", change, Map.of(), Map.of()).value();
        value.validate();
        assertThat(decodeUpdate(null, value.get("truck"))).isEqualTo(TRUCK);
    }
}
