package com.dellwyn.skyline.server.gateway.watch;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.server.proto.QuerySpec;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class QueryDefinitionTest {
    @ParameterizedTest
    @CsvSource({
        "0, 0, 0",
        "1e-9, 0, 1",
        "0.07, 70, 7",
        "2.0996, 2099, 210",
        "2.1, 2100, 210",
        "4.35, 4350, 435",
        "4.504, 4504, 451",
        "4.99999, 4999, 500",
        "5, 5000, 500"
    })
    void limitAdmitsExactlyTheStoredValuesThatSatisfyIt(double limit, int expectedMaximum, int expectedMinimum) {
        QuerySpec spec = QueryDefinition.parse(Subscribe.newBuilder()
                        .setPickup(Pickup.newBuilder().setLat(45).setLon(-96))
                        .setThreshold(0.3)
                        .setMaxPricePerMile(limit)
                        .setMinRating(limit)
                        .setMinHoursLeft(limit)
                        .build())
                .spec();

        assertThat(spec.getMaxPrice()).isEqualTo(expectedMaximum);
        assertThat(spec.getMinRating()).isEqualTo(expectedMinimum);
        assertThat(spec.getMinHours()).isEqualTo(expectedMinimum);
    }
}
