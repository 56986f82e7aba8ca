package com.dellwyn.skyline.bench.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.bench.oracle.Oracle;
import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.geometry.Tile;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Pickups at the antipode of a truck, whose rivals are cheaper. */
final class AntipodeTest {
    private static final String TRUCK_ID = "truck";
    private static final int RIVAL_COUNT = 8;
    /** About 6 m, so that a rival can be a witness for the whole zone. */
    private static final double ZONE_RADIUS = 1e-6;

    /**
     * Rivals surround the truck at 80 to 500 m, so on a sphere one of them is nearer to any pickup beside the antipode.
     * Rounding makes their squared chords the longer ones. Only the zone's wider margin near an antipode keeps them from
     * being witnesses.
     */
    @ParameterizedTest
    @CsvSource({"41.88, -87.63", "-1.29, 36.82"})
    void nearerRivalIsNoWitnessIfItsRoundedChordIsLonger(double lat, double lon) {
        Subscribe request = createQuery(0.001 - lat, lon - Math.copySign(180, lon));
        Truck truck = createTruck(TRUCK_ID, 2, lat, lon);
        FacePoint centre =
                FacePoint.project(SimulatedQuery.toParameters(request).pickup().toDirection());
        var linked = new LinkedZone(
                new Tile(
                        centre.face(),
                        centre.u() - ZONE_RADIUS,
                        centre.u() + ZONE_RADIUS,
                        centre.v() - ZONE_RADIUS,
                        centre.v() + ZONE_RADIUS),
                1);
        for (int index = 0; index < RIVAL_COUNT; index++) {
            Truck rival = findHarmlessRival(request, truck, index);
            linked.commitCopy(0, new SimulatedLogs.Copy(rival.getTruckId(), rival));
        }
        linked.commitCopy(0, new SimulatedLogs.Copy(TRUCK_ID, truck));
        linked.advanceCut();

        assertThat(new SimulatedQuery(linked.zone, request).getProbabilities()).containsEntry(TRUCK_ID, 1.0);
    }

    /** Returns the nearest cheaper truck in direction {@code index} that does not dominate {@code truck}. */
    private static Truck findHarmlessRival(Subscribe request, Truck truck, int index) {
        double angle = 2 * Math.PI * index / RIVAL_COUNT;
        Oracle oracle = new Oracle();
        oracle.putTruck(truck);
        for (int step = 100; step < 450; step++) {
            Truck rival = createTruck(
                    "rival-" + index,
                    1,
                    truck.getFixes(0).getLat() + 1e-5 * step * Math.cos(angle),
                    truck.getFixes(0).getLon() + 1e-5 * step * Math.sin(angle));
            oracle.putTruck(rival);
            if (oracle.computeAnswer(request).getProbability(TRUCK_ID) == 1) {
                return rival;
            }
        }
        throw new AssertionError("every rival in direction %d dominates the truck".formatted(index));
    }

    private static Subscribe createQuery(double lat, double lon) {
        return Subscribe.newBuilder()
                .setPickup(Pickup.newBuilder().setLat(lat).setLon(lon))
                .setThreshold(0.5)
                .build();
    }

    private static Truck createTruck(String truckId, double price, double lat, double lon) {
        return Truck.newBuilder()
                .setTruckId(truckId)
                .setPricePerMile(price)
                .addFixes(Fix.newBuilder().setLat(lat).setLon(lon).setWeight(1))
                .build();
    }
}
