package com.dellwyn.skyline.server.cluster;

import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.ZoneAssignment;
import com.dellwyn.skyline.server.proto.ZoneKey;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/**
 * Selects first fallbacks among the nodes without a partition, a client or a US zone, because one core cannot run two loaded
 * zones. As in {@link FallbackOrder}, the nodes' health is no input. See journal/tick-schedule.md.
 */
final class IdleFallbacks {
    /** The standbys that fit into the default limit of a 4 GB machine. */
    private static final int MAX_ZONES_PER_NODE = 6;

    private IdleFallbacks() {}

    /** Returns the node id by zone. A zone is absent if no idle node outside its owner's site has capacity for it. */
    static Map<ZoneKey, Integer> selectFallbacks(ClusterState state, Collection<ZoneAssignment> assignments) {
        if (!state.getDivided() || StateView.computeMedianCoreCount(state) != 1) {
            return Map.of();
        }
        List<ZoneAssignment> usZones = assignments.stream()
                .filter(assignment -> ZoneKeys.isInUs(ZoneKeys.getTile(assignment.getZone())))
                .toList();
        List<Member> idleMembers = listIdleMembers(state, usZones);
        Map<Integer, String> sites =
                state.getMembersList().stream().collect(Collectors.toMap(Member::getNodeId, Member::getSite));
        boolean hasOneSite = Set.copyOf(sites.values()).size() == 1;
        Map<Integer, Integer> zoneCounts = new HashMap<>();
        Map<ZoneKey, Integer> fallbackIds = new HashMap<>();
        for (ZoneAssignment zone : usZones) {
            long seed = (long) ZoneKeys.formatName(zone.getZone()).hashCode() << Integer.SIZE;
            idleMembers.stream()
                    .filter(member -> hasOneSite || !member.getSite().equals(sites.get(zone.getNodeId())))
                    .map(Member::getNodeId)
                    .filter(nodeId -> zoneCounts.getOrDefault(nodeId, 0) < MAX_ZONES_PER_NODE)
                    .min(Comparator.comparingLong(nodeId -> new SplittableRandom(seed + nodeId).nextLong()))
                    .ifPresent(nodeId -> {
                        fallbackIds.put(zone.getZone(), nodeId);
                        zoneCounts.merge(nodeId, 1, Integer::sum);
                    });
        }
        return fallbackIds;
    }

    /** Returns at most one node per two zones: coordinators first, then spares, and control replicas last. */
    private static List<Member> listIdleMembers(ClusterState state, List<ZoneAssignment> usZones) {
        Set<Integer> ownerIds = usZones.stream().map(ZoneAssignment::getNodeId).collect(Collectors.toSet());
        List<Integer> controlIds = state.getControlGroup().getTargetNodeIdsList();
        return state.getMembersList().stream()
                .filter(member -> member.getRolesList().contains(Roles.COORDINATOR)
                        && !Roles.isActive(member, Roles.PARTITION)
                        && !Roles.isActive(member, Roles.GATEWAY)
                        && !ownerIds.contains(member.getNodeId()))
                .sorted(Comparator.comparing((Member member) -> controlIds.contains(member.getNodeId()))
                        .thenComparing(member -> !Roles.isActive(member, Roles.COORDINATOR)))
                .limit(Math.ceilDiv(usZones.size(), 2))
                .toList();
    }
}
