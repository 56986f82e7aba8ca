package com.dellwyn.skyline.server.simulation.cluster;

import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.proto.GroupPlacement;
import com.dellwyn.skyline.server.replication.ReplicaHost;
import com.dellwyn.skyline.server.simulation.SimulatedMachine;
import com.dellwyn.skyline.server.simulation.SimulatedNetwork;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The machines of a cluster of {@link ClusterNode}s. */
final class SimulatedCluster {
    private static final Duration START_TIMEOUT = Duration.ofSeconds(10);

    final SimulatedNetwork network;
    final List<SimulatedMachine> machines = new ArrayList<>();

    private final Simulation simulation;
    private final ClusterNode.Settings settings;
    private final Map<Integer, ClusterNode> nodes = new TreeMap<>();

    SimulatedCluster(Simulation simulation, ClusterNode.Settings settings) {
        this.simulation = simulation;
        this.settings = settings;
        network = new SimulatedNetwork(simulation);
        simulation.log("%s", settings);
        for (int nodeId = 1; nodeId <= settings.nodeCount(); nodeId++) {
            machines.add(new SimulatedMachine(simulation, network, nodeId, this::startNode));
        }
    }

    /** Starts all nodes, and runs until they have founded the cluster. */
    void start() {
        machines.forEach(SimulatedMachine::start);
        simulation.requireWithin(START_TIMEOUT, "no cluster", this::findPendingWork);
    }

    List<ClusterNode> listServingNodes() {
        return nodes.values().stream().filter(ClusterNode::isServing).toList();
    }

    boolean hasRejoined(int nodeId) {
        ClusterNode node = nodes.get(nodeId);
        return node != null && node.process.isAlive() && node.agent.getAdmin().hasRejoined();
    }

    /** Returns null if every node is ready, and every group has three voters and is not moving. */
    @Nullable
    String findPendingWork() {
        for (SimulatedMachine machine : machines) {
            if (machine.isShuttingDown() || !hasRejoined(machine.getNodeId())) {
                return "node " + machine.getNodeId() + " is not ready";
            }
        }
        StateView view = nodes.values().stream()
                .map(node -> node.views.get())
                .max(Comparator.comparingLong(StateView::getVersion))
                .orElseThrow();
        for (int groupId = ReplicaHost.CONTROL_GROUP_ID; groupId < settings.partitionCount(); groupId++) {
            GroupPlacement group = view.getPlacement(groupId);
            if (group.getMovingSinceVersion() != 0
                    || StateView.getVoterNodeIds(group).size() != 3) {
                return "a group is at " + group.toString().replace('\n', ' ');
            }
        }
        return null;
    }

    private void startNode(SimulatedMachine machine) {
        ClusterNode node = new ClusterNode(machine, network, settings);
        nodes.put(machine.getNodeId(), node);
        machine.setShutdownHook(node::shutDown);
        var unused = node.agent.getFailure().exceptionally(failure -> {
            simulation.reportViolation("node " + machine.getNodeId() + " exits: " + failure, failure);
            return null;
        });
    }
}
