package com.dellwyn.skyline.server.router;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.dellwyn.skyline.api.FieldTimes;
import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.NameList;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.server.partition.TestUpdates;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.runtime.SystemRuntime;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class UpdateValidatorTest {
    private static final long NOW_MS = 1_000_000;

    static Stream<Arguments> listInvalidUpdates() {
        Fix.Builder fix = Fix.newBuilder().setLat(1).setLon(2);
        return Stream.of(
                Arguments.of(createTruck().setTruckId(""), "truck_id has 0 bytes of UTF-8, but must have 1 to 64"),
                Arguments.of(createTruck().setTruckId("é".repeat(33)), "truck_id has 66 bytes"),
                Arguments.of(createTruck().setTruckId("T\ud800"), "truck_id has an unpaired surrogate"),
                Arguments.of(
                        createTruck().setPricePerMile(1000.5), "price_per_mile is 1000.5, but must be in [0, 1000]"),
                Arguments.of(createTruck().setRating(Double.NaN), "rating is NaN, but must be in [0, 5]"),
                Arguments.of(createTruck().setHoursLeft(-1), "hours_left is -1, but must be in [0, 100]"),
                Arguments.of(
                        createTruck().addFixes(fix.clone().setLat(91)), "fixes[1].lat is 91, but must be in [-90, 90]"),
                Arguments.of(createTruck().addFixes(fix.clone().clearLon()), "fixes[1].lon is missing"),
                Arguments.of(
                        createTruck().addFixes(fix.clone().setWeight(0)),
                        "fixes[1].weight is 0, but must be in [1E-12, 1E12]"),
                Arguments.of(createTruck().addAllFixes(Collections.nCopies(32, fix.build())), "fixes has 33 entries"),
                Arguments.of(
                        createTruck().setObservedAtMs(1_700_000_000_000_000L),
                        "observed_at_ms is 1700000000000000, but must be a Unix time in milliseconds"),
                Arguments.of(createTruck().setObservedAtMs(-1), "observed_at_ms is -1"),
                Arguments.of(createTruck().setEquipment("x".repeat(33)), "equipment has 33 bytes"),
                Arguments.of(createTruck().setRemove(true), "remove is true"),
                Arguments.of(
                        createTruck().addFixes(Fix.newBuilder().setLat(0).setLon(-1e-9)),
                        "fixes[1].lat and lon are 0,0"),
                Arguments.of(
                        createTruck().addFixes(fix.clone().setAccuracyMeters(-1)),
                        "fixes[1].accuracy_meters is -1, but must be in [0, 100000]"),
                Arguments.of(
                        createTruck()
                                .addAllFixes(Collections.nCopies(
                                        5, fix.clone().setAccuracyMeters(9).build())),
                        "fixes has 36 entries with 7 for each that has accuracy_meters"),
                Arguments.of(
                        createTruck().setObservedAtMs(1_700_000_000),
                        "observed_at_ms is 1700000000, which looks like epoch seconds"),
                Arguments.of(createTruck().setCarrierId("c".repeat(65)), "carrier_id has 65 bytes"),
                Arguments.of(
                        createTruck()
                                .setTags(NameList.newBuilder().addNames("a").addNames(" ")),
                        "tags[1] is empty"),
                Arguments.of(
                        createTruck().setTags(NameList.newBuilder().addNames("t".repeat(33))), "tags[0] has 33 bytes"),
                Arguments.of(
                        createTruck().setTags(NameList.newBuilder().addAllNames(Collections.nCopies(17, "t"))),
                        "tags has 17 entries"),
                Arguments.of(createTruck().setUpdateNumber(1), "writer_id is missing"),
                Arguments.of(createTruck().clearFixes().setExpired(true), "expired is true"),
                Arguments.of(createTruck().setFieldTimesMs(FieldTimes.newBuilder()), "observed_at_ms is missing"),
                Arguments.of(createRestoredTruck(FieldTimes.newBuilder().setRating(-1)), "field_times_ms.rating is -1"),
                Arguments.of(
                        createRestoredTruck(FieldTimes.newBuilder().setEquipment(1)),
                        "field_times_ms.equipment is set"),
                Arguments.of(
                        createRestoredTruck(FieldTimes.newBuilder().setRemoval(1))
                                .setRemove(true),
                        "remove is true, so field_times_ms.removal"),
                Arguments.of(
                        createRestoredTruck(FieldTimes.newBuilder().setFixes(1).setFullUpdate(2)),
                        "field_times_ms.full_update is 2, so the update must have fixes"),
                Arguments.of(Update.newBuilder().setTruckId("T1"), "the update is empty"));
    }

    @ParameterizedTest
    @MethodSource("listInvalidUpdates")
    void invalidUpdateNamesItsFieldAndValue(Update.Builder update, String expectedMessage) {
        PendingRequest request =
                new PendingRequest(UpdateRequest.newBuilder().addUpdates(update).build(), SystemRuntime.INSTANCE);

        UpdateResult result = request.response.resultNow().getResults(0);
        assertThat(result.getError().getCode()).isEqualTo("INVALID_ARGUMENT");
        assertThat(result.getError().getMessage()).startsWith(expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(longs = {1_700_000_000, NOW_MS, NOW_MS + 86_400_000})
    void exportIsAcceptedWithAnyStoredTime(long timeMs) {
        Update removal = Update.newBuilder()
                .setRemove(true)
                .setObservedAtMs(timeMs)
                .setFieldTimesMs(FieldTimes.getDefaultInstance())
                .build();
        Update truck = createRestoredTruck(FieldTimes.newBuilder().setFullUpdate(timeMs))
                .setObservedAtMs(timeMs)
                .build();

        assertThat(List.of(removal, truck))
                .map(update -> UpdateValidator.validateUpdate(update).getTimeMs())
                .containsOnly(timeMs);
    }

    @Test
    void validUpdateIsRoundedHalfEvenToStoredUnits() {
        Update update = createTruck()
                .setPricePerMile(2.0005)
                .setRating(4.135)
                .setEquipment("Dry Van")
                .setObservedAtMs(NOW_MS + 300_000)
                .build();

        assertThat(UpdateValidator.validateUpdate(update))
                .isEqualTo(FieldUpdate.newBuilder()
                        .setPrice(2_000)
                        .setRating(414)
                        .setHours(800)
                        .setEquipment(ByteString.copyFromUtf8("dry_van"))
                        .setFixes(TestUpdates.encodeFixes(1, TestUpdates.getLongitude(0)))
                        .setTimeMs(NOW_MS + 300_000)
                        .build());
    }

    @ParameterizedTest
    @CsvSource({"41.88, -87.63, 25", "90, 0, 1000", "-17, 180, 100000", "0, 1, 3"})
    void accuracyBecomesTheFixAndAHexagonWithThatRadius(double lat, double lon, double accuracyMeters) {
        Fix.Builder fix = Fix.newBuilder().setLat(lat).setLon(lon).setWeight(14).setAccuracyMeters(accuracyMeters);

        ByteBuffer fixes = UpdateValidator.validateUpdate(
                        createTruck().setFixes(0, fix).build())
                .getFixes()
                .asReadOnlyByteBuffer()
                .order(ByteOrder.LITTLE_ENDIAN);

        List<Point> points = new ArrayList<>();
        while (fixes.hasRemaining()) {
            points.add(Point.fromE7(fixes.getInt(), fixes.getInt()));
            assertThat(fixes.getDouble()).isEqualTo(2);
        }
        assertThat(points).hasSize(7).startsWith(Point.fromE7((int) Math.round(lat * 1e7), (int)
                Math.round(lon * 1e7)));
        for (int index = 1; index <= 6; index++) {
            for (Point neighbor : List.of(points.getFirst(), points.get(index % 6 + 1))) {
                assertThat(computeMeters(points.get(index), neighbor))
                        .isCloseTo(accuracyMeters, within(0.03 + 1e-4 * accuracyMeters));
            }
        }
    }

    @Test
    void storedFixAtZeroZeroIsRestored() {
        Update update = createRestoredTruck(FieldTimes.newBuilder())
                .setFixes(0, Fix.newBuilder().setLat(0).setLon(0))
                .build();
        assertThat(UpdateValidator.validateUpdate(update).getFixes().substring(0, 8))
                .containsOnly((byte) 0);
    }

    private static double computeMeters(Point from, Point to) {
        return Math.hypot(Math.hypot(from.x() - to.x(), from.y() - to.y()), from.z() - to.z()) / 100;
    }

    private static Update.Builder createRestoredTruck(FieldTimes.Builder times) {
        return createTruck().setObservedAtMs(NOW_MS).setFieldTimesMs(times);
    }

    private static Update.Builder createTruck() {
        return TestUpdates.createTruck("T1", 0);
    }
}
