package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.NodeReport;
import com.dellwyn.skyline.server.proto.ZoneAssignment;
import com.dellwyn.skyline.server.proto.ZoneKey;
import com.dellwyn.skyline.server.proto.ZoneLoad;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;

/** What one planning round knows about the coordinators: which may keep their evaluators, and which may take more. */
final class Coordinators {
    /** After a memory shortage, a node gets no successors of resized zones for this long, and evacuated ones only if no other node can. */
    private static final long SHORTAGE_SUCCESSOR_COOLDOWN_MS = 60_000;

    /**
     * After a memory shortage, balancing gives a node no zone for this long. It would otherwise move back the zones
     * that have just left.
     */
    private static final long SHORTAGE_MOVE_COOLDOWN_MS = 10 * 60_000;

    // A node's reserve is the smaller of these shares of its cores and of its evaluators' CPU time. Work arrives in
    // bursts.
    private static final double RESERVE_SHARE_OF_CORES = 0.2;
    private static final double RESERVE_SHARE_OF_WORK = 0.5;

    /** Replaces {@link #RESERVE_SHARE_OF_CORES} for the nodes of one host, each of which can use the others' reserves. */
    private static final double SHARED_HOST_RESERVE_SHARE_OF_CORES = 0.08;

    /** An evaluator below this share of a node's cores always fits, because the measurements vary by more. */
    private static final double MAX_NEGLIGIBLE_SHARE = 0.01;

    /** Evaluators that will need this many times a node's capacity overload it, even if it has no backlog yet. */
    private static final double MAX_COMMITMENT_RATIO = 1.25;

    /** Evaluators below this share of a node's cores are not what saturates it. */
    private static final double MIN_SIGNIFICANT_SHARE = 0.15;

    private static final long MIN_SHORTAGE_MS = 5000;

    /** A loading evaluator takes a core, and a node loads one for each this many that it has free. */
    private static final double FREE_CORES_PER_LOAD = 2;

    // Each load takes a snapshot from every partition, which delays the cuts of all zones.
    private static final int MIN_CONCURRENT_LOAD_COUNT = 4;
    private static final int EVALUATORS_PER_CONCURRENT_LOAD = 16;

    /** An evaluator that is not ready by then waits for something other than CPU time. */
    private static final long MAX_LOADING_MS = 30_000;

    private static final String THROTTLING_KEY = "writers are slowed";
    private static final long THROTTLING_COOLDOWN_MS = 5000;

    private record LoadingKey(ZoneAssignment evaluator) {}

    private record ShortageKey(int nodeId) {}

    private record OvercommitmentKey(int nodeId) {}

    private final StateView view;
    private final Observation observation;
    private final MovePacer pacer;
    private final MemoryShortages shortages;
    private final OverloadTracker overloads;
    private final SortedSet<Integer> assignableIds = new TreeSet<>();
    private final boolean hasRecentFailure;
    private final PlanHistory history;
    private final CpuModel cpu;

    /** By node, for its evaluators in the current and the planned map. */
    private final Map<Integer, Double> committedCores = new HashMap<>();

    /** The node of each evaluator that is loading. */
    private final Multiset<Integer> loadingIds = HashMultiset.create();

    private int maxLoadCount = MIN_CONCURRENT_LOAD_COUNT;

    Coordinators(
            StateView view,
            Observation observation,
            PlanHistory history,
            MovePacer pacer,
            OverloadTracker overloads,
            CpuModel cpu) {
        this.view = view;
        this.observation = observation;
        this.history = history;
        this.pacer = pacer;
        this.overloads = overloads;
        this.cpu = cpu;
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

    /** Records the evaluators of the warm shards in the current and the planned map. Must precede the questions about room. */
    void recordEvaluators(List<ZoneAssignment> evaluators, Predicate<ZoneAssignment> isReady) {
        if (cpu.isThrottled()) {
            history.recordAction(THROTTLING_KEY);
        }
        maxLoadCount = Math.max(MIN_CONCURRENT_LOAD_COUNT, evaluators.size() / EVALUATORS_PER_CONCURRENT_LOAD);
        for (ZoneAssignment evaluator : evaluators) {
            committedCores.merge(evaluator.getNodeId(), cpu.getCores(evaluator.getZone()), Double::sum);
            boolean isLoading = isAssignable(evaluator.getNodeId()) && !isReady.test(evaluator);
            if (!history.hasPersisted(new LoadingKey(evaluator), isLoading, MAX_LOADING_MS) && isLoading) {
                loadingIds.add(evaluator.getNodeId());
            }
        }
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
                .filter(member -> member.getDown() ? observation.wasHeardRecently(nodeId) : member.getStopping())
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

    String getHost(int nodeId) {
        return view.findMember(nodeId).map(OverloadTracker::getHost).orElse("");
    }

    static int getCoreCount(StateView view, int nodeId) {
        return Math.max(1, view.findMember(nodeId).map(Member::getCoreCount).orElse(1));
    }

    /** Returns the cores of {@code nodeId} in those of a typical node, whatever else runs on them. */
    double getSize(int nodeId) {
        return getCoreCount(view, nodeId) / cpu.getSlowdown(nodeId);
    }

    /** Returns the cores that {@code nodeId} has for evaluators. */
    double getCapacity(int nodeId) {
        return Math.max(cpu.getCapacity(nodeId), MAX_NEGLIGIBLE_SHARE * getSize(nodeId));
    }

    /** Returns the capacity of {@code nodeId} without its reserve. */
    double computeWorkLimit(int nodeId) {
        double capacity = getCapacity(nodeId);
        double reserveShare =
                overloads.sharesHost(nodeId) ? SHARED_HOST_RESERVE_SHARE_OF_CORES : RESERVE_SHARE_OF_CORES;
        return Math.max(capacity - reserveShare * getSize(nodeId), capacity / (1 + RESERVE_SHARE_OF_WORK));
    }

    double getShardCores(ZoneKey shard) {
        return cpu.getCores(shard);
    }

    boolean isOverloaded(int nodeId) {
        return overloads.isOverloaded(nodeId);
    }

    boolean isOverloadSevere() {
        return overloads.isSevere();
    }

    boolean isNegligible(int nodeId, double cores) {
        return cores <= MAX_NEGLIGIBLE_SHARE * getSize(nodeId);
    }

    boolean isSignificant(int nodeId, double cores) {
        return cores >= MIN_SIGNIFICANT_SHARE * getSize(nodeId);
    }

    /** Returns whether {@code nodeId}, whose evaluators need {@code cores}, must shed some in this round. */
    boolean tryStartShedding(int nodeId, double cores) {
        boolean isOvercommitted = history.hasPersisted(
                new OvercommitmentKey(nodeId),
                isSignificant(nodeId, cores) && cores > MAX_COMMITMENT_RATIO * getCapacity(nodeId),
                isCompiling(nodeId) ? MAX_LOADING_MS : MIN_SHORTAGE_MS);
        return (isOverloaded(nodeId) || isOvercommitted) && overloads.tryStartShedding(nodeId);
    }

    /** Returns whether {@code nodeId} is overloaded, or if evaluators of {@code cores} have long taken half of its reserve. */
    boolean lacksCores(int nodeId, double cores) {
        boolean lacksReserve = isSignificant(nodeId, cores)
                && !isCompiling(nodeId)
                && cores > (computeWorkLimit(nodeId) + getCapacity(nodeId)) / 2;
        return history.hasPersisted(new ShortageKey(nodeId), lacksReserve, MIN_SHORTAGE_MS) || isOverloaded(nodeId);
    }

    /** The engines take several times their usual CPU time meanwhile. */
    boolean isCompiling(int nodeId) {
        return observation.findReport(nodeId).filter(NodeReport::getCompiling).isPresent();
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
    boolean canFitEvaluator(int nodeId, double cores) {
        double totalCores = committedCores.getOrDefault(nodeId, 0.0) + cores;
        return hasMemoryForMoves(nodeId)
                && !overloads.isInBackoff(nodeId)
                && (isNegligible(nodeId, cores) || totalCores <= computeWorkLimit(nodeId));
    }

    /** Returns whether {@code nodeId} may start to load an evaluator in this round. */
    boolean mayStartLoading(int nodeId) {
        double freeCores = getCapacity(nodeId) - committedCores.getOrDefault(nodeId, 0.0);
        return !hasRecentFailure
                && observation.mayTakeWork(nodeId)
                && canLoadZone(nodeId)
                && loadingIds.size() < maxLoadCount
                && loadingIds.count(nodeId) < Math.max(1, (int) (freeCores / FREE_CORES_PER_LOAD));
    }

    /** Returns whether the measurements are those of the offered load. */
    boolean isSteady() {
        return !history.hasActedWithin(THROTTLING_KEY, THROTTLING_COOLDOWN_MS);
    }

    /** Returns whether {@code nodeId} may take part in a change that only evens out the load. */
    boolean mayRebalance(int nodeId) {
        return isSteady() && pacer.hasCooledDown(nodeId) && mayStartLoading(nodeId);
    }

    /** Records that {@code nodeId} starts to load an evaluator of {@code cores}. */
    void recordLoading(int nodeId, double cores) {
        committedCores.merge(nodeId, cores, Double::sum);
        loadingIds.add(nodeId);
        startCooldown(nodeId);
    }

    void startCooldown(int nodeId) {
        pacer.recordMove(nodeId);
        overloads.recordAssignment(nodeId);
    }

    /** Records that {@code nodeId} gives up an evaluator for lack of cores. */
    void startBackoff(int nodeId) {
        overloads.startBackoff(nodeId);
    }
}
