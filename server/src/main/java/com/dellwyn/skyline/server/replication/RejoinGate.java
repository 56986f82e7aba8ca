package com.dellwyn.skyline.server.replication;

import com.dellwyn.skyline.server.proto.RaftPosition;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a replica may do after a start, when its disk may have lost votes and entries that others rely on.
 *
 * <pre>
 * FENCED      -> CATCHING_UP  every other voter has reported its term and last log position since this start
 * CATCHING_UP -> CAUGHT_UP    the local log has reached the most up-to-date reported position
 * CATCHING_UP -> FENCED       an operator declares a node lost, so that its report no longer counts
 * </pre>
 *
 * A fenced replica takes no part in Raft. Afterwards it behaves as if it had voted in the highest reported term and
 * held the most up-to-date reported log. Any vote that it forgot is known to the candidate, and any entry that it
 * acknowledged is known to the leader, so both are within those bounds. docs/replication.md has the argument.
 */
final class RejoinGate {
    enum Phase {
        FENCED,
        CATCHING_UP,
        CAUGHT_UP
    }

    /** A member's state at some time after this replica's start. */
    record Report(int term, RaftPosition last, long commitIndex, List<Integer> voterNodeIds, boolean damaged) {}

    private final int localNodeId;
    private final Map<Integer, Report> reports = new HashMap<>();
    private Phase phase = Phase.FENCED;
    private Set<Integer> lostNodeIds = Set.of();
    private List<Integer> placedNodeIds = List.of();
    private boolean lossAccepted;
    private int termFloor;
    private RaftPosition logFloor = Positions.ZERO;
    private long commitFloor;

    RejoinGate(int localNodeId) {
        this.localNodeId = localNodeId;
    }

    Phase getPhase() {
        return phase;
    }

    /** Records a report, which may be the local one. */
    void addReport(int nodeId, Report report) {
        if (!lostNodeIds.contains(nodeId)) {
            reports.put(nodeId, report);
        }
    }

    /** Stops waiting for {@code nodeIds}, and for what only they or a corrupt disk held. */
    void acceptLoss(Set<Integer> nodeIds) {
        lossAccepted = true;
        lostNodeIds = nodeIds.stream().filter(nodeId -> nodeId != localNodeId).collect(Collectors.toSet());
        if (reports.keySet().removeAll(lostNodeIds) && phase == Phase.CATCHING_UP) {
            phase = Phase.FENCED;
        }
    }

    /** Sets the nodes that host the group according to a source other than its own log. */
    void setPlacement(List<Integer> nodeIds) {
        placedNodeIds = nodeIds;
    }

    /**
     * Returns the voters according to the most up-to-date report. The local report must exist. An empty log, or one
     * whose only voter is this replica, may predate a move of the group that no voter in it knows of, so the placement
     * then counts too.
     */
    List<Integer> getVoterNodeIds() {
        Report best = getBestReport();
        boolean mayHaveMoved =
                best.last().getIndex() == 0 || best.voterNodeIds().equals(List.of(localNodeId));
        return mayHaveMoved
                ? Stream.concat(best.voterNodeIds().stream(), placedNodeIds.stream())
                        .distinct()
                        .toList()
                : best.voterNodeIds();
    }

    /** Returns why the replica must stay fenced, or null. */
    @Nullable
    String findObstacle() {
        List<Integer> voters = getVoterNodeIds();
        List<Integer> missing = voters.stream()
                .filter(nodeId -> !reports.containsKey(nodeId) && !lostNodeIds.contains(nodeId))
                .toList();

        // A non-voter has no vote to forget. It must be able to join while the member that it replaces is down.
        if (voters.contains(localNodeId) ? !missing.isEmpty() : 2 * missing.size() >= voters.size()) {
            return "waiting to hear from nodes " + missing;
        }
        List<Integer> holders = getBestReport().voterNodeIds();
        List<Integer> damaged = holders.stream()
                .filter(nodeId ->
                        reports.containsKey(nodeId) && reports.get(nodeId).damaged())
                .toList();
        if (damaged.size() > holders.size() / 2 && !lossAccepted) {
            return "nodes " + damaged
                    + " found corruption on disk, so acknowledged writes may be lost; restore their data or force recovery";
        }
        return null;
    }

    /** Leaves the fenced phase if possible. The caller must then raise its term to {@link #getTermFloor}. */
    boolean tryUnfence() {
        if (phase != Phase.FENCED || findObstacle() != null) {
            return false;
        }
        phase = Phase.CATCHING_UP;
        logFloor = getBestReport().last();
        commitFloor = 0;
        for (Report report : reports.values()) {
            termFloor = Math.max(termFloor, report.term());
            commitFloor = Math.max(commitFloor, report.commitIndex());
        }
        return true;
    }

    /** Returns true once, when the log that ends at {@code last} completes the catch-up. */
    boolean tryFinishCatchUp(RaftPosition last) {
        if (phase != Phase.CATCHING_UP || Positions.isBefore(last, logFloor)) {
            return false;
        }
        phase = Phase.CAUGHT_UP;
        return true;
    }

    boolean mayVoteFor(int term, RaftPosition candidateLast) {
        return phase != Phase.FENCED && term > termFloor && !Positions.isBefore(candidateLast, logFloor);
    }

    int getTermFloor() {
        return termFloor;
    }

    /** Returns the highest reported commit index. */
    long getCommitFloor() {
        return commitFloor;
    }

    private Report getBestReport() {
        return Collections.max(reports.values(), Comparator.comparing(Report::last, Positions.ORDER));
    }
}
