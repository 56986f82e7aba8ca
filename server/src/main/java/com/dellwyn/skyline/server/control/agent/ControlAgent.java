package com.dellwyn.skyline.server.control.agent;

import com.dellwyn.skyline.server.cluster.ClusterAdmin;
import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.cluster.RowLimits;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.control.leader.ControlService;
import com.dellwyn.skyline.server.control.lifecycle.FoundingParticipant;
import com.dellwyn.skyline.server.control.lifecycle.SeedSurvey;
import com.dellwyn.skyline.server.control.plan.Observation;
import com.dellwyn.skyline.server.control.view.AddressTakeover;
import com.dellwyn.skyline.server.control.view.ClusterMismatchException;
import com.dellwyn.skyline.server.control.view.ControlOptions;
import com.dellwyn.skyline.server.control.view.LocalRoles;
import com.dellwyn.skyline.server.control.view.PlacementClaims;
import com.dellwyn.skyline.server.control.view.ProcessFence;
import com.dellwyn.skyline.server.control.view.SingleNodeGuard;
import com.dellwyn.skyline.server.control.view.ThrottledLog;
import com.dellwyn.skyline.server.control.view.ViewStore;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.FoundingStatus;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.NodeReport;
import com.dellwyn.skyline.server.proto.ProcessIdentity;
import com.dellwyn.skyline.server.proto.ReplicaMemory;
import com.dellwyn.skyline.server.proto.ReplicaReport;
import com.dellwyn.skyline.server.proto.ReplicationGrpc;
import com.dellwyn.skyline.server.proto.ReportResponse;
import com.dellwyn.skyline.server.replication.ReplicaHost;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.transport.PeerChannels;
import io.grpc.BindableService;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs on every node: reports to the control leader, applies the states that come back, and hands the node's work over
 * at a shutdown. All of that runs on one thread.
 */
public final class ControlAgent implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ControlAgent.class);
    private static final int POLLS_PER_REPORT = 5;

    /** Up to this many nodes, one without a state reports at every poll, which shortens the start. */
    private static final int MAX_EAGER_REPORTER_COUNT = 8;

    private final NodeRuntime runtime;
    private final ControlOptions options;
    private final ViewStore views;
    private final LocalRoles roles;
    private final ControlService service;
    private final ControlClient client;
    private final LocalReplicas replicas;
    private final ZoneLoader zoneLoader;
    private final CpuMeter cpu;
    private final SeedSurvey seeds;
    private final SingleNodeGuard singleNode;
    private final LeaderAnnouncer announcer;
    private final ThrottledLog failureLog;
    private final ThrottledLog waitingLog;
    private final ProcessFence fence;
    private final FoundingParticipant founding;
    private final RecoveryParticipant recovery;
    private final AddressTakeover takeovers;
    private final RollbackFence rollbacks;
    private final CompletableFuture<Void> joined = new CompletableFuture<>();
    private final CompletableFuture<Void> failure = new CompletableFuture<>();
    private final CompletableFuture<Void> stopped = new CompletableFuture<>();
    private volatile boolean started;
    private volatile boolean stopping;

    /** The reason for which a node of an existing cluster last refused to let this one join, or empty. */
    private volatile String joinRefusal = "";

    private NodeReport acceptedReport = NodeReport.getDefaultInstance();

    private long acceptedAtMs;
    private long leaderAnswerMs;
    private int reporterCount;

    public ControlAgent(
            ControlOptions options,
            ViewStore views,
            ProcessFence fence,
            PeerChannels channels,
            LocalRoles roles,
            NodeRuntime runtime) {
        this.runtime = runtime;
        failureLog = new ThrottledLog(LOG, runtime);
        waitingLog = new ThrottledLog(LOG, runtime);
        this.fence = fence;
        leaderAnswerMs = runtime.getMonotonicMs();
        acceptedAtMs = runtime.getMonotonicMs();

        this.options = options;
        this.views = views;
        this.roles = roles;
        cpu = new CpuMeter(runtime, options.member().getCoreCount());
        zoneLoader = new ZoneLoader(options.getNodeId(), roles, runtime);
        founding = new FoundingParticipant(options, views);
        singleNode = new SingleNodeGuard(options.getNodeId(), views, failure);
        announcer = new LeaderAnnouncer(options, channels, runtime);
        takeovers = new AddressTakeover(options, views, runtime);
        this.service = new ControlService(
                options, views, founding, singleNode, takeovers, fence.getRecoveryNotices(), runtime);
        this.replicas = new LocalReplicas(options.getNodeId(), roles, service, channels, runtime);
        this.client = new ControlClient(
                options.seedIds(),
                service::getContactNodeId,
                channels,
                views,
                () -> replicas.findFailures().isPresent(),
                runtime);
        rollbacks = new RollbackFence(options, views, client, replicas, runtime);
        recovery = new RecoveryParticipant(
                options,
                views,
                replicas,
                roles,
                service.getCallers(),
                fence.getRecoveryNotices(),
                fence.getIdentity().getProcessId());
        this.seeds = SeedSurvey.create(options, channels, runtime);
    }

    public List<BindableService> getServices() {
        return List.of(
                fence.addRecoveryNotices(service),
                recovery,
                fence.restrictToGeneration(client.getReportService()),
                fence.restrictToGeneration(replicas.getMembershipService()));
    }

    public ClusterAdmin getAdmin() {
        return client;
    }

    /**
     * Returns {@code dataService} as other nodes may call it. A cluster of one refuses them: a caller belongs to another
     * membership, whose logs and streams must not mix with this node's. Any node refuses the Raft streams of a
     * process that does not hold its node id, and all calls from another generation.
     */
    public BindableService guardService(BindableService dataService) {
        boolean isRaftService = dataService instanceof ReplicationGrpc.AsyncService;
        ServerInterceptor refusal = new ServerInterceptor() {
            @Override
            public <Q, R> ServerCall.Listener<Q> interceptCall(
                    ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
                Optional<String> cause = singleNode.isSingleNode()
                        ? Optional.of("Node %d is a cluster of one node".formatted(options.getNodeId()))
                        : isRaftService ? fence.findStreamRefusal(headers) : Optional.empty();
                if (cause.isEmpty()) {
                    return next.startCall(call, headers);
                }
                call.close(Status.UNAVAILABLE.withDescription(cause.get()), new Metadata());
                return new ServerCall.Listener<>() {};
            }
        };
        boolean mayBeSingleNode = views.get().getNodeCount() <= 1;
        return fence.restrictToGeneration(
                mayBeSingleNode || isRaftService
                        ? () -> ServerInterceptors.intercept(dataService, refusal)
                        : dataService);
    }

    public void start() {
        if (!views.getClusterId().isEmpty()) {
            seeds.startVerifying(views.getClusterId(), () -> stopping || client.hasRejoined(), failure);
        }
        rollbacks.startChecking(() -> stopping, failure);
        service.start();
        started = true;
        runtime.createThreadFactory("control-agent", Thread.MAX_PRIORITY)
                .newThread(this::runLoop)
                .start();
    }

    /** Returns why the node has no cluster to serve, or empty if it has one. */
    public Optional<String> findWaitingReason() {
        return founding.findWaitingReason().map(reason -> joinRefusal.isEmpty() ? reason : joinRefusal);
    }

    /** Completes once the node has the view of a created cluster, and has opened its replicas. */
    public CompletableFuture<Void> getJoined() {
        return joined;
    }

    /** Completes exceptionally if the node cannot go on, and never normally. */
    public CompletableFuture<Void> getFailure() {
        return failure;
    }

    /** Hands over the node's warm zones and then its leaderships, which takes 25 s at most. */
    @Override
    public void close() {
        stopping = true;
        if (started) {
            runtime.completeOnTimeout(stopped.thenApply(_ -> true), false, ShutdownHandover.TIMEOUT)
                    .join();
        }
        service.close();
    }

    private void runLoop() {
        try {
            while (!stopping) {
                pollLeader();
                runtime.sleepFor(Duration.ofMillis(getReportIntervalMs() / POLLS_PER_REPORT));
            }
            if (joined.isDone()) {
                new ShutdownHandover(
                                options.getNodeId(),
                                views,
                                roles,
                                replicas,
                                this::pollLeader,
                                this::hasRecentAcceptance,
                                runtime)
                        .handOverWork();
            }
        } catch (InterruptedException | RuntimeException | Error e) {
            failure.completeExceptionally(e);
        } finally {
            stopped.complete(null);
        }
    }

    private void pollLeader() {
        try {
            recovery.runPendingCalls();
            if (isLeaderSilent()) {
                views.setCurrent(false);
            }
            findWaitingReason().ifPresentOrElse(waitingLog::warn, waitingLog::clearProblem);
            if (views.needsSingleNodeConfirmation() || failure.isDone()) {
                return;
            }
            if (views.get().getVersion() > 0) {
                replicas.openAssignedReplicas(views.get(), views.isViewConfirmed());
                recovery.checkNotices();
                if (service.isLeading()) {
                    announcer.announceIfDue(views.get());
                }
                if (options.member().getRolesList().contains(Roles.GATEWAY)) {
                    client.surveyMemoryIfDue(runtime.getMonotonicMs() - acceptedAtMs);
                }
                if (isLeaderSilent()) {
                    takeovers.followClaims(nodeId -> client.tryFetchView(nodeId).isPresent());
                }
                views.removeConfirmedRejoins();
                if (founding.findWaitingReason().isEmpty()) {
                    joined.complete(null);
                }
                if (!recovery.awaitsRecovery()) {
                    replicas.deleteUnassignedReplicas(views.get());
                }
                if ((views.isViewConfirmed() || !mayHostReplicas()) && replicas.haveRejoined(views.get())) {
                    if (zoneLoader.loadZones(views.get().getState())) {
                        client.markZonesLoaded();
                    }
                    client.markRejoined();
                }
            } else if (!replicas.hasControlReplica()) {
                openFirstControlReplica();
            }
            reportIfDue();
        } catch (StatusRuntimeException e) {
            if (e.getStatus().getCode() == Status.Code.ALREADY_EXISTS) {
                leaderAnswerMs = runtime.getMonotonicMs();
            }
            if (e.getStatus().getCode() == Status.Code.FAILED_PRECONDITION) {
                recordRefusal(String.valueOf(e.getStatus().getDescription()));
            } else {
                failureLog.warn("This node cannot report to the control group: " + e.getMessage());
            }
        } catch (UncheckedIOException e) {
            failureLog.warn("This node cannot open or delete a replica, and keeps trying: " + e.getMessage());
        }
    }

    private boolean mayHostReplicas() {
        List<String> roleNames = options.member().getRolesList();
        return roleNames.contains(Roles.PARTITION) || roleNames.contains(Roles.CONTROL);
    }

    private void recordRefusal(String refusal) {
        if (views.get().getVersion() == 0) {
            joinRefusal = refusal;
        } else {
            failureLog.warn(refusal);
        }
    }

    /** For a node without a view. Only {@code init} lets it create a control log. */
    private void openFirstControlReplica() {
        if (founding.getPhase() == FoundingStatus.Phase.PHASE_ACCEPTED) {
            replicas.openReplica(ReplicaHost.CONTROL_GROUP_ID, views.getAcceptedFounderIds());
        } else if (roles.getRecoveredGroupIds().contains(ReplicaHost.CONTROL_GROUP_ID)
                && options.getFounderIds().contains(options.getNodeId())
                && options.seedIds().stream()
                        .allMatch(seedId -> client.tryFetchView(seedId)
                                .filter(view -> view.getVersion() == 0)
                                .isPresent())) {
            // The stored log is then the only source of a view.
            replicas.openReplica(ReplicaHost.CONTROL_GROUP_ID, options.getFounderIds());
        }
    }

    private boolean hasRecentAcceptance() {
        return runtime.getMonotonicMs() - acceptedAtMs < 2 * getReportIntervalMs();
    }

    private boolean isLeaderSilent() {
        return runtime.getMonotonicMs() - leaderAnswerMs >= Observation.computeFailureTimeoutMs(reporterCount);
    }

    /** Reports early when something changed, so that the leader's status and plans follow quickly. */
    private void reportIfDue() {
        ClusterState state = views.get().getState();
        Member.Builder member = options.member().toBuilder()
                .setStopping(stopping)
                .setMaxVersion(runtime.getVersionRange().max());
        replicas.findFailures().ifPresent(member::setStorageFailures);
        List<ReplicaReport> replicaReports = replicas.createReports(views.get());
        OptionalDouble lateCutShare = roles.measureLateCutShare();
        ReplicaMemory memory = roles.getReplicaMemory();
        member.setHeapBytes(memory.getHeapBytes());
        boolean areReplicasFull = RowLimits.refusesNewTrucks(memory);
        boolean hasChanges = stopping
                || areReplicasFull != acceptedReport.getReplicasFull()
                || RowLimits.refusesGrowth(memory) != RowLimits.refusesGrowth(acceptedReport.getMemory())
                || (lateCutShare.orElse(0) > 0) != (acceptedReport.getLateCutShare() > 0)
                || (state.getVersion() == 0 && reporterCount <= MAX_EAGER_REPORTER_COUNT)
                || state.getVersion() != acceptedReport.getStateVersion()
                || !replicaReports.equals(acceptedReport.getReplicasList());
        if (!hasChanges && runtime.getMonotonicMs() - acceptedAtMs < getReportIntervalMs()) {
            return;
        }
        int recipientId = client.getRecipientId();
        if (!rollbacks.mayReportTo(recipientId, isLeaderSilent())) {
            client.selectNextCandidate();
            return;
        }
        ProcessIdentity identity = fence.getIdentity();
        NodeReport.Builder report = NodeReport.newBuilder()
                .setMember(member)
                .setClusterId(state.getClusterId())
                .setStateVersion(state.getVersion())
                .setPartitionCount(state.getVersion() == 0 ? views.getConfiguredPartitionCount() : 0)
                .setProcessId(identity.getProcessId())
                .setIdentity(identity)
                .setGenerationId(state.getGeneration().getId())
                .setAwaitsRecovery(recovery.awaitsRecovery())
                .addAllReplicas(replicaReports)
                .addAllPartitionLoads(roles.getPartitionLoads())
                .addAllZoneLoads(roles.getZoneLoads())
                .addAllStuckZones(roles.listStuckZones())
                .setWarmingUp(roles.isWarmingUp())
                .mergeFrom(cpu.measureUsage())
                .setOverloaded(roles.isOverloaded())
                .setReplicasFull(areReplicasFull)
                .setMemory(memory)
                .setClock(roles.getClockReport())
                .putAllMetrics(roles.getMetrics());
        lateCutShare.ifPresent(share -> report.setLateCutShare((float) share));
        ReportResponse response = client.sendReport(report.build());
        if (response.getRequestsState()) {
            response = client.sendReportTo(
                    recipientId, report.clone().setState(state).build());
        }
        onResponse(recipientId, report.build(), response);
    }

    private void onResponse(int recipientId, NodeReport report, ReportResponse response) {
        if (!response.getSupersededReason().isEmpty()) {
            throw new ClusterMismatchException(response.getSupersededReason());
        }
        ClusterState state = response.hasStateSourceNodeId()
                ? client.fetchLocalState(response.getStateSourceNodeId()).getState()
                : response.getState();
        if (!response.getRefusal().isEmpty()) {
            failureLog.warn(response.getRefusal());
            if (state.getClusterId().equals(views.getClusterId())
                    && recovery.mayEnterGeneration(state.getGeneration())) {
                recovery.followRecovery(state);
            }
            return;
        }
        if (response.getAccepted()
                ? rollbacks.acceptsLeaderState(state)
                : rollbacks.acceptsPeerView(recipientId, state)) {
            applyState(state);
        }
        if (!response.getAccepted()) {
            if (report.getStateVersion() > 0) {
                failureLog.warn("The control group has no leader. This node goes on with state version "
                        + report.getStateVersion());
            }
            return;
        }
        failureLog.clearProblem();
        acceptedReport = report;
        reporterCount = response.getReporterCount();
        if (response.getStateVersion() > 0 && views.get().getVersion() >= response.getStateVersion()) {
            views.markViewConfirmed();
            views.setCurrent(true);
        }
        leaderAnswerMs = runtime.getMonotonicMs();
        acceptedAtMs = runtime.getMonotonicMs();
        response.getTransfersList()
                .forEach(transfer -> replicas.getLeaderships()
                        .transferLeadership(transfer.getGroupId(), transfer.getTargetNodeId()));
        if (report.getStateVersion() > 0
                && report.getStateVersion() == response.getStateVersion()
                && (!stopping || replicas.isVoterChangeDue(views.get()))) {
            replicas.getLeaderships().changeMemberships(views.get());
        }
    }

    private void applyState(ClusterState state) {
        ClusterState current = views.get().getState();

        if (state.getVersion() <= current.getVersion()
                || (current.getVersion() > 0
                        && state.getGeneration().getId()
                                != current.getGeneration().getId())
                || !singleNode.acceptsState(state)
                || !canBindTo(state.getClusterId())) {
            return;
        }
        ProcessFence.findSupersededReason(fence.getIdentity(), state).ifPresent(reason -> {
            throw new ClusterMismatchException(reason);
        });
        if (PlacementClaims.hasLaterPlacement(options.getNodeId(), current, state)) {
            return;
        }
        // The directory is bound before this node is a member, because a group's only voter, which may be control's,
        // starts only after its seeds have answered its Raft requests.
        if (!views.tryBindCluster(state.getClusterId())) {
            return;
        }
        joinRefusal = "";
        // At a new address the node waits for the leader's consent, unless control may need this node to elect one.
        if (current.getVersion() > 0
                || StateView.findMember(state, options.getNodeId())
                        .filter(member ->
                                member.getPeerAddress().equals(options.member().getPeerAddress()) || isLeaderSilent())
                        .isPresent()) {
            views.publishState(state);
            views.saveState();
        } else {
            client.addControlHint(state);
        }
    }

    private boolean canBindTo(String clusterId) {
        String boundId = views.getClusterId();
        if (boundId.equals(clusterId)) {
            return true;
        }
        Optional<String> refusal = boundId.isEmpty()
                ? seeds.findJoinRefusal(clusterId)
                : Optional.of("data_dir belongs to cluster id %s, but control has %s".formatted(boundId, clusterId));
        refusal.ifPresent(this::recordRefusal);
        return refusal.isEmpty();
    }

    private long getReportIntervalMs() {
        ClusterState state = views.get().getState();
        return Observation.computeReportIntervalMs(state.getVersion() == 0 ? reporterCount : state.getMembersCount());
    }
}
