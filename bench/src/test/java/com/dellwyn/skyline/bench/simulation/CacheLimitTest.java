package com.dellwyn.skyline.bench.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.engine.certificate.WorkLimits;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.zone.Query;
import com.dellwyn.skyline.engine.zone.ZoneEvaluator;
import com.dellwyn.skyline.server.model.Messages;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each truck of a yard has outliers of low weight, so a member's products have every rival, and exceed the cache limit. */
class CacheLimitTest {
    private static final int TRUCK_COUNT = 1_000;
    private static final int QUERY_COUNT = 200;

    private final SplittableRandom random = new SplittableRandom(1);
    private final WorkBound bound = new WorkBound();
    private final ZoneEvaluator evaluator =
            new ZoneEvaluator(new Tile(0, -0.02, 0.02, -0.02, 0.02), bound, WorkLimits.DEFAULT, bound);

    @Test
    void aTruckWhoseProductsExceededTheLimitIsNotAdoptedAgain() {
        bound.cacheLimitBytes = 100_000;
        bound.startCall(QUERY_COUNT, TRUCK_COUNT);
        IntStream.range(0, TRUCK_COUNT).forEach(this::parkTruck);
        evaluator.updateAnswers();
        List<Query> openings = new ArrayList<>();
        for (int count = 0; count < QUERY_COUNT; count++) {
            Subscribe request = Subscribe.newBuilder()
                    .setPickup(drawPosition(39.1, 0.005))
                    .setThreshold(0.3)
                    .build();
            var _ = new SimulatedQuery(request, openings::add, evaluator::moveQuery, evaluator::closeQuery);
        }
        evaluator.openQueries(openings);

        int[] keptCounts = new int[20];
        for (int batch = 0; batch < keptCounts.length; batch++) {
            evaluator.updateAnswers();
            keptCounts[batch] = evaluator.getKeptTruckCount();
        }

        assertThat(IntStream.of(keptCounts).skip(keptCounts.length / 2).distinct())
                .hasSize(1);
    }

    private void parkTruck(int slot) {
        Truck.Builder truck = Truck.newBuilder().setTruckId("T" + slot).setPricePerMile(2);
        for (int index = 0; index < 4; index++) {
            Pickup position = drawPosition(39, index == 0 ? 0.0005 : 0.008);
            truck.addFixes(Fix.newBuilder()
                    .setLat(position.getLat())
                    .setLon(position.getLon())
                    .setWeight(index == 0 ? 1 : 1e-5));
        }
        evaluator.putTruck(slot, Candidate.fromRecord(Messages.toRecord(truck.build())));
    }

    private Pickup drawPosition(double lat, double degrees) {
        return Scenario.toPickup(
                lat + random.nextDouble(-degrees, degrees), -96 + random.nextDouble(-degrees, degrees));
    }
}
