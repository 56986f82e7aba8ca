package com.dellwyn.skyline.server.backlog;

import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.memory.BytePool;
import com.dellwyn.skyline.server.proto.Backlog;
import com.dellwyn.skyline.server.proto.BacklogReport;
import com.dellwyn.skyline.server.proto.BacklogRequest;
import com.dellwyn.skyline.server.proto.BacklogsGrpc;
import com.dellwyn.skyline.server.proto.CpuState;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.TaskGuard;
import com.dellwyn.skyline.server.transport.BoundedSender;
import com.dellwyn.skyline.server.transport.PeerHealth;
import com.google.common.collect.Comparators;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Streams the backlogs of a node's engines to gateways. It sends nothing while the engines keep up. It also measures without a
 * subscriber, because queries alone can overload a node. Thread-safe.
 */
public final class BacklogReporter extends BacklogsGrpc.BacklogsImplBase implements AutoCloseable {
    static final Duration INTERVAL = Duration.ofMillis(100);

    /** During a backlog, this many timers per interval measure for how long the process is suspended. */
    private static final int STALL_PROBE_COUNT = 5;

    private static final long OVERLOAD_DURATION_NS = TimeUnit.SECONDS.toNanos(1);

    /** A shorter backlog delays no writer, and is no reason to give up redundancy. */
    private static final int MIN_OVERLOAD_AGE_MS = 600;

    /** The backlogs of a failover must not limit updates. */
    private static final long FAILOVER_DURATION_NS = TimeUnit.SECONDS.toNanos(10);

    private final int nodeId;
    private final NodeRuntime runtime;
    private final Supplier<ClusterView> views;
    private final PeerHealth health;
    private final Supplier<List<Backlog>> zoneBacklogs;
    private final Supplier<List<Backlog>> partitionBacklogs;
    private final BytePool budget;
    private final ScheduledExecutorService timer;

    // Confined to the timer's thread.
    private final List<BoundedSender<BacklogReport>> senders = new ArrayList<>();
    private BacklogReport lastReport = BacklogReport.getDefaultInstance();
    private final CpuMonitor cpu;
    private long lastReportNs;
    private long failoverEndNs;

    private volatile long overloadEndNs;

    /** {@code zoneBacklogs} has one element per live zone with clients, and {@code partitionBacklogs} one per partition engine. */
    public BacklogReporter(
            int nodeId,
            NodeRuntime runtime,
            Supplier<ClusterView> views,
            PeerHealth health,
            Supplier<List<Backlog>> zoneBacklogs,
            Supplier<List<Backlog>> partitionBacklogs) {
        this.nodeId = nodeId;
        this.runtime = runtime;
        this.views = views;
        this.health = health;
        this.zoneBacklogs = zoneBacklogs;
        this.partitionBacklogs = partitionBacklogs;
        budget = BoundedSender.createPool(runtime.getMaxHeapBytes());
        timer = runtime.createUrgentScheduler("backlog-reporter");
        cpu = new CpuMonitor(runtime.getCoreCount());
        failoverEndNs = runtime.getMonotonicNs();
        overloadEndNs = failoverEndNs;
        lastReportNs = failoverEndNs;
        scheduleReport();
    }

    /**
     * Returns whether an engine had a long backlog in the last second while the node had no free CPU time. The backlog of a node
     * that returns from an outage does not count: it ends within seconds, and shed evaluators take far longer to load again.
     */
    public boolean isOverloaded() {
        return runtime.getMonotonicNs() - overloadEndNs < 0;
    }

    static boolean hasBacklog(BacklogReport report) {
        return Stream.concat(report.getZoneBacklogsList().stream(), report.getPartitionBacklogsList().stream())
                .anyMatch(backlog -> backlog.getAgeMs() > 0);
    }

    /** Returns {@code report} with an age of 0 for each engine. */
    static BacklogReport clearBacklogs(BacklogReport report) {
        BacklogReport.Builder cleared = report.toBuilder();
        Stream.concat(cleared.getZoneBacklogsBuilderList().stream(), cleared.getPartitionBacklogsBuilderList().stream())
                .forEach(backlog -> backlog.clearAgeMs().clearPartitions());
        return cleared.build();
    }

    @Override
    public void streamBacklogs(BacklogRequest request, StreamObserver<BacklogReport> reports) {
        BoundedSender<BacklogReport> sender = new BoundedSender<>(reports, budget);
        TaskGuard.scheduleTask(timer, 0, () -> {
            senders.add(sender);
            sender.send(lastReport);
        });
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }

    private void scheduleReport() {
        long delayNs = INTERVAL.toNanos() / (hasBacklog(lastReport) ? STALL_PROBE_COUNT : 1);
        long dueNs = runtime.getMonotonicNs() + delayNs;
        TaskGuard.scheduleTask(timer, delayNs, () -> {
            cpu.addStall(runtime.getMonotonicNs() - dueNs);
            senders.removeIf(BoundedSender::isClosed);
            TaskGuard.runLogged(this::sendReportIfDue);
            scheduleReport();
        });
    }

    private void sendReportIfDue() {
        // Each report goes to every gateway, so long ticks also space the reports.
        Duration interval =
                Comparators.max(INTERVAL, runtime.getTickSchedule().send().period());
        if (runtime.getMonotonicNs() - lastReportNs < interval.toNanos()) {
            return;
        }
        BacklogReport report = createReport();
        if (!report.equals(lastReport) || hasBacklog(report)) {
            lastReport = report;
            senders.forEach(sender -> sender.send(report));
        }
    }

    private BacklogReport createReport() {
        lastReportNs = runtime.getMonotonicNs();
        List<Backlog> zones = zoneBacklogs.get();
        List<Backlog> partitions = partitionBacklogs.get();
        if (zones.isEmpty() && partitions.isEmpty()) {
            cpu.reset();
        } else {
            cpu.addSample(runtime.readCpuTimes(), lastReportNs);
        }
        BacklogReport report = BacklogReport.newBuilder()
                .setCpuState(cpu.getState())
                .addAllZoneBacklogs(zones)
                .addAllPartitionBacklogs(partitions)
                .build();
        if (!hasBacklog(report)) {
            return report;
        }
        if (cpu.getState() != CpuState.CPU_FREE
                && !health.hasOutageJustEnded()
                && Stream.concat(zones.stream(), partitions.stream())
                        .anyMatch(backlog -> backlog.getAgeMs() >= MIN_OVERLOAD_AGE_MS)) {
            overloadEndNs = lastReportNs + OVERLOAD_DURATION_NS;
        }
        return isFailingOver() ? clearBacklogs(report) : report;
    }

    /** It starts pings, so it is called only during a backlog. */
    private boolean isFailingOver() {
        long nowNs = runtime.getMonotonicNs();
        if (views.get().listEngineNeighborIds(nodeId).stream().anyMatch(health::isUnreachable)) {
            failoverEndNs = nowNs + FAILOVER_DURATION_NS;
        }
        return nowNs - failoverEndNs < 0;
    }
}
