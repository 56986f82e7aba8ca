package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.server.cluster.KdTree.Divider;
import com.dellwyn.skyline.server.cluster.KdTree.Leaf;
import com.dellwyn.skyline.server.cluster.KdTree.Node;
import java.util.List;
import java.util.Optional;

/** Divides a tile into leaves of about equal weight. */
final class EvenDivision {
    interface DividerFinder {
        /** Returns a divider with about {@code lowShare} of the weight below it, or empty to leave the tile whole. */
        Optional<Divider> findDivider(Samples samples, Tile tile, double lowShare);
    }

    private EvenDivision() {}

    /** Creates one leaf for each of {@code values}. */
    static Node divideTile(Tile tile, Samples samples, List<Integer> values) {
        return divideTile(
                tile, samples, values, (inside, part, lowShare) -> Optional.of(inside.findDivider(part, lowShare)));
    }

    /** The same, but a tile that {@code finder} leaves whole gets its first value. */
    static Node divideTile(Tile tile, Samples samples, List<Integer> values, DividerFinder finder) {
        int lowCount = values.size() / 2;
        Divider divider = lowCount == 0
                ? null
                : finder.findDivider(samples, tile, (double) lowCount / values.size())
                        .orElse(null);
        if (divider == null) {
            return new Leaf(tile, List.of(values.getFirst()));
        }
        return divider.splitTile(
                tile,
                low -> divideTile(low, samples.selectLow(divider), values.subList(0, lowCount), finder),
                high -> divideTile(high, samples.selectHigh(divider), values.subList(lowCount, values.size()), finder));
    }
}
