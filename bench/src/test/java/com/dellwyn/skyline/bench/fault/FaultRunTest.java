package com.dellwyn.skyline.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.bench.OwnedCluster;
import com.dellwyn.skyline.bench.history.Promise;
import com.dellwyn.skyline.bench.workload.Workload;
import com.dellwyn.skyline.bench.workload.WorkloadKind;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Seeded faults on real processes. A fault lasts until the majorities apply updates, so availability is checked at any speed.
 * The five verdicts that bound a wall-clock delay are left to {@code bench --fault}.
 */
final class FaultRunTest {
    private static final long SEED = 7;

    @Test
    void keepsGuaranteesThroughFaults() throws IOException {
        var settings = new FaultRun.Settings(
                new Workload(WorkloadKind.ANTICORRELATED, 0.001, SEED),
                List.of(
                        FaultKind.PARTITION,
                        FaultKind.PAUSE,
                        FaultKind.OLD_DISK_LAGGING,
                        FaultKind.EMPTY_DISK,
                        FaultKind.RESTART_ALL),
                Duration.ZERO,
                Duration.ZERO,
                Duration.ofMinutes(1),
                NodeSpawner.getOwnClassPath());
        FaultReport report;
        try (var cluster = new OwnedCluster(null, 3, 4, 0)) {
            report = FaultRun.injectFaults(settings, cluster.getCluster(), System.out::println);
        }
        assertThat(report.getViolations().getViolatedPromises())
                .as("%s", report.getViolations().getDescriptions())
                .isSubsetOf(
                        Promise.FRESHNESS,
                        Promise.REJOIN_FRESHNESS,
                        Promise.LATE_FRAME,
                        Promise.LATE_SERVER_FLAG,
                        Promise.LISTING);
        assertThat(report.getTotals()).containsEntry("fault_count", 5L);
        for (String name : List.of(
                "updates_unknown",
                "handoff_count",
                "reads_verified",
                "hold_calls_verified",
                "frames_stale",
                "answers_verified",
                "exports_verified")) {
            assertThat(report.getTotals().get(name)).as(name).isPositive();
        }
    }
}
