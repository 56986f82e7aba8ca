package com.dellwyn.skyline.server.control.leader;

import com.dellwyn.skyline.api.AddPartitionsRequest;
import com.dellwyn.skyline.api.AddPartitionsResponse;
import com.dellwyn.skyline.api.DrainNodeRequest;
import com.dellwyn.skyline.api.DrainNodeResponse;
import com.dellwyn.skyline.api.FinalizeUpgradeRequest;
import com.dellwyn.skyline.api.FinalizeUpgradeResponse;
import com.dellwyn.skyline.api.StatusRequest;
import com.dellwyn.skyline.api.StatusResponse;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.control.lifecycle.FoundingParticipant;
import com.dellwyn.skyline.server.control.view.AddressTakeover;
import com.dellwyn.skyline.server.control.view.ControlOptions;
import com.dellwyn.skyline.server.control.view.LocalRoles;
import com.dellwyn.skyline.server.control.view.ProcessFence;
import com.dellwyn.skyline.server.control.view.RecoveryNotices;
import com.dellwyn.skyline.server.control.view.SingleNodeGuard;
import com.dellwyn.skyline.server.control.view.ViewStore;
import com.dellwyn.skyline.server.proto.AcceptClusterRequest;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.ConfirmSingleNodeRequest;
import com.dellwyn.skyline.server.proto.ControlGrpc;
import com.dellwyn.skyline.server.proto.FoundingStatus;
import com.dellwyn.skyline.server.proto.FoundingStatusRequest;
import com.dellwyn.skyline.server.proto.LeaderAnnouncement;
import com.dellwyn.skyline.server.proto.LeaderAnnouncementResponse;
import com.dellwyn.skyline.server.proto.LocalStateRequest;
import com.dellwyn.skyline.server.proto.LocalStateResponse;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.NodeReport;
import com.dellwyn.skyline.server.proto.RecoveryNotice;
import com.dellwyn.skyline.server.proto.ReportResponse;
import com.dellwyn.skyline.server.replication.Replica;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.TaskGuard;
import io.grpc.Context;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The server side of control: this node's replica of the control group, if it has one, and its leadership. */
public final class ControlService extends ControlGrpc.ControlImplBase implements AutoCloseable {
    private record LocalReplica(ControlStateMachine stateMachine, Replica<Boolean> replica) {}

    private static final Logger LOG = LoggerFactory.getLogger(ControlService.class);
    private static final Duration TICK_INTERVAL = Duration.ofMillis(100);

    private final NodeRuntime runtime;
    private final ControlOptions options;
    private final ViewStore views;
    private final AddressTakeover takeovers;
    private final RecentCallers callers;
    private final RecoveryNotices notices;
    private final FoundingParticipant founding;
    private final SingleNodeGuard singleNode;
    private final ScheduledExecutorService leaderThread;

    /** Any number of status requests must leave the planning rounds their thread. */
    private final ScheduledExecutorService statusThread;

    private volatile @Nullable LocalReplica localReplica;
    private volatile @Nullable ControlLeader leader;
    private volatile OptionalInt contactNodeId = OptionalInt.empty();

    public ControlService(
            ControlOptions options,
            ViewStore views,
            FoundingParticipant founding,
            SingleNodeGuard singleNode,
            AddressTakeover takeovers,
            RecoveryNotices notices,
            NodeRuntime runtime) {
        this.notices = notices;
        this.takeovers = takeovers;
        callers = new RecentCallers(runtime);
        this.founding = founding;
        this.singleNode = singleNode;
        this.runtime = runtime;
        leaderThread = runtime.createScheduler("control-leader");
        statusThread = runtime.createScheduler("control-status");

        this.options = options;
        this.views = views;
    }

    public void start() {
        TaskGuard.repeatTask(leaderThread, TICK_INTERVAL, this::onTick);
    }

    public Replica<?> openReplica(LocalRoles roles, List<Integer> initialNodeIds) {
        ControlStateMachine stateMachine = new ControlStateMachine();
        Replica<Boolean> replica = roles.openControlGroup(initialNodeIds, stateMachine);
        localReplica = new LocalReplica(stateMachine, replica);
        return replica;
    }

    /** Returns whether the local replica has applied a state. */
    public boolean hasState() {
        LocalReplica local = localReplica;
        return local != null && local.stateMachine().getState().getVersion() > 0;
    }

    public RecentCallers getCallers() {
        return callers;
    }

    public boolean isLeading() {
        return findLeader().isPresent() && hasState();
    }

    /** Returns the last node with a later state that has contacted this one, whose view and seeds may lead to no such node. */
    public OptionalInt getContactNodeId() {
        return contactNodeId;
    }

    public void onReplicaDeleted() {
        localReplica = null;
    }

    @Override
    public void sendReport(NodeReport report, StreamObserver<ReportResponse> observer) {
        respond(observer, () -> {
            singleNode.checkCaller(report.getMember().getNodeId(), report.getClusterId());
            callers.recordCaller(
                    report.getMember().getNodeId(), report.getMember().getPeerAddress());
            runtime.getEpochClock().advanceToTime(report.getEpochTimeNs());
            return findLeader()
                    .filter(_ -> isLeaderKnown())
                    .map(current -> current.acceptReport(report))
                    .orElseGet(() -> redirectReport(report))
                    .toBuilder()
                    .setEpochTimeNs(runtime.getEpochClock().getTimeNs())
                    .build();
        });
    }

    @Override
    public void getLocalState(LocalStateRequest request, StreamObserver<LocalStateResponse> observer) {
        StateView view = views.get();
        boolean listsMember = request.hasUnlessMemberId()
                && view.findMember(request.getUnlessMemberId()).isPresent();
        respond(
                observer,
                () -> LocalStateResponse.newBuilder()
                        .setListsMember(listsMember)
                        .setState(listsMember ? ClusterState.getDefaultInstance() : view.getState())
                        .build());
    }

    @Override
    public void announceLeader(LeaderAnnouncement request, StreamObserver<LeaderAnnouncementResponse> observer) {
        respond(observer, () -> {
            singleNode.checkCaller(request.getNodeId(), request.getClusterId());
            callers.recordCaller(request.getNodeId(), request.getPeerAddress());
            notices.recordNotice(RecoveryNotice.newBuilder()
                    .setClusterId(request.getClusterId())
                    .setGeneration(request.getGeneration())
                    .build());
            if (!hasState()) {
                recordContact(request.getNodeId(), request.getPeerAddress(), request.getClusterId());
            }
            return LeaderAnnouncementResponse.getDefaultInstance();
        });
    }

    @Override
    public void getFoundingStatus(FoundingStatusRequest request, StreamObserver<FoundingStatus> observer) {
        respondWithFoundingStatus(observer, () -> {});
    }

    @Override
    public void acceptCluster(AcceptClusterRequest request, StreamObserver<FoundingStatus> observer) {
        respondWithFoundingStatus(observer, () -> founding.acceptCluster(request));
    }

    @Override
    public void confirmSingleNode(ConfirmSingleNodeRequest request, StreamObserver<FoundingStatus> observer) {
        respondWithFoundingStatus(observer, () -> singleNode.confirmSingleNode(request.getClusterId()));
    }

    @Override
    public void getClusterStatus(StatusRequest request, StreamObserver<StatusResponse> observer) {
        Context context = Context.current();
        TaskGuard.scheduleTask(statusThread, 0, () -> {
            if (!context.isCancelled()) {
                respond(observer, () -> requireLeader().getStatus());
            }
        });
    }

    @Override
    public void raiseActiveVersion(FinalizeUpgradeRequest request, StreamObserver<FinalizeUpgradeResponse> observer) {
        respondAsLeader(observer, ControlLeader::finalizeUpgrade);
    }

    @Override
    public void startDrain(DrainNodeRequest request, StreamObserver<DrainNodeResponse> observer) {
        respondAsLeader(observer, current -> {
            current.drainNode(request.getNodeId());
            return DrainNodeResponse.getDefaultInstance();
        });
    }

    @Override
    public void startGrowth(AddPartitionsRequest request, StreamObserver<AddPartitionsResponse> observer) {
        respondAsLeader(observer, current -> {
            current.addPartitions(request.getPartitionCount());
            return AddPartitionsResponse.getDefaultInstance();
        });
    }

    @Override
    public void close() {
        leaderThread.shutdownNow();
        statusThread.shutdownNow();
    }

    /** Also passes on this node's view, so that a node can start while the control group has no leader. */
    private ReportResponse redirectReport(NodeReport report) {
        ReportResponse.Builder response = ReportResponse.newBuilder();
        ClusterState state = views.get().getState();
        Member sender = report.getMember();
        founding.recordReporter(sender.getNodeId());
        // A node that the view lacks may be of an abandoned history, and must first be admitted by a leader.
        if (report.getStateVersion() > state.getVersion()
                && (state.getVersion() == 0
                        || views.get().findMember(sender.getNodeId()).isPresent())) {
            recordContact(sender.getNodeId(), sender.getPeerAddress(), report.getClusterId());
        }
        if (report.getStateVersion() == 0
                || report.getGenerationId() == state.getGeneration().getId()) {
            ProcessFence.findSupersededReason(report.getIdentity(), state)
                    .ifPresentOrElse(response::setSupersededReason, () -> takeovers.inspectReport(report));
        }
        LocalReplica local = localReplica;
        OptionalInt leaderId = local != null
                ? local.replica().getLeaderNodeId()
                : state.getControlGroup().getTargetNodeIdsList().stream()
                        .mapToInt(Integer::intValue)
                        .limit(1)
                        .filter(nodeId -> nodeId != options.getNodeId())
                        .findFirst();
        leaderId.ifPresent(nodeId -> {
            response.setLeaderNodeId(nodeId);
            views.findPeerAddress(nodeId)
                    .or(() -> options.findPeerAddress(nodeId, views))
                    .ifPresent(response::setLeaderPeerAddress);
        });
        if (state.getVersion() > report.getStateVersion()) {
            response.setState(state);
        }
        return response.build();
    }

    private void recordContact(int nodeId, String peerAddress, String clusterId) {
        if (views.getClusterId().isEmpty() || views.getClusterId().equals(clusterId)) {
            views.addAddressHint(nodeId, peerAddress);
            contactNodeId = OptionalInt.of(nodeId);
        }
    }

    /** Runs {@code action} first, on a thread that may wait for the disk. */
    private void respondWithFoundingStatus(StreamObserver<FoundingStatus> observer, Runnable action) {
        runtime.startVirtualThread(() -> respond(observer, () -> {
            try {
                action.run();
            } catch (UncheckedIOException e) {
                throw Status.UNAVAILABLE.withDescription(e.getMessage()).asRuntimeException();
            }
            return founding.createStatus()
                    .setBlockingReason(
                            findLeader().map(ControlLeader::describeCreation).orElse(""))
                    .build();
        }));
    }

    /** A replica whose thread is blocked knows no leader, but cannot announce the end of its leadership. */
    private boolean isLeaderKnown() {
        LocalReplica local = localReplica;
        return local != null && local.replica().getLeaderNodeId().isPresent();
    }

    private Optional<ControlLeader> findLeader() {
        return Optional.ofNullable(leader).filter(ControlLeader::isCurrent);
    }

    private void startLeaderIfElected() {
        LocalReplica local = localReplica;
        if (findLeader().isEmpty() && local != null) {
            long term = local.stateMachine().getLeaderTerm();
            leader = null;
            if (term != ControlStateMachine.NOT_LEADER) {
                LOG.info("This node leads the control group in term {}", term);
                ControlLeader elected =
                        new ControlLeader(options, views, local.stateMachine(), local.replica(), term, runtime);
                elected.beginLeadership();
                leader = elected;
            }
        }
    }

    private void onTick() {
        try {
            startLeaderIfElected();
            findLeader().ifPresent(ControlLeader::runRoundIfDue);
        } catch (RuntimeException e) {
            Status status = Status.fromThrowable(e);
            if (status.getCode() == Status.Code.UNKNOWN) {
                LOG.error("A planning round failed", e);
            } else {
                LOG.info("A change of the cluster state was not committed: {}", status.getDescription());
            }
        }
    }

    private <T> void respondAsLeader(StreamObserver<T> observer, Function<ControlLeader, T> handler) {
        TaskGuard.scheduleTask(leaderThread, 0, () -> respond(observer, () -> handler.apply(requireLeader())));
    }

    private ControlLeader requireLeader() {
        return findLeader()
                .orElseThrow(() -> Status.UNAVAILABLE
                        .withDescription("The control group has no reachable leader")
                        .asRuntimeException());
    }

    private static <T> void respond(StreamObserver<T> observer, Supplier<T> handler) {
        try {
            observer.onNext(handler.get());
            observer.onCompleted();
        } catch (RuntimeException e) {
            observer.onError(Status.fromThrowable(e).asRuntimeException());
        }
    }
}
