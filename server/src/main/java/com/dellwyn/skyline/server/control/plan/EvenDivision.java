package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.server.cluster.KdTree.Divider;
import com.dellwyn.skyline.server.cluster.KdTree.Leaf;
import com.dellwyn.skyline.server.cluster.KdTree.Node;
import java.util.List;

/** Divides a tile into leaves of about equal weight. */
final class EvenDivision {
    private EvenDivision() {}

    /** Creates one leaf for each of {@code values}. */
    static Node divideTile(Tile tile, Samples samples, List<Integer> values) {
        int lowCount = values.size() / 2;
        if (lowCount == 0) {
            return new Leaf(tile, List.of(values.getFirst()));
        }
        Divider divider = samples.findDivider(tile, (double) lowCount / values.size());
        return divider.splitTile(
                tile,
                low -> divideTile(low, samples.selectLow(divider), values.subList(0, lowCount)),
                high -> divideTile(high, samples.selectHigh(divider), values.subList(lowCount, values.size())));
    }
}
