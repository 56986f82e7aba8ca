package com.dellwyn.skyline.server.control;

import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.GroupPlacement;
import com.dellwyn.skyline.server.proto.LocalStateResponse;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.google.common.base.Joiner;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.UncheckedExecutionException;
import io.grpc.Status;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks other nodes before this one creates a control group. An empty disk proves neither that the cluster is new nor that
 * the group is lost. Its calls block. One thread only.
 */
final class FoundingSurvey {
    /**
     * @param newestState the newest view among the answers, of version 0 if there is none
     * @param founderIds the initial members with which this node may open a control replica, or empty if it must wait
     */
    record Result(ClusterState newestState, List<Integer> founderIds) {}

    /** Each answer can hold a whole state. */
    private static final int MAX_PARALLEL_CALL_COUNT = 16;

    private static final Logger LOG = LoggerFactory.getLogger(FoundingSurvey.class);

    private final ControlOptions options;
    private final ControlClient client;
    private final PeersFile peers;
    private final Set<Integer> lostNodeIds;
    private final ThrottledLog waitingLog;
    private final Map<Integer, String> failures = new HashMap<>();
    private List<Integer> awaitedIds = List.of();

    FoundingSurvey(
            ControlOptions options,
            ControlClient client,
            PeersFile peers,
            Set<Integer> lostNodeIds,
            NodeRuntime runtime) {
        this.options = options;
        this.client = client;
        this.peers = peers;
        this.lostNodeIds = lostNodeIds;
        waitingLog = new ThrottledLog(LOG, runtime);
    }

    /**
     * For a founder without a view. The cluster is new if every founder and every former member has none either.
     *
     * @param reportedVersions the state version of each node that has reported to this one
     */
    Result surveyCluster(Map<Integer, Long> reportedVersions) {
        List<Integer> founderIds = options.getFounderIds();
        List<Integer> nodeIds = Stream.concat(options.seedIds().stream(), peers.getPeerIds().stream())
                .distinct()
                .toList();
        Map<Integer, LocalStateResponse> answers = new TreeMap<>();
        for (List<Integer> batch : Lists.partition(nodeIds, MAX_PARALLEL_CALL_COUNT)) {
            answers.putAll(fetchAnswers(batch));
            Result result = createResult(answers, List.of());
            if (result.newestState().getVersion() > 0) {
                return result;
            }
        }
        answers.forEach((nodeId, answer) -> {
            if (founderIds.contains(nodeId) && !answer.getFounderNodeIdsList().equals(founderIds)) {
                throw new ClusterMismatchException("seeds begins with nodes %s here, but with nodes %s on node %d"
                        .formatted(founderIds, answer.getFounderNodeIdsList(), nodeId));
            }
        });
        // A silent seed may run the cluster's control group, and a second group would not yield to it.
        boolean awaitsAllSeeds = !mayCreateState(answers, reportedVersions.keySet());
        List<Integer> silentSeedIds = options.seedIds().stream()
                .filter(id -> !answers.containsKey(id) && (founderIds.contains(id) || awaitsAllSeeds))
                .toList();
        List<Integer> silentPeerIds = removeLostNodes(peers.getPeerIds()).stream()
                .filter(id -> !answers.containsKey(id))
                .toList();
        if (!silentSeedIds.isEmpty()) {
            waitingLog.warn("Waiting for seed node %d: %s"
                    .formatted(silentSeedIds.getFirst(), failures.get(silentSeedIds.getFirst())));
        } else if (!silentPeerIds.isEmpty()) {
            waitingLog.warn(
                    "data_dir has no cluster state, but this node was in a cluster with nodes %s, which do not answer. Start one of them. To create a new cluster instead, delete %s and restart this node"
                            .formatted(silentPeerIds, options.peersFile()));
        } else if (options.member().getRolesList().contains(Roles.CONTROL)) {
            return createResult(answers, founderIds);
        } else {
            throw new ClusterMismatchException(
                    "roles must include control, because seeds makes this node a founder of the control group");
        }
        return createResult(answers, List.of());
    }

    /**
     * For a host of the control {@code group} that has no replica. It joins the replica of any other host. If no voter has
     * one, the voters create a new group, since the initial members of the lost one may be gone.
     */
    Result surveyControlGroup(GroupPlacement group) {
        Map<Integer, LocalStateResponse> answers = fetchAnswers(StateView.getHostNodeIds(group));
        answers.values().removeIf(answer -> answer.getState().getVersion() == 0);
        for (LocalStateResponse answer : answers.values()) {
            if (answer.getControlFounderIdsCount() > 0) {
                return createResult(answers, answer.getControlFounderIdsList());
            }
        }
        List<Integer> voterIds = listRemainingVoters(group);
        awaitedIds = removeLostNodes(StateView.getPossibleVoterNodeIds(group)).stream()
                .filter(id -> !voterIds.equals(
                        listRemainingVoters(answers.getOrDefault(id, LocalStateResponse.getDefaultInstance())
                                .getState()
                                .getControlGroup())))
                .toList();
        if (!awaitedIds.isEmpty()) {
            waitingLog.warn(describeAwaitedVoters(options.getNodeId(), awaitedIds));
        }
        return createResult(answers, awaitedIds.isEmpty() ? voterIds : List.of());
    }

    /**
     * For a node without a view. Returns {@code view}, which no control leader has confirmed, or a newer one. It is empty
     * while a former member that the view lacks is silent, because the whole cluster may have moved to such nodes.
     */
    Optional<ClusterState> selectFirstView(ClusterState view) {
        List<Integer> unlistedIds = removeLostNodes(peers.getPeerIds()).stream()
                .filter(id -> StateView.findMember(view, id).isEmpty())
                .toList();
        if (unlistedIds.isEmpty()) {
            return Optional.of(view);
        }
        Map<Integer, LocalStateResponse> answers = fetchAnswers(Stream.concat(
                        unlistedIds.stream().limit(MAX_PARALLEL_CALL_COUNT),
                        StateView.getHostNodeIds(view.getControlGroup()).stream())
                .toList());
        List<Integer> silentIds = unlistedIds.stream()
                .limit(MAX_PARALLEL_CALL_COUNT)
                .filter(id -> !answers.containsKey(id))
                .toList();
        answers.values().removeIf(answer -> !answer.getState().getClusterId().equals(view.getClusterId()));
        ClusterState newestView = createResult(answers, List.of()).newestState();
        if (newestView.getVersion() > view.getVersion()) {
            return selectFirstView(newestView);
        }
        if (silentIds.isEmpty()
                || answers.values().stream().anyMatch(answer -> answer.getControlFounderIdsCount() > 0)) {
            return Optional.of(view);
        }
        waitingLog.warn(describeAwaitedVoters(options.getNodeId(), silentIds));
        return Optional.empty();
    }

    /** Returns the voters that the last {@link #surveyControlGroup} waited for. */
    List<Integer> getAwaitedIds() {
        return awaitedIds;
    }

    static String describeAwaitedVoters(int nodeId, List<Integer> awaitedIds) {
        return "Node %d has no control state, and nodes %s may have it. Start them. If they are gone for good, restart node %d with --force-recovery-without=%s."
                .formatted(nodeId, awaitedIds, nodeId, Joiner.on(',').join(awaitedIds));
    }

    /** Returns whether a new control group may be able to create or restore a state without the seeds that have not answered. */
    private boolean mayCreateState(Map<Integer, LocalStateResponse> answers, Set<Integer> reporterIds) {
        return answers.size() >= options.initialNodeCount()
                || !options.seedIds().containsAll(reporterIds)
                // A node that is no seed may know only one founder.
                || answers.values().stream().anyMatch(answer -> answer.getControlFounderIdsCount() > 0);
    }

    /** Omits the nodes that do not answer. */
    private Map<Integer, LocalStateResponse> fetchAnswers(List<Integer> nodeIds) {
        Map<Integer, LocalStateResponse> answers = new TreeMap<>();
        Maps.toMap(nodeIds, client::startStateFetch).forEach((nodeId, call) -> {
            try {
                answers.put(nodeId, Futures.getUnchecked(call));
            } catch (UncheckedExecutionException e) {
                failures.put(nodeId, Status.fromThrowable(e).asException().getMessage());
            }
        });
        return answers;
    }

    private List<Integer> listRemainingVoters(GroupPlacement group) {
        return removeLostNodes(StateView.getVoterNodeIds(group));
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
