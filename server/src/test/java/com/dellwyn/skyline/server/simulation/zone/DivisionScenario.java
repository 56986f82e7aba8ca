package com.dellwyn.skyline.server.simulation.zone;

import com.dellwyn.skyline.server.cluster.KdTree;
import com.dellwyn.skyline.server.simulation.FaultInjector;
import com.dellwyn.skyline.server.simulation.Simulation;
import com.dellwyn.skyline.server.simulation.zone.FleetModel.Position;
import java.time.Duration;
import java.util.List;

/**
 * A {@link RelocatingGateway} while the map changes on nodes of random speeds, with a fault in the middle of each change. The fault
 * hits the warming of the successors, or the relocation of the queries.
 */
final class DivisionScenario {
    private static final List<Position> YARDS = RelocationScenario.YARDS;

    private DivisionScenario() {}

    static void runScenario(Simulation simulation) {
        ZoneCluster cluster = new ZoneCluster(simulation);
        FleetModel fleet = new FleetModel(simulation, cluster.nodes, YARDS);
        RelocatingGateway gateway = new RelocatingGateway(simulation, cluster, fleet, YARDS);
        simulation.runFor(Duration.ofSeconds(2));
        for (int count = 0; count < 3; count++) {
            cluster.nodes.forEach(
                    node -> node.cutDuration = Duration.ofMillis(simulation.drawElement(List.of(0, 0, 60, 300))));
            cluster.delaySnapshots(simulation.drawDuration(1, 700));
            FaultInjector faults = new FaultInjector(simulation, cluster.network, cluster.machines, _ -> true);
            faults.start(Duration.ofHours(1));
            faults.scheduleFault(
                    simulation.drawElement(ZoneCluster.NODE_IDS),
                    simulation.drawElement(ZoneCluster.NODE_IDS),
                    simulation.drawDuration(1, 2_000));

            KdTree nextMap = KdTree.create(tile -> RelocationScenario.drawZones(simulation, tile));
            cluster.startWarming(nextMap);
            boolean areReady = simulation.runUntil(cluster::areSuccessorsReady, Duration.ofSeconds(4));
            simulation.runFor(simulation.drawDuration(1, 500));
            cluster.activateMap(areReady ? nextMap : cluster.getView().getZoneMap());
            simulation.runFor(Duration.ofMillis(1_500));

            faults.stop();
            List<Long> cut = fleet.getCut();
            simulation.check(
                    simulation.runUntil(() -> gateway.haveAllReached(cut), Duration.ofSeconds(10)),
                    "some query has not reached %s within 10 s after the fault",
                    cut);
        }
    }
}
