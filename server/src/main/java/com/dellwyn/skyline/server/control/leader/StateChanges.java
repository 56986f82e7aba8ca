package com.dellwyn.skyline.server.control.leader;

import com.dellwyn.skyline.server.cluster.KdTree;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.GroupPlacement;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.ZoneAssignment;
import com.dellwyn.skyline.server.proto.ZoneKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Describes the difference between two versions of the cluster state, for the log. */
final class StateChanges {
    private StateChanges() {}

    static List<String> describeChanges(ClusterState before, ClusterState after) {
        List<String> changes = new ArrayList<>();
        Map<Integer, String> oldConditions = before.getMembersList().stream()
                .collect(Collectors.toMap(
                        Member::getNodeId, StateChanges::describeCondition, (first, _) -> first, TreeMap::new));
        for (Member member : after.getMembersList()) {
            String condition = describeCondition(member);
            if (!condition.equals(oldConditions.remove(member.getNodeId()))) {
                changes.add("node %d is %s".formatted(member.getNodeId(), condition));
            }
        }
        oldConditions.keySet().forEach(nodeId -> changes.add("node %d is removed".formatted(nodeId)));
        describeMove("the control group", before.getControlGroup(), after.getControlGroup(), changes);
        for (int partition = 0; partition < before.getPartitionsCount(); partition++) {
            describeMove(
                    "partition " + partition, before.getPartitions(partition), after.getPartitions(partition), changes);
        }
        if (!before.getGrowth().equals(after.getGrowth())) {
            changes.add("the growth to %d partitions is %s"
                    .formatted(
                            after.getPartitionsCount(),
                            after.hasGrowth() ? "at " + after.getGrowth().getStage() : "complete"));
        }
        if (!before.getRegionsList().equals(after.getRegionsList())) {
            changes.add("the region map is redrawn");
        }
        if (!before.getZonesList().equals(after.getZonesList())) {
            Set<ZoneKey> loadedZones = Set.copyOf(after.getLoadedZonesList());
            Map<Integer, Long> evaluatorCounts =
                    StateView.listEvaluators(KdTree.decode(after.getZonesList()).getLeaves()).stream()
                            .filter(evaluator -> loadedZones.contains(evaluator.getZone()))
                            .collect(Collectors.groupingBy(
                                    ZoneAssignment::getNodeId, TreeMap::new, Collectors.counting()));
            changes.add("the zone map has %d loaded zones, with these evaluator counts by node: %s"
                    .formatted(loadedZones.size(), evaluatorCounts));
        }
        if (before.getWarmingZonesCount() != after.getWarmingZonesCount()) {
            changes.add(after.getWarmingZonesCount() + " zones are warming");
        }
        return changes;
    }

    private static String describeCondition(Member member) {
        String liveness = member.getDown() ? "down" : member.getStopping() ? "stopping" : "up";
        return liveness
                + (member.getDraining() ? " and draining" : "")
                + (member.getSlow() ? " and slow" : "")
                + (member.hasStorageFailures() ? " with failed replicas" : "");
    }

    private static void describeMove(String name, GroupPlacement before, GroupPlacement after, List<String> changes) {
        if (before.getMovingSinceVersion() != after.getMovingSinceVersion()) {
            String verb = after.getMovingSinceVersion() == 0 ? "has moved" : "is moving";
            changes.add("%s %s to nodes %s".formatted(name, verb, StateView.getVoterNodeIds(after)));
        }
    }
}
