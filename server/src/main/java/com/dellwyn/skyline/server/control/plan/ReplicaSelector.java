package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.server.proto.Member;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/** Selects the node for a group's next replica: on another machine, then in its least used site, then least loaded. */
final class ReplicaSelector {
    private final Map<Integer, Member> members = new HashMap<>();
    private final Map<Integer, Integer> replicaCounts = new HashMap<>();
    private final Comparator<Integer> byLoad =
            Comparator.comparingInt(this::getReplicaCount).thenComparing(Comparator.naturalOrder());
    private final Map<String, NavigableSet<Integer>> assignableIdsBySite = new HashMap<>();

    ReplicaSelector(Collection<Member> allMembers, String role) {
        for (Member member : allMembers) {
            members.put(member.getNodeId(), member);
            if (Observation.isAssignable(member, role)) {
                assignableIdsBySite
                        .computeIfAbsent(member.getSite(), _ -> new TreeSet<>(byLoad))
                        .add(member.getNodeId());
            }
        }
    }

    /** Returns the best node that {@code hasMemory} to join {@code keptNodeIds}, or empty if there is none. */
    Optional<Integer> selectNodeWithMemory(List<Integer> keptNodeIds, Predicate<Integer> hasMemory) {
        return streamCandidatesBySite(keptNodeIds)
                .flatMap(nodeIds -> nodeIds.filter(hasMemory).findFirst().stream())
                .min(createOrder(keptNodeIds, _ -> 0));
    }

    /** For an empty group. Ties go to the least {@code cost}, which takes a pass over all nodes. */
    Optional<Integer> selectNode(List<Integer> keptNodeIds, ToIntFunction<Integer> cost) {
        return streamCandidatesBySite(keptNodeIds).flatMap(nodeIds -> nodeIds).min(createOrder(keptNodeIds, cost));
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
        NavigableSet<Integer> siteIds =
                assignableIdsBySite.getOrDefault(getMember(nodeId).getSite(), new TreeSet<>());
        boolean isAssignable = siteIds.remove(nodeId);
        replicaCounts.merge(nodeId, difference, Integer::sum);
        if (isAssignable) {
            siteIds.add(nodeId);
        }
    }

    Member getMember(int nodeId) {
        return Objects.requireNonNull(members.get(nodeId), "a node that hosts a replica stays a member");
    }

    /** Returns each site's nodes on other machines than {@code keptNodeIds}, the least loaded first. */
    private Stream<Stream<Integer>> streamCandidatesBySite(List<Integer> keptNodeIds) {
        return assignableIdsBySite.values().stream()
                .map(nodeIds -> nodeIds.stream().filter(id -> !sharesMachine(id, keptNodeIds)));
    }

    private Comparator<Integer> createOrder(List<Integer> keptNodeIds, ToIntFunction<Integer> cost) {
        return Comparator.<Integer>comparingLong(id -> countInSameSite(id, keptNodeIds))
                .thenComparingInt(this::getReplicaCount)
                .thenComparingInt(cost)
                .thenComparing(Comparator.naturalOrder());
    }
}
