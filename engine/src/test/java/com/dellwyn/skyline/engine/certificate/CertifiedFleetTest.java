package com.dellwyn.skyline.engine.certificate;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.engine.geometry.Area;
import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Chart;
import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.index.RowKind;
import com.dellwyn.skyline.engine.index.TruckTable;
import com.dellwyn.skyline.engine.model.Criteria;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the verdicts of certificates, of {@link ChartedCurves} and of a {@link ReachTable} with a scan, in fleets whose searches take many groups. */
final class CertifiedFleetTest {
    private static final int TRUCK_COUNT = 1_500;

    private SplittableRandom random;
    private CertifiedFleet fleet;
    private double extent;
    private Chart chart;

    @ParameterizedTest
    @CsvSource({"1, 0.0002", "2, 0.01", "3, 1"})
    void verdictsMatchScan(long seed, double newExtent) {
        random = new SplittableRandom(seed);
        extent = newExtent;
        Tile tile = new Tile(0, -extent, extent, -extent, extent);
        chart = Chart.centreOn(tile);
        Area area = new Area(tile);
        fleet = new CertifiedFleet(
                new Scope(
                        area,
                        new WorkLimits(
                                TRUCK_COUNT,
                                TRUCK_COUNT,
                                1,
                                0,
                                0,
                                0,
                                0,
                                0,
                                0,
                                0,
                                0,
                                Integer.MAX_VALUE,
                                SizeLimits.DEFAULT)),
                Parallelism.NONE);
        for (int round = 0; round < 6; round++) {
            for (int slot = 0; slot < TRUCK_COUNT; slot += round == 0 ? 1 : random.nextInt(1, 30)) {
                long criteria = Criteria.packCosts(random.nextInt(50), random.nextInt(50), random.nextInt(50));
                float radius = (float) (random.nextDouble(150) * Direction.METRE);
                fleet.put(
                        slot,
                        criteria,
                        Ball.encloseDirection(drawDirection(2 * extent)).withRadius(radius),
                        RowKind.TRUCK);
            }
            fleet.recertify(List.of(CertifiedFleet.Listener.NONE), false);
            verifyPickup(drawDirection(extent));
        }
    }

    private void verifyPickup(Direction pickup) {
        TruckTable trucks = fleet.getTrucks();
        double[] angles = IntStream.range(0, TRUCK_COUNT)
                .mapToDouble(slot -> measureAngle(trucks.getBall(slot), pickup))
                .toArray();
        Certificate certificate = new Certificate();
        ReachTable reaches = new ReachTable();
        reaches.reserveSlots(TRUCK_COUNT);
        int skippedCount = 0;
        for (int slot = 0; slot < TRUCK_COUNT; slot++) {
            boolean hasWitness = false;
            IntArrayList expectedRivals = new IntArrayList();
            for (int rival = 0; rival < TRUCK_COUNT; rival++) {
                if (rival != slot && Criteria.isNoWorse(trucks.getCriteria(rival), trucks.getCriteria(slot))) {
                    double radiusSum = trucks.getBall(slot).radius()
                            + trucks.getBall(rival).radius();
                    hasWitness |= angles[rival] + radiusSum < angles[slot];
                    if (angles[rival] - radiusSum <= angles[slot]) {
                        expectedRivals.add(rival);
                    }
                }
            }
            fleet.getCertificates().load(slot, certificate);
            verifyBoxes(certificate, pickup, hasWitness, expectedRivals.isEmpty());
            reaches.put(slot, certificate);
            IntArrayList reachingSlots = IntArrayList.of(slot);
            reaches.retainReaching(reachingSlots, pickup, pickup);
            skippedCount += 1 - reachingSlots.size();
            IntArrayList undecidedRivals = new IntArrayList();
            if (certificate.classify(pickup, undecidedRivals) == Verdict.PRUNED || reachingSlots.isEmpty()) {
                assertThat(hasWitness).as("slot %d has a witness", slot).isTrue();
            } else {
                expectedRivals.removeAll(undecidedRivals);
                assertThat(expectedRivals.toIntArray())
                        .as("the unlisted rivals of slot %d", slot)
                        .isEmpty();
            }
        }
        assertThat(skippedCount).isGreaterThan(TRUCK_COUNT / 2);
    }

    /** Tests a block of ever larger boxes that contain {@code pickup}, both one at a time and all at once. */
    private void verifyBoxes(Certificate certificate, Direction pickup, boolean hasWitness, boolean isUnbeaten) {
        double u = chart.projectOnU(pickup);
        double v = chart.projectOnV(pickup);
        float[] boxes = new float[TileBlock.FLOAT_COUNT];
        for (int lane = 0; lane < TileBlock.WIDTH; lane++) {
            double size = lane == 0 ? 0 : Math.scalb(extent, lane - TileBlock.WIDTH);
            double minU = u - size * random.nextInt(2);
            double minV = v - size * random.nextInt(2);
            BoxBlocks.writeBox(boxes, lane, minU, minU + size, minV, minV + size);
        }
        ChartedCurves curves = new ChartedCurves();
        curves.load(certificate, chart);
        int unreached = ~curves.measureBlock(boxes, 0, 0) & TileBlock.ALL;
        int blockVerdicts = curves.classifyTiles(boxes, 0, 0, certificate.getRivalCount(), TileBlock.ALL) | unreached;
        for (int lane = 0; lane < TileBlock.WIDTH; lane++) {
            int laneVerdicts = curves.classifyTiles(boxes, 0, 0, certificate.getRivalCount(), 1 << lane) | unreached;
            Verdict verdict = TileBlock.getVerdict(laneVerdicts, lane);
            assertThat(TileBlock.getVerdict(blockVerdicts, lane)).isEqualTo(verdict);
            assertThat(verdict == Verdict.UNDECIDED || (verdict == Verdict.PRUNED ? hasWitness : isUnbeaten))
                    .as("the verdict %s of lane %d", verdict, lane)
                    .isTrue();
        }
    }

    private static double measureAngle(Ball ball, Direction pickup) {
        return 2 * Math.asin(pickup.computeChord(ball.x(), ball.y(), ball.z()) / 2);
    }

    private Direction drawDirection(double limit) {
        return new FacePoint(0, random.nextDouble(-limit, limit), random.nextDouble(-limit, limit)).toDirection();
    }
}
