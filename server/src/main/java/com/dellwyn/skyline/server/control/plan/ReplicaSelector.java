package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.proto.Member;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * Selects the node for a group's next replica: on another machine, then in its least used site, then in its least used lane,
 * then least loaded. Where lanes differ in size, as with four nodes, no node exceeds its share for the sake of a lane.
 */
final class ReplicaSelector {
    private record Domain(String site, int lane) {
        Domain(Member member) {
            this(member.getSite(), member.getLane());
        }
    }

    private final Map<Integer, Member> members = new HashMap<>();
    private final Map<Integer, Integer> replicaCounts = new HashMap<>();
    private final Comparator<Integer> byLoad =
            Comparator.comparingInt(this::getReplicaCount).thenComparing(Comparator.naturalOrder());
    private final Map<Domain, NavigableSet<Integer>> assignableIdsByDomain = new LinkedHashMap<>();
    private final int poolSize;
    private int maxReplicaCount = Integer.MAX_VALUE;

    ReplicaSelector(Collection<Member> allMembers, String role) {
        poolSize = (int) allMembers.stream()
                .filter(member -> Roles.isActive(member, role) && !member.getDraining())
                .count();
        for (Member member : allMembers) {
            members.put(member.getNodeId(), member);
            if (Observation.isAssignable(member, role)) {
                assignableIdsByDomain
                        .computeIfAbsent(new Domain(member), _ -> new TreeSet<>(byLoad))
                        .add(member.getNodeId());
            }
        }
    }

    /** Sets the number of groups, from which each node's share of the replicas follows. */
    void setGroupCount(int groupCount) {
        maxReplicaCount = Math.ceilDiv(ReplicaPlanner.REPLICA_COUNT * groupCount, Math.max(1, poolSize));
    }

    /** Returns whether {@code nodeId} has less than its share of the replicas. */
    boolean isBelowShare(int nodeId) {
        return getReplicaCount(nodeId) < maxReplicaCount;
    }

    boolean isAboveShare(int nodeId) {
        return getReplicaCount(nodeId) > maxReplicaCount;
    }

    long countInSameLane(int nodeId, List<Integer> otherNodeIds) {
        int lane = getMember(nodeId).getLane();
        return otherNodeIds.stream()
                .filter(id -> getMember(id).getLane() == lane)
                .count();
    }

    /** Returns the best node that {@code hasMemory} to join {@code keptNodeIds}, or empty if there is none. */
    Optional<Integer> selectNodeWithMemory(List<Integer> keptNodeIds, Predicate<Integer> hasMemory) {
        return streamCandidatesByDomain(keptNodeIds)
                .flatMap(nodeIds -> nodeIds.filter(hasMemory).findFirst().stream())
                .min(createOrder(keptNodeIds, _ -> 0));
    }

    /** For an empty group. Ties go to the least {@code cost}, which takes a pass over all nodes. */
    Optional<Integer> selectNode(List<Integer> keptNodeIds, ToIntFunction<Integer> cost) {
        return streamCandidatesByDomain(keptNodeIds).flatMap(nodeIds -> nodeIds).min(createOrder(keptNodeIds, cost));
    }

    long countInSameSite(int nodeId, List<Integer> otherNodeIds) {
        String site = getMember(nodeId).getSite();
        return otherNodeIds.stream()
                .filter(id -> getMember(id).getSite().equals(site))
                .count();
    }

    boolean sharesMachine(int nodeId, List<Integer> otherNodeIds) {
        String machine = getMember(nodeId).getMachine();
        return otherNodeIds.stream().anyMatch(id -> getMember(id).getMachine().equals(machine));
    }

    int getReplicaCount(int nodeId) {
        return replicaCounts.getOrDefault(nodeId, 0);
    }

    void adjustReplicaCount(int nodeId, int difference) {
        NavigableSet<Integer> domainIds =
                assignableIdsByDomain.getOrDefault(new Domain(getMember(nodeId)), new TreeSet<>());
        boolean isAssignable = domainIds.remove(nodeId);
        replicaCounts.merge(nodeId, difference, Integer::sum);
        if (isAssignable) {
            domainIds.add(nodeId);
        }
    }

    Member getMember(int nodeId) {
        return Objects.requireNonNull(members.get(nodeId), "a node that hosts a replica stays a member");
    }

    /** Returns the nodes of each site and lane that are on other machines than {@code keptNodeIds}, the least loaded first. */
    private Stream<Stream<Integer>> streamCandidatesByDomain(List<Integer> keptNodeIds) {
        return assignableIdsByDomain.values().stream()
                .map(nodeIds -> nodeIds.stream().filter(id -> !sharesMachine(id, keptNodeIds)));
    }

    private Comparator<Integer> createOrder(List<Integer> keptNodeIds, ToIntFunction<Integer> cost) {
        return Comparator.<Integer>comparingLong(id -> countInSameSite(id, keptNodeIds))
                .thenComparing(id -> !isBelowShare(id))
                .thenComparingLong(id -> countInSameLane(id, keptNodeIds))
                .thenComparingInt(this::getReplicaCount)
                .thenComparingInt(cost)
                .thenComparing(Comparator.naturalOrder());
    }
}
