package com.dellwyn.skyline.server.simulation.zone;

import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.server.cluster.KdTree;
import com.dellwyn.skyline.server.cluster.KdTree.Leaf;
import com.dellwyn.skyline.server.proto.KdEntry;
import com.dellwyn.skyline.server.simulation.Simulation;
import com.dellwyn.skyline.server.simulation.zone.FleetModel.Position;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** A {@link RelocatingGateway} among dense trucks, while zones move, split, merge and get shards, and then under random faults. */
final class RelocationScenario {
    static final List<Position> YARDS =
            List.of(new Position(400_000_000, -900_000_000), new Position(405_000_000, -905_000_000));

    private RelocationScenario() {}

    static void runScenario(Simulation simulation) {
        ZoneCluster cluster = new ZoneCluster(simulation);
        FleetModel fleet = new FleetModel(simulation, cluster.nodes, YARDS);
        RelocatingGateway gateway = new RelocatingGateway(simulation, cluster, fleet, YARDS);
        simulation.runFor(Duration.ofSeconds(2));
        for (int count = 0; count < 5; count++) {
            // Without updates, unrelated zones publish equal cuts, so that queries resume between them.
            fleet.setIdle(simulation.drawBoolean(0.6));
            cluster.changeMap(KdTree.create(tile -> drawZones(simulation, tile)), 1_000);
            simulation.runFor(simulation.drawDuration(100, 1_500));
            fleet.setIdle(false);
            simulation.runFor(simulation.drawDuration(100, 1_500));
        }
        cluster.injectFaults();
        List<Long> lastCut = fleet.getCut();
        simulation.check(
                simulation.runUntil(() -> gateway.haveAllReached(lastCut), Duration.ofSeconds(20)),
                "some query has not reached %s within 20 s after the last fault",
                lastCut);
        simulation.check(gateway.getResumeCount() > 0, "no query has resumed");
    }

    static KdTree.Node drawZones(Simulation simulation, Tile face) {
        if (face.face() != 0) {
            return new Leaf(face, List.of(1));
        }
        return simulation.drawBoolean(0.5)
                ? drawShards(simulation, face)
                : new KdTree.Divider(KdEntry.Axis.AXIS_U, 0)
                        .splitTile(face, low -> drawShards(simulation, low), high -> drawShards(simulation, high));
    }

    private static Leaf drawShards(Simulation simulation, Tile tile) {
        return new Leaf(
                tile,
                Stream.generate(() -> simulation.drawElement(ZoneCluster.NODE_IDS))
                        .limit(simulation.getRandom().nextInt(1, 3))
                        .toList());
    }
}
