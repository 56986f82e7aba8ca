package com.dellwyn.skyline.server.replication;

import com.dellwyn.skyline.server.proto.RaftPosition;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a replica may do after a start, when its disk may have lost votes and entries that others rely on.
 *
 * <pre>
 * FENCED      -> CATCHING_UP  every node that may rely on this replica has reported since this start
 * CATCHING_UP -> CAUGHT_UP    the local log has reached the log floor
 * FENCED      -> CATCHING_UP  a recovery has chosen this log for its group
 * </pre>
 *
 * A fenced replica takes no part in Raft. Afterwards it behaves as if it had voted in the highest reported term and
 * held every entry that may be committed. Any vote that it forgot is known to the candidate, and any entry that it
 * helped to commit is on another voter, so both are within those floors. docs/dev/rejoin.md has the argument.
 */
public final class RejoinGate {
    public enum Phase {
        FENCED,
        CATCHING_UP,
        CAUGHT_UP
    }

    /**
     * A replica's state at some time after this replica's start.
     *
     * @param voterNodeIds the voters according to the last membership entry of its log
     * @param ledTerm the last term in which its process led the group and committed an entry, or 0
     * @param unverified whether it is fenced and has not caught up since its log was empty. It may then have deleted
     *     what it knew of the membership.
     * @param blank whether its disk had no record of the group, and it has not caught up since
     */
    public record Report(
            int term,
            RaftPosition last,
            long commitIndex,
            List<Integer> voterNodeIds,
            boolean damaged,
            KnownVoters members,
            int ledTerm,
            boolean unverified,
            boolean blank,
            boolean fenced) {
        /** Creates the report of a follower that knows of no committed membership entry. */
        Report(int term, RaftPosition last, long commitIndex, List<Integer> voterNodeIds, boolean damaged) {
            this(
                    term,
                    last,
                    commitIndex,
                    voterNodeIds,
                    damaged,
                    KnownVoters.of(0, voterNodeIds, voterNodeIds),
                    0,
                    false,
                    false,
                    false);
        }

        boolean mayHaveLostEntries() {
            return damaged || blank;
        }
    }

    /** What the answers so far say about where the log is. */
    private record Search(long membersIndex, Set<Integer> requiredNodeIds, List<Integer> deleterNodeIds) {}

    private final int localNodeId;
    private final Map<Integer, Report> reports = new TreeMap<>();
    /** The nodes that host the group, according to the view of each node that has answered. */
    private final Map<Integer, List<Integer>> placements = new HashMap<>();

    private final AbandonedHistory history;
    private final Set<Integer> absentNodeIds = new HashSet<>();

    private final Set<Integer> expiredNodeIds = new HashSet<>();
    private @Nullable Search search;
    private Phase phase = Phase.FENCED;
    private List<Integer> seedNodeIds = List.of();
    private boolean hasExisted;
    private boolean isNewGroup;
    private int termFloor;
    private RaftPosition logFloor = Positions.ZERO;
    private long commitFloor;

    public RejoinGate(int localNodeId) {
        this.localNodeId = localNodeId;
        history = new AbandonedHistory(localNodeId, reports);
    }

    public Phase getPhase() {
        return phase;
    }

    /** Records a report, which may be the local one. A fenced replica that no other names may be of an abandoned history. */
    public void addReport(int nodeId, Report report) {
        boolean isTrusted = !report.fenced()
                || nodeId == localNodeId
                || reports.containsKey(nodeId)
                || findRequiredNodeIds().contains(nodeId)
                || history.findWitnessNodeIds().contains(nodeId);
        if (isTrusted) {
            reports.put(nodeId, report);
            absentNodeIds.remove(nodeId);
            expiredNodeIds.remove(nodeId);
        }
    }

    /** Records the placement in the view of {@code nodeId}, which need not have a replica. */
    public void addPlacement(int nodeId, List<Integer> placedNodeIds) {
        placements.put(nodeId, placedNodeIds);
    }

    /** Records that {@code nodeId} has neither a replica nor a stored log. */
    public void addAbsence(int nodeId) {
        reports.remove(nodeId);
        absentNodeIds.add(nodeId);
        expiredNodeIds.remove(nodeId);
    }

    /** Sets the nodes that this node's configuration names. Unlike its view, they do not come from its disk. */
    public void setSeedNodeIds(List<Integer> nodeIds) {
        seedNodeIds = nodeIds;
    }

    /** Sets whether the group is known to have had a leader, so that empty disks on all voters are a loss. */
    public void setExisted(boolean hasExisted) {
        this.hasExisted = hasExisted;
    }

    /** Sets whether the group was created after this process started, so that no node can rely on an earlier replica here. */
    public void setNewGroup(boolean isNewGroup) {
        this.isNewGroup = isNewGroup;
    }

    public AbandonedHistory getHistory() {
        return history;
    }

    /** Leaves the fenced phase without any report, because a recovery has made the local log the group's in {@code term}. */
    public void unfenceAsSource(int term) {
        phase = Phase.CATCHING_UP;
        termFloor = term;
    }

    /**
     * Returns true if the group turns out to have moved since the last call. An earlier answer may then be from before
     * its sender received the log, so only answers to later requests count.
     */
    public boolean expireAnswersIfMoved() {
        Set<Integer> required = findRequiredNodeIds();
        Search previous = search;
        search = new Search(
                getMembers().index(),
                required,
                required.stream().filter(this::mayHaveDeletedLog).toList());
        if (previous == null
                || (previous.membersIndex() == search.membersIndex()
                        && previous.requiredNodeIds().containsAll(required)
                        && previous.deleterNodeIds().containsAll(search.deleterNodeIds()))) {
            return false;
        }
        expiredNodeIds.addAll(placements.keySet());
        expiredNodeIds.remove(localNodeId);
        return true;
    }

    /** Returns the latest membership that any report knows. */
    public KnownVoters getMembers() {
        return reports.values().stream()
                .map(Report::members)
                .reduce(KnownVoters::merge)
                .orElseThrow();
    }

    /** Returns the nodes whose answer the gate needs and does not have. The local report must exist. */
    public List<Integer> getAwaitedNodeIds() {
        if (isConfirmedNonVoter()
                || (isNewGroup && isMajority(reports.keySet(), getMembers().nodeIds()))) {
            return List.of();
        }
        Set<Integer> awaited = findRequiredNodeIds();
        awaited.removeIf(
                nodeId -> (reports.containsKey(nodeId) || hasLeft(nodeId)) && !expiredNodeIds.contains(nodeId));
        history.findWitnessNodeIds().stream()
                .filter(nodeId -> !reports.containsKey(nodeId) && !absentNodeIds.contains(nodeId))
                .forEach(awaited::add);
        if (wasSoleVoter()) {
            seedNodeIds.stream()
                    .filter(nodeId -> nodeId != localNodeId && !placements.containsKey(nodeId))
                    .forEach(awaited::add);
        }
        return List.copyOf(awaited);
    }

    /** Returns the voters whose disks are corrupt or empty, if they are a majority and no recovery has just accepted that. */
    public List<Integer> getDamagedMajority() {
        Report best = findBestVoterReport();
        if (best != null && Incarnations.isRecoveryTerm(best.last().getTerm())) {
            return List.of();
        }
        List<Integer> voterNodeIds =
                needsNewLog() ? getPlacement(localNodeId) : best == null ? List.of() : best.voterNodeIds();
        boolean countsBlankDisks = hasExisted || (best != null && best.last().getIndex() > 0);
        List<Integer> damagedNodeIds = voterNodeIds.stream()
                .filter(nodeId -> reports.containsKey(nodeId)
                        && (countsBlankDisks
                                ? reports.get(nodeId).mayHaveLostEntries()
                                : reports.get(nodeId).damaged()))
                .toList();
        return isMajority(damagedNodeIds, voterNodeIds) ? damagedNodeIds : List.of();
    }

    private boolean needsNewLog() {
        Report local = reports.get(localNodeId);
        List<Integer> placedNodeIds = getPlacement(localNodeId);
        return local != null
                && hasLostEveryLog()
                && placedNodeIds.contains(localNodeId)
                && !Set.copyOf(local.voterNodeIds()).equals(Set.copyOf(placedNodeIds));
    }

    private boolean hasLostEveryLog() {
        return hasExisted
                && reports.values().stream().allMatch(report -> report.last().getIndex() == 0);
    }

    private List<Integer> getPlacement(int nodeId) {
        return placements.getOrDefault(nodeId, List.of()).stream().sorted().toList();
    }

    /** Returns why the replica must stay fenced, or null. */
    @Nullable
    public String findBlockingReason() {
        List<Integer> awaitedNodeIds = getAwaitedNodeIds();
        if (!awaitedNodeIds.isEmpty()) {
            return "waiting to hear from nodes " + awaitedNodeIds;
        }
        if (history.isAbandoned()) {
            return "the group's other nodes have never had this node as a voter, so its log is from a history that a restore of their disks has abandoned";
        }
        if (needsNewLog()) {
            return "no node has the group's log; restore their data or run 'skyline recover'";
        }
        return findDataLoss();
    }

    /** Leaves the fenced phase if possible. The caller must then raise its term to {@link #getTermFloor}. */
    public boolean tryUnfence() {
        if (phase != Phase.FENCED || findBlockingReason() != null) {
            return false;
        }
        phase = Phase.CATCHING_UP;
        termFloor = Math.max(
                termFloor,
                reports.values().stream().mapToInt(Report::term).max().orElse(0));
        setLogFloor(computeLogFloor());
        return true;
    }

    /** Applies newer reports. The floor may have been an uncommitted entry whose only holder has since lost it. */
    public void tryLowerLogFloor() {
        if (phase == Phase.CATCHING_UP
                && findBlockingReason() == null
                && Positions.isBefore(computeLogFloor(), logFloor)) {
            setLogFloor(computeLogFloor());
        }
    }

    /** Returns true once, when the log that ends at {@code last} completes the catch-up. */
    public boolean tryFinishCatchUp(RaftPosition last) {
        if (phase != Phase.CATCHING_UP || Positions.isBefore(last, logFloor)) {
            return false;
        }
        phase = Phase.CAUGHT_UP;
        return true;
    }

    public boolean mayVoteFor(int term, RaftPosition candidateLast) {
        return phase != Phase.FENCED && term > termFloor && !Positions.isBefore(candidateLast, logFloor);
    }

    public int getTermFloor() {
        return termFloor;
    }

    /** Returns the highest reported commit index. */
    public long getCommitFloor() {
        return commitFloor;
    }

    private Set<Integer> findRequiredNodeIds() {
        boolean followsAllViews = wasSoleVoter();
        Set<Integer> required = new TreeSet<>(getMembers().nodeIds());
        required.add(localNodeId);
        for (int previousCount = 0; required.size() > previousCount; ) {
            previousCount = required.size();
            placements.entrySet().stream()
                    .filter(entry -> followsAllViews
                            || (required.contains(entry.getKey())
                                    // Old disks on all voters must not revive a group that one of their views shows
                                    // elsewhere.
                                    && (mayHaveDeletedLog(entry.getKey())
                                            || !entry.getValue().contains(entry.getKey()))))
                    .forEach(entry -> required.addAll(entry.getValue()));
        }
        return required;
    }

    /** A sole voter changes the membership without any other member, so only the views of other nodes can tell. */
    private boolean wasSoleVoter() {
        return getMembers().soleVoterNodeIds().contains(localNodeId);
    }

    private boolean mayHaveDeletedLog(int nodeId) {
        Report report = reports.get(nodeId);
        return report == null ? hasLeft(nodeId) : report.unverified();
    }

    /** Returns whether a node has no replica, and none is assigned to it in its own view. */
    private boolean hasLeft(int nodeId) {
        List<Integer> placedNodeIds = placements.getOrDefault(nodeId, List.of());
        return absentNodeIds.contains(nodeId) && !placedNodeIds.isEmpty() && !placedNodeIds.contains(nodeId);
    }

    /**
     * Returns whether a leader does not count this replica as a voter, and a majority of its voters knows no later
     * term. Nothing then relies on this replica, and it can join while the member that it replaces is down. A leader
     * from before the local replica's promotion may have been restored, and confirms nothing.
     */
    private boolean isConfirmedNonVoter() {
        return streamConfirmedLeaders()
                .anyMatch(leader ->
                        !leader.voterNodeIds().contains(localNodeId) && !history.precedesLocalReplica(leader));
    }

    /** Returns the leaders of which a majority of voters is verified and knows no later term. */
    private Stream<Report> streamConfirmedLeaders() {
        return reports.values().stream()
                .filter(leader -> leader.ledTerm() != 0 && leader.ledTerm() == leader.term())
                .filter(leader -> isMajority(
                        leader.voterNodeIds().stream()
                                .map(reports::get)
                                .filter(voter -> voter != null && !voter.unverified() && voter.term() <= leader.term())
                                .toList(),
                        leader.voterNodeIds()));
    }

    private @Nullable String findDataLoss() {
        List<Integer> damagedNodeIds = getDamagedMajority();
        if (!damagedNodeIds.isEmpty()) {
            return "nodes " + damagedNodeIds
                    + " have an empty disk or found corruption on it, so acknowledged writes may be lost; restore their data or run 'skyline recover'";
        }
        Report local = reports.get(localNodeId);
        boolean hasLostOnlyLog = local != null
                && wasSoleVoter()
                && reports.values().stream()
                        .anyMatch(report -> report.voterNodeIds().equals(List.of(localNodeId))
                                && report.last().getIndex() >= getMembers().index()
                                && report.commitIndex() > local.last().getIndex());
        return hasLostOnlyLog
                ? "this node is the only voter, and its log lacks committed entries; restore its data or run 'skyline recover'"
                : null;
    }

    private void setLogFloor(RaftPosition floor) {
        logFloor = floor;
        commitFloor = Math.min(
                floor.getIndex(),
                reports.values().stream().mapToLong(Report::commitIndex).max().orElse(0));
    }

    /** Only the leader of a term commits its entries, so that leader's commit index is exact for the last term. */
    private RaftPosition computeLogFloor() {
        Report best = findBestVoterReport();
        if (best == null) {
            return Positions.ZERO;
        }
        int lastTerm = best.last().getTerm();
        return reports.values().stream()
                .filter(report -> report.ledTerm() != 0 && report.ledTerm() == lastTerm)
                .filter(leader -> leader.last().getTerm() == lastTerm)
                .map(leader -> Positions.of(lastTerm, leader.commitIndex()))
                .findAny()
                .orElse(best.last());
    }

    /** Ignores the logs of non-voters. Their last entries may be on no voter, so no candidate could reach them. */
    private @Nullable Report findBestVoterReport() {
        return reports.entrySet().stream()
                .filter(entry -> entry.getValue().voterNodeIds().contains(entry.getKey()))
                .map(Map.Entry::getValue)
                .max((first, second) -> Positions.ORDER.compare(first.last(), second.last()))
                .orElse(null);
    }

    private static boolean isMajority(Collection<?> part, Collection<?> whole) {
        return 2 * part.size() > whole.size();
    }
}
