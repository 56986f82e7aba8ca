package com.dellwyn.skyline.bench.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.bench.oracle.WorkedCase;
import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.stream.StreamId;
import com.dellwyn.skyline.engine.zone.Zone;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class EngineVectorsTest implements Zone.Upstream {
    private static final int PARTITION_COUNT = 2;

    private final List<SimulatedLeader.Link> links = new ArrayList<>();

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
        Zone zone = new Zone(tile, PARTITION_COUNT, Zone.DEFAULT_RESERVE_DEPTH, this);
        List<List<SimulatedLogs.Entry>> logs = new ArrayList<>();
        links.clear();
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            logs.add(new ArrayList<>());
            links.add(new SimulatedLeader(partition, 1, logs.getLast()).openLink(zone, tile, "", partition));
        }
        exchangeMessages();
        advanceCut(zone);
        SimulatedQuery query = new SimulatedQuery(zone, request);
        for (Update update : updates) {
            Truck truck = Truck.newBuilder()
                    .setTruckId(update.getTruckId())
                    .setPricePerMile(update.getPricePerMile())
                    .setRating(update.getRating())
                    .setHoursLeft(update.getHoursLeft())
                    .addAllFixes(update.getFixesList())
                    .build();
            var copy = new SimulatedLogs.Copy(update.getTruckId(), update.getRemove() ? null : truck);
            logs.get(Math.floorMod(update.getTruckId().hashCode(), PARTITION_COUNT))
                    .add(new SimulatedLogs.Entry(List.of(copy), Map.of()));
            advanceCut(zone);
        }
        return query.getProbabilities();
    }

    private void advanceCut(Zone zone) {
        exchangeMessages();
        assertThat(zone.advanceCut()).isNotNull();
    }

    private void exchangeMessages() {
        for (SimulatedLeader.Link link : links) {
            link.leader().applyEntries(1);
            link.leader().source.sealBatches();
            link.deliverMessages(1, 1);
        }
    }

    @Override
    public void sendFeedback(StreamId stream, byte[] feedback) {
        links.get(stream.partition()).feedback().add(feedback);
    }

    @Override
    public void resubscribe(StreamId stream) {
        throw new AssertionError("stream " + stream + " was abandoned");
    }
}
