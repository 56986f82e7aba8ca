package com.dellwyn.skyline.server.control.leader;

import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.control.plan.Observation;
import com.dellwyn.skyline.server.control.plan.Observation.ReceivedReport;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.LeaderTransfer;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.NodeReport;
import com.dellwyn.skyline.server.proto.PartitionLoad;
import com.dellwyn.skyline.server.proto.ReportResponse;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The latest report of each node, and what to answer, during one control leadership. Thread-safe. */
final class ReportTable {
    /** Later nodes fetch a version from a node that has it, which bounds the leader's traffic in a large cluster. */
    static final int MAX_DIRECT_RECIPIENT_COUNT = 16;

    /** Successive reports' samples are pooled up to this count per partition, which lowers the sampling noise. */
    private static final int MAX_POOLED_SAMPLE_COUNT = 384;

    private final NodeRuntime runtime;
    private final Map<Integer, ReceivedReport> reports = new HashMap<>();
    private final Map<Integer, List<LeaderTransfer>> pendingTransfers = new HashMap<>();
    private final List<Integer> stateHolderIds = new ArrayList<>();
    private long startMs;
    private long distributedVersion;

    ReportTable(long startMs, NodeRuntime runtime) {
        this.runtime = runtime;
        this.startMs = startMs;
    }

    synchronized ReportResponse acceptReport(NodeReport report, ClusterState state, long nowMs) {
        Member member = report.getMember();
        ReceivedReport previous = reports.get(member.getNodeId());
        long timeoutMs = Observation.computeFailureTimeoutMs(state.getMembersCount());
        boolean isLive = previous != null && nowMs - previous.receivedAtMs() < timeoutMs;
        ReceivedReport received = new ReceivedReport(report, nowMs, nowMs);
        // The holder of the id may not have found this leader yet.
        Optional<Member> holder = previous != null && isLive
                ? Optional.of(previous.report().getMember())
                : StateView.findMember(state, member.getNodeId())
                        .filter(known -> !known.getDown() && nowMs - startMs < timeoutMs);
        String knownAddress = holder.orElse(member).getPeerAddress();
        if (!knownAddress.equals(member.getPeerAddress())) {
            throw Status.ALREADY_EXISTS
                    .withDescription("node_id %d is in use at %s".formatted(member.getNodeId(), knownAddress))
                    .asRuntimeException();
        }
        if (previous != null && isLive && previous.report().getProcessId() == report.getProcessId()) {
            received = new ReceivedReport(poolSamples(report, previous.report()), nowMs, previous.liveSinceMs());
        }
        reports.put(member.getNodeId(), received);
        ReportResponse.Builder response = ReportResponse.newBuilder()
                .setAccepted(true)
                .setReporterCount(reports.size())
                .setStateVersion(state.getVersion())
                .addAllTransfers(pendingTransfers.getOrDefault(member.getNodeId(), List.of()));
        pendingTransfers.remove(member.getNodeId());
        offerState(report, state, response);
        return response.build();
    }

    /** Counts every node's silence from {@code nowMs} at the earliest. A node whose reports have had no gap stays live. */
    synchronized void restartSilence(long nowMs) {
        startMs = nowMs;
    }

    synchronized void queueTransfers(List<LeaderTransfer> transfers) {
        transfers.forEach(transfer -> pendingTransfers
                .computeIfAbsent(transfer.getSourceNodeId(), _ -> new ArrayList<>())
                .add(transfer));
    }

    synchronized Observation createObservation(long nowMs, int nodeCount) {
        return new Observation(nowMs, startMs, nodeCount, reports.values());
    }

    private void offerState(NodeReport report, ClusterState state, ReportResponse.Builder response) {
        if (distributedVersion != state.getVersion()) {
            distributedVersion = state.getVersion();
            stateHolderIds.clear();
        }
        if (report.getStateVersion() >= state.getVersion()) {
            return;
        }
        int nodeId = report.getMember().getNodeId();
        // A node that asks twice could not reach its source, and one without a state knows no source's address.
        if (stateHolderIds.size() < MAX_DIRECT_RECIPIENT_COUNT
                || report.getStateVersion() == 0
                || stateHolderIds.contains(nodeId)) {
            response.setState(state);
        } else {
            response.setStateSourceNodeId(stateHolderIds.get(runtime.getRandom().nextInt(stateHolderIds.size())));
        }
        if (!stateHolderIds.contains(nodeId)) {
            stateHolderIds.add(nodeId);
        }
    }

    private static NodeReport poolSamples(NodeReport report, NodeReport previous) {
        NodeReport.Builder pooled = report.toBuilder();
        for (PartitionLoad.Builder load : pooled.getPartitionLoadsBuilderList()) {
            for (PartitionLoad older : previous.getPartitionLoadsList()) {
                if (older.getPartition() == load.getPartition()) {
                    int count = Math.clamp(
                            MAX_POOLED_SAMPLE_COUNT - (long) load.getSampleLatE7Count(),
                            0,
                            older.getSampleLatE7Count());
                    load.addAllSampleLatE7(older.getSampleLatE7List().subList(0, count))
                            .addAllSampleLonE7(older.getSampleLonE7List().subList(0, count))
                            .addAllSampleExtentMeters(
                                    older.getSampleExtentMetersList().subList(0, count));
                }
            }
        }
        return pooled.build();
    }
}
