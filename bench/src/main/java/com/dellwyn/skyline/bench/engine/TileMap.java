package com.dellwyn.skyline.bench.engine;

import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.server.cluster.KdTree;
import com.dellwyn.skyline.server.proto.KdEntry.Axis;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * A division into numbered tiles, each with about an equal share of a sample of positions. It covers the continental
 * US if that holds the sample, and otherwise each cube face that has a part of it.
 */
final class TileMap {
    private static final Tile CONTINENTAL_US = new Tile(0, -0.55, 0.55, -0.3, 0.3);

    private final List<Tile> tiles = new ArrayList<>();
    private final KdTree tree;

    /** There are more than {@code tileCount} tiles only if the sample is on more faces than that. */
    TileMap(List<FacePoint> sample, int tileCount) {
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
        tree = KdTree.create(face -> {
            List<FacePoint> faceSample = faceSamples.get(face.face());
            return faceSample == null
                    ? new KdTree.Leaf(face, List.of(0))
                    : divideTile(isInUs ? CONTINENTAL_US : face, faceSample, tileCounts[face.face()]);
        });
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
            tiles.add(tile);
            return new KdTree.Leaf(tile, List.of(tiles.size() - 1));
        }
        Axis axis = tile.maxU() - tile.minU() > tile.maxV() - tile.minV() ? Axis.AXIS_U : Axis.AXIS_V;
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
}
