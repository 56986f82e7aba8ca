package com.dellwyn.skyline.bench;

import static java.util.Objects.requireNonNull;

import com.dellwyn.skyline.bench.driver.RunSettings;
import com.dellwyn.skyline.bench.fault.FaultKind;
import com.dellwyn.skyline.bench.fault.FaultReport;
import com.dellwyn.skyline.bench.fault.FaultRun;
import com.dellwyn.skyline.bench.fault.NodeSpawner;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that turn a run into a fault test. */
final class FaultOptions {
    @Option(
            names = "--fault",
            paramLabel = "NAME",
            split = ",",
            description = "Inject these faults in turn for --duration, and check the clients' history: kill, pause,"
                    + " restart, partition, one-way-partition, link-loss, majority-loss, empty-disk, old-disk,"
                    + " old-disk-lagging, corrupt-disk, full-disk, restart-all, overlap, random (all of the former),"
                    + " clock-jump, slow-node, slow-disk, site-loss, upgrade, region-loss, node-loss, control-loss, overload,"
                    + " slow-client, none. With --url: external.")
    List<String> names = List.of();

    @Option(
            names = "--upgrade-to",
            paramLabel = "DIR",
            description = "The distribution or built checkout that --fault upgrade installs. Default: this build.")
    @Nullable
    Path upgradeDirectory;

    void checkOptions() {
        if (upgradeDirectory != null && !FaultKind.parseNames(names, 0).contains(FaultKind.UPGRADE)) {
            throw new IllegalArgumentException("--upgrade-to has no effect without --fault upgrade");
        }
    }

    FaultReport runFaults(RunSettings run, TargetOptions target, Consumer<String> logger) throws IOException {
        List<FaultKind> kinds = FaultKind.parseNames(names, run.workload().seed());
        var settings = new FaultRun.Settings(
                run.workload(),
                kinds,
                run.warmup(),
                run.duration(),
                Duration.ZERO,
                upgradeDirectory == null ? NodeSpawner.getOwnClassPath() : NodeSpawner.findClassPath(upgradeDirectory));
        if (target.urls.isEmpty() ? kinds.contains(FaultKind.EXTERNAL) : !kinds.equals(List.of(FaultKind.EXTERNAL))) {
            throw new IllegalArgumentException(
                    "--fault is %s, but must be external with --url, and only then".formatted(names));
        }
        if (run.workload().shardCount() > 1) {
            throw new IllegalArgumentException("--shard must be 0/1 with --fault, which records every update");
        }
        if (!target.urls.isEmpty()) {
            return FaultRun.observeFaults(settings, target.createEndpoints(target.urls), logger);
        }
        for (FaultKind kind : kinds) {
            if (target.nodeCount < kind.getMinNodeCount()) {
                throw new IllegalArgumentException("--nodes is %d, but --fault %s needs at least %d"
                        .formatted(target.nodeCount, kind, kind.getMinNodeCount()));
            }
        }
        try (OwnedCluster cluster = requireNonNull(target.createCluster())) {
            return FaultRun.injectFaults(settings, cluster.getCluster(), logger);
        }
    }
}
