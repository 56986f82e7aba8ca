package com.dellwyn.skyline.bench.engine;

import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.server.cluster.KdTree;
import com.dellwyn.skyline.server.proto.KdEntry.Axis;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** A division of the continental US into numbered tiles, each with an equal share of a sample of positions. */
final class TileMap {
    private static final Tile CONTINENTAL_US = new Tile(0, -0.55, 0.55, -0.3, 0.3);

    private final List<Tile> tiles = new ArrayList<>();
    private final KdTree tree;

    TileMap(List<FacePoint> sample, int tileCount) {
        if (tileCount < 1 || tileCount > sample.size()) {
            throw new IllegalArgumentException("the number of partitions or zones is %d, but must be in [1, %d]"
                    .formatted(tileCount, sample.size()));
        }
        tree = new KdTree(List.of(divideTile(CONTINENTAL_US, sample, tileCount)));
    }

    List<Tile> getTiles() {
        return tiles;
    }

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
