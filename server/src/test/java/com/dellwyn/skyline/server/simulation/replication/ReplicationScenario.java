package com.dellwyn.skyline.server.simulation.replication;

import com.dellwyn.skyline.server.proto.RaftBatch;
import com.dellwyn.skyline.server.proto.RaftEnvelope;
import com.dellwyn.skyline.server.replication.StorageOptions;
import com.dellwyn.skyline.server.simulation.FaultInjector;
import com.dellwyn.skyline.server.simulation.SimulatedMachine;
import com.dellwyn.skyline.server.simulation.SimulatedNetwork;
import com.dellwyn.skyline.server.simulation.Simulation;
import com.dellwyn.skyline.server.simulation.replication.PlacementModel.Placement;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the real replication code on 3 to 6 nodes, under writes, reads, leadership transfers, membership changes and
 * faults. {@link LogChecker} has the safety invariants. After the faults, every group must reach its target membership,
 * acknowledge a write and bring all its voters up to date, while some nodes that host nothing stay dead.
 */
final class ReplicationScenario {
    private static final Duration FAULT_PHASE = Duration.ofSeconds(15);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);
    private static final int MEMBERS_ENTRY_KIND = 2;
    private static final int NO_NODE = 0;

    private final Simulation simulation;
    private final SimulatedNetwork network;
    private final List<SimulatedMachine> machines = new ArrayList<>();
    private final Map<Integer, ReplicaNode> nodes = new TreeMap<>();
    private final List<LogChecker> checkers;
    private final PlacementModel model;
    private final FaultInjector faults;
    private final int segmentBytes;
    private final int snapshotIntervalEntries;
    private final double maxPollIntervalMs;
    private final double triggerProbability;
    private final boolean removesSilentVoters;
    private boolean isRecovering;

    /** The node whose disk was lost, until it has caught up. No other disk is lost in that time. */
    private int lostDiskNodeId = NO_NODE;

    private ReplicationScenario(Simulation simulation) {
        this.simulation = simulation;
        network = new SimulatedNetwork(simulation);
        network.setMaxLatency(simulation.drawDuration(0.2, 30));
        int nodeCount = simulation.getRandom().nextInt(3, 7);
        checkers = IntStream.range(0, simulation.drawBoolean(0.2) ? 2 : 1)
                .mapToObj(groupId -> new LogChecker(simulation, groupId))
                .toList();
        model = new PlacementModel(simulation, nodeCount, checkers.size());
        for (int nodeId = 1; nodeId <= nodeCount; nodeId++) {
            machines.add(new SimulatedMachine(simulation, network, nodeId, this::runNode));
        }
        faults = new FaultInjector(simulation, network, machines, this::tryRecordDiskLoss);
        segmentBytes = simulation.drawElement(List.of(1 << 10, 4 << 10, 32 << 10));
        snapshotIntervalEntries = simulation.drawElement(List.of(16, 64, 1_024));
        maxPollIntervalMs = simulation.drawElement(List.of(100, 400, 2_000));
        triggerProbability = simulation.drawElement(List.of(0.02, 0.1, 0.25));
        removesSilentVoters = simulation.drawBoolean(0.6);
    }

    static void runScenario(Simulation simulation) {
        ReplicationScenario scenario = new ReplicationScenario(simulation);
        scenario.runFaultPhase();
        scenario.runRecoveryPhase();
    }

    private void runFaultPhase() {
        machines.forEach(SimulatedMachine::start);
        network.setObserver(this::onRequest);
        simulation.repeat(simulation.drawDuration(40, 400), this::sendRequest);
        simulation.repeat(
                simulation.drawDuration(500, 6_000),
                () -> model.startRandomMove(simulation.getRandom().nextInt(checkers.size())));
        simulation.runFor(simulation.drawDuration(100, 1_500));
        faults.start(simulation.drawDuration(500, 5_000));
        simulation.runFor(FAULT_PHASE);
    }

    private void runRecoveryPhase() {
        isRecovering = true;
        faults.stop();
        model.freeze();
        for (SimulatedMachine machine : machines) {
            if (!model.mayHaveSoleVoter()
                    && model.getView(model.getVersion()).stream()
                            .noneMatch(placement -> placement.hosts().contains(machine.getNodeId()))
                    && simulation.drawBoolean(0.5)) {
                machine.stop(true);
            }
        }
        List<Integer> acknowledgedCounts =
                checkers.stream().map(LogChecker::getAcknowledgedCount).toList();
        simulation.requireWithin(RECOVERY_TIMEOUT, "no recovery", () -> findPendingWork(acknowledgedCounts));
    }

    private @Nullable String findPendingWork(List<Integer> acknowledgedCounts) {
        for (int groupId = 0; groupId < checkers.size(); groupId++) {
            Placement placement = model.getView(model.getVersion()).get(groupId);
            for (int nodeId : placement.targets()) {
                ReplicaNode node = nodes.get(nodeId);
                ReplicaNode.Member member = node == null || !node.process.isAlive() ? null : node.members.get(groupId);
                if (member == null) {
                    return "node " + nodeId + " has no replica of group " + groupId;
                }
                if (placement.moving()
                        || !member.replica().isCaughtUp()
                        || member.counter().getCount() <= acknowledgedCounts.get(groupId)
                        || checkers.get(groupId).getAcknowledgedCount() <= acknowledgedCounts.get(groupId)
                        || !Set.copyOf(member.replica().getMemberNodeIds()).equals(Set.copyOf(placement.targets()))) {
                    return "node " + nodeId + " of group " + groupId + " has voters "
                            + member.replica().getMemberNodeIds() + " and awaits "
                            + member.replica().getAwaitedNodeIds() + " in " + placement;
                }
            }
        }
        return null;
    }

    private void runNode(SimulatedMachine machine) {
        int nodeId = machine.getNodeId();
        StorageOptions options = new StorageOptions(
                segmentBytes, 2 * segmentBytes, snapshotIntervalEntries, segmentBytes / 2, machine.getDisk());
        try {
            ReplicaNode node = new ReplicaNode(machine, network, model, checkers, options);
            nodes.put(nodeId, node);
            while (true) {
                node.process.sleepFor(simulation.drawDuration(20, maxPollIntervalMs));
                if (reachesControl(nodeId)) {
                    node.pollControl(removesSilentVoters);
                }
                if (lostDiskNodeId == nodeId && node.isCaughtUp()) {
                    simulation.log("node %d has recovered from the loss of its disk", nodeId);
                    lostDiskNodeId = NO_NODE;
                }
            }
        } catch (IOException | InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    private boolean reachesControl(int nodeId) {
        return isRecovering
                || 2
                                * machines.stream()
                                        .filter(machine -> network.isReachable(nodeId, machine.getNodeId()))
                                        .count()
                        > machines.size();
    }

    private boolean tryRecordDiskLoss(int nodeId) {
        if ((lostDiskNodeId != NO_NODE && lostDiskNodeId != nodeId) || model.mayBeSoleVoter(nodeId)) {
            return false;
        }
        lostDiskNodeId = nodeId;
        model.onViewSaved(nodeId, -1);
        return true;
    }

    /** Sends one request to each replica that believes that it leads. */
    private void sendRequest() {
        for (ReplicaNode node : nodes.values()) {
            node.process.runAction(() -> node.members.forEach((groupId, member) -> {
                if (!member.counter().isLeading()) {
                    return;
                }
                double choice = simulation.getRandom().nextDouble();
                if (choice < 0.03 && !isRecovering) {
                    var unused = member.replica()
                            .transferLeadership(
                                    simulation.drawElement(member.replica().getMemberNodeIds()));
                } else if (choice < 0.3) {
                    checkers.get(groupId).read(member.replica(), member.counter());
                } else {
                    for (int count = choice < 0.4 ? 8 : 1; count > 0; count--) {
                        checkers.get(groupId).write(member.replica());
                    }
                }
            }));
        }
    }

    /** Membership changes and elections take milliseconds, so faults at random times would rarely interrupt one. */
    private void onRequest(int fromNodeId, int toNodeId, Object message) {
        if (!(message instanceof RaftBatch batch)) {
            return;
        }
        for (RaftEnvelope envelope : batch.getEnvelopesList()) {
            boolean isVote = envelope.getVoteResult().getGranted()
                    && !envelope.getVoteResult().getPreVote();
            RaftEnvelope.Append append = envelope.getAppend();
            boolean changesMembers = append.getEntriesList().stream()
                    .skip(Math.max(
                            0, append.getCommitIndex() - append.getPrevious().getIndex()))
                    .anyMatch(entry -> entry.getKind() == MEMBERS_ENTRY_KIND);
            if (isVote || changesMembers) {
                for (int nodeId : List.of(fromNodeId, toNodeId)) {
                    if (simulation.drawBoolean(triggerProbability)) {
                        faults.scheduleFault(
                                nodeId, fromNodeId + toNodeId - nodeId, simulation.drawDuration(0.001, 100));
                    }
                }
            }
        }
    }
}
