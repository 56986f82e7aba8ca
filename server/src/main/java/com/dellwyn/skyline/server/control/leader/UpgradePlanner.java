package com.dellwyn.skyline.server.control.leader;

import com.dellwyn.skyline.server.control.plan.Observation;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.Member;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.List;

/** Decides to which version an upgrade may be finalized. */
final class UpgradePlanner {
    private UpgradePlanner() {}

    /** Returns the highest version of any node, or throws FAILED_PRECONDITION unless every member runs and supports it. */
    static int findTargetVersion(ClusterState state, Observation observation) {
        List<Integer> silentIds = state.getMembersList().stream()
                .map(Member::getNodeId)
                .filter(nodeId -> observation.findReport(nodeId).isEmpty())
                .toList();
        if (!silentIds.isEmpty()) {
            throw createRefusal("nodes %s are not running, so their releases are unknown. Start or drain them"
                    .formatted(silentIds));
        }
        // The state's members can be a planning round behind.
        List<Member> members = state.getMembersList().stream()
                .map(member ->
                        observation.findReport(member.getNodeId()).orElseThrow().getMember())
                .toList();
        int targetVersion =
                members.stream().mapToInt(Member::getMaxVersion).max().orElse(0);
        List<Integer> earlierIds = members.stream()
                .filter(member -> member.getMaxVersion() < targetVersion)
                .map(Member::getNodeId)
                .toList();
        if (!earlierIds.isEmpty()) {
            throw createRefusal("nodes %s do not support cluster version %d. Restart them with the new release"
                    .formatted(earlierIds, targetVersion));
        }
        return targetVersion;
    }

    private static StatusRuntimeException createRefusal(String cause) {
        return Status.FAILED_PRECONDITION
                .withDescription("the upgrade cannot be finalized: " + cause)
                .asRuntimeException();
    }
}
