package com.dellwyn.skyline.server.simulation.zone;

import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.server.cluster.KdTree;
import com.dellwyn.skyline.server.cluster.KdTree.Leaf;
import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.GroupPlacement;
import com.dellwyn.skyline.server.proto.KdEntry;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.ZoneAssignment;
import com.dellwyn.skyline.server.simulation.FaultInjector;
import com.dellwyn.skyline.server.simulation.SimulatedMachine;
import com.dellwyn.skyline.server.simulation.SimulatedNetwork;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Three coordinators under single events, after each of which queries must be fresh within a bound and without a reset.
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

    private static final List<Integer> NODE_IDS = List.of(1, 2, 3);

    /** Covers the probation of a failed node, the return of its queries, and a new standby. */
    private static final Duration SETTLING_TIME = Duration.ofSeconds(13);

    private final Simulation simulation;
    private final SimulatedNetwork network;
    private final List<SimulatedMachine> machines;
    private final List<ZoneNode> nodes = new ArrayList<>();
    private final FleetModel fleet;
    private final GatewayModel gateway;
    private StateView view;

    private ZoneScenario(Simulation simulation) {
        this.simulation = simulation;
        network = new SimulatedNetwork(simulation);
        view = createView();
        machines = NODE_IDS.stream()
                .map(nodeId -> new SimulatedMachine(simulation, network, nodeId, this::startNode))
                .toList();
        machines.forEach(SimulatedMachine::start);
        simulation.runFor(Duration.ofMillis(10));
        fleet = new FleetModel(simulation, nodes);
        gateway = new GatewayModel(simulation, network, () -> view, fleet);
    }

    static void runScenario(Simulation simulation) {
        new ZoneScenario(simulation).runPhases();
    }

    private static StateView createView() {
        KdTree map = KdTree.create(tile -> new Leaf(tile, List.of(1)));
        ClusterState.Builder state = ClusterState.newBuilder()
                .addAllPartitions(Collections.nCopies(
                        FleetModel.PARTITION_COUNT,
                        GroupPlacement.newBuilder()
                                .addAllTargetNodeIds(NODE_IDS)
                                .build()))
                .addAllRegions(map.encode())
                .addAllZones(map.encode());
        NODE_IDS.forEach(
                nodeId -> state.addMembers(Member.newBuilder().setNodeId(nodeId).addRoles(Roles.COORDINATOR)));
        return new StateView(state.build());
    }

    private void startNode(SimulatedMachine machine) {
        nodes.removeIf(node -> !node.process.isAlive());
        nodes.add(new ZoneNode(machine.getProcess(), network, () -> view));
    }

    private void runPhases() {
        simulation.runFor(Duration.ofSeconds(4));
        for (int count = 0; count < 2; count++) {
            simulation.runFor(simulation.drawDuration(1, 200));
            runEvent(simulation.drawElement(List.of(Event.values())));
        }
        FaultInjector faults = new FaultInjector(simulation, network, machines, _ -> true);
        faults.start(Duration.ofSeconds(3));
        simulation.runFor(Duration.ofSeconds(10));
        faults.stop();
        requireFresh("the last fault", Duration.ofSeconds(20));
    }

    private void runEvent(Event event) {
        Leaf zone = view.getZoneMap().findLeaf(new FacePoint(0, 0.001, 0));
        SimulatedMachine owner = machines.get(zone.values().getFirst() - 1);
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
                network.blockLink(owner.getNodeId(), 0);
                awaitFailover(event, 1_800);
                network.healLinks();
            }
            case MOVE -> changeZone(zone, new Leaf(zone.tile(), List.of(owner.getNodeId() % 3 + 1)));
            case SPLIT ->
                changeZone(
                        zone,
                        new KdTree.Divider(zone.tile().minU() < 0 ? KdEntry.Axis.AXIS_U : KdEntry.Axis.AXIS_V, 0)
                                .splitTile(
                                        zone.tile(),
                                        low -> new Leaf(low, zone.values()),
                                        high -> new Leaf(high, List.of(simulation.drawElement(NODE_IDS)))));
        }
        simulation.runFor(event == Event.MOVE || event == Event.SPLIT ? Duration.ofSeconds(3) : SETTLING_TIME);
        simulation.check(gateway.getResetCount() == 0, "%s caused %d resets", event, gateway.getResetCount());
    }

    /** Requires the first update after the elections to reach every query within {@code boundMs} of the fault. */
    private void awaitFailover(Event event, int boundMs) {
        simulation.runFor(Duration.ofMillis(650));
        requireFresh(event.toString(), Duration.ofMillis(boundMs - 650));
        simulation.runFor(simulation.drawDuration(100, 3_000));
    }

    /** Does what control does: the successors warm up, and then the map changes. */
    private void changeZone(Leaf zone, KdTree.Node successor) {
        KdTree nextMap = view.getZoneMap().replaceLeaves(leaf -> leaf.equals(zone) ? successor : leaf);
        List<ZoneAssignment> warmingZones = new ArrayList<>(StateView.listAssignments(nextMap));
        warmingZones.removeAll(StateView.listAssignments(view.getZoneMap()));
        view = new StateView(
                view.getState().toBuilder().addAllWarmingZones(warmingZones).build());
        simulation.check(
                simulation.runUntil(() -> warmingZones.stream().allMatch(this::isReady), Duration.ofSeconds(5)),
                "the successors are not ready");
        simulation.runFor(simulation.drawDuration(10, 12_000));
        view = new StateView(view.getState().toBuilder()
                .clearWarmingZones()
                .clearZones()
                .addAllZones(nextMap.encode())
                .build());
        for (int count = 0; count < 10; count++) {
            requireFresh("a planned move", Duration.ofMillis(500));
            simulation.runFor(Duration.ofMillis(50));
        }
    }

    private boolean isReady(ZoneAssignment assignment) {
        return nodes.stream()
                .filter(node -> node.process.getNodeId() == assignment.getNodeId())
                .flatMap(node -> node.coordinator.getLoads().stream())
                .anyMatch(load -> load.getReady() && load.getZone().equals(assignment.getZone()));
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
