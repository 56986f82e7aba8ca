package com.dellwyn.skyline.server.control.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.server.cluster.KdTree.Divider;
import com.dellwyn.skyline.server.proto.KdEntry.Axis;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClusterAvoidanceTest {
    private static final double KILOMETRE = 1 / 6371.0;
    private static final Tile TILE = new Tile(0, -0.1, 0.1, -0.1, 0.1);
    private static final Divider MEDIAN = new Divider(Axis.AXIS_U, 0);

    @Test
    void movesADividerOutOfACompactCluster() {
        assertThat(Math.abs(createSamples(10_000)
                        .avoidCluster(MEDIAN, TILE, 125_000)
                        .boundary()))
                .isBetween(5 * KILOMETRE, 11 * KILOMETRE);
    }

    @Test
    void keepsADividerWithoutAClusterOrInAnOversizedOne() {
        assertThat(createSamples(500).avoidCluster(MEDIAN, TILE, 125_000)).isEqualTo(MEDIAN);
        assertThat(createSamples(10_000).avoidCluster(MEDIAN, TILE, 40_000)).isEqualTo(MEDIAN);
    }

    /** Returns one sample per kilometre. The five in the middle have {@code centralWeight}, and the others 500. */
    private static Samples createSamples(double centralWeight) {
        return new Samples(IntStream.rangeClosed(-100, 100)
                .mapToObj(step -> new Samples.Sample(
                        new FacePoint(0, step * KILOMETRE, 0), Math.abs(step) <= 2 ? centralWeight : 500))
                .toList());
    }
}
