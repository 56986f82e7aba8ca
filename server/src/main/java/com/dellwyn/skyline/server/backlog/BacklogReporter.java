package com.dellwyn.skyline.server.backlog;

import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.proto.Backlog;
import com.dellwyn.skyline.server.proto.BacklogReport;
import com.dellwyn.skyline.server.proto.BacklogRequest;
import com.dellwyn.skyline.server.proto.BacklogsGrpc;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.TaskGuard;
import com.dellwyn.skyline.server.transport.BacklogBudget;
import com.dellwyn.skyline.server.transport.BoundedSender;
import com.dellwyn.skyline.server.transport.Liveness;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Streams the backlogs of a node's engines to gateways. It sends nothing while the engines keep up. Thread-safe. */
public final class BacklogReporter extends BacklogsGrpc.BacklogsImplBase implements AutoCloseable {
    static final Duration INTERVAL = Duration.ofMillis(100);

    /** A shorter backlog is the normal wait for a tick. */
    public static final int MIN_AGE_MS = 250;

    /** The backlogs of a failover must not limit updates. */
    private static final long FAILOVER_DURATION_NS = TimeUnit.SECONDS.toNanos(10);

    private final NodeRuntime runtime;
    private final Supplier<ClusterView> views;
    private final Liveness liveness;
    private final Supplier<List<Backlog>> zoneBacklogs;
    private final Supplier<List<Backlog>> partitionBacklogs;
    private final BacklogBudget budget;
    private final ScheduledExecutorService timer;

    // Confined to the timer's thread.
    private final List<BoundedSender<BacklogReport>> senders = new ArrayList<>();
    private BacklogReport lastReport = BacklogReport.getDefaultInstance();
    private long failoverEndNs;

    /** {@code zoneBacklogs} has one element per live zone with clients, and {@code partitionBacklogs} one per led partition. */
    public BacklogReporter(
            NodeRuntime runtime,
            Supplier<ClusterView> views,
            Liveness liveness,
            Supplier<List<Backlog>> zoneBacklogs,
            Supplier<List<Backlog>> partitionBacklogs) {
        this.runtime = runtime;
        this.views = views;
        this.liveness = liveness;
        this.zoneBacklogs = zoneBacklogs;
        this.partitionBacklogs = partitionBacklogs;
        budget = new BacklogBudget(runtime.getMaxHeapBytes());
        timer = runtime.createUrgentScheduler("backlog-reporter");
        failoverEndNs = runtime.getMonotonicNs();
    }

    @Override
    public void streamBacklogs(BacklogRequest request, StreamObserver<BacklogReport> reports) {
        BoundedSender<BacklogReport> sender = new BoundedSender<>(reports, budget);
        TaskGuard.scheduleTask(timer, 0, () -> {
            if (senders.isEmpty()) {
                scheduleReport();
                lastReport = createReport();
            }
            senders.add(sender);
            sender.send(lastReport);
        });
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }

    private void scheduleReport() {
        TaskGuard.scheduleTask(timer, INTERVAL.toNanos(), () -> {
            senders.removeIf(BoundedSender::isClosed);
            if (!senders.isEmpty()) {
                scheduleReport();
                sendReportIfDue();
            }
        });
    }

    private void sendReportIfDue() {
        BacklogReport report = createReport();
        if (!report.equals(lastReport) || report.getZoneBacklogsCount() + report.getPartitionBacklogsCount() > 0) {
            lastReport = report;
            senders.forEach(sender -> sender.send(report));
        }
    }

    private BacklogReport createReport() {
        List<Backlog> zones = zoneBacklogs.get();
        BacklogReport.Builder report = BacklogReport.newBuilder()
                .setZoneCount(zones.size())
                .addAllZoneBacklogs(selectLongBacklogs(zones))
                .addAllPartitionBacklogs(selectLongBacklogs(partitionBacklogs.get()));
        if (report.getZoneBacklogsCount() + report.getPartitionBacklogsCount() > 0 && isFailingOver()) {
            report.clearZoneBacklogs().clearPartitionBacklogs();
        }
        return report.build();
    }

    private List<Backlog> selectLongBacklogs(List<Backlog> backlogs) {
        return backlogs.stream()
                .filter(backlog -> backlog.getAgeMs() >= MIN_AGE_MS)
                .toList();
    }

    /** It starts pings, so it is called only during a backlog. */
    private boolean isFailingOver() {
        long nowNs = runtime.getMonotonicNs();
        if (views.get().listEngineNodeIds().stream().anyMatch(liveness::isUnreachable)) {
            failoverEndNs = nowNs + FAILOVER_DURATION_NS;
        }
        return nowNs - failoverEndNs < 0;
    }
}
