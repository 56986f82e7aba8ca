package com.dellwyn.skyline.server.control;

import com.dellwyn.skyline.server.control.plan.Observation;
import com.dellwyn.skyline.server.control.plan.Planner;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.GroupPlacement;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.NodeReport;
import com.dellwyn.skyline.server.replication.ReplicaHost;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the first state for a control group whose log is empty. After {@code init}, that is a new cluster's state. After a
 * forced recovery, it is the newest view of any node. Thread-safe.
 */
final class ClusterBootstrap {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterBootstrap.class);

    /** A restored state must supersede the few later versions that an unreachable node may hold. */
    private static final long RESTORED_VERSION_GAP = 1000;

    /** Once unexpected nodes report, the first placement waits this long for another, which saves moving replicas. */
    private static final long ARRIVAL_TIMEOUT_MS = 3000;

    private final ControlOptions options;
    private final ViewStore views;
    private final int partitionCount;
    private final List<Integer> founderIds;
    private final long startMs;
    private final ThrottledLog waitingLog;
    private final Map<Integer, String> clusterIdsByNode = new TreeMap<>();
    private ClusterState newestState = ClusterState.getDefaultInstance();
    private long newestReportedVersion;
    private int maxReporterCount;
    private long lastArrivalMs;
    private String obstacle = "The control group has no state yet, and collects the views of the nodes.";

    ClusterBootstrap(ControlOptions options, ViewStore views, NodeRuntime runtime) {
        waitingLog = new ThrottledLog(LOG, runtime);

        this.options = options;
        this.views = views;
        partitionCount = views.get().getPartitionCount();
        founderIds = views.getControlFounderIds();
        startMs = runtime.getMonotonicMs();
    }

    /** Returns whether the sender must attach its state to its next report. */
    synchronized boolean inspectReport(NodeReport report) {
        if (report.getStateVersion() > 0) {
            clusterIdsByNode.put(report.getMember().getNodeId(), report.getClusterId());
        }
        newestReportedVersion = Math.max(newestReportedVersion, report.getStateVersion());
        if (report.getState().getVersion() > newestState.getVersion()) {
            newestState = report.getState();
        }
        return report.getStateVersion() > newestState.getVersion();
    }

    /** Returns why there is no first state yet. */
    synchronized String getObstacle() {
        return obstacle;
    }

    synchronized Optional<ClusterState> findFirstState(List<NodeReport> liveReports, long nowMs) {
        if (newestReportedVersion > 0) {
            return restoreState(liveReports, nowMs);
        }
        return views.hasAcceptedCluster() ? createState(liveReports, nowMs) : Optional.empty();
    }

    private Optional<ClusterState> createState(List<NodeReport> liveReports, long nowMs) {
        if (liveReports.size() > maxReporterCount) {
            maxReporterCount = liveReports.size();
            lastArrivalMs = nowMs;
        }
        if (maxReporterCount > options.initialNodeCount() && nowMs - lastArrivalMs < ARRIVAL_TIMEOUT_MS) {
            return Optional.empty();
        }
        Optional<ClusterState> state = liveReports.size() < options.initialNodeCount()
                ? Optional.empty()
                : Planner.createInitialState(
                        views.getClusterId(),
                        liveReports.stream().map(NodeReport::getMember).toList(),
                        founderIds,
                        partitionCount);
        if (state.isEmpty()) {
            return recordObstacle(
                    "Nodes %s have reported, and initial_node_count is %d. They must include the founders, the partition role and the coordinator role."
                            .formatted(
                                    liveReports.stream()
                                            .map(report -> report.getMember().getNodeId())
                                            .toList(),
                                    options.initialNodeCount()));
        }
        LOG.info(
                "Creating a cluster of {} nodes and {} partitions with {} replicas each",
                liveReports.size(),
                partitionCount,
                state.get().getPartitions(0).getTargetNodeIdsCount());
        return state;
    }

    private Optional<ClusterState> restoreState(List<NodeReport> liveReports, long nowMs) {
        if (newestState.getVersion() < newestReportedVersion
                || nowMs - startMs < Observation.computeFailureTimeoutMs(newestState.getMembersCount())) {
            return Optional.empty();
        }
        if (Set.copyOf(clusterIdsByNode.values()).size() > 1) {
            return recordObstacle(
                    "The nodes have the cluster ids %s. Stop those whose data_dir is from another cluster, and restart node %d."
                            .formatted(clusterIdsByNode, options.getNodeId()));
        }
        Map<Integer, Member> members = new TreeMap<>();
        liveReports.stream()
                .map(NodeReport::getMember)
                .filter(member -> founderIds.contains(member.getNodeId()))
                .forEach(member -> members.put(member.getNodeId(), member));
        newestState.getMembersList().forEach(member -> members.put(member.getNodeId(), member));
        if (!members.keySet().containsAll(founderIds)) {
            return recordObstacle("The control group waits for a report from each of nodes %s.".formatted(founderIds));
        }
        LOG.warn(
                "The control group has lost its log. Restoring state version {} from a node's view",
                newestState.getVersion());
        return Optional.of(Lineage.recordLostVersions(newestState).toBuilder()
                .setVersion(newestState.getVersion() + RESTORED_VERSION_GAP)
                .setControlGroup(GroupPlacement.newBuilder()
                        .setGroupId(ReplicaHost.CONTROL_GROUP_ID)
                        .addAllInitialNodeIds(founderIds)
                        .addAllTargetNodeIds(founderIds))
                .clearMembers()
                .addAllMembers(members.values())
                .build());
    }

    private Optional<ClusterState> recordObstacle(String description) {
        obstacle = description;
        waitingLog.warn(description);
        return Optional.empty();
    }
}
