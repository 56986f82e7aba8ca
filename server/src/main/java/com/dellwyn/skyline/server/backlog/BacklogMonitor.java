package com.dellwyn.skyline.server.backlog;

import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.proto.BacklogReport;
import com.dellwyn.skyline.server.proto.BacklogRequest;
import com.dellwyn.skyline.server.proto.BacklogsGrpc;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.transport.PeerChannels;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A gateway's streams from the {@link BacklogReporter} of each node with engines, while it has updates. Thread-safe. */
public final class BacklogMonitor implements AutoCloseable {
    /** The backlogs of a node that has fallen silent must not limit updates. */
    private static final long REPORT_VALIDITY_NS = 5 * BacklogReporter.INTERVAL.toNanos();

    private static final long RECONNECT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A report that arrives this long after the last {@link #getBacklog} closes all streams. Silent ones cost nothing. */
    private static final long IDLE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

    private record ReceivedReport(BacklogReport report, long timeNs) {}

    private final NodeRuntime runtime;
    private final PeerChannels channels;
    private final Supplier<ClusterView> views;
    private final Map<Integer, ReportStream> streams = new TreeMap<>();
    private final OverloadDetector detector = new OverloadDetector();
    private long nextReconnectNs;
    private volatile long lastUseNs;
    private boolean isClosed;

    public BacklogMonitor(NodeRuntime runtime, PeerChannels channels, Supplier<ClusterView> views) {
        this.runtime = runtime;
        this.channels = channels;
        this.views = views;
        nextReconnectNs = runtime.getMonotonicNs();
    }

    /** See {@link OverloadDetector#mergeReports}. It also opens the missing streams, so it must be called periodically. */
    public synchronized ClusterBacklog getBacklog() {
        long nowNs = runtime.getMonotonicNs();
        lastUseNs = nowNs;
        if (!isClosed && nowNs - nextReconnectNs >= 0) {
            nextReconnectNs = nowNs + RECONNECT_INTERVAL_NS;
            updateStreams(views.get().listEngineNodeIds());
        }
        return detector.mergeReports(
                streams.values().stream().map(stream -> stream.getReport(nowNs)).toList(), nowNs);
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        updateStreams(List.of());
    }

    private synchronized void closeIdleStreams() {
        if (isIdle()) {
            updateStreams(List.of());
        }
    }

    private boolean isIdle() {
        return runtime.getMonotonicNs() - lastUseNs >= IDLE_TIMEOUT_NS;
    }

    private void updateStreams(List<Integer> nodeIds) {
        streams.entrySet().removeIf(entry -> {
            boolean isObsolete = entry.getValue().hasEnded || !nodeIds.contains(entry.getKey());
            if (isObsolete) {
                entry.getValue().call.cancel("the gateway closed the stream", null);
            }
            return isObsolete;
        });
        // A stream outlives the client call in whose context it may be created.
        Context.ROOT.run(() -> nodeIds.forEach(nodeId -> streams.computeIfAbsent(nodeId, this::openStream)));
    }

    private ReportStream openStream(int nodeId) {
        ReportStream stream = new ReportStream(channels.getChannel(nodeId, PeerChannels.Lane.REQUESTS)
                .newCall(BacklogsGrpc.getStreamBacklogsMethod(), CallOptions.DEFAULT));
        stream.call.start(stream, new Metadata());
        stream.call.request(Integer.MAX_VALUE);
        stream.call.sendMessage(BacklogRequest.getDefaultInstance());
        stream.call.halfClose();
        return stream;
    }

    private final class ReportStream extends ClientCall.Listener<BacklogReport> {
        final ClientCall<BacklogRequest, BacklogReport> call;
        volatile boolean hasEnded;
        private volatile @Nullable ReceivedReport latest;

        ReportStream(ClientCall<BacklogRequest, BacklogReport> call) {
            this.call = call;
        }

        BacklogReport getReport(long nowNs) {
            ReceivedReport received = latest;
            if (received == null || hasEnded) {
                return BacklogReport.getDefaultInstance();
            }
            return nowNs - received.timeNs() < REPORT_VALIDITY_NS || !BacklogReporter.hasBacklog(received.report())
                    ? received.report()
                    : BacklogReporter.clearBacklogs(received.report());
        }

        @Override
        public void onMessage(BacklogReport report) {
            latest = new ReceivedReport(report, runtime.getMonotonicNs());
            if (isIdle()) {
                closeIdleStreams();
            }
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            hasEnded = true;
        }
    }
}
