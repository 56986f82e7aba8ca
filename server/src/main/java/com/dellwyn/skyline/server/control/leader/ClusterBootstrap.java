package com.dellwyn.skyline.server.control.leader;

import com.dellwyn.skyline.server.control.plan.Planner;
import com.dellwyn.skyline.server.control.status.GroupProblems;
import com.dellwyn.skyline.server.control.view.ControlOptions;
import com.dellwyn.skyline.server.control.view.ThrottledLog;
import com.dellwyn.skyline.server.control.view.ViewStore;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.NodeReport;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the first state of a cluster whose founders have accepted it from {@code init}. Thread-safe.*/
final class ClusterBootstrap {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterBootstrap.class);

    /** Once unexpected nodes report, the first placement waits this long for another, which saves moving replicas. */
    private static final long ARRIVAL_TIMEOUT_MS = 3000;

    private final ControlOptions options;
    private final ViewStore views;
    private final int partitionCount;
    private final List<Integer> founderIds;
    private final ThrottledLog waitingLog;
    private int maxReporterCount;
    private long lastArrivalMs;
    private String blockingReason = "Waiting for the reports of the nodes.";

    ClusterBootstrap(ControlOptions options, ViewStore views, NodeRuntime runtime) {
        waitingLog = new ThrottledLog(LOG, runtime);

        this.options = options;
        this.views = views;
        partitionCount = views.getConfiguredPartitionCount();
        founderIds = views.getAcceptedFounderIds();
    }

    /** Returns why there is no first state yet. */
    synchronized String getBlockingReason() {
        return blockingReason;
    }

    synchronized Optional<ClusterState> findFirstState(List<NodeReport> liveReports, long nowMs) {
        if (founderIds.isEmpty() || liveReports.stream().anyMatch(report -> report.getStateVersion() > 0)) {
            return recordBlockingReason(
                    "The control group has lost its state. Restore its disks, or " + GroupProblems.RECOVERY_ADVICE);
        }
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
            return recordBlockingReason(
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
                state.get().getPartitionsCount(),
                state.get().getPartitions(0).getTargetNodeIdsCount());
        return state;
    }

    private Optional<ClusterState> recordBlockingReason(String description) {
        blockingReason = description;
        waitingLog.warn(description);
        return Optional.empty();
    }
}
