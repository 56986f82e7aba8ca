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
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** No truck beats another: one in a higher slot is dearer and has more hours. */
class WindowRefillTest {
    private static final Subscribe WINDOW = Subscribe.newBuilder()
            .setPickup(Scenario.toPickup(40, -96))
            .setThreshold(0.5)
            .setOrderBy("price_per_mile")
            .setLimit(3)
            .build();

    private final ZoneEvaluator evaluator =
            new ZoneEvaluator(new Tile(Scenario.project(WINDOW.getPickup()).face(), -1, 1, -1, 1), Parallelism.NONE);

    @Test
    void windowThatIsNotFullTakesAMemberBeyondItsBound() {
        IntStream.range(0, 20).forEach(this::putTruck);
        evaluator.updateAnswers();
        SimulatedQuery query = new SimulatedQuery(
                WINDOW, opened -> evaluator.openQueries(List.of(opened)), evaluator::moveQuery, evaluator::closeQuery);
        IntStream.range(1, 20).forEach(slot -> evaluator.putTruck(slot, null));
        evaluator.updateAnswers();
        assertThat(query.getProbabilities()).containsOnlyKeys("T0");

        putTruck(19);
        evaluator.updateAnswers();

        assertThat(query.getProbabilities()).containsOnlyKeys("T0", "T19");
    }

    @Test
    void windowWhoseFirstTrucksKeepLeavingIsRefilledLessAndLessOften() {
        IntStream.range(0, 160).forEach(this::putTruck);
        evaluator.updateAnswers();
        SimulatedQuery query = new SimulatedQuery(
                WINDOW, opened -> evaluator.openQueries(List.of(opened)), evaluator::moveQuery, evaluator::closeQuery);

        for (int slot = 0; slot < 100; slot++) {
            evaluator.putTruck(slot, null);
            evaluator.updateAnswers();
        }

        assertThat(query.getProbabilities()).containsOnlyKeys("T100", "T101", "T102");
        assertThat(evaluator.countWindowRefills()).isBetween(1L, 20L);
    }

    private void putTruck(int slot) {
        Truck truck = Truck.newBuilder()
                .setTruckId("T" + slot)
                .setPricePerMile(slot)
                .setHoursLeft(slot / 2.0)
                .addFixes(Fix.newBuilder().setLat(40).setLon(-96).setWeight(1))
                .build();
        evaluator.putTruck(slot, Candidate.fromRecord(Messages.toRecord(truck)));
    }
}
