package com.dellwyn.skyline.server.control.leader;

import com.dellwyn.skyline.api.FinalizeUpgradeResponse;
import com.dellwyn.skyline.api.StatusResponse;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.control.plan.LoadAssessor;
import com.dellwyn.skyline.server.control.plan.Observation;
import com.dellwyn.skyline.server.control.plan.PartitionGrowthPlanner;
import com.dellwyn.skyline.server.control.plan.Planner;
import com.dellwyn.skyline.server.control.status.GroupProblems;
import com.dellwyn.skyline.server.control.status.StatusBuilder;
import com.dellwyn.skyline.server.control.view.ControlOptions;
import com.dellwyn.skyline.server.control.view.Lineage;
import com.dellwyn.skyline.server.control.view.PlacementClaims;
import com.dellwyn.skyline.server.control.view.ProcessFence;
import com.dellwyn.skyline.server.control.view.SingleNodeGuard;
import com.dellwyn.skyline.server.control.view.ViewStore;
import com.dellwyn.skyline.server.proto.ClusterHealth;
import com.dellwyn.skyline.server.proto.ClusterLoad;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.NodeReport;
import com.dellwyn.skyline.server.proto.ReportResponse;
import com.dellwyn.skyline.server.replication.Replica;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import io.grpc.Status;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAccumulator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One leadership of the control group. {@link #acceptReport} is thread-safe, {@link #getStatus} has a thread of its own, and the rest runs on another. */
final class ControlLeader {
    private static final Logger LOG = LoggerFactory.getLogger(ControlLeader.class);
    private static final int ASSESSMENTS_PER_ROUND = 5;

    private static final long HEALTH_INTERVAL_MS = 2000;

    /** How long the status names a node whose report was refused. */
    private static final long REFUSAL_RETENTION_MS = 10_000;

    private record Refusal(String problem, long expiryMs) {}

    private final NodeRuntime runtime;
    private final ControlOptions options;
    private final ViewStore views;
    private final ControlStateMachine stateMachine;
    private final Replica<Boolean> replica;
    private final long term;
    private final long leadershipId;
    private final Planner planner;
    private final ClusterBootstrap bootstrap;
    private final ReportTable reports;

    /**
     * The highest state version that a member has reported. That member ignores all states up to it, so control skips
     * past it.
     */
    private final LongAccumulator maxViewVersion = new LongAccumulator(Math::max, 0);

    private final Map<Integer, Refusal> refusalsByNode = new ConcurrentSkipListMap<>();

    private final LoadAssessor assessor = new LoadAssessor();
    private volatile ClusterLoad clusterLoad = ClusterLoad.newBuilder()
            .setHealth(ClusterHealth.getDefaultInstance())
            .build();
    private ClusterHealth health = ClusterHealth.getDefaultInstance();
    private long nextHealthMs;
    private StatusResponse lastStatus = StatusResponse.getDefaultInstance();
    private long lastStatusVersion;
    private long statusExpiryMs;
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
        statusExpiryMs = lastRoundMs;
        // Until every node has found this leader, its partitions would count as leaderless.
        nextHealthMs = lastRoundMs + HEALTH_INTERVAL_MS;

        this.options = options;
        this.bootstrap = new ClusterBootstrap(options, views, runtime);
        this.views = views;
        this.stateMachine = stateMachine;
        this.replica = replica;
        this.term = term;
        leadershipId = runtime.createUniqueId();
        this.planner = new Planner(options.policy());
    }

    boolean isCurrent() {
        return stateMachine.getLeaderTerm() == term;
    }

    /**
     * Commits a state that records this leadership. It must precede the first report, so that a view which this leader
     * confirms on a restored copy has visibly forked from the abandoned history.
     */
    void beginLeadership() {
        ClusterState stored = stateMachine.getState();
        ClusterState view = views.get().getState();
        // Only a recovery gives a node a later generation than its control log has.
        ClusterState state =
                view.getGeneration().getNumber() > stored.getGeneration().getNumber() ? view : stored;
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
        if (report.getStateVersion() > 0
                && report.getGenerationId() != state.getGeneration().getId()) {
            return refuseReport(
                            senderId,
                            report.getAwaitsRecovery()
                                    ? GroupProblems.describeAwaitedRecovery(senderId)
                                    : "Node %d and control are from before and after a recovery. Give the node an empty data_dir, and keep the old one."
                                            .formatted(senderId))
                    .setState(state)
                    .build();
        }
        if (report.getChecksHistory()) {
            return createHistoryVerdict(report, state).build();
        }
        Optional<String> supersededReason = ProcessFence.findSupersededReason(report.getIdentity(), state)
                .or(() -> state.getVersion() == 0
                        ? Optional.empty()
                        : ViewStore.findPartitionMismatch(report.getPartitionCount(), state));
        if (supersededReason.isPresent()) {
            return ReportResponse.newBuilder()
                    .setSupersededReason(supersededReason.get())
                    .build();
        }
        if (senderId != options.getNodeId()
                && (state.getVersion() == 0 ? options.isSingleNode() : state.getMembersCount() == 1)) {
            throw SingleNodeGuard.createRefusal(options.getNodeId());
        }
        Optional<ReportResponse> deferral = findDeferral(report, state);
        if (deferral.isPresent()) {
            return deferral.get();
        }
        refusalsByNode.remove(senderId);
        return reports.acceptReport(report, state, runtime.getMonotonicMs()).toBuilder()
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
            assessCluster(state, nowMs);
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
        if (maxViewVersion.get() > state.getVersion()) {
            LOG.warn(
                    "Skipping from state version {} past version {} of a node's view",
                    state.getVersion(),
                    maxViewVersion);
            commitState(state.toBuilder()
                    .setVersion(maxViewVersion.get() + 1)
                    .setSkipBaseVersion(state.getVersion())
                    .build());
            return;
        }
        Planner.Decision decision = planner.planNextState(state, observation);
        reports.queueTransfers(decision.transfers());
        ClusterState next = PlacementClaims.recordConfirmations(state, decision.state(), observation);
        if (next.getVersion() != state.getVersion()) {
            commitChange(state, next);
        }
    }

    StatusResponse getStatus() {
        ClusterState state = stateMachine.getState();
        if (state.getVersion() != lastStatusVersion || runtime.getMonotonicMs() >= statusExpiryMs) {
            Observation observation = reports.createObservation(runtime.getMonotonicMs(), state.getMembersCount());
            StatusResponse.Builder status = buildStatus(state, observation);
            StatusBuilder.addMetrics(status, observation);
            lastStatus = status.build();
            lastStatusVersion = state.getVersion();
            statusExpiryMs = runtime.getMonotonicMs() + StatusBuilder.computeMaxAgeMs(state.getMembersCount());
        }
        return lastStatus;
    }

    private void assessCluster(ClusterState state, long nowMs) {
        Observation observation = reports.createObservation(nowMs, state.getMembersCount());
        if (nowMs >= nextHealthMs) {
            nextHealthMs = nowMs + HEALTH_INTERVAL_MS;
            health = StatusBuilder.summarizeHealth(
                    buildStatus(state, observation).build(), observation);
        }
        clusterLoad = assessor.assessLoad(state, observation).toBuilder()
                .setHealth(health)
                .build();
    }

    private StatusResponse.Builder buildStatus(ClusterState state, Observation observation) {
        return StatusBuilder.buildStatus(state, observation)
                .setControlLeader(options.getNodeId())
                .addAllProblems(state.getVersion() == 0 ? List.of(bootstrap.getBlockingReason()) : List.of())
                .addAllProblems(refusalsByNode.values().stream()
                        .filter(refusal -> runtime.getMonotonicMs() < refusal.expiryMs())
                        .map(Refusal::problem)
                        .toList());
    }

    /** Returns what the creation of the cluster waits for, or empty. Thread-safe. */
    String describeCreation() {
        ClusterState state = stateMachine.getState();
        if (state.getVersion() == 0) {
            return bootstrap.getBlockingReason();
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

    FinalizeUpgradeResponse finalizeUpgrade() {
        ClusterState state = stateMachine.getState();
        int previousVersion = runtime.getVersionRange().selectActiveVersion(state.getActiveVersion());
        int targetVersion = UpgradePlanner.findTargetVersion(
                state, reports.createObservation(runtime.getMonotonicMs(), state.getMembersCount()));
        if (targetVersion > previousVersion) {
            commitState(state.toBuilder()
                    .setVersion(state.getVersion() + 1)
                    .setActiveVersion(targetVersion)
                    .build());
            LOG.info("The active cluster version rises from {} to {}", previousVersion, targetVersion);
        }
        return FinalizeUpgradeResponse.newBuilder()
                .setPreviousVersion(previousVersion)
                .setActiveVersion(Math.max(previousVersion, targetVersion))
                .build();
    }

    void addPartitions(int partitionCount) {
        ClusterState state = stateMachine.getState();
        ClusterState next = PartitionGrowthPlanner.startGrowth(state, partitionCount);
        if (next.getVersion() != state.getVersion()) {
            commitChange(state, next);
        }
    }

    void drainNode(int nodeId) {
        ClusterState state = stateMachine.getState();
        commitChange(state, Planner.planDrain(state, nodeId));
    }

    /**
     * Returns the response to {@code report} if the sender's view does not fit {@code state} yet, or empty if the
     * report counts. A member counts as silent until then. A node that is no member stays unknown to the members, so
     * its log, which may be of an abandoned history, cannot pass their rejoin gates.
     */
    private Optional<ReportResponse> findDeferral(NodeReport report, ClusterState state) {
        if (state.getVersion() == 0 || report.getStateVersion() == 0) {
            return Optional.empty();
        }
        int senderId = report.getMember().getNodeId();
        ReportResponse.Builder response = ReportResponse.newBuilder().setLeaderNodeId(options.getNodeId());
        boolean bringsReplicas = report.getReplicasCount() > 0
                && StateView.findMember(state, senderId).isEmpty();
        if (bringsReplicas && !report.hasState()) {
            return Optional.of(response.setRequestsState(true).build());
        }
        if (PlacementClaims.hasLaterPlacement(report, state)
                || (bringsReplicas
                        && !PlacementClaims.listClaimedGroups(senderId, report.getState(), state)
                                .isEmpty())) {
            String problem =
                    "Node %d has a later placement than control. If control runs on old disks, run 'skyline recover' with all nodes that have replicas. After a rollback, give the node its earlier data_dir or an empty one."
                            .formatted(senderId);
            return Optional.of(response.mergeFrom(
                            refuseReport(senderId, problem).build())
                    .mergeFrom(
                            bringsReplicas
                                    ? createHistoryVerdict(report, state).build()
                                    : ReportResponse.getDefaultInstance())
                    .build());
        }
        if (report.getStateVersion() > state.getVersion()) {
            maxViewVersion.accumulate(report.getStateVersion());
            return Optional.of(response.build());
        }
        return Optional.empty();
    }

    private ReportResponse.Builder refuseReport(int senderId, String problem) {
        refusalsByNode.put(senderId, new Refusal(problem, runtime.getMonotonicMs() + REFUSAL_RETENTION_MS));
        return ReportResponse.newBuilder().setRefusal(problem);
    }

    /** Returns a response that ends the sender if the view in {@code report} is of an abandoned history. */
    private ReportResponse.Builder createHistoryVerdict(NodeReport report, ClusterState state) {
        ReportResponse.Builder response = ReportResponse.newBuilder();
        if (PlacementClaims.isAbandoned(
                report.getMember().getNodeId(),
                report.getState(),
                state,
                reports.createObservation(runtime.getMonotonicMs(), state.getMembersCount()))) {
            response.setSupersededReason(
                    "This node joined after the copies from which the other nodes were restored. Keep data_dir, which may hold the only copy of later updates. Restore their later data directories, or give this node another data_dir");
        }
        return response;
    }

    private void commitChange(ClusterState before, ClusterState after) {
        commitState(after);
        List<String> changes = StateChanges.describeChanges(before, after);
        if (!changes.isEmpty()) {
            LOG.info("State version {}: {}", after.getVersion(), String.join("; ", changes));
        }
    }

    private void commitState(ClusterState state) {
        if (!replica.propose(Lineage.recordLeadership(state, leadershipId).toByteArray())
                .join()) {
            throw Status.UNAVAILABLE
                    .withDescription("State version %d was already taken".formatted(state.getVersion()))
                    .asRuntimeException();
        }
    }
}
