package com.dellwyn.skyline.engine.dense;

import com.dellwyn.skyline.engine.dense.RingTiles.RingTile;
import com.dellwyn.skyline.engine.geometry.Point;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Some fixes of a site's trucks, from which it derives the positions and sizes of its tiles. No answer depends on them. */
final class FixSample {
    /** The rings of a tile span at most this many typical cloud radii. */
    private static final double MAX_DEPTH_IN_RADII = 3;

    /** The tile of a distant pickup lies this many depths from the nearest fixes. It serves all pickups behind it too. */
    private static final double MAX_GAP_IN_DEPTHS = 3;

    private static final double MIN_DEPTH_CM = 16;

    /**
     * The nearer half of the sample, as seen from one pickup.
     *
     * @param gap the distance of the nearest fix
     * @param depth by how much the other {@code fixes} are farther at most
     */
    record View(Point pickup, List<Point> fixes, double gap, double depth) {
        /** Returns the mean radius that a fix loses if the rings of {@code tile} stand for circles around the pickup. */
        double measureSlack(RingTile tile) {
            double sum = 0;
            for (Point fix : fixes) {
                sum += tile.measureDistance(fix.x(), fix.y(), fix.z()) - measureDistance(pickup, fix);
            }
            return sum / fixes.size() + tile.measureDistance(pickup.x(), pickup.y(), pickup.z());
        }

        RingTile createTile() {
            double x = fixes.stream().mapToDouble(Point::x).average().orElseThrow() - pickup.x();
            double y = fixes.stream().mapToDouble(Point::y).average().orElseThrow() - pickup.y();
            double z = fixes.stream().mapToDouble(Point::z).average().orElseThrow() - pickup.z();
            double tileGap = Math.min(gap, MAX_GAP_IN_DEPTHS * depth);
            double share = (gap - tileGap) / Math.max(gap + depth / 2, Lengths.computeLength(x, y, z));
            double innerRadius = Math.max(0, tileGap - depth / 2);
            return new RingTile(
                    pickup.x() + share * x,
                    pickup.y() + share * y,
                    pickup.z() + share * z,
                    innerRadius,
                    (tileGap + depth - innerRadius) / (RingTiles.RING_COUNT - 1));
        }
    }

    private final List<Point> fixes;
    private final double maxDepth;

    FixSample(List<Cloud> clouds) {
        fixes = IntStream.range(0, clouds.size())
                .mapToObj(index -> clouds.get(index).getPoint(index % clouds.get(index).fixCount))
                .toList();
        double[] radii =
                clouds.stream().mapToDouble(cloud -> cloud.radius).sorted().toArray();
        maxDepth = Math.max(MIN_DEPTH_CM, MAX_DEPTH_IN_RADII * radii[radii.length / 2]);
    }

    View createView(Point pickup) {
        double[] distances = new double[fixes.size()];
        Arrays.setAll(distances, index -> measureDistance(pickup, fixes.get(index)));
        Arrays.sort(distances);
        double gap = distances[0];
        double depth = Math.clamp(distances[distances.length / 2] - gap, MIN_DEPTH_CM, maxDepth);
        return new View(
                pickup,
                fixes.stream()
                        .filter(fix -> measureDistance(pickup, fix) <= gap + depth)
                        .toList(),
                gap,
                depth);
    }

    private static double measureDistance(Point pickup, Point fix) {
        return Math.sqrt((double) pickup.computeSquaredChord(fix.x(), fix.y(), fix.z()));
    }
}
