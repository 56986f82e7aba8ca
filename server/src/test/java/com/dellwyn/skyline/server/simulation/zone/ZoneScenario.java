package com.dellwyn.skyline.server.simulation.zone;

import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.server.cluster.KdTree;
import com.dellwyn.skyline.server.cluster.KdTree.Leaf;
import com.dellwyn.skyline.server.proto.KdEntry;
import com.dellwyn.skyline.server.simulation.SimulatedMachine;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.time.Duration;
import java.util.List;

/**
 * Three coordinators under single events, with one evaluator per zone. After each event, queries must be fresh within a bound.
 * Random faults follow, under which answers must only be exact, and fresh after the last.
 */
final class ZoneScenario {
    private enum Event {
        KILL,
        POWER_LOSS,
        PAUSE,
        GATEWAY_LINK_LOSS,
        MOVE,
        SPLIT
    }

    /** Covers the probation of a failed node, and the return of its queries. */
    private static final Duration SETTLING_TIME = Duration.ofSeconds(13);

    private final Simulation simulation;
    private final ZoneCluster cluster;
    private final FleetModel fleet;
    private final GatewayModel gateway;

    private ZoneScenario(Simulation simulation) {
        this.simulation = simulation;
        cluster = new ZoneCluster(simulation);
        fleet = new FleetModel(simulation, cluster.nodes, List.of());
        gateway = new GatewayModel(simulation, cluster.network, cluster::getView, fleet);
    }

    static void runScenario(Simulation simulation) {
        new ZoneScenario(simulation).runPhases();
    }

    private void runPhases() {
        simulation.runFor(Duration.ofSeconds(4));
        for (int count = 0; count < 2; count++) {
            simulation.runFor(simulation.drawDuration(1, 200));
            runEvent(simulation.drawElement(List.of(Event.values())));
        }
        cluster.injectFaults();
        requireFresh("the last fault", Duration.ofSeconds(20));
    }

    private void runEvent(Event event) {
        Leaf zone = cluster.getView().getZoneMap().findLeaf(new FacePoint(0, 0.001, 0));
        SimulatedMachine owner = cluster.machines.get(zone.values().getFirst() - 1);
        simulation.log("event %s at node %d", event, owner.getNodeId());
        switch (event) {
            case KILL, POWER_LOSS -> {
                owner.stop(event == Event.POWER_LOSS);
                awaitFailover(event, event == Event.KILL ? 1_200 : 1_800);
                owner.start();
            }
            case PAUSE -> {
                owner.getProcess().setPaused(true);
                awaitFailover(event, 1_800);
                owner.getProcess().setPaused(false);
            }
            case GATEWAY_LINK_LOSS -> {
                cluster.network.blockLink(owner.getNodeId(), 0);
                awaitFailover(event, 1_800);
                cluster.network.healLinks();
            }
            case MOVE -> changeZone(zone, new Leaf(zone.tile(), List.of(owner.getNodeId() % 3 + 1)));
            case SPLIT ->
                changeZone(
                        zone,
                        new KdTree.Divider(zone.tile().minU() < 0 ? KdEntry.Axis.AXIS_U : KdEntry.Axis.AXIS_V, 0)
                                .splitTile(
                                        zone.tile(),
                                        low -> new Leaf(low, zone.values()),
                                        high -> new Leaf(high, List.of(simulation.drawElement(ZoneCluster.NODE_IDS)))));
        }
        simulation.runFor(event == Event.MOVE || event == Event.SPLIT ? Duration.ofSeconds(3) : SETTLING_TIME);
    }

    /** Requires the first update after the elections to reach every query within {@code boundMs} of the fault. */
    private void awaitFailover(Event event, int boundMs) {
        simulation.runFor(Duration.ofMillis(650));
        requireFresh(event.toString(), Duration.ofMillis(boundMs - 650));
        simulation.runFor(simulation.drawDuration(100, 3_000));
    }

    private void changeZone(Leaf zone, KdTree.Node successor) {
        cluster.changeMap(
                cluster.getView().getZoneMap().replaceLeaves(leaf -> leaf.equals(zone) ? successor : leaf), 12_000);
        for (int count = 0; count < 10; count++) {
            requireFresh("a planned move", Duration.ofMillis(500));
            simulation.runFor(Duration.ofMillis(50));
        }
    }

    private void requireFresh(String cause, Duration timeout) {
        List<Long> cut = fleet.getCut();
        simulation.check(
                simulation.runUntil(() -> gateway.haveAllReached(cut), timeout),
                "after %s, some query has not reached %s within %d ms",
                cause,
                cut,
                timeout.toMillis());
    }
}
