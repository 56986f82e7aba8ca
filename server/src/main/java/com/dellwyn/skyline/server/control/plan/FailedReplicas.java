package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.server.proto.GroupPlacement;
import com.dellwyn.skyline.server.proto.Member;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The replicas that cannot use their storage although their node reports. They get the delays of a silent node. */
public final class FailedReplicas {
    private record ReplicaKey(int nodeId, int groupId) {}

    private final Set<ReplicaKey> dueSuspensions = new HashSet<>();
    private final Set<ReplicaKey> dueReplacements = new HashSet<>();

    /** Records in {@code history} which targets of {@code groups} have failed. */
    FailedReplicas(List<Member> members, List<GroupPlacement> groups, PlanHistory history, long replacementDelayMs) {
        List<Member> failedMembers =
                members.stream().filter(Member::hasStorageFailures).toList();
        for (GroupPlacement group : groups) {
            for (int nodeId : group.getTargetNodeIdsList()) {
                ReplicaKey key = new ReplicaKey(nodeId, group.getGroupId());
                boolean hasFailed = failedMembers.stream()
                        .anyMatch(member -> member.getNodeId() == nodeId && hasFailure(member, key.groupId()));
                if (history.hasPersisted(key, hasFailed, ReplicaPlanner.SUSPENSION_DELAY_MS)) {
                    dueSuspensions.add(key);
                    if (history.hasPersisted(key, true, replacementDelayMs)) {
                        dueReplacements.add(key);
                    }
                }
            }
        }
    }

    /** Returns whether {@code member} is down, or its replica of {@code groupId} has failed. */
    public static boolean isReplicaDown(Member member, int groupId) {
        return member.getDown() || hasFailure(member, groupId);
    }

    boolean isSuspensionDue(int nodeId, GroupPlacement group) {
        return dueSuspensions.contains(new ReplicaKey(nodeId, group.getGroupId()));
    }

    boolean isReplacementDue(int nodeId, GroupPlacement group) {
        return dueReplacements.contains(new ReplicaKey(nodeId, group.getGroupId()));
    }

    private static boolean hasFailure(Member member, int groupId) {
        return member.getStorageFailures().hasNodeCause()
                || member.getStorageFailures().containsCausesByGroup(groupId);
    }
}
