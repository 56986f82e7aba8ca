package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.NodeReport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/**
 * One round of dividing a large cluster into a <em>pool</em> of nodes per role, and spares. Messages grow with the pairs of
 * nodes that work together, and a node with one role has less code to compile. So a pool gets only the cores that its
 * load fills to about a third. Pools never shrink. See journal/role-pools.md.
 */
final class RolePlanner {
    /** Up to this size, every node works in all its roles: the loss of a node would take a third of a pool. */
    static final int MAX_UNDIVIDED_NODE_COUNT = 12;

    /** From this size, the control replicas stay outside the pools, so that no zone delays the reports. */
    private static final int MIN_RESERVING_NODE_COUNT = 40;

    private static final List<String> POOLED_ROLES = List.of(Roles.PARTITION, Roles.COORDINATOR, Roles.GATEWAY);

    // For a partition of 50,000 trucks with 1,500 updates per second and 750 queries.
    private static final double PARTITION_CORES_PER_PARTITION = 0.5;
    private static final double GATEWAY_CORES_PER_PARTITION = 0.65;
    private static final double ZONES_PER_PARTITION = 0.7;
    private static final double CORES_PER_ZONE = 1.1;

    /** Pools get up to this many times those estimates, because machines differ in speed and growth under load comes late. */
    private static final double MAX_SURPLUS_RATIO = 1.5;

    /** A pool above this share of its cores for {@link #BUSY_DURATION_MS} grows by a quarter, since a failover needs the rest. */
    private static final double MAX_POOL_UTILIZATION = 0.6;

    private static final long BUSY_DURATION_MS = 20_000;

    private record BusyKey(String role, int coreCount) {}

    private final List<Member> members;
    private final Collection<Integer> controlIds;
    private final IntPredicate isPresumedLost;
    private final ReplicaCapacity capacity;

    /** A node that is down keeps its position in a pool until it {@code isPresumedLost}. */
    RolePlanner(
            List<Member> members,
            Collection<Integer> controlIds,
            IntPredicate isPresumedLost,
            ReplicaCapacity capacity) {
        this.capacity = capacity;
        this.members = new ArrayList<>(members);
        this.controlIds = controlIds;
        this.isPresumedLost = isPresumedLost;
    }

    /** Returns {@code member} outside all pools. A node with one of the pooled roles always works in it. */
    static Member createSpare(Member member) {
        List<String> roles =
                POOLED_ROLES.stream().filter(member.getRolesList()::contains).toList();
        return member.toBuilder()
                .clearIdleRoles()
                .addAllIdleRoles(roles.size() > 1 ? roles : List.of())
                .build();
    }

    /** Returns whether a pool could still grow. */
    static boolean hasSpare(ClusterState state) {
        RolePlanner planner = new RolePlanner(
                state.getMembersList(),
                state.getControlGroup().getTargetNodeIdsList(),
                _ -> false,
                new ReplicaCapacity(List.of(), List.of()));
        return state.getMembersList().stream()
                .anyMatch(member -> member.getIdleRolesCount() > 0
                        && countActiveRoles(member) == 0
                        && Observation.isAvailable(member)
                        && !planner.isReserved(member));
    }

    /** Adds spares to the pools whose load exceeds the estimate of {@link #planRoles}. */
    void growBusyPools(Observation observation, PlanHistory history) {
        for (String role : POOLED_ROLES) {
            List<Member> pool = members.stream()
                    .filter(member -> Roles.isActive(member, role) && isRetained(member))
                    .toList();
            int coreCount = pool.stream().mapToInt(RolePlanner::getCoreCount).sum();
            double usedCores = pool.stream()
                    .flatMap(member -> observation.findReport(member.getNodeId()).stream())
                    .filter(report -> !report.getWarmingUp())
                    .mapToDouble(NodeReport::getUsedCores)
                    .sum();
            if (history.hasPersisted(
                    new BusyKey(role, coreCount), usedCores > MAX_POOL_UTILIZATION * coreCount, BUSY_DURATION_MS)) {
                fillPool(role, coreCount + Math.ceilDiv(coreCount, 4));
            }
        }
    }

    /** Returns the members with their idle roles. {@code wasDivided} is whether the last round has formed pools. */
    List<Member> planRoles(boolean wasDivided, int partitionCount, long zoneCount, int zoneReplicaCount) {
        if (members.size() <= MAX_UNDIVIDED_NODE_COUNT) {
            members.replaceAll(member -> member.toBuilder().clearIdleRoles().build());
            return members;
        }
        if (!wasDivided) {
            members.replaceAll(RolePlanner::createSpare);
        }
        double[] demands = {
            PARTITION_CORES_PER_PARTITION * partitionCount,
            CORES_PER_ZONE * Math.max((double) zoneCount, ZONES_PER_PARTITION * partitionCount),
            GATEWAY_CORES_PER_PARTITION * partitionCount
        };
        double availableCoreCount = members.stream()
                .filter(member -> isRetained(member) && !isReserved(member))
                .mapToInt(RolePlanner::getCoreCount)
                .sum();
        double supplyRatio = Math.min(1, availableCoreCount / (demands[0] + demands[1] + demands[2]));
        int partitionCoreCount = (int) (supplyRatio * demands[0]);
        int gatewayCoreCount = (int) (supplyRatio * demands[2]);
        // In a cluster that lacks cores, the coordinators get those that rounding would leave idle.
        double coordinatorCoreCount =
                supplyRatio < 1 ? availableCoreCount - partitionCoreCount - gatewayCoreCount : demands[1];
        fillPool(Roles.PARTITION, partitionCoreCount);
        fillPool(Roles.COORDINATOR, (int) (supplyRatio * demands[1]));
        fillPool(Roles.GATEWAY, gatewayCoreCount);
        fillPool(Roles.COORDINATOR, (int) coordinatorCoreCount);
        // Second evaluators get only the nodes that remain.
        fillPool(Roles.COORDINATOR, (int) (zoneReplicaCount * demands[1]));
        demands[1] *= zoneReplicaCount;
        double surplusRatio = Math.min(MAX_SURPLUS_RATIO, availableCoreCount / (demands[0] + demands[1] + demands[2]));
        for (int index = 0; index < demands.length; index++) {
            fillPool(POOLED_ROLES.get(index), (int) (surplusRatio * demands[index]));
        }
        // Followers feed the second evaluators, so the partition pool grows with them, by at most half of the
        // spare cores. See journal/one-core-machines.md.
        double partitionDemand = surplusRatio * demands[0];
        double spareCoreCount = availableCoreCount - surplusRatio * (demands[0] + demands[1] + demands[2]);
        fillPool(Roles.PARTITION, (int)
                Math.min(zoneReplicaCount * partitionDemand, partitionDemand + spareCoreCount / 2));
        addPartitionMemory();
        return members;
    }

    /**
     * Adds nodes to the pool of {@code role} until it has {@code targetCoreCount} cores. It also gets three live
     * machines in up to three sites, even if those must work in two roles.
     */
    private void fillPool(String role, int targetCoreCount) {
        while (true) {
            List<Member> pool = members.stream()
                    .filter(member -> Roles.isActive(member, role) && isRetained(member))
                    .toList();
            Map<String, Long> siteSizes =
                    pool.stream().collect(Collectors.groupingBy(Member::getSite, Collectors.counting()));
            Set<String> liveMachines = pool.stream()
                    .filter(member -> !member.getDown() && !Observation.lacksStorage(member, role))
                    .map(Member::getMachine)
                    .collect(Collectors.toSet());
            boolean lacksCores =
                    pool.stream().mapToInt(RolePlanner::getCoreCount).sum() < targetCoreCount;
            Optional<Member> next = members.stream()
                    .filter(member ->
                            member.getIdleRolesList().contains(role) && Observation.isAvailableFor(member, role))
                    .filter(member -> (lacksCores && countActiveRoles(member) == 0 && !isReserved(member))
                            || addsFailureDomain(liveMachines, member.getMachine())
                            || addsFailureDomain(siteSizes.keySet(), member.getSite()))
                    .min(Comparator.comparingLong(RolePlanner::countActiveRoles)
                            .thenComparing(member -> controlIds.contains(member.getNodeId()))
                            .thenComparing(member -> siteSizes.getOrDefault(member.getSite(), 0L))
                            .thenComparing(member -> liveMachines.contains(member.getMachine())));
            if (next.isEmpty()) {
                return;
            }
            members.set(members.indexOf(next.get()), activateRole(next.get(), role));
        }
    }

    /** Enlarges the partition pool until the replicas fit, even if nodes must work in two roles. */
    private void addPartitionMemory() {
        while (true) {
            IntPredicate isNeeded = capacity.findNeededNodes(members.stream()
                    .filter(member -> Roles.isActive(member, Roles.PARTITION) && isRetained(member))
                    .map(Member::getNodeId)
                    .toList());
            Optional<Member> next = members.stream()
                    .filter(member -> member.getIdleRolesList().contains(Roles.PARTITION)
                            && Observation.isAvailable(member)
                            && isNeeded.test(member.getNodeId()))
                    .min(Comparator.comparing(this::isReserved).thenComparingLong(RolePlanner::countActiveRoles));
            if (next.isEmpty()) {
                return;
            }
            members.set(members.indexOf(next.get()), activateRole(next.get(), Roles.PARTITION));
        }
    }

    private boolean isReserved(Member member) {
        return members.size() >= MIN_RESERVING_NODE_COUNT && controlIds.contains(member.getNodeId());
    }

    private boolean isRetained(Member member) {
        return !member.getDraining() && !isPresumedLost.test(member.getNodeId());
    }

    private static boolean addsFailureDomain(Set<String> domains, String domain) {
        return domains.size() < ReplicaPlanner.REPLICA_COUNT && !domains.contains(domain);
    }

    private static Member activateRole(Member member, String role) {
        List<String> idleRoles = new ArrayList<>(member.getIdleRolesList());
        idleRoles.remove(role);
        return member.toBuilder().clearIdleRoles().addAllIdleRoles(idleRoles).build();
    }

    private static long countActiveRoles(Member member) {
        return POOLED_ROLES.stream()
                .filter(role -> Roles.isActive(member, role))
                .count();
    }

    private static int getCoreCount(Member member) {
        return Math.max(1, member.getCoreCount());
    }
}
