package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.ZoneLoad;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/** What one planning round knows about the coordinators: which may keep their evaluators, and which may take more. */
final class Coordinators {
    /** After a memory shortage, a node gets no successors of resized zones for this long, and evacuated ones only if no other node can. */
    private static final long SHORTAGE_SUCCESSOR_COOLDOWN_MS = 60_000;

    /** Balancing gives it no zone for this long, or it would return the zones that have just left. */
    private static final long SHORTAGE_MOVE_COOLDOWN_MS = 10 * 60_000;

    /** A node needs this many times the cores of an evaluator idle to take it, because work arrives in bursts. */
    private static final double HEADROOM_FACTOR = 1.5;

    private final StateView view;
    private final Observation observation;
    private final MovePacer pacer;
    private final MemoryShortages shortages;
    private final OverloadTracker overloads;
    private final SortedSet<Integer> assignableIds = new TreeSet<>();
    private final boolean hasRecentFailure;

    Coordinators(StateView view, Observation observation, History history, MovePacer pacer, OverloadTracker overloads) {
        this.view = view;
        this.observation = observation;
        this.pacer = pacer;
        this.overloads = overloads;
        shortages = new MemoryShortages(observation, history);
        List<Member> members = view.getState().getMembersList();
        hasRecentFailure = observation.hasRecentFailure(members);
        List<Member> coordinators = members.stream()
                .filter(member -> Observation.isAssignable(member, Roles.COORDINATOR))
                .toList();
        boolean areAllSlow = coordinators.stream().allMatch(Member::getSlow);
        coordinators.stream()
                .filter(member -> areAllSlow || !member.getSlow())
                .forEach(member -> assignableIds.add(member.getNodeId()));
    }

    SortedSet<Integer> getAssignableIds() {
        return assignableIds;
    }

    boolean isAssignable(int nodeId) {
        return assignableIds.contains(nodeId);
    }

    boolean isServing(int nodeId) {
        return view.findMember(nodeId)
                .filter(member -> !member.getDown() && member.getRolesList().contains(Roles.COORDINATOR))
                .isPresent();
    }

    /** Returns whether {@code nodeId} is probably restarting, and will then load its zones again. */
    boolean isBrieflyAbsent(int nodeId) {
        return view.findMember(nodeId)
                .filter(member -> !member.getDraining() && Roles.isActive(member, Roles.COORDINATOR))
                .filter(member ->
                        member.getDown() ? observation.hasRecentFailure(List.of(member)) : member.getStopping())
                .isPresent();
    }

    boolean sharesMachine(int nodeId, int otherId) {
        return view.findMember(nodeId)
                .map(Member::getMachine)
                .equals(view.findMember(otherId).map(Member::getMachine));
    }

    boolean sharesLane(int nodeId, int otherId) {
        return view.getLane(nodeId) == view.getLane(otherId);
    }

    /** An overloaded node counts with half of its cores, so that balancing takes work from it. */
    double getCapacity(int nodeId) {
        return getCoreCount(nodeId) / (overloads.isOverloaded(nodeId) ? 2.0 : 1.0);
    }

    int getCoreCount(int nodeId) {
        return Math.max(1, view.findMember(nodeId).map(Member::getCoreCount).orElse(1));
    }

    /** Returns whether an evaluator of {@code cores} would take most of {@code nodeId}. */
    boolean isOversized(int nodeId, double cores) {
        return view.findMember(nodeId)
                .filter(member -> member.getCoreCount() > 0 && HEADROOM_FACTOR * cores > member.getCoreCount())
                .isPresent();
    }

    boolean lacksMemory(int nodeId) {
        return shortages.isOngoing(nodeId);
    }

    boolean hasMemoryForSuccessors(int nodeId) {
        return !shortages.hasOccurredWithin(nodeId, SHORTAGE_SUCCESSOR_COOLDOWN_MS);
    }

    boolean hasMemoryForMoves(int nodeId) {
        return !shortages.hasOccurredWithin(nodeId, SHORTAGE_MOVE_COOLDOWN_MS);
    }

    /** Loading a zone takes seconds of CPU time, which a lagging node does not have. */
    boolean canLoadZone(int nodeId) {
        return hasMemoryForSuccessors(nodeId)
                && !overloads.isOverloaded(nodeId)
                && observation.getZoneLoads(nodeId).stream().noneMatch(ZoneLoad::getLagging);
    }

    /** Returns whether {@code nodeId} has the resources for an evaluator of {@code cores} that it need not take. */
    boolean hasHeadroom(int nodeId, double cores) {
        return hasMemoryForMoves(nodeId)
                && !isOversized(nodeId, cores)
                && !overloads.isInBackoff(nodeId)
                && observation
                        .findReport(nodeId)
                        .filter(report -> !report.hasIdleCores() || report.getIdleCores() >= HEADROOM_FACTOR * cores)
                        .isPresent();
    }

    /** Returns whether {@code nodeId} may now start to load such an evaluator. It loads one at a time. */
    boolean acceptsOptionalZone(int nodeId, double cores) {
        return !hasRecentFailure
                && observation.mayTakeWork(nodeId)
                && pacer.hasCooledDown(nodeId)
                && canLoadZone(nodeId)
                && hasHeadroom(nodeId, cores);
    }

    /** Starts the cooldown of a node that loads a warm zone. */
    void recordLoading(int nodeId) {
        pacer.recordMove(nodeId);
        overloads.recordAssignment(nodeId);
    }
}
