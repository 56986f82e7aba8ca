package com.dellwyn.skyline.server.replication;

import com.dellwyn.skyline.server.replication.RejoinGate.Report;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Detects that the local replica became a voter in a history that a restore of all earlier voters' disks has abandoned.
 * Within one history, some voter of each membership knows the next. So if all voters of an earlier membership know none
 * with another node, the local log is not a continuation of theirs, however high its term is.
 */
public final class AbandonedHistory {
    private final int localNodeId;
    private final Map<Integer, Report> reports;
    private boolean trustsFencedReplicas;

    /** {@code reports} is a live view, by node id. */
    AbandonedHistory(int localNodeId, Map<Integer, Report> reports) {
        this.localNodeId = localNodeId;
        this.reports = reports;
    }

    /** From now on a fenced voter of an earlier membership can confirm the local one too, because the others may be gone for good. */
    public void trustFencedReplicas() {
        trustsFencedReplicas = true;
    }

    /** Returns the nodes whose reports decide whether the local log is abandoned. Usually empty. */
    Set<Integer> findWitnessNodeIds() {
        return listEarlierMemberships(trustsFencedReplicas).stream()
                .flatMap(Set::stream)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    public boolean isAbandoned() {
        return listEarlierMemberships(false).stream()
                .anyMatch(nodeIds -> nodeIds.stream()
                        .map(reports::get)
                        .allMatch(report -> report != null
                                && precedesLocalReplica(report)
                                && nodeIds.containsAll(report.members().nodeIds())));
    }

    /** Returns the reported memberships from before the local replica was added, unless another replica confirms it. */
    private List<Set<Integer>> listEarlierMemberships(boolean countsFencedReplicas) {
        return reports.values().stream()
                // An unfenced replica has verified its membership, which fenced ones cannot overrule.
                .filter(report -> precedesLocalReplica(report)
                        && !isConfirmed(
                                countsFencedReplicas && report.fenced()
                                        ? report.members().nodeIds()
                                        : Set.of()))
                .map(report -> report.members().nodeIds())
                // The old disk of a sole voter is within the failure model.
                .filter(nodeIds -> nodeIds.size() > 1)
                .toList();
    }

    /** A fenced replica counts only if it is in {@code earlierNodeIds}. Any other may be of the same abandoned history. */
    private boolean isConfirmed(Set<Integer> earlierNodeIds) {
        return reports.entrySet().stream()
                .filter(entry -> entry.getKey() != localNodeId)
                .filter(entry -> earlierNodeIds.contains(entry.getKey())
                        || !entry.getValue().fenced())
                .anyMatch(entry -> entry.getValue().members().nodeIds().contains(localNodeId));
    }

    boolean precedesLocalReplica(Report report) {
        Report local = reports.get(localNodeId);
        return local != null
                && local.voterNodeIds().contains(localNodeId)
                && !report.mayHaveLostEntries()
                && !report.unverified()
                && !report.members().nodeIds().contains(localNodeId)
                && (report.members().index() < local.members().index()
                        || Positions.isBefore(report.last(), local.last()));
    }
}
