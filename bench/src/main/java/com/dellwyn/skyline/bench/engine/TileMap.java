package com.dellwyn.skyline.bench.engine;

import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.server.cluster.KdTree;
import com.dellwyn.skyline.server.proto.KdEntry.Axis;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * A division into numbered tiles, each with about an equal share of a sample of positions. It covers the continental
 * US if that holds the sample, and otherwise each cube face that has a part of it.
 */
final class TileMap {
    private static final Tile CONTINENTAL_US = new Tile(0, -0.55, 0.55, -0.3, 0.3);

    /** Like control, a map of zones has no longer side on a cube face, and cuts off empty ends that exceed twice the margin. */
    private static final double MAX_ZONE_SIDE = 0.6;

    private static final double TRIM_MARGIN = 0.06;

    private final List<Tile> tiles = new ArrayList<>();
    private final double maxSide;
    private final KdTree tree;

    private TileMap(List<FacePoint> sample, int tileCount, double maxSideOnFaces) {
        if (tileCount < 1 || tileCount > sample.size()) {
            throw new IllegalArgumentException("the number of partitions or zones is %d, but must be in [1, %d]"
                    .formatted(tileCount, sample.size()));
        }
        Map<Integer, List<FacePoint>> faceSamples = sample.stream().collect(Collectors.groupingBy(FacePoint::face));
        int[] tileCounts = new int[FacePoint.FACE_COUNT];
        faceSamples.keySet().forEach(face -> tileCounts[face] = 1);
        for (int count = faceSamples.size(); count < tileCount; count++) {
            int fullestFace = Collections.max(
                            faceSamples.entrySet(),
                            Comparator.comparingDouble(
                                    entry -> (double) entry.getValue().size() / tileCounts[entry.getKey()]))
                    .getKey();
            tileCounts[fullestFace]++;
        }
        boolean isInUs = sample.stream().allMatch(CONTINENTAL_US::contains);
        maxSide = isInUs ? Double.POSITIVE_INFINITY : maxSideOnFaces;
        tree = KdTree.create(face -> {
            List<FacePoint> faceSample = faceSamples.get(face.face());
            return faceSample == null
                    ? new KdTree.Leaf(face, List.of(0))
                    : divideTile(isInUs ? CONTINENTAL_US : face, faceSample, tileCounts[face.face()]);
        });
    }

    /** There are more than {@code regionCount} tiles only if the sample is on more faces than that. */
    static TileMap createRegions(List<FacePoint> sample, int regionCount) {
        return new TileMap(sample, regionCount, Double.POSITIVE_INFINITY);
    }

    /** The same, but on cube faces it divides the tiles that are too wide for a zone, and covers only the parts with samples. */
    static TileMap createZones(List<FacePoint> sample, int zoneCount) {
        return new TileMap(sample, zoneCount, MAX_ZONE_SIDE);
    }

    List<Tile> getTiles() {
        return tiles;
    }

    boolean covers(FacePoint point) {
        return tiles.get(findIndex(point)).contains(point);
    }

    /** Returns the index of some tile for a point that this map does not cover. */
    int findIndex(FacePoint point) {
        return tree.findLeaf(point).values().getFirst();
    }

    private KdTree.Node divideTile(Tile tile, List<FacePoint> sample, int leafCount) {
        if (leafCount == 1) {
            return limitSide(tile, sample);
        }
        Axis axis = selectLongerAxis(tile);
        List<FacePoint> sorted = sample.stream()
                .sorted(Comparator.comparingDouble(point -> KdTree.Divider.getCoordinate(axis, point)))
                .toList();
        int lowCount = leafCount / 2;
        int boundary = sorted.size() * lowCount / leafCount;
        return new KdTree.Divider(axis, KdTree.Divider.getCoordinate(axis, sorted.get(boundary)))
                .splitTile(
                        tile,
                        low -> divideTile(low, sorted.subList(0, boundary), lowCount),
                        high -> divideTile(high, sorted.subList(boundary, sorted.size()), leafCount - lowCount));
    }

    private KdTree.Node limitSide(Tile tile, List<FacePoint> sample) {
        if (sample.isEmpty()) {
            return new KdTree.Leaf(tile, List.of(0));
        }
        Axis axis = selectLongerAxis(tile);
        double min = axis == Axis.AXIS_U ? tile.minU() : tile.minV();
        double max = axis == Axis.AXIS_U ? tile.maxU() : tile.maxV();
        if (max - min <= maxSide) {
            tiles.add(tile);
            return new KdTree.Leaf(tile, List.of(tiles.size() - 1));
        }
        DoubleSummaryStatistics extent = sample.stream()
                .mapToDouble(point -> KdTree.Divider.getCoordinate(axis, point))
                .summaryStatistics();
        double lowGap = extent.getMin() - min;
        double highGap = max - extent.getMax();
        double boundary = Math.max(lowGap, highGap) <= 2 * TRIM_MARGIN
                ? (min + max) / 2
                : lowGap > highGap ? extent.getMin() - TRIM_MARGIN : extent.getMax() + TRIM_MARGIN;
        Predicate<FacePoint> isLow = point -> KdTree.Divider.getCoordinate(axis, point) < boundary;
        return new KdTree.Divider(axis, boundary)
                .splitTile(
                        tile,
                        low -> limitSide(low, sample.stream().filter(isLow).toList()),
                        high -> limitSide(
                                high, sample.stream().filter(isLow.negate()).toList()));
    }

    private static Axis selectLongerAxis(Tile tile) {
        return tile.maxU() - tile.minU() > tile.maxV() - tile.minV() ? Axis.AXIS_U : Axis.AXIS_V;
    }
}
