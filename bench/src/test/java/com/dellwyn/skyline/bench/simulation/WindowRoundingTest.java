package com.dellwyn.skyline.bench.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.engine.certificate.Parallelism;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.zone.ZoneEvaluator;
import com.dellwyn.skyline.server.model.Messages;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A window counts its members by their changes, so each change must round as a scan does wherever that decides a membership. */
class WindowRoundingTest {
    private static final int TRUCK_COUNT = 6;
    private static final double MEMBERSHIP_TOLERANCE = 5e-10;

    private final SplittableRandom random = new SplittableRandom(1);
    private final ZoneEvaluator evaluator = new ZoneEvaluator(
            Tile.coverFace(Scenario.project(Scenario.toPickup(0, 0)).face()), Parallelism.NONE);

    @Test
    void countsEqualThoseOfAScanAsRivalsLeaveAndReturn() {
        List<byte[]> trucks =
                IntStream.range(0, TRUCK_COUNT).mapToObj(this::drawTruck).toList();
        IntStream.range(0, TRUCK_COUNT).forEach(slot -> evaluator.putTruck(slot, trucks.get(slot)));
        evaluator.updateAnswers();
        List<SimulatedQuery> windows = openBorderlineWindows();

        for (int slot = 0; slot < TRUCK_COUNT; slot++) {
            for (byte[] truck : List.of(drawTruck(slot), trucks.get(slot))) {
                evaluator.putTruck(slot, truck);
                evaluator.updateAnswers();

                for (SimulatedQuery window : windows) {
                    SimulatedQuery scanned = openQuery(window.getRequest());
                    scanned.close();
                    assertThat(window.getTotalCount()).isEqualTo(scanned.getTotalCount());
                }
            }
        }
    }

    private List<SimulatedQuery> openBorderlineWindows() {
        List<SimulatedQuery> windows = new ArrayList<>();
        for (int pickup = 0; pickup < 16; pickup++) {
            Subscribe.Builder request = Subscribe.newBuilder()
                    .setPickup(Scenario.toPickup(drawDegrees(), drawDegrees()))
                    .setThreshold(0.01);
            SimulatedQuery probe = openQuery(request.build());
            probe.close();
            request.setOrderBy("price_per_mile").setLimit(1);
            probe.getProbabilities().values().stream()
                    .filter(probability -> probability < 0.99)
                    .forEach(probability ->
                            windows.add(openQuery(request.setThreshold(probability + MEMBERSHIP_TOLERANCE)
                                    .build())));
        }
        return windows;
    }

    private SimulatedQuery openQuery(Subscribe request) {
        return new SimulatedQuery(
                request, opened -> evaluator.openQueries(List.of(opened)), evaluator::moveQuery, evaluator::closeQuery);
    }

    private byte[] drawTruck(int slot) {
        Truck.Builder truck = Truck.newBuilder().setTruckId("T" + slot).setPricePerMile(1 + slot);
        for (int fix = 0; fix < 5; fix++) {
            truck.addFixes(
                    Fix.newBuilder().setLat(drawDegrees()).setLon(drawDegrees()).setWeight(random.nextDouble(0.1, 1)));
        }
        return Candidate.fromRecord(Messages.toRecord(truck.build()));
    }

    private double drawDegrees() {
        return random.nextDouble(-0.002, 0.002);
    }
}
