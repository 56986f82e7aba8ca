package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.control.view.ControlOptions;
import com.dellwyn.skyline.server.node.NodeConfig;
import com.dellwyn.skyline.server.proto.GroupPlacement;
import com.dellwyn.skyline.server.proto.NodeSettings;
import com.dellwyn.skyline.server.replication.ReplicaHost;
import com.dellwyn.skyline.server.router.Fleet;
import com.dellwyn.skyline.server.simulation.SimulatedDisk;
import com.dellwyn.skyline.server.simulation.SimulatedMachine;
import com.dellwyn.skyline.server.simulation.SimulatedNetwork;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The machines of a cluster of {@link ClusterNode}s. */
final class SimulatedCluster {
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration START_TIMEOUT = Duration.ofSeconds(10);

    final ClusterSettings settings;
    final SimulatedNetwork network;
    final List<SimulatedMachine> machines = new ArrayList<>();

    private final OperatorHost operatorHost;
    private final Simulation simulation;
    private final Map<Integer, ClusterNode> nodes = new TreeMap<>();
    private final Map<Integer, CompletableFuture<String>> expectedExits = new TreeMap<>();
    private Consumer<NodeSettings.Builder> settingsEditor = _ -> {};
    private boolean isInitDue = true;

    SimulatedCluster(Simulation simulation, ClusterSettings settings) {
        this.simulation = simulation;
        this.settings = settings;
        network = new SimulatedNetwork(simulation);
        operatorHost = new OperatorHost(simulation, network);
        network.setMaxLatency(settings.maxLatency());
        simulation.log("%s", settings);
    }

    /** Starts the initial nodes, and runs until they have founded the cluster. */
    void start() {
        while (machines.size() < settings.nodeCount()) {
            addNode();
        }
        simulation.requireWithin(START_TIMEOUT, "no cluster", this::findPendingWork);
    }

    void addNode() {
        machines.add(new SimulatedMachine(simulation, network, machines.size() + 1, this::runNode));
        machines.getLast().start();
        if (isInitDue) {
            isInitDue = false;
            var unused = startInit(1);
        }
    }

    /** Omits the {@code skyline init} that otherwise starts, once, with the first node. */
    void omitFirstInit() {
        isInitDue = false;
    }

    /** Starts {@code skyline init} with the configuration of {@code machineId}. */
    OperatorHost.Command startInit(int machineId) {
        return operatorHost.startInit(createOptions(machineId));
    }

    /** Applies {@code editor} to the settings of each process that starts from now on, after the earlier editors. */
    void editSettings(Consumer<NodeSettings.Builder> editor) {
        settingsEditor = settingsEditor.andThen(editor);
    }

    /** Starts {@code skyline recover} with the configuration of the first of {@code nodeIds}. */
    OperatorHost.Command startRecovery(List<Integer> nodeIds, boolean isDryRun) {
        return operatorHost.startRecovery(createOptions(nodeIds.getFirst()), nodeIds, isDryRun);
    }

    /** Runs {@code skyline recover}, which must succeed. */
    void recoverNodes(List<Integer> nodeIds) {
        CompletableFuture<String> result = startRecovery(nodeIds, false).result();
        simulation.requireWithin(
                RECOVERY_TIMEOUT, "no recovery", () -> result.isDone() ? null : "the command still runs");
        assertThat(result.join()).isEmpty();
    }

    /** Creates the empty file {@code recovery.signal} on the stopped {@code machine}. */
    static void addRecoverySignal(SimulatedMachine machine) {
        Map<String, byte[]> files = new TreeMap<>(machine.getStoredFiles().files());
        files.put("recovery.signal", new byte[0]);
        machine.restoreDisk(new SimulatedDisk.Image(files));
    }

    List<Integer> listRunningIds() {
        return machines.stream()
                .filter(SimulatedMachine::isRunning)
                .map(SimulatedMachine::getNodeId)
                .toList();
    }

    private ControlOptions createOptions(int machineId) {
        return settings.createConfig(machineId, Path.of("unused"), settingsEditor)
                .toControlOptions();
    }

    /** Lets the node on {@code machineId} exit once. The result is its message. */
    CompletableFuture<String> expectExit(int machineId) {
        return expectedExits.computeIfAbsent(machineId, _ -> new CompletableFuture<>());
    }

    ClusterNode getNode(int nodeId) {
        return Objects.requireNonNull(nodes.get(nodeId));
    }

    /** Runs {@code task} on a thread of node {@code nodeId}, unless its gateway has not started or is stopping. */
    void runOnGateway(int nodeId, Consumer<Fleet> task) {
        if (hasGateway(nodeId)) {
            ClusterNode node = getNode(nodeId);
            node.process.startVirtualThread(() -> task.accept(node.getFleet()));
        }
    }

    boolean hasGateway(int nodeId) {
        return testNode(machines.get(nodeId - 1), ClusterNode::hasGateway);
    }

    boolean hasRejoined(int nodeId) {
        return testNode(machines.get(nodeId - 1), ClusterNode::hasRejoined);
    }

    boolean testAllNodes(Predicate<ClusterNode> condition) {
        return machines.stream().allMatch(machine -> testNode(machine, condition));
    }

    StateView getLatestView() {
        return nodes.values().stream()
                .map(node -> node.views.get())
                .max(Comparator.comparingLong(StateView::getVersion))
                .orElseThrow();
    }

    /** Returns null if every node is ready, and every group has three voters and is not moving. */
    @Nullable
    String findPendingWork() {
        for (SimulatedMachine machine : machines) {
            if (!testNode(machine, ClusterNode::isReady)) {
                return "node " + machine.getNodeId() + " is not ready";
            }
        }
        StateView view = getLatestView();
        if (view.isGrowing()) {
            return "the growth is at " + view.getState().getGrowth().getStage();
        }
        for (int groupId = ReplicaHost.CONTROL_GROUP_ID; groupId < view.getPartitionCount(); groupId++) {
            GroupPlacement group = view.getPlacement(groupId);
            if (group.getMovingSinceVersion() != 0
                    || StateView.getVoterNodeIds(group).size() != 3) {
                return "group " + groupId + " is moving or lacks a voter, with voters "
                        + StateView.getVoterNodeIds(group);
            }
        }
        return null;
    }

    private boolean testNode(SimulatedMachine machine, Predicate<ClusterNode> condition) {
        ClusterNode node = nodes.get(machine.getNodeId());
        return node != null && !machine.isShuttingDown() && condition.test(node);
    }

    /** A node that exits is a violation, unless the scenario expects that. */
    private void runNode(SimulatedMachine machine) {
        NodeConfig config =
                settings.createConfig(machine.getNodeId(), machine.getDisk().getDirectory(), settingsEditor);
        ClusterNode node = new ClusterNode(machine, network, settings, config);
        nodes.put(machine.getNodeId(), node);
        var _ = node.agent
                .getFailure()
                .whenComplete((_, failure) -> simulation.schedule(0, () -> {
                    CompletableFuture<String> exit = expectedExits.remove(machine.getNodeId());
                    if (exit == null) {
                        simulation.reportViolation("node " + machine.getNodeId() + " exits with " + failure, failure);
                    } else {
                        machine.stop(false);
                        exit.complete(String.valueOf(failure));
                    }
                }));
        node.start();
        machine.setShutdownHook(node::shutDown);
    }
}
