package com.dellwyn.skyline.engine.candidate;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.engine.feedback.ZoneFeedback;
import com.dellwyn.skyline.engine.geometry.Area;
import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Checks by exact squared chords that each truck which a zone lacks has a witness among those that it holds or its supporters, at the
 * pickups where that is least likely. The fleets are small, so most trucks depend on one witness.
 */
final class PruningInvariantTest {
    @Test
    void everyPrunedTruckHasAShippedWitness() {
        long prunedCount = IntStream.range(0, Integer.getInteger("pruning.seeds", 600))
                .parallel()
                .mapToLong(seed -> new Run(seed).runBatches())
                .sum();

        assertThat(prunedCount).isGreaterThan(100_000);
    }

    private static final class Run {
        private static final int BATCH_COUNT = 12;

        private final int seed;
        private final SplittableRandom random;
        private final PrunedFleet fleet = new PrunedFleet();
        private final Map<Tile, ZoneFeedback> feedbacks = new HashMap<>();

        /** The trucks of other partitions, from which every zone draws its filters. */
        private final byte[][] supporters;

        private final double centreLat;
        private final double centreLon;
        private final double extentDegrees;
        private final int slotCount;
        private final int valueCount;

        Run(int seed) {
            this.seed = seed;
            random = new SplittableRandom(seed);
            centreLat = random.nextDouble(-85, 85);
            centreLon = random.nextDouble(-180, 180);
            extentDegrees = pick(0.003, 0.02, 0.05, 0.2, 1, 10, 80);
            slotCount = (int) pick(3, 8, 20, 60);
            valueCount = (int) pick(1, 2, 5, 100);
            supporters =
                    Stream.generate(this::drawSupporter).limit(seed % 2 * 6L).toArray(byte[][]::new);
        }

        /** Returns the number of pairs of a zone and a truck that it lacks. */
        long runBatches() {
            long prunedCount = 0;
            IntStream.range(0, slotCount).forEach(this::changeTruck);
            IntStream.range(0, seed % 50 == 0 ? 70 : 3).forEach(_ -> fleet.subscribeZone(drawTile()));
            for (int batch = 0; batch < BATCH_COUNT; batch++) {
                random.ints(random.nextInt(2 * slotCount), 0, slotCount)
                        .boxed()
                        .toList()
                        .forEach(this::changeTruck);
                if (random.nextInt(4) == 0) {
                    fleet.unsubscribeZone(
                            fleet.shippedTrucks.keySet().iterator().next());
                    fleet.subscribeZone(drawTile());
                    fleet.subscribeZone(drawTile());
                }
                updateFilters();
                fleet.sealBatches();
                for (var zone : fleet.shippedTrucks.entrySet()) {
                    prunedCount += checkZone(zone.getKey(), zone.getValue());
                }
            }
            return prunedCount;
        }

        private byte[] drawSupporter() {
            return Candidate.fromRecord(PrunedFleet.createRecord(
                    slotCount, drawCriteria(), drawNear(centreLat, extentDegrees), drawNear(centreLon, extentDegrees)));
        }

        private void updateFilters() {
            Arrays.setAll(supporters, index -> random.nextInt(10) == 0 ? drawSupporter() : supporters[index]);
            for (Tile tile : fleet.shippedTrucks.keySet()) {
                ZoneFeedback feedback = feedbacks.computeIfAbsent(tile, _ -> new ZoneFeedback(new Area(tile), 1));
                IntStream.range(0, supporters.length).forEach(index -> feedback.putTruck(index, supporters[index]));
                feedback.updateFilters();
                fleet.filters.put(tile, feedback.getFilters());
            }
        }

        private void changeTruck(int slot) {
            byte[] record = fleet.records.get(slot);
            int choice = record == null ? 0 : random.nextInt(12);
            if (choice == 1) {
                fleet.putRecord(slot, null);
                return;
            }
            long criteria = choice < 3 ? drawCriteria() : TruckRecord.getCriteria(record);
            if (choice >= 3 && choice < 6) {
                criteria = Criteria.pack(
                        Criteria.getPrice(criteria),
                        Criteria.getRating(criteria),
                        Math.max(0, Criteria.getHours(criteria) + random.nextInt(-20, 6)));
            }
            double stepDegrees = choice == 0 ? extentDegrees : pick(0, 0.001, 0.005, 0.02);
            double lat = drawNear(choice == 0 ? centreLat : TruckRecord.getLatE7(record, 0) / 1e7, stepDegrees);
            double lon = drawNear(choice == 0 ? centreLon : TruckRecord.getLonE7(record, 0) / 1e7, stepDegrees);
            double cloudDegrees = pick(0, 0, 0.001, 0.001, 0.01, 0.3, extentDegrees / 10);
            fleet.putRecord(
                    slot,
                    PrunedFleet.createRecord(
                            slot, criteria, lat, lon, drawNear(lat, cloudDegrees), drawNear(lon, cloudDegrees)));
        }

        private long drawCriteria() {
            return Criteria.pack(
                    random.nextInt(valueCount), random.nextInt(valueCount), 200 + random.nextInt(valueCount));
        }

        private Tile drawTile() {
            double distanceDegrees = pick(extentDegrees, 4 * extentDegrees, 4 * extentDegrees, 90);
            boolean isOpposite = random.nextInt(4) == 0;
            double size = Math.toRadians(extentDegrees) * pick(0.01, 0.3, 2);
            return PrunedFleet.createTile(
                    drawNear(isOpposite ? -centreLat : centreLat, distanceDegrees),
                    drawNear(isOpposite ? centreLon + 180 : centreLon, distanceDegrees),
                    size * pick(1, 1, 0.05),
                    size * pick(1, 1, 20));
        }

        private int checkZone(Tile tile, Map<Integer, byte[]> shipped) {
            shipped.forEach((slot, truck) -> assertThat(truck)
                    .as("seed %d, slot %d", seed, slot)
                    .isEqualTo(Candidate.fromRecord(fleet.records.get(slot))));
            fleet.records.forEach((slot, record) -> {
                if (!shipped.containsKey(slot)) {
                    byte[] truck = Candidate.fromRecord(record);
                    for (Point pickup : drawPickups(tile, truck)) {
                        if (Stream.concat(shipped.values().stream(), Arrays.stream(supporters))
                                .noneMatch(rival -> isWitness(rival, truck, pickup))) {
                            throw new AssertionError(
                                    "seed %d: slot %d has no witness at %s in %s".formatted(seed, slot, pickup, tile));
                        }
                    }
                }
            });
            return fleet.records.size() - shipped.size();
        }

        /** Returns the corners, points on the edges, and the points nearest to the truck and to its antipode. */
        private List<Point> drawPickups(Tile tile, byte[] truck) {
            List<FacePoint> points = new ArrayList<>();
            for (double u : new double[] {tile.minU(), tile.maxU(), random.nextDouble(tile.minU(), tile.maxU())}) {
                for (double v : new double[] {tile.minV(), tile.maxV(), random.nextDouble(tile.minV(), tile.maxV())}) {
                    points.add(new FacePoint(tile.face(), u, v));
                }
            }
            Direction own = Candidate.getPoint(truck, 0).toDirection();
            for (Direction target : List.of(own, new Direction(-own.x(), -own.y(), -own.z()))) {
                FacePoint point = FacePoint.project(target);
                points.add(new FacePoint(
                        tile.face(),
                        Math.clamp(point.u(), tile.minU(), tile.maxU()),
                        Math.clamp(point.v(), tile.minV(), tile.maxV())));
            }
            return points.stream()
                    .map(FacePoint::toDirection)
                    .map(direction -> new Point(
                            (int) Math.rint(direction.x() * Point.EARTH_RADIUS_CM),
                            (int) Math.rint(direction.y() * Point.EARTH_RADIUS_CM),
                            (int) Math.rint(direction.z() * Point.EARTH_RADIUS_CM)))
                    .toList();
        }

        private static boolean isWitness(byte[] rival, byte[] truck, Point pickup) {
            return Criteria.isNoWorse(TruckRecord.getCriteria(rival), TruckRecord.getCriteria(truck))
                    && measureFixes(rival, pickup).getMax()
                            < measureFixes(truck, pickup).getMin();
        }

        private static LongSummaryStatistics measureFixes(byte[] truck, Point pickup) {
            long[] squaredChords = new long[TruckRecord.getFixCount(truck)];
            Candidate.measureFixes(truck, pickup, squaredChords, new double[squaredChords.length]);
            return Arrays.stream(squaredChords).summaryStatistics();
        }

        private double drawNear(double value, double distance) {
            return value + distance * random.nextDouble(-1, 1);
        }

        private double pick(double... values) {
            return values[random.nextInt(values.length)];
        }
    }
}
