package com.dellwyn.skyline.server.simulation.zone;

import com.dellwyn.skyline.server.cluster.KdTree;
import com.dellwyn.skyline.server.cluster.KdTree.Leaf;
import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.GroupPlacement;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.SealedBatches;
import com.dellwyn.skyline.server.proto.ZoneAssignment;
import com.dellwyn.skyline.server.proto.ZoneBatch;
import com.dellwyn.skyline.server.simulation.FaultInjector;
import com.dellwyn.skyline.server.simulation.SimulatedMachine;
import com.dellwyn.skyline.server.simulation.SimulatedNetwork;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Three {@link ZoneNode}s, and a model of control. */
final class ZoneCluster {
    static final List<Integer> NODE_IDS = List.of(1, 2, 3);

    final SimulatedNetwork network;
    final List<SimulatedMachine> machines;
    final List<ZoneNode> nodes = new ArrayList<>();

    private final Simulation simulation;
    private StateView view;

    ZoneCluster(Simulation simulation) {
        this.simulation = simulation;
        network = new SimulatedNetwork(simulation);
        view = createView();
        machines = NODE_IDS.stream()
                .map(nodeId -> new SimulatedMachine(simulation, network, nodeId, this::startNode))
                .toList();
        machines.forEach(SimulatedMachine::start);
        simulation.runFor(Duration.ofMillis(10));
    }

    StateView getView() {
        return view;
    }

    /** Injects random faults for 10 s. */
    void injectFaults() {
        FaultInjector faults = new FaultInjector(simulation, network, machines, _ -> true);
        faults.start(Duration.ofSeconds(3));
        simulation.runFor(Duration.ofSeconds(10));
        faults.stop();
    }

    /** Does what control does: the successors warm up, and then the map changes. */
    void changeMap(KdTree nextMap, int maxDelayMs) {
        changeMap(nextMap, 10, maxDelayMs, Duration.ofSeconds(5));
    }

    /** The map changes {@code minDelayMs} to {@code maxDelayMs} after the successors are ready. */
    void changeMap(KdTree nextMap, int minDelayMs, int maxDelayMs, Duration readyTimeout) {
        startWarming(nextMap);
        simulation.check(simulation.runUntil(this::areSuccessorsReady, readyTimeout), "the successors are not ready");
        simulation.runFor(simulation.drawDuration(minDelayMs, maxDelayMs));
        activateMap(nextMap);
    }

    void startWarming(KdTree nextMap) {
        List<ZoneAssignment> warmingZones = new ArrayList<>(StateView.listAssignments(nextMap));
        warmingZones.removeAll(StateView.listAssignments(view.getZoneMap()));
        view = new StateView(
                view.getState().toBuilder().addAllWarmingZones(warmingZones).build());
    }

    boolean areSuccessorsReady() {
        return view.getState().getWarmingZonesList().stream().allMatch(this::isReady);
    }

    void activateMap(KdTree nextMap) {
        view = new StateView(view.getState().toBuilder()
                .clearWarmingZones()
                .clearZones()
                .addAllZones(nextMap.encode())
                .build());
    }

    void markNodeDown(int nodeId) {
        ClusterState.Builder state = view.getState().toBuilder();
        state.getMembersBuilder(NODE_IDS.indexOf(nodeId)).setDown(true);
        view = new StateView(state.build());
    }

    /** Delays each message of a partition that carries a snapshot. */
    void delaySnapshots(Duration delay) {
        network.setResponseDelay(response -> response instanceof SealedBatches sealed
                        && sealed.getBatchesList().stream()
                                .anyMatch(batch -> batch.getKind() == ZoneBatch.Kind.KIND_SNAPSHOT)
                ? delay
                : Duration.ZERO);
    }

    private boolean isReady(ZoneAssignment assignment) {
        return nodes.stream()
                .filter(node -> node.process.getNodeId() == assignment.getNodeId())
                .flatMap(node -> node.coordinator.getLoads().stream())
                .anyMatch(load -> load.getReady() && load.getZone().equals(assignment.getZone()));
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
}
