package com.dellwyn.skyline.bench.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.bench.oracle.Oracle;
import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.zone.Query;
import com.dellwyn.skyline.engine.zone.Zone;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The simulation's batches are too small to be shared among threads, so these are large. */
class SharedBatchTest {
    private static final int ID_COUNT = 12_000;
    private static final int ROUND_COUNT = 4;

    @ParameterizedTest
    @ValueSource(ints = {1500, 400})
    void answersAreExactWhenThreadsShareABatch(int batchUpdateCount) {
        LongStream.rangeClosed(1, 3).forEach(seed -> runSeed(seed, batchUpdateCount));
    }

    private void runSeed(long seed, int batchUpdateCount) {
        SplittableRandom random = new SplittableRandom(seed);
        Scenario scenario = Stream.generate(() -> new Scenario(random))
                .filter(Scenario::isSparse)
                .findFirst()
                .orElseThrow();
        SimulatedLogs logs = new SimulatedLogs(random, scenario, 2, ID_COUNT);
        Fix fix = scenario.drawTruck("sample").getFixes(0);
        Tile tile = Tile.coverFace(FacePoint.fromE7((int) (fix.getLat() * 1e7), (int) (fix.getLon() * 1e7))
                .face());
        EagerParallelism threads = new EagerParallelism();
        logs.commitUpdates(2 * ID_COUNT);
        var linked = new LinkedZone(tile, logs, threads);
        Zone zone = linked.zone;
        linked.advanceCut();
        List<Query> openings = new ArrayList<>();
        List<SimulatedQuery> queries = IntStream.range(0, 12)
                .mapToObj(
                        index -> new SimulatedQuery(zone, scenario.drawQuery(tile, "", index % 5 == 0), openings::add))
                .toList();
        threads.drainQueuedWorkerCount();
        zone.openQueries(openings);
        assertThat(threads.drainQueuedWorkerCount()).isPositive();

        for (int round = 0; round < ROUND_COUNT; round++) {
            logs.commitUpdates(batchUpdateCount);
            Oracle oracle = logs.createOracle(linked.advanceCut());
            queries.forEach(query -> query.verifyAnswer(oracle));
            SimulatedQuery moved = queries.get(round);
            moved.move(scenario.drawQuery(tile, "", moved.getRequest().getIncludeDetails()));
            moved.verifyAnswer(oracle);
        }

        assertThat(threads.drainQueuedWorkerCount()).isGreaterThan(ROUND_COUNT);
    }
}
