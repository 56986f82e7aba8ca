package com.dellwyn.skyline.server.partition.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.server.partition.TestUpdates;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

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
                        createTruck().setObservedAtMs(NOW_MS + 300_001),
                        "observed_at_ms is 1300001, but must be in [0, 1300000]"),
                Arguments.of(createTruck().setObservedAtMs(-1), "observed_at_ms is -1"),
                Arguments.of(createTruck().setEquipment("x".repeat(33)), "equipment has 33 bytes"),
                Arguments.of(createTruck().setRemove(true), "remove is true"),
                Arguments.of(Update.newBuilder().setTruckId("T1"), "the update is empty"));
    }

    @ParameterizedTest
    @MethodSource("listInvalidUpdates")
    void invalidUpdateNamesItsFieldAndValue(Update.Builder update, String expectedMessage) {
        PendingRequest request =
                new PendingRequest(UpdateRequest.newBuilder().addUpdates(update).build(), NOW_MS);

        UpdateResult result = request.response.resultNow().getResults(0);
        assertThat(result.getError().getCode()).isEqualTo("INVALID_ARGUMENT");
        assertThat(result.getError().getMessage()).startsWith(expectedMessage);
    }

    @Test
    void validUpdateIsRoundedHalfEvenToStoredUnits() {
        Update update = createTruck()
                .setPricePerMile(2.0005)
                .setRating(4.135)
                .setEquipment("Dry Van")
                .setObservedAtMs(NOW_MS + 300_000)
                .build();

        assertThat(UpdateValidator.validateUpdate(update, NOW_MS))
                .isEqualTo(FieldUpdate.newBuilder()
                        .setPrice(2_000)
                        .setRating(414)
                        .setHours(800)
                        .setEquipment(ByteString.copyFromUtf8("dry_van"))
                        .setFixes(TestUpdates.encodeFixes(1, TestUpdates.getLongitude(0)))
                        .setTimeMs(NOW_MS + 300_000)
                        .build());
    }

    private static Update.Builder createTruck() {
        return TestUpdates.createTruck("T1", 0);
    }
}
