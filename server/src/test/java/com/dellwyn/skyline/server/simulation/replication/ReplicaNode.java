package com.dellwyn.skyline.server.simulation.replication;

import com.dellwyn.skyline.server.replication.Replica;
import com.dellwyn.skyline.server.replication.StorageOptions;
import com.dellwyn.skyline.server.replication.raft.RaftHost;
import com.dellwyn.skyline.server.simulation.SimulatedMachine;
import com.dellwyn.skyline.server.simulation.SimulatedNetwork;
import com.dellwyn.skyline.server.simulation.SimulatedProcess;
import com.dellwyn.skyline.server.simulation.replication.PlacementModel.Placement;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** One process: a real {@link RaftHost}, whose replicas follow a view of the {@link PlacementModel} on its disk. */
final class ReplicaNode {
    record Member(Replica<Integer> replica, LogChecker.Counter counter) {}

    private static final int NO_VIEW = -1;

    final SimulatedProcess process;
    final Map<Integer, Member> members = new TreeMap<>();

    private final int nodeId;
    private final PlacementModel model;
    private final List<LogChecker> checkers;
    private final Path viewFile;
    private final RaftHost host;
    private final Map<Integer, CompletableFuture<?>> changes = new HashMap<>();
    private int version;
    private boolean closed;

    ReplicaNode(
            SimulatedMachine machine,
            SimulatedNetwork network,
            PlacementModel model,
            List<LogChecker> checkers,
            StorageOptions options)
            throws IOException {
        this.model = model;
        this.checkers = checkers;
        process = machine.getProcess();
        nodeId = machine.getNodeId();
        Path directory = machine.getDisk().getDirectory();
        viewFile = directory.resolve("view");
        version = Files.exists(viewFile) ? Integer.parseInt(Files.readString(viewFile)) : NO_VIEW;
        host = new RaftHost(
                nodeId, directory, network.createChannels(process), new CompositeMeterRegistry(), options, process);
        host.setPlacementHint(groupId -> version == NO_VIEW
                ? List.of()
                : model.getView(version).get(groupId).hosts());
        host.setSeedNodeIds(PlacementModel.SEED_NODE_IDS);
        network.startServer(process, host.getServices());
        machine.setShutdownHook(() -> {
            closed = true;
            host.close();
        });
        if (version != NO_VIEW) {
            followView();
        }
    }

    boolean isCaughtUp() {
        return version == model.getVersion()
                && members.values().stream().allMatch(member -> member.replica().isCaughtUp());
    }

    /** Fetches the latest view, and starts the membership changes that it asks of this node. */
    void pollControl(boolean removesSilentVoters) throws IOException {
        if (closed) {
            return;
        }
        if (version != model.getVersion()) {
            version = model.getVersion();
            followView();
            Files.writeString(viewFile, Integer.toString(version));
        }
        model.onViewSaved(nodeId, version);
        members.forEach((groupId, member) -> {
            Placement placement = model.getView(version).get(groupId);
            Replica<Integer> replica = member.replica();
            CompletableFuture<?> change = changes.get(groupId);
            if (member.counter().isLeading()
                    && (change == null || change.isDone())
                    && model.mayChangeMembers(groupId)
                    && (placement.moving()
                            || !Set.copyOf(replica.getMemberNodeIds()).equals(Set.copyOf(placement.targets())))) {
                changes.put(
                        groupId,
                        replica.changeMembers(placement.targets())
                                .thenRun(() -> model.onMembersChanged(groupId, placement)));
            }
            if (removesSilentVoters) {
                replica.getSilentNodeIds().forEach(silentId -> model.onVoterSilent(groupId, silentId));
            }
        });
        model.onNodeReported(nodeId);
    }

    private void followView() {
        for (int groupId = 0; groupId < checkers.size(); groupId++) {
            Placement placement = model.getView(version).get(groupId);
            if (placement.keepsReplica(nodeId) && !members.containsKey(groupId)) {
                LogChecker.Counter counter = checkers.get(groupId).new Counter(nodeId);
                members.put(groupId, new Member(host.openReplica(groupId, placement.initial(), counter), counter));
            } else if (!placement.keepsReplica(nodeId) && members.remove(groupId) != null) {
                host.deleteReplica(groupId);
                changes.remove(groupId);
            }
        }
    }
}
