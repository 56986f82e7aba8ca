package com.dellwyn.skyline.server.control.status;

import com.dellwyn.skyline.api.StatusResponse;
import com.dellwyn.skyline.server.control.plan.Observation;
import com.dellwyn.skyline.server.control.plan.Observation.ReceivedReport;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.LatestReport;
import com.dellwyn.skyline.server.proto.LatestReportRequest;
import com.dellwyn.skyline.server.proto.NodeReport;
import com.dellwyn.skyline.server.proto.ReportsGrpc;
import com.dellwyn.skyline.server.replication.ReplicaHost;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.transport.PeerChannels;
import com.google.common.util.concurrent.Futures;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Offers this node's latest report, and builds a status from those of all nodes if no control leader answers. Thread-safe. */
public final class ReportExchange extends ReportsGrpc.ReportsImplBase {
    private static final long CALL_TIMEOUT_MS = 1500;

    /** Bounds a node's calls to 10 a second. */
    public static final long SURVEY_INTERVAL_MS_PER_NODE = 100;

    private final NodeRuntime runtime;
    private final PeerChannels channels;
    private volatile @Nullable ReceivedReport localReport;
    private final SharedResult<Observation> surveys;

    public ReportExchange(PeerChannels channels, NodeRuntime runtime) {
        this.runtime = runtime;
        this.channels = channels;
        surveys = new SharedResult<>(runtime);
    }

    public void setLocalReport(NodeReport report) {
        long nowMs = runtime.getMonotonicMs();
        localReport = new ReceivedReport(report, nowMs, nowMs);
    }

    @Override
    public void getLatestReport(LatestReportRequest request, StreamObserver<LatestReport> observer) {
        ReceivedReport latest = localReport;
        if (latest == null) {
            observer.onError(
                    Status.UNAVAILABLE.withDescription("the node is starting").asRuntimeException());
            return;
        }
        observer.onNext(LatestReport.newBuilder()
                .setReport(latest.report())
                .setAgeMs(runtime.getMonotonicMs() - latest.receivedAtMs())
                .build());
        observer.onCompleted();
    }

    public CompletableFuture<StatusResponse> surveyNodes(ClusterState state) {
        return surveyReports(state).thenApply(observation -> buildStatus(state, observation));
    }

    /** Asks every member of {@code state}, unless a recent survey has. */
    public CompletableFuture<Observation> surveyReports(ClusterState state) {
        return surveys.getResult(SURVEY_INTERVAL_MS_PER_NODE * state.getMembersCount(), () -> collectReports(state));
    }

    private Observation collectReports(ClusterState state) {
        long startMs = runtime.getMonotonicMs();
        var calls = state.getMembersList().stream()
                .map(member -> ReportsGrpc.newFutureStub(
                                channels.getChannel(member.getNodeId(), PeerChannels.Lane.REQUESTS))
                        .withDeadline(runtime.createDeadline(Duration.ofMillis(CALL_TIMEOUT_MS)))
                        .getLatestReport(LatestReportRequest.getDefaultInstance()))
                .toList();
        List<ReceivedReport> reports =
                Objects.requireNonNull(Futures.getUnchecked(Futures.successfulAsList(calls))).stream()
                        .filter(Objects::nonNull)
                        .map(latest -> new ReceivedReport(latest.getReport(), startMs - latest.getAgeMs(), startMs))
                        .toList();
        // Every member has been asked, so one without a report counts as timed out.
        long silenceStartMs = startMs - Observation.computeFailureTimeoutMs(state.getMembersCount());
        return new Observation(runtime.getMonotonicMs(), silenceStartMs, state.getMembersCount(), reports);
    }

    private static StatusResponse buildStatus(ClusterState state, Observation observation) {
        StatusResponse.Builder status = StatusBuilder.buildStatus(state, observation);
        StatusBuilder.addMetrics(status, observation);
        // Nobody updates the state's flags without a control leader.
        status.getNodesBuilderList().forEach(node -> node.setAlive(node.hasReportAgeMs()));
        observation
                .findLeader(ReplicaHost.CONTROL_GROUP_ID)
                .ifPresent(leader -> status.setControlLeader(leader.nodeId()));
        return status.build();
    }
}
