package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.server.cluster.RowLimits;
import com.dellwyn.skyline.server.proto.ClusterLoad;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.NodeReport;
import com.dellwyn.skyline.server.proto.ReplicaMemory;
import com.google.common.collect.Maps;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Decides from the nodes' reports which updates the gateways refuse for lack of memory. */
public final class MemoryAdmission {
    private MemoryAdmission() {}

    /** Replaces the fields of {@code load} that concern memory. */
    public static ClusterLoad.Builder applyLimits(
            ClusterLoad.Builder load, ClusterState state, Observation observation) {
        SortedMap<Integer, ReplicaMemory> silentMemories = estimateSilentNodes(state, observation);
        load.clearFullNodeId();
        IntStream.concat(
                        observation.getLiveReports().stream()
                                .filter(NodeReport::getReplicasFull)
                                .mapToInt(report -> report.getMember().getNodeId()),
                        listFullSilentNodeIds(state, observation).stream().mapToInt(Integer::intValue))
                .min()
                .ifPresent(load::setFullNodeId);
        return load.setForbidsGrowth(Stream.concat(
                        observation.getLiveReports().stream().map(NodeReport::getMemory),
                        silentMemories.values().stream())
                .anyMatch(RowLimits::refusesGrowth));
    }

    /** Returns the nodes without a report that will have no memory for new trucks when they return. */
    public static List<Integer> listFullSilentNodeIds(ClusterState state, Observation observation) {
        return List.copyOf(Maps.filterValues(estimateSilentNodes(state, observation), RowLimits::refusesNewTrucks)
                .keySet());
    }

    /**
     * Returns the memory that each silent node will need at its return, from the other replicas of its partitions.
     * Omits draining nodes.
     */
    private static SortedMap<Integer, ReplicaMemory> estimateSilentNodes(ClusterState state, Observation observation) {
        SortedMap<Integer, ReplicaMemory> memories = new TreeMap<>();
        List<Member> silentMembers = state.getMembersList().stream()
                .filter(member -> member.getHeapBytes() > 0
                        && !member.getDraining()
                        && observation.findReport(member.getNodeId()).isEmpty())
                .toList();
        if (silentMembers.isEmpty()) {
            return memories;
        }
        ReplicaCapacity capacity = new ReplicaCapacity(state.getPartitionsList(), observation.getLiveReports());
        for (Member member : silentMembers) {
            ReplicaMemory.Builder memory = ReplicaMemory.newBuilder().setHeapBytes(member.getHeapBytes());
            state.getPartitionsList().stream()
                    .filter(group -> group.getTargetNodeIdsList().contains(member.getNodeId()))
                    .forEach(group -> memory.putRowBytes(group.getGroupId(), capacity.getRowBytes(group)));
            memories.put(member.getNodeId(), memory.build());
        }
        return memories;
    }
}
