package com.dellwyn.skyline.server.control.agent;

import com.dellwyn.skyline.api.AddPartitionsRequest;
import com.dellwyn.skyline.api.DrainNodeRequest;
import com.dellwyn.skyline.api.FinalizeUpgradeRequest;
import com.dellwyn.skyline.api.FinalizeUpgradeResponse;
import com.dellwyn.skyline.api.StatusRequest;
import com.dellwyn.skyline.api.StatusResponse;
import com.dellwyn.skyline.server.cluster.ClusterAdmin;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.control.plan.MemoryAdmission;
import com.dellwyn.skyline.server.control.plan.Observation;
import com.dellwyn.skyline.server.control.status.ReportExchange;
import com.dellwyn.skyline.server.control.status.SharedResult;
import com.dellwyn.skyline.server.control.status.StatusBuilder;
import com.dellwyn.skyline.server.control.view.ViewStore;
import com.dellwyn.skyline.server.proto.ClusterLoad;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.ControlGrpc;
import com.dellwyn.skyline.server.proto.LocalStateRequest;
import com.dellwyn.skyline.server.proto.LocalStateResponse;
import com.dellwyn.skyline.server.proto.NodeReport;
import com.dellwyn.skyline.server.proto.ReportResponse;
import com.dellwyn.skyline.server.runtime.EpochClock;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.transport.PeerChannels;
import io.grpc.BindableService;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The client side of control. Reports find the leader, and the operator's calls follow them. */
final class ControlClient implements ClusterAdmin {
    private static final long CALL_TIMEOUT_MS = 1500;
    private static final long OPERATOR_TIMEOUT_MS = 10_000;

    /**
     * The silence of control after which this node surveys the others. An election or a lost report causes a shorter
     * one.
     */
    private static final long MEMORY_SURVEY_DELAY_MS = 2000;

    /** A status is as large as the cluster, and waits for those of other gateways. */
    private static final long STATUS_TIMEOUT_MS_PER_NODE = 20;

    private final NodeRuntime runtime;
    private final List<Integer> seedIds;
    private final PeerChannels channels;
    private final ViewStore views;
    private final ReportExchange reports;
    private final SharedResult<StatusResponse> leaderStatuses;
    private final BooleanSupplier hasStorageFailure;
    private final Supplier<OptionalInt> contactNodeId;

    /** By recipient, because a node whose call has timed out asks other nodes, or itself, for the leader. */
    private final Map<Integer, Long> roundTripsMs = new HashMap<>();

    private volatile int leaderId;

    private volatile boolean rejoined;
    private volatile boolean hasLoadedZones;
    private volatile ClusterLoad clusterLoad = ClusterLoad.getDefaultInstance();
    private int nextCandidateIndex;
    private @Nullable CompletableFuture<Observation> memorySurvey;
    private long nextMemorySurveyMs = Long.MIN_VALUE;

    /** The control hosts in another node's view, which count until this node has a view. */
    private List<Integer> hintedControlIds = List.of();

    ControlClient(
            List<Integer> seedIds,
            Supplier<OptionalInt> contactNodeId,
            PeerChannels channels,
            ViewStore views,
            BooleanSupplier hasStorageFailure,
            NodeRuntime runtime) {
        this.hasStorageFailure = hasStorageFailure;
        this.runtime = runtime;
        this.seedIds = seedIds;
        this.contactNodeId = contactNodeId;
        this.channels = channels;
        this.views = views;
        this.reports = new ReportExchange(channels, runtime);
        leaderStatuses = new SharedResult<>(runtime);
        this.leaderId = listOtherCandidateIds()
                .findFirst()
                .orElseGet(() -> getControlHostIds().getFirst());
    }

    BindableService getReportService() {
        return reports;
    }

    /** Makes one attempt, and selects another node for the next unless it was accepted. One thread only. */
    ReportResponse sendReport(NodeReport report) {
        reports.setLocalReport(report.toBuilder().clearState().build());
        ReportResponse response = ReportResponse.getDefaultInstance();
        int recipientId = leaderId;
        long startMs = runtime.getMonotonicMs();
        try {
            long roundTripMs = roundTripsMs.getOrDefault(recipientId, 0L);
            response = sendReportTo(
                    recipientId, report.toBuilder().setRoundTripMs(roundTripMs).build());
        } catch (StatusRuntimeException e) {
            selectNextCandidate();
            throw e;
        } finally {
            roundTripsMs.put(recipientId, runtime.getMonotonicMs() - startMs);
            clusterLoad = response.getAccepted()
                    ? response.getClusterLoad()
                    : clusterLoad.toBuilder().clearLag().clearHealth().build();
        }
        if (response.hasLeaderNodeId()) {
            if (!response.getLeaderPeerAddress().isEmpty()) {
                views.addAddressHint(response.getLeaderNodeId(), response.getLeaderPeerAddress());
            }
            leaderId = response.getLeaderNodeId();
        } else if (!response.getAccepted()) {
            selectNextCandidate();
        }
        return response;
    }

    /** Keeps the limits on memory current while no control leader has answered for {@code silenceMs}. Does not block. One thread only. */
    void surveyMemoryIfDue(long silenceMs) {
        ClusterState state = views.get().getState();
        if (silenceMs
                < Math.max(MEMORY_SURVEY_DELAY_MS, 2 * Observation.computeReportIntervalMs(state.getMembersCount()))) {
            memorySurvey = null;
        } else if (memorySurvey != null && memorySurvey.isDone()) {
            clusterLoad = MemoryAdmission.applyLimits(clusterLoad.toBuilder(), state, memorySurvey.join())
                    .build();
            memorySurvey = null;
        } else if (memorySurvey == null && runtime.getMonotonicMs() >= nextMemorySurveyMs) {
            nextMemorySurveyMs =
                    runtime.getMonotonicMs() + ReportExchange.SURVEY_INTERVAL_MS_PER_NODE * state.getMembersCount();
            memorySurvey = reports.surveyReports(state);
        }
    }

    ReportResponse sendReportTo(int nodeId, NodeReport report) {
        EpochClock clock = runtime.getEpochClock();
        ReportResponse response = createStub(nodeId, CALL_TIMEOUT_MS)
                .sendReport(report.toBuilder().setEpochTimeNs(clock.getTimeNs()).build());
        clock.advanceToTime(response.getEpochTimeNs());
        return response;
    }

    /** Returns the node that the next {@link #sendReport} calls. */
    int getRecipientId() {
        return leaderId;
    }

    LocalStateResponse fetchStateUnlessMember(int nodeId, int memberId) {
        return createStub(nodeId, CALL_TIMEOUT_MS)
                .getLocalState(LocalStateRequest.newBuilder()
                        .setUnlessMemberId(memberId)
                        .build());
    }

    LocalStateResponse fetchLocalState(int nodeId) {
        return createStub(nodeId, CALL_TIMEOUT_MS).getLocalState(LocalStateRequest.getDefaultInstance());
    }

    /** Returns the view of {@code nodeId}, or empty if that node does not answer. */
    Optional<ClusterState> tryFetchView(int nodeId) {
        try {
            return Optional.of(fetchLocalState(nodeId).getState());
        } catch (StatusRuntimeException e) {
            return Optional.empty();
        }
    }

    @Override
    public CompletableFuture<StatusResponse> getStatus() {
        int nodeCount = views.get().getNodeCount();
        long timeoutMs = Math.clamp(STATUS_TIMEOUT_MS_PER_NODE * nodeCount, CALL_TIMEOUT_MS, OPERATOR_TIMEOUT_MS);
        Supplier<StatusResponse> call =
                () -> createStub(leaderId, timeoutMs).getClusterStatus(StatusRequest.getDefaultInstance());
        long maxAgeMs = StatusBuilder.computeMaxAgeMs(nodeCount);
        return (maxAgeMs == 0
                        ? CompletableFuture.supplyAsync(call, runtime::startVirtualThread)
                        : leaderStatuses.getResult(maxAgeMs, call))
                .thenCompose(this::completeStatus)
                .exceptionallyCompose(this::surveyNodesIfLeaderless);
    }

    /** If a leader is only busy, a survey by every gateway would overload all other nodes too. */
    private CompletableFuture<StatusResponse> surveyNodesIfLeaderless(Throwable failure) {
        StateView view = views.get();
        return clusterLoad.hasHealth() && StatusBuilder.computeMaxAgeMs(view.getNodeCount()) > 0
                ? CompletableFuture.failedFuture(Status.UNAVAILABLE
                        .withDescription("The control leader has sent no status (%s); retry later"
                                .formatted(Status.fromThrowable(failure).getCode()))
                        .asRuntimeException())
                : reports.surveyNodes(view.getState());
    }

    /**
     * Returns {@code leaderStatus}. If the leader has no state yet, it knows no node, so this adds its problems to a
     * survey of the nodes instead.
     */
    private CompletableFuture<StatusResponse> completeStatus(StatusResponse leaderStatus) {
        return leaderStatus.getPartitionsCount() > 0
                ? CompletableFuture.completedFuture(leaderStatus)
                : reports.surveyNodes(views.get().getState())
                        .thenApply(status -> status.toBuilder()
                                .clearControlLeader()
                                .addAllProblems(leaderStatus.getProblemsList())
                                .build());
    }

    @Override
    public CompletableFuture<Void> drainNode(int nodeId) {
        return callLeader(stub -> stub.startDrain(
                        DrainNodeRequest.newBuilder().setNodeId(nodeId).build()))
                .thenAccept(_ -> {});
    }

    @Override
    public CompletableFuture<FinalizeUpgradeResponse> finalizeUpgrade() {
        return callLeader(stub -> stub.raiseActiveVersion(FinalizeUpgradeRequest.getDefaultInstance()));
    }

    @Override
    public CompletableFuture<Void> addPartitions(AddPartitionsRequest request) {
        return callLeader(stub -> stub.startGrowth(request)).thenAccept(_ -> {});
    }

    private <T> CompletableFuture<T> callLeader(Function<ControlGrpc.ControlBlockingStub, T> call) {
        CompletableFuture<T> result = new CompletableFuture<>();
        runtime.startVirtualThread(() -> {
            try {
                result.complete(call.apply(createStub(leaderId, OPERATOR_TIMEOUT_MS)));
            } catch (StatusRuntimeException e) {
                result.completeExceptionally(e);
            }
        });
        return result;
    }

    @Override
    public boolean hasRejoined() {
        return rejoined && !hasStorageFailure() && !views.isSuspended();
    }

    @Override
    public boolean hasStorageFailure() {
        return hasStorageFailure.getAsBoolean();
    }

    @Override
    public boolean hasLoadedZones() {
        return hasLoadedZones;
    }

    @Override
    public ClusterLoad getClusterLoad() {
        return clusterLoad;
    }

    void markZonesLoaded() {
        hasLoadedZones = true;
    }

    void markRejoined() {
        rejoined = true;
    }

    /** Lets a node without a view report to the control group of {@code state}, which its seeds may not know. */
    void addControlHint(ClusterState state) {
        hintedControlIds = StateView.getHostNodeIds(state.getControlGroup());
        state.getMembersList().stream()
                .filter(member -> hintedControlIds.contains(member.getNodeId()))
                .forEach(member -> views.addAddressHint(member.getNodeId(), member.getPeerAddress()));
    }

    private List<Integer> getControlHostIds() {
        ClusterState state = views.get().getState();
        return state.getVersion() > 0 ? StateView.getHostNodeIds(state.getControlGroup()) : hintedControlIds;
    }

    void selectNextCandidate() {
        List<Integer> candidateIds = Stream.concat(getControlHostIds().stream(), listOtherCandidateIds())
                .distinct()
                .sorted()
                .toList();
        nextCandidateIndex = (nextCandidateIndex + 1) % candidateIds.size();
        leaderId = candidateIds.get(nextCandidateIndex);
    }

    /** A cluster of one node reports only to itself. */
    private Stream<Integer> listOtherCandidateIds() {
        return views.get().getNodeCount() == 1
                ? Stream.empty()
                : Stream.concat(seedIds.stream(), contactNodeId.get().stream().boxed());
    }

    private ControlGrpc.ControlBlockingStub createStub(int nodeId, long timeoutMs) {
        return ControlGrpc.newBlockingStub(channels.getChannel(nodeId, PeerChannels.Lane.REQUESTS))
                .withDeadline(runtime.createDeadline(Duration.ofMillis(timeoutMs)));
    }
}
