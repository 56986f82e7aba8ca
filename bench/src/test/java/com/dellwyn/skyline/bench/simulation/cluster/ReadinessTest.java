package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.simulation.SeedRunner;
import com.dellwyn.skyline.server.simulation.SimulatedMachine;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class ReadinessTest {
    /** The node cannot tell this disk from an old one, whose view predates its replicas. */
    @Test
    void nodeWhoseStoredViewAssignsNoReplicaIsReadyOnlyAfterControlHasAnswered() {
        SeedRunner.runSeed(1, simulation -> {
            SimulatedCluster cluster =
                    new SimulatedCluster(simulation, new ClusterSettings(7, 1, 600, 256, 2, 0, Duration.ofMillis(1)));
            cluster.start();
            SimulatedMachine machine = cluster.machines.getLast();
            int nodeId = machine.getNodeId();
            assertThat(cluster.getNode(nodeId).views.get().getReplicaNodeIds(0)).doesNotContain(nodeId);

            machine.stop(false);
            for (int peerId = 1; peerId < nodeId; peerId++) {
                cluster.network.blockLink(nodeId, peerId);
            }
            machine.start();
            simulation.runFor(Duration.ofSeconds(3));

            assertThat(cluster.getNode(nodeId).agent.getJoined()).isDone();
            assertThat(cluster.hasRejoined(nodeId)).isFalse();
            cluster.network.healLinks();
            simulation.requireWithin(Duration.ofSeconds(30), "no rejoin", cluster::findPendingWork);
        });
    }
}
