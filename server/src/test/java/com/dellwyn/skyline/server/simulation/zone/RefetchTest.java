package com.dellwyn.skyline.server.simulation.zone;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class RefetchTest {
    private static final Duration EPOCH_DURATION = Duration.ofMillis(50);
    private static final int EPOCH_COUNT = 200;

    @AutoClose
    private final Simulation simulation = new Simulation(1);

    private final ZoneCluster cluster = new ZoneCluster(simulation);
    private final FleetModel fleet = new FleetModel(simulation, cluster.nodes, List.of());

    @Test
    void refetchSkipsNoEpoch() {
        var _ = new GatewayModel(simulation, cluster.network, cluster::getView, fleet);
        simulation.runFor(Duration.ofSeconds(5));
        int steadyCutCount = countCutsOfEpochs(0);

        int churningCutCount = countCutsOfEpochs(30);

        assertThat(cluster.nodes.stream()
                        .mapToDouble(
                                node -> node.meters.counter("skyline.refetches").count())
                        .sum())
                .isGreaterThan(10);
        assertThat(churningCutCount).isGreaterThanOrEqualTo(steadyCutCount - 1);
    }

    /** Returns the number of cuts while each partition has {@code updateCount} extra updates in every fifth epoch. */
    private int countCutsOfEpochs(int updateCount) {
        cluster.nodes.forEach(node -> node.cutCount = 0);
        for (int epoch = 0; epoch < EPOCH_COUNT; epoch++) {
            fleet.commitUpdates(epoch % 5 == 0 ? updateCount : 0);
            simulation.runFor(EPOCH_DURATION);
        }
        return cluster.nodes.stream().mapToInt(node -> node.cutCount).sum();
    }
}
