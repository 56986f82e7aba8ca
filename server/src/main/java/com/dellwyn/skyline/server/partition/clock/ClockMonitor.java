package com.dellwyn.skyline.server.partition.clock;

import com.dellwyn.skyline.server.proto.ClockReport;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Shows a local clock that lacks a majority in the log, in a metric and in the node's report. Thread-safe. */
public final class ClockMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(ClockMonitor.class);

    private volatile ClockReport report = ClockReport.getDefaultInstance();
    private volatile long disagreementMs;

    public ClockMonitor(MeterRegistry registry) {
        Gauge.builder("skyline.clock.disagreement.seconds", () -> disagreementMs / 1e3)
                .description(
                        "The largest difference from a voter's clock while no majority agrees with this node's, or 0")
                .register(registry);
    }

    public ClockReport getReport() {
        return report;
    }

    /** Takes the latest comparison of each local replica. */
    public synchronized void recordComparisons(List<ClockComparison> comparisons) {
        Optional<ClockComparison> worst = comparisons.stream()
                .filter(comparison -> comparison.computeDisagreementMs() > 0)
                .max(Comparator.comparing(ClockComparison::getState));
        ClockReport next = worst.map(ClockMonitor::createReport).orElse(ClockReport.getDefaultInstance());
        if (worst.isPresent() && (disagreementMs == 0 || next.getOutvoted() != report.getOutvoted())) {
            LOG.warn("{}", next.getProblem());
        } else if (worst.isEmpty() && disagreementMs > 0) {
            LOG.info("The clock of this node no longer disagrees with a majority");
        }
        report = next;
        disagreementMs = worst.map(ClockComparison::computeDisagreementMs).orElse(0L);
    }

    private static ClockReport createReport(ClockComparison comparison) {
        boolean isOutvoted = comparison.getState() == ClockState.OUTVOTED;
        String problem = isOutvoted
                ? "A node gives up its leaderships, because %s. Correct its clock."
                : "Some updates without observed_at_ms are refused, because %s. Correct the wrong clock, or start the silent node.";
        return ClockReport.newBuilder()
                .setOutvoted(isOutvoted)
                .setProblem(problem.formatted(comparison.describeClocks()))
                .build();
    }
}
