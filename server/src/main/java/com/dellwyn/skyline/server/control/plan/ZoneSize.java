package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.ControlPolicy;
import com.dellwyn.skyline.server.proto.Member;
import java.util.List;

/**
 * The number of trucks at which a zone is divided. Each further zone adds shipping and repeats the far candidates, and a zone's
 * tick uses all cores of its node, so zones are as large as the coordinators allow.
 *
 * @param isCountFitted whether {@code truckLimit} is chosen to give an exact zone count
 */
record ZoneSize(int truckLimit, boolean isCountFitted) {
    /** A one-core coordinator also spends a third of its busy time on its zone's messages. See journal/tick-schedule.md. */
    private static final int MIN_TRUCK_LIMIT = 75_000;

    private static final int MAX_TRUCK_LIMIT = 150_000;
    private static final int TRUCKS_PER_CORE = 37_500;

    /**
     * The evaluators that each coordinator should have. With fewer, one extra or costly evaluator saturates a node
     * while the others are idle.
     */
    private static final int EVALUATORS_PER_NODE = 4;

    /** A zone may take 30% of a heap, and has two to three candidates of about 1 KB for each truck in its tile. */
    private static final long HEAP_BYTES_PER_TRUCK = 20_000;

    /**
     * Lowers the default limit until each coordinator has {@link #EVALUATORS_PER_NODE} evaluators.
     * Raises the limit, to less than twice its value, so that a pool of one-core coordinators that cannot grow has equally
     * many zones on each. A node with one zone more than the others would saturate first.
     */
    static ZoneSize selectSize(ControlPolicy policy, ClusterState state, double truckCount) {
        List<Member> coordinators = state.getMembersList().stream()
                .filter(member -> Roles.isActive(member, Roles.COORDINATOR))
                .toList();
        int limit = policy.hasZoneTruckLimit() ? policy.getZoneTruckLimit() : computeDefaultLimit(coordinators);
        if (!state.getDivided() || StateView.computeMedianCoreCount(state) != 1 || RolePlanner.hasSpare(state)) {
            double evenLimit = truckCount
                    * policy.getZoneReplicas()
                    / (ZoneResizer.NEW_ZONE_SHARE_OF_LIMIT * EVALUATORS_PER_NODE * Math.max(1, coordinators.size()));
            return policy.hasZoneTruckLimit() || evenLimit >= limit
                    ? new ZoneSize(limit, false)
                    : new ZoneSize(Math.max(MIN_TRUCK_LIMIT, (int) evenLimit + 1), evenLimit > MIN_TRUCK_LIMIT);
        }
        double limitPerNode = truckCount / (ZoneResizer.NEW_ZONE_SHARE_OF_LIMIT * Math.max(1, coordinators.size()));
        int zonesPerNode = (int) (limitPerNode / limit);
        return zonesPerNode == 0
                ? new ZoneSize(limit, false)
                : new ZoneSize((int) (limitPerNode / zonesPerNode) + 1, true);
    }

    /** Any zone may move to the smallest coordinator. */
    private static int computeDefaultLimit(List<Member> coordinators) {
        long limit = coordinators.stream()
                .mapToLong(member -> Math.min(
                        (long) TRUCKS_PER_CORE * member.getCoreCount(), member.getHeapBytes() / HEAP_BYTES_PER_TRUCK))
                .min()
                .orElse(0);
        return Math.clamp(limit, MIN_TRUCK_LIMIT, MAX_TRUCK_LIMIT);
    }
}
