package com.dellwyn.skyline.server.control;

import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.GroupPlacement;
import com.dellwyn.skyline.server.proto.LocalStateResponse;
import com.dellwyn.skyline.server.proto.ReplicaReport;
import com.dellwyn.skyline.server.replication.ReplicaHost;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.google.common.base.Joiner;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.UncheckedExecutionException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the initial members for a control replica while no control leader answers. It never concludes by itself that the
 * group is lost: the view may be old, and the group may run on other nodes. Its calls block. One thread only.
 */
final class ControlGroupFinder {
    /**
     * @param newestState the newest view among the answers, of version 0 if there is none
     * @param founderIds the initial members with which this node may open a control replica, or empty if it must wait
     */
    record Result(ClusterState newestState, List<Integer> founderIds) {}

    private static final Logger LOG = LoggerFactory.getLogger(ControlGroupFinder.class);

    private final ControlOptions options;
    private final ControlClient client;
    private final ThrottledLog waitingLog;
    private final ReplicaReport.Builder report = ReplicaReport.newBuilder().setGroupId(ReplicaHost.CONTROL_GROUP_ID);
    private Set<Integer> lostNodeIds = Set.of();
    private boolean isRecoveryForced;

    ControlGroupFinder(ControlOptions options, ControlClient client, NodeRuntime runtime) {
        this.options = options;
        this.client = client;
        waitingLog = new ThrottledLog(LOG, runtime);
    }

    void forceRecovery(Set<Integer> nodeIds) {
        lostNodeIds = nodeIds;
        isRecoveryForced = true;
    }

    /** Returns whether a node that has a control log but no view may open that log with the founders of its configuration. */
    boolean mayOpenLogAsFounder() {
        if (!options.getFounderIds().contains(options.getNodeId())) {
            return false;
        }
        Map<Integer, LocalStateResponse> answers = fetchAnswers(options.seedIds());
        return answers.size() == options.seedIds().size()
                && createResult(answers, List.of()).newestState().getVersion() == 0;
    }

    /**
     * For a host of the control {@code group} that has no replica. It joins the replica of any other host. If no voter has
     * one, only a forced recovery creates a new group.
     */
    Result findGroup(GroupPlacement group) {
        Map<Integer, LocalStateResponse> answers = fetchAnswers(StateView.getHostNodeIds(group));
        answers.values().removeIf(answer -> answer.getState().getVersion() == 0);
        for (LocalStateResponse answer : answers.values()) {
            if (answer.getControlFounderIdsCount() > 0) {
                return createResult(answers, answer.getControlFounderIdsList());
            }
        }
        List<Integer> voterIds = removeLostNodes(StateView.getVoterNodeIds(group));
        List<Integer> awaitedIds = removeLostNodes(StateView.getPossibleVoterNodeIds(group)).stream()
                .filter(id -> !voterIds.equals(removeLostNodes(
                        StateView.getVoterNodeIds(answers.getOrDefault(id, LocalStateResponse.getDefaultInstance())
                                .getState()
                                .getControlGroup()))))
                .toList();
        report.clearAwaitedNodeIds()
                .addAllAwaitedNodeIds(awaitedIds)
                .clearDamagedNodeIds()
                .addAllDamagedNodeIds(awaitedIds.isEmpty() ? voterIds : List.of());
        if (awaitedIds.isEmpty() && isRecoveryForced) {
            return createResult(answers, voterIds);
        }
        waitingLog.warn(
                "No node that answers has the control log of nodes %s. Start the control nodes, or mount their disks. If the log is lost, restart this node with --force-recovery-without=%s"
                        .formatted(voterIds, Joiner.on(',').join(awaitedIds)));
        return createResult(answers, List.of());
    }

    /** Returns what the last {@link #findGroup} waited for. */
    ReplicaReport getReport() {
        return report.build();
    }

    /** Omits the nodes that do not answer. */
    private Map<Integer, LocalStateResponse> fetchAnswers(List<Integer> nodeIds) {
        Map<Integer, LocalStateResponse> answers = new TreeMap<>();
        Maps.toMap(nodeIds, client::startStateFetch).forEach((nodeId, call) -> {
            try {
                answers.put(nodeId, Futures.getUnchecked(call));
            } catch (UncheckedExecutionException e) {
                LOG.debug("Node {} has not sent its view", nodeId, e);
            }
        });
        return answers;
    }

    private List<Integer> removeLostNodes(List<Integer> nodeIds) {
        return nodeIds.stream()
                .filter(id -> id == options.getNodeId() || !lostNodeIds.contains(id))
                .sorted()
                .toList();
    }

    private static Result createResult(Map<Integer, LocalStateResponse> answers, List<Integer> founderIds) {
        return new Result(
                answers.values().stream()
                        .map(LocalStateResponse::getState)
                        .max(Comparator.comparingLong(ClusterState::getVersion))
                        .orElse(ClusterState.getDefaultInstance()),
                founderIds);
    }
}
