package com.dellwyn.skyline.server.control;

import com.dellwyn.skyline.api.StatusResponse;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.control.plan.LoadAssessor;
import com.dellwyn.skyline.server.control.plan.Observation;
import com.dellwyn.skyline.server.control.plan.Planner;
import com.dellwyn.skyline.server.proto.ClusterLoad;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.NodeReport;
import com.dellwyn.skyline.server.proto.ReportResponse;
import com.dellwyn.skyline.server.replication.Replica;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import io.grpc.Status;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One leadership of the control group. {@link #acceptReport} is thread-safe, and the rest runs on one thread. */
final class ControlLeader {
    private static final Logger LOG = LoggerFactory.getLogger(ControlLeader.class);
    private static final int ASSESSMENTS_PER_ROUND = 5;

    private final NodeRuntime runtime;
    private final ControlOptions options;
    private final ControlStateMachine stateMachine;
    private final Replica<Boolean> replica;
    private final long term;
    private final long epochId;
    private final Planner planner;
    private final ClusterBootstrap bootstrap;
    private final ReportTable reports;

    private final ViewOffers offers = new ViewOffers();

    private final LoadAssessor assessor = new LoadAssessor();
    private volatile ClusterLoad clusterLoad = ClusterLoad.getDefaultInstance();
    private long lastAssessmentMs;
    private long lastRoundMs;

    ControlLeader(
            ControlOptions options,
            ViewStore views,
            ControlStateMachine stateMachine,
            Replica<Boolean> replica,
            long term,
            NodeRuntime runtime) {
        this.runtime = runtime;
        reports = new ReportTable(runtime.getMonotonicMs(), runtime);
        lastAssessmentMs = runtime.getMonotonicMs();
        lastRoundMs = runtime.getMonotonicMs();

        this.options = options;
        this.bootstrap = new ClusterBootstrap(options, views, runtime);
        this.stateMachine = stateMachine;
        this.replica = replica;
        this.term = term;
        epochId = runtime.createUniqueId();
        this.planner = new Planner(options.policy());
    }

    boolean isCurrent() {
        return stateMachine.getLeaderTerm() == term;
    }

    /** Must precede the first report, so that every confirmed view on a restored copy has forked from the later history. */
    void beginEpoch() {
        ClusterState state = stateMachine.getState();
        if (state.getVersion() > 0) {
            commitState(state.toBuilder().setVersion(state.getVersion() + 1).build());
        }
    }

    ReportResponse acceptReport(NodeReport report) {
        ClusterState state = stateMachine.getState();
        if (report.getStateVersion() > 0
                && state.getVersion() > 0
                && !report.getClusterId().equals(state.getClusterId())) {
            throw Status.ALREADY_EXISTS
                    .withDescription("data_dir belongs to cluster %s, but the control group leads cluster %s"
                            .formatted(report.getClusterId(), state.getClusterId()))
                    .asRuntimeException();
        }
        int senderId = report.getMember().getNodeId();
        if (report.getChecksHistory()) {
            return createHistoryVerdict(report, state).build();
        }
        Optional<String> supersededReason = ProcessFence.findSupersededReason(report.getIdentity(), state)
                .or(() -> state.getVersion() == 0 || report.getPartitionCount() == 0
                        ? Optional.empty()
                        : ViewStore.findPartitionMismatch(report.getPartitionCount(), state));
        if (supersededReason.isPresent()) {
            return ReportResponse.newBuilder()
                    .setSupersededReason(supersededReason.get())
                    .build();
        }
        if (senderId != options.getNodeId()
                && (state.getVersion() == 0 ? options.isConfiguredAlone() : state.getMembersCount() == 1)) {
            throw SingleNodeGuard.createRefusal(options.getNodeId());
        }
        boolean requestsState = state.getVersion() == 0
                ? bootstrap.inspectReport(report)
                : report.getStateVersion() > state.getVersion();
        if (state.getVersion() > 0 && report.hasState()) {
            offers.addOffer(senderId, report.getState());
        }
        Optional<ReportResponse> deferral = findAdmissionDeferral(report, state);
        if (deferral.isPresent()) {
            return deferral.get();
        }
        return reports.acceptReport(report, state, runtime.getMonotonicMs()).toBuilder()
                .setRequestsState(requestsState)
                .setClusterLoad(clusterLoad)
                .build();
    }

    /** Plans and commits the next state, at most once per report interval. */
    void runRoundIfDue() {
        ClusterState state = stateMachine.getState();
        long nowMs = runtime.getMonotonicMs();
        if (nowMs - lastAssessmentMs
                >= Observation.computeReportIntervalMs(state.getMembersCount()) / ASSESSMENTS_PER_ROUND) {
            lastAssessmentMs = nowMs;
            clusterLoad = assessor.assessLoad(state, reports.createObservation(nowMs, state.getMembersCount()));
        }
        long elapsedMs = nowMs - lastRoundMs;
        if (state.getVersion() > 0
                && !state.getInitializing()
                && elapsedMs < Observation.computeReportIntervalMs(state.getMembersCount())) {
            return;
        }
        lastRoundMs = nowMs;
        if (elapsedMs > Observation.computeFailureTimeoutMs(state.getMembersCount()) / 2) {
            // This process was paused or starved, so the other nodes' silence proves nothing.
            reports.restartSilence(nowMs);
        }
        Observation observation = reports.createObservation(nowMs, state.getMembersCount());
        if (state.getVersion() == 0) {
            bootstrap.findFirstState(observation.getLiveReports(), nowMs).ifPresent(this::commitState);
            return;
        }
        if (commitMerge(state, offers.mergeOffers(state, observation, nowMs))) {
            return;
        }
        Planner.Decision decision = planner.planNextState(state, observation);
        reports.queueTransfers(decision.transfers());
        ClusterState next = ViewOffers.recordConfirmations(state, decision.state(), observation);
        if (next.getVersion() != state.getVersion()) {
            commitChange(state, next);
        }
    }

    StatusResponse getStatus() {
        ClusterState state = stateMachine.getState();
        return StatusBuilder.buildStatus(
                        state, reports.createObservation(runtime.getMonotonicMs(), state.getMembersCount()))
                .setControlLeader(options.getNodeId())
                .addAllProblems(state.getVersion() == 0 ? List.of(bootstrap.getObstacle()) : List.of())
                .build();
    }

    /** Returns what the creation of the cluster waits for, or empty. Thread-safe. */
    String describeCreation() {
        ClusterState state = stateMachine.getState();
        if (state.getVersion() == 0) {
            return bootstrap.getObstacle();
        }
        List<Integer> downIds = state.getMembersList().stream()
                .filter(Member::getDown)
                .map(Member::getNodeId)
                .toList();
        return state.getInitializing()
                ? "Waiting for a leader of every partition%s."
                        .formatted(downIds.isEmpty() ? "" : ". Start nodes " + downIds)
                : "";
    }

    void drainNode(int nodeId) {
        ClusterState state = stateMachine.getState();
        commitChange(state, Planner.planDrain(state, nodeId));
    }

    /**
     * A node that brings replicas is admitted only once its view fits {@code state}. Until then the members do not know its
     * address, so a log of an abandoned history cannot pass the rejoin gate.
     */
    private Optional<ReportResponse> findAdmissionDeferral(NodeReport report, ClusterState state) {
        int senderId = report.getMember().getNodeId();
        if (state.getVersion() == 0
                || report.getStateVersion() == 0
                || report.getReplicasCount() == 0
                || StateView.findMember(state, senderId).isPresent()) {
            return Optional.empty();
        }
        if (!report.hasState()) {
            return Optional.of(ReportResponse.newBuilder()
                    .setLeaderNodeId(options.getNodeId())
                    .setRequestsState(true)
                    .build());
        }
        if (ViewOffers.listClaimedGroups(senderId, report.getState(), state).isEmpty()) {
            return Optional.empty();
        }
        return Optional.of(createHistoryVerdict(report, state)
                .setLeaderNodeId(options.getNodeId())
                .build());
    }

    /** Returns a response that ends the sender if the view in {@code report} is of an abandoned history. */
    private ReportResponse.Builder createHistoryVerdict(NodeReport report, ClusterState state) {
        ReportResponse.Builder response = ReportResponse.newBuilder();
        if (ViewOffers.isAbandoned(
                report.getMember().getNodeId(),
                report.getState(),
                state,
                reports.createObservation(runtime.getMonotonicMs(), state.getMembersCount()))) {
            response.setSupersededReason(
                    "This node joined after the copies from which the other nodes were restored. Keep data_dir, which may hold the only copy of later updates. Restore their later data directories, or give this node another data_dir");
        }
        return response;
    }

    /** Returns whether the state has changed. */
    private boolean commitMerge(ClusterState state, ClusterState merged) {
        if (merged.getVersion() == state.getVersion()) {
            return false;
        }
        commitChange(state, merged);
        LOG.warn(
                "State version {} lacked changes of a node's view. Version {} has them",
                state.getVersion(),
                merged.getVersion());
        return true;
    }

    private void commitChange(ClusterState before, ClusterState after) {
        commitState(after);
        List<String> changes = StateChanges.describeChanges(before, after);
        if (!changes.isEmpty()) {
            LOG.info("State version {}: {}", after.getVersion(), String.join("; ", changes));
        }
    }

    private void commitState(ClusterState state) {
        if (!replica.propose(Lineage.recordEpoch(state, epochId).toByteArray()).join()) {
            throw Status.UNAVAILABLE
                    .withDescription("State version %d was already taken".formatted(state.getVersion()))
                    .asRuntimeException();
        }
    }
}
