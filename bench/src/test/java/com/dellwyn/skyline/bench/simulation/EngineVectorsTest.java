package com.dellwyn.skyline.bench.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.bench.oracle.WorkedCase;
import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.geometry.Tile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class EngineVectorsTest {
    private static final int PARTITION_COUNT = 2;

    @ParameterizedTest
    @MethodSource(WorkedCase.FILES)
    void standingAnswersEqualTheWorkedCase(Path file) throws IOException {
        WorkedCase workedCase = WorkedCase.read(file);
        workedCase.expectedAnswers().forEach((request, expected) -> {
            Map<String, Double> actual = streamUpdates(request, workedCase.updates());
            assertThat(actual).containsOnlyKeys(expected.keySet());
            expected.forEach(
                    (truckId, probability) -> assertThat(actual.get(truckId)).isCloseTo(probability, within(1e-9)));
        });
    }

    /** Opens the query on an empty fleet, so that its whole answer arrives as deltas. */
    private Map<String, Double> streamUpdates(Subscribe request, List<Update> updates) {
        Tile tile = Tile.coverFace(
                FacePoint.project(SimulatedQuery.toParameters(request).pickup().toDirection())
                        .face());
        var linked = new LinkedZone(tile, PARTITION_COUNT);
        linked.advanceCut();
        SimulatedQuery query = new SimulatedQuery(linked.zone, request);
        for (Update update : updates) {
            Truck truck = Truck.newBuilder()
                    .setTruckId(update.getTruckId())
                    .setPricePerMile(update.getPricePerMile())
                    .setRating(update.getRating())
                    .setHoursLeft(update.getHoursLeft())
                    .addAllFixes(update.getFixesList())
                    .build();
            var copy = new SimulatedLogs.Copy(update.getTruckId(), update.getRemove() ? null : truck);
            linked.commitCopy(Math.floorMod(update.getTruckId().hashCode(), PARTITION_COUNT), copy);
            assertThat(linked.exchangeMessages()).isNotNull();
        }
        return query.getProbabilities();
    }
}
