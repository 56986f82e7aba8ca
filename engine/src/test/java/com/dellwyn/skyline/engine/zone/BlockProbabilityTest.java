package com.dellwyn.skyline.engine.zone;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class BlockProbabilityTest {
    private static final int GRID_SIZE = 9;

    private final SplittableRandom random = new SplittableRandom(1);

    /** A change is sent only if the bits differ, and either class may compute either value. The grid makes many ties. */
    @ParameterizedTest
    @ValueSource(ints = {1, 1_000, 200_000_000})
    void lanesHaveTheBitsOfSinglePickups(int gridStepE7) {
        PickupBlock pickups = new PickupBlock();
        BlockProbability block = new BlockProbability(pickups);
        Probability single = new Probability();
        int fractionCount = 0;
        for (int round = 0; round < 300; round++) {
            pickups.clear();
            for (int count = random.nextInt(1, 20); count > 0; count--) {
                pickups.addQuery(drawQuery(gridStepE7));
            }
            pickups.fillColumns();
            byte[] truck = drawTruck(gridStepE7, 1);
            int fixMask = random.nextBoolean() ? Probability.ALL_FIXES : random.nextInt();
            byte[][] rivals = Stream.generate(() -> drawTruck(gridStepE7, random.nextInt(2)))
                    .limit(random.nextInt(6))
                    .toArray(byte[][]::new);
            int[] counts = random.ints(rivals.length, 1, 7).toArray();
            block.reset(truck, fixMask, pickups.getLanes(), 0);
            IntStream.range(0, rivals.length)
                    .forEach(rival -> block.addRivals(rivals[rival], counts[rival], pickups.getLanes()));
            for (int lane = 0; lane < pickups.size; lane++) {
                QueryParameters parameters = pickups.queries[lane].parameters;
                single.reset(truck, fixMask, parameters.pickup(), parameters.maxSquaredChord());
                IntStream.range(0, rivals.length).forEach(rival -> single.addRivals(rivals[rival], counts[rival]));
                assertThat(block.getValue(lane)).isEqualTo(single.getValue());
                fractionCount += single.getValue() > 0 && single.getValue() < 1 ? 1 : 0;
            }
        }
        assertThat(fractionCount).isGreaterThan(1_000);
    }

    private Query drawQuery(int gridStepE7) {
        Point pickup = Point.fromE7(drawCoordinate(gridStepE7), drawCoordinate(gridStepE7));
        Point edge = Point.fromE7(drawCoordinate(gridStepE7), drawCoordinate(gridStepE7));
        long maxSquaredChord =
                random.nextInt(4) == 0 ? pickup.computeSquaredChord(edge.x(), edge.y(), edge.z()) : Long.MAX_VALUE;
        return new Query(
                new QueryParameters(pickup, 0.5, Criteria.WORST, maxSquaredChord, false), QuerySetTest.UNUSED_SINK);
    }

    private byte[] drawTruck(int gridStepE7, long criteria) {
        int fixCount = random.nextInt(1, random.nextBoolean() ? 5 : TruckRecord.MAX_FIX_COUNT + 1);
        byte[] record = TruckRecord.allocate(new byte[] {'T'}, new byte[0], criteria, 0, fixCount);
        for (int fix = 0; fix < fixCount; fix++) {
            TruckRecord.setFix(
                    record, fix, drawCoordinate(gridStepE7), drawCoordinate(gridStepE7), random.nextDouble(0.01, 3));
        }
        return Candidate.fromRecord(record);
    }

    private int drawCoordinate(int gridStepE7) {
        return gridStepE7 * (random.nextInt(GRID_SIZE) - GRID_SIZE / 2);
    }
}
