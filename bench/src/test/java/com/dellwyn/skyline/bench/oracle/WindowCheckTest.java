package com.dellwyn.skyline.bench.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.api.ScoreWeights;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.api.Truck;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No truck beats another. B and C are equal, and D ties with them on price. */
class WindowCheckTest {
    private static final List<Truck> FLEET = List.of(
            createTruck("A", 1, 1, 0.4),
            createTruck("B", 2, 2, 0.1),
            createTruck("C", 2, 2, 0.1),
            createTruck("D", 2, 3, 0.2),
            createTruck("E", 3, 4, 0.3));

    @Test
    void acceptsOnlyTheWindowsOfAnAllowedOrder() {
        assertThat(listAcceptedWindows("price_per_mile", 0, 2, 5)).containsExactly("AB");
        assertThat(listAcceptedWindows("price_per_mile", 2, 2, 5)).containsExactly("CD");
        assertThat(listAcceptedWindows("price_per_mile", 4, 2, 5)).containsExactly("E");
        assertThat(listAcceptedWindows("price_per_mile", 5, 2, 5)).containsExactly("");
        assertThat(listAcceptedWindows("hours_left", 0, 3, 5)).containsExactly("BDE");
        assertThat(listAcceptedWindows("rating", 1, 2, 5)).containsExactly("CD");
        assertThat(listAcceptedWindows("distance", 1, 2, 5)).containsExactly("BD", "CD");
        assertThat(listAcceptedWindows("score", 0, 2, 5)).containsExactly("DE");
        assertThat(listAcceptedWindows("probability", 0, 2, 5)).hasSize(10);
    }

    @Test
    void refusesAWrongTotalCount() {
        assertThat(listAcceptedWindows("price_per_mile", 0, 2, 4)).isEmpty();
        assertThat(listAcceptedWindows("price_per_mile", 0, 2, 6)).isEmpty();
    }

    /** Tries every subset of the fleet. */
    private static List<String> listAcceptedWindows(String orderBy, int offset, int limit, int totalCount) {
        Oracle oracle = new Oracle();
        FLEET.forEach(oracle::putTruck);
        ExpectedAnswer answer = oracle.computeAnswer(Subscribe.newBuilder()
                .setPickup(Pickup.newBuilder().setLat(0).setLon(0))
                .setThreshold(0.5)
                .setOrderBy(orderBy)
                .setScoreWeights(ScoreWeights.newBuilder().setPricePerMile(1).setHoursLeft(2))
                .setOffset(offset)
                .setLimit(limit)
                .build());
        List<String> accepted = new ArrayList<>();
        for (int subset = 0; subset < 1 << FLEET.size(); subset++) {
            int mask = subset;
            List<Member> members = FLEET.stream()
                    .filter(truck -> (mask >> FLEET.indexOf(truck) & 1) != 0)
                    .map(truck -> Member.newBuilder()
                            .setTruckId(truck.getTruckId())
                            .setProbability(1)
                            .setTruck(truck)
                            .setExpectedDistanceMiles(
                                    69.09342 * truck.getFixes(0).getLat())
                            .build())
                    .toList();
            if (answer.findDifferences(members, totalCount).isEmpty()) {
                accepted.add(
                        String.join("", members.stream().map(Member::getTruckId).toList()));
            }
        }
        return accepted;
    }

    private static Truck createTruck(String truckId, double price, double hours, double lat) {
        return Truck.newBuilder()
                .setTruckId(truckId)
                .setPricePerMile(price)
                .setRating(4)
                .setHoursLeft(hours)
                .addFixes(Fix.newBuilder().setLat(lat).setLon(0))
                .build();
    }
}
