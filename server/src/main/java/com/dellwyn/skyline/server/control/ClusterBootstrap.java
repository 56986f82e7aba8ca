package com.dellwyn.skyline.server.control;

import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.control.plan.Observation;
import com.dellwyn.skyline.server.control.plan.Planner;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.GroupPlacement;
import com.dellwyn.skyline.server.proto.NodeReport;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the first state for a control group whose log is empty. That is a new cluster's state only if no node has one.
 * Otherwise the control nodes have lost their disks, and the newest view of any node is restored. Thread-safe.
 */
final class ClusterBootstrap {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterBootstrap.class);

    /** A restored state must supersede the few later versions that an unreachable node may hold. */
    private static final long RESTORED_VERSION_GAP = 1000;

    /** Once unexpected nodes report, the first placement waits this long for another, which saves moving replicas. */
    private static final long ARRIVAL_TIMEOUT_MS = 3000;

    private final NodeRuntime runtime;
    private final ControlOptions options;
    private final int partitionCount;
    private final long startMs;
    private final ThrottledLog waitingLog;
    private final Map<Integer, String> clusterIdsByNode = new TreeMap<>();
    private ClusterState newestState = ClusterState.getDefaultInstance();
    private long newestReportedVersion;
    private int maxReporterCount;
    private long lastArrivalMs;

    ClusterBootstrap(ControlOptions options, int partitionCount, NodeRuntime runtime) {
        this.runtime = runtime;
        waitingLog = new ThrottledLog(LOG, runtime);

        this.options = options;
        this.partitionCount = partitionCount;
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

    synchronized Optional<ClusterState> findFirstState(List<NodeReport> liveReports, long nowMs) {
        return newestReportedVersion == 0 ? createState(liveReports, nowMs) : restoreState(nowMs);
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
                        new UUID(runtime.createUniqueId(), runtime.createUniqueId()).toString(),
                        liveReports.stream().map(NodeReport::getMember).toList(),
                        options.getFounderIds(),
                        partitionCount);
        state.ifPresentOrElse(
                first -> LOG.info(
                        "Creating a cluster of {} nodes and {} partitions with {} replicas each",
                        liveReports.size(),
                        partitionCount,
                        first.getPartitions(0).getTargetNodeIdsCount()),
                () -> waitingLog.warn(
                        "%d of initial_node_count %d nodes have reported. They must include the partition and the coordinator role"
                                .formatted(liveReports.size(), options.initialNodeCount())));
        return state;
    }

    private Optional<ClusterState> restoreState(long nowMs) {
        if (newestState.getVersion() < newestReportedVersion
                || nowMs - startMs < Observation.computeFailureTimeoutMs(newestState.getMembersCount())) {
            return Optional.empty();
        }
        if (Set.copyOf(clusterIdsByNode.values()).size() > 1) {
            waitingLog.warn(
                    "The nodes have the cluster ids %s. Stop those whose data_dir is from another cluster, and restart this node"
                            .formatted(clusterIdsByNode));
            return Optional.empty();
        }
        GroupPlacement group = newestState.getControlGroup();
        List<Integer> founderIds = options.getFounderIds();
        if (!group.getInitialNodeIdsList().equals(founderIds)
                || !founderIds.containsAll(StateView.getHostNodeIds(group))) {
            waitingLog.warn(
                    "The cluster's control group is on nodes %s. Add them to seeds and empty this node's data_dir"
                            .formatted(StateView.getHostNodeIds(group)));
            return Optional.empty();
        }
        LOG.warn(
                "The control group has lost its log. Restoring state version {} from a node's view",
                newestState.getVersion());
        return Optional.of(newestState.toBuilder()
                .setVersion(newestState.getVersion() + RESTORED_VERSION_GAP)
                .build());
    }
}
