package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.server.cluster.KdTree;
import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.NodeReport;
import com.dellwyn.skyline.server.proto.PartitionLoad;
import com.dellwyn.skyline.server.proto.ReplicaReport;
import com.dellwyn.skyline.server.proto.ZoneLoad;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** What the control leader knows at one instant of its monotonic clock. Only live nodes' reports count. */
public final class Observation {
    /**
     * A node's latest report.
     *
     * @param liveSinceMs since when this run of the node has reported without a gap
     */
    public record ReceivedReport(NodeReport report, long receivedAtMs, long liveSinceMs) {
        public int getNodeId() {
            return report.getMember().getNodeId();
        }
    }

    /** A group's leader, and the state version that it had applied when it sent {@code replica}. */
    public record GroupLeader(int nodeId, long stateVersion, ReplicaReport replica) {}

    private static final long MIN_REPORT_INTERVAL_MS = 500;

    /** Reports at this rate take about a tenth of a small machine's core. */
    private static final long REPORTS_PER_SECOND = 60;

    /**
     * The longest interval that {@link #REPORTS_PER_SECOND} may cause. Views spread with the responses to reports, so
     * larger clusters exceed that rate.
     */
    private static final long MAX_BUDGETED_INTERVAL_MS = 1250;

    private static final long REPORT_INTERVAL_MS_PER_NODE = 2;
    private static final long MIN_FAILURE_TIMEOUT_MS = 5000;
    private static final int MISSED_REPORT_LIMIT = 4;
    private static final int LATE_REPORT_COUNT = 3;
    private static final long SETTLING_TIME_MS = 10_000;
    private static final long RECENT_FAILURE_MS = 20_000;

    private final long nowMs;
    private final long startMs;
    private final int nodeCount;
    private final Map<Integer, Long> receiveTimesMs = new HashMap<>();
    private final Map<Integer, ReceivedReport> liveReports = new TreeMap<>();
    private final Map<Integer, GroupLeader> leaders = new HashMap<>();
    private final Map<Integer, PartitionLoad> partitionLoads = new TreeMap<>();

    /** {@code startMs} is when this leader began to listen: a node's silence counts from then at the earliest. */
    public Observation(long nowMs, long startMs, int nodeCount, Collection<ReceivedReport> reports) {
        this.nowMs = nowMs;
        this.startMs = startMs;
        this.nodeCount = nodeCount;
        // Oldest first, so that the later of two nodes that claim one group wins.
        reports.stream()
                .sorted(Comparator.comparingLong(ReceivedReport::receivedAtMs))
                .forEach(this::addReport);
    }

    /** The interval grows with the cluster, which limits the leader to 500 reports per second. */
    public static long computeReportIntervalMs(int nodeCount) {
        long budgetedMs =
                Math.clamp(1000L * nodeCount / REPORTS_PER_SECOND, MIN_REPORT_INTERVAL_MS, MAX_BUDGETED_INTERVAL_MS);
        return Math.max(budgetedMs, REPORT_INTERVAL_MS_PER_NODE * nodeCount);
    }

    public static long computeFailureTimeoutMs(int nodeCount) {
        return Math.max(MIN_FAILURE_TIMEOUT_MS, MISSED_REPORT_LIMIT * computeReportIntervalMs(nodeCount));
    }

    /** Returns the reports in the order of their node ids. */
    public List<NodeReport> getLiveReports() {
        return liveReports.values().stream().map(ReceivedReport::report).toList();
    }

    public Optional<NodeReport> findReport(int nodeId) {
        return Optional.ofNullable(liveReports.get(nodeId)).map(ReceivedReport::report);
    }

    public Optional<Long> findReportAgeMs(int nodeId) {
        return Optional.ofNullable(liveReports.get(nodeId)).map(received -> nowMs - received.receivedAtMs());
    }

    public Optional<GroupLeader> findLeader(int groupId) {
        return Optional.ofNullable(leaders.get(groupId));
    }

    public Optional<PartitionLoad> findPartitionLoad(int partition) {
        return Optional.ofNullable(partitionLoads.get(partition));
    }

    public List<ZoneLoad> getZoneLoads(int nodeId) {
        return findReport(nodeId).map(NodeReport::getZoneLoadsList).orElse(List.of());
    }

    long getNowMs() {
        return nowMs;
    }

    long getReportIntervalMs() {
        return computeReportIntervalMs(nodeCount);
    }

    /** Returns the share of the gateways' cuts that were recently older than 1 s. */
    double computeLateCutShare() {
        return getLiveReports().stream()
                .filter(NodeReport::hasLateCutShare)
                .mapToDouble(NodeReport::getLateCutShare)
                .average()
                .orElse(0);
    }

    long getSilenceMs(int nodeId) {
        return nowMs - Math.max(startMs, receiveTimesMs.getOrDefault(nodeId, startMs));
    }

    /** Returns whether a member of {@code state} may be running, although a new leader has no report from it yet. */
    public boolean awaitsFirstReports(ClusterState state) {
        return state.getMembersList().stream()
                .map(Member::getNodeId)
                .anyMatch(nodeId -> findReport(nodeId).isEmpty() && !hasTimedOut(nodeId));
    }

    boolean hasTimedOut(int nodeId) {
        return getSilenceMs(nodeId) >= computeFailureTimeoutMs(nodeCount);
    }

    /** Returns whether a node may take work from a healthy one: it has been live for a while, and has warmed up. */
    boolean mayTakeWork(int nodeId) {
        ReceivedReport received = liveReports.get(nodeId);
        return received != null
                && nowMs - received.liveSinceMs() >= SETTLING_TIME_MS
                && !received.report().getWarmingUp();
    }

    /**
     * Returns whether one of {@code members} has just failed. Its zones are then still being taken over, and it may soon
     * be back. A node that this leader has never heard counts as failed at the leader's start.
     */
    boolean hasRecentFailure(List<Member> members) {
        return members.stream()
                .map(Member::getNodeId)
                .anyMatch(nodeId -> hasTimedOut(nodeId) && wasHeardRecently(nodeId));
    }

    /** Returns whether a node may soon be back. Its silence counts from this leader's start at the earliest. */
    boolean wasHeardRecently(int nodeId) {
        return getSilenceMs(nodeId) < RECENT_FAILURE_MS;
    }

    /** Returns whether a node has just fallen silent, or has just started or returned. */
    boolean isFailingOver(int nodeId) {
        ReceivedReport received = liveReports.get(nodeId);
        long silenceMs = getSilenceMs(nodeId);
        return (silenceMs > LATE_REPORT_COUNT * getReportIntervalMs() && silenceMs < RECENT_FAILURE_MS)
                || (received != null && nowMs - received.liveSinceMs() < SETTLING_TIME_MS);
    }

    boolean isCaughtUp(int nodeId, int groupId) {
        return findReport(nodeId).stream()
                .flatMap(report -> report.getReplicasList().stream())
                .anyMatch(replica -> replica.getGroupId() == groupId && replica.getCaughtUp());
    }

    /** Returns where the fleet is, or empty unless every partition has reported. */
    Optional<Samples> sampleTrucks(int partitionCount) {
        if (partitionLoads.size() < partitionCount) {
            return Optional.empty();
        }
        List<Samples.Sample> samples = new ArrayList<>();
        for (PartitionLoad load : partitionLoads.values()) {
            for (int index = 0; index < load.getSampleLatE7Count(); index++) {
                samples.add(new Samples.Sample(
                        FacePoint.fromE7(load.getSampleLatE7(index), load.getSampleLonE7(index)),
                        (double) load.getTruckCount() / load.getSampleLatE7Count(),
                        load.getSampleExtentMeters(index)));
            }
        }
        return Optional.of(new Samples(samples));
    }

    /** Returns the tiles of {@code zones} in which a partition has sampled a truck. */
    public Set<Tile> findOccupiedTiles(KdTree zones) {
        return sampleTrucks(0).orElseThrow().sumWeightsByLeaf(zones).keySet();
    }

    /** Returns whether {@code member} may be given new work of {@code role}. */
    public static boolean isAssignable(Member member, String role) {
        return Roles.isActive(member, role) && isAvailableFor(member, role);
    }

    /**
     * Returns whether {@code member} can work in {@code role}. A storage failure excludes it only from the roles with
     * replicas.
     */
    static boolean isAvailableFor(Member member, String role) {
        return isAvailable(member) && !lacksStorage(member, role);
    }

    static boolean lacksStorage(Member member, String role) {
        return member.hasStorageFailures() && (role.equals(Roles.PARTITION) || role.equals(Roles.CONTROL));
    }

    static boolean isAvailable(Member member) {
        return !member.getDown() && !member.getDraining() && !member.getStopping();
    }

    private void addReport(ReceivedReport received) {
        int nodeId = received.getNodeId();
        receiveTimesMs.put(nodeId, received.receivedAtMs());
        if (nowMs - received.receivedAtMs() >= computeFailureTimeoutMs(nodeCount)) {
            return;
        }
        NodeReport report = received.report();
        liveReports.put(nodeId, received);
        for (ReplicaReport replica : report.getReplicasList()) {
            if (replica.getLeader()) {
                leaders.put(replica.getGroupId(), new GroupLeader(nodeId, report.getStateVersion(), replica));
            }
        }
        report.getPartitionLoadsList().forEach(load -> partitionLoads.put(load.getPartition(), load));
    }
}
