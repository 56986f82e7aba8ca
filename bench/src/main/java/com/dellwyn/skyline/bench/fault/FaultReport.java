package com.dellwyn.skyline.bench.fault;

import com.dellwyn.skyline.bench.history.AnswerDelays;
import com.dellwyn.skyline.bench.history.History;
import com.dellwyn.skyline.bench.history.History.Frame;
import com.dellwyn.skyline.bench.history.History.Interval;
import com.dellwyn.skyline.bench.history.History.Staleness;
import com.dellwyn.skyline.bench.history.History.Write;
import com.dellwyn.skyline.bench.history.HistoryChecker;
import com.dellwyn.skyline.bench.history.Impact;
import com.dellwyn.skyline.bench.history.ImpactMeter;
import com.dellwyn.skyline.bench.history.Promise;
import com.dellwyn.skyline.bench.history.RecoveryTimes;
import com.dellwyn.skyline.bench.history.RecoveryTimes.Recovery;
import com.dellwyn.skyline.bench.history.Violations;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** The result of a fault run: what was checked, the violations, and the recovery from each fault. */
public final class FaultReport {
    private static final long KILL_WRITES_TARGET_MS = 1_000;
    private static final long KILL_FRESH_TARGET_MS = 2_000;
    private static final Duration MIN_OUTAGE = Duration.ofMillis(500);
    private static final long PERIOD_NS = Duration.ofSeconds(5).toNanos();

    /** A signal is delivered shortly after it is sent. */
    private static final long INJECTION_DELAY_NS = Duration.ofMillis(50).toNanos();

    private final History history;
    private final Violations violations;
    private final HistoryChecker checker;
    private final RecoveryTimes times;
    private final AnswerDelays delays;
    private final ImpactMeter impacts;
    private final Map<String, Object> runImpact = new LinkedHashMap<>();
    private final List<Map<String, Object>> rows = new ArrayList<>();
    private final List<Map<String, Object>> periods = new ArrayList<>();
    private int missedKillTargetCount;
    private int missedTargetCount;

    FaultReport(History history, Violations violations, HistoryChecker checker) {
        this.history = history;
        this.violations = violations;
        this.checker = checker;
        times = new RecoveryTimes(history);
        delays = new AnswerDelays(history);
        impacts = new ImpactMeter(history);
    }

    public Violations getViolations() {
        return violations;
    }

    /** Returns the totals of the run by their JSON names. */
    public Map<String, Long> getTotals() {
        Map<String, Long> totals = new LinkedHashMap<>();
        totals.put("fault_count", (long) rows.size());
        totals.put(
                "updates_acknowledged",
                history.writes.stream().filter(Write::isAcknowledged).count());
        totals.put(
                "updates_refused",
                history.writes.stream().filter(Write::isRefused).count());
        totals.put(
                "updates_unknown",
                history.writes.stream()
                        .filter(write -> !write.isAcknowledged() && !write.isRefused())
                        .count());
        totals.put("handoff_count", checker.countHandoffs());
        totals.put("reads_verified", (long) history.reads.size());
        totals.put("hold_calls_verified", (long) history.holdCalls.size());
        totals.put("frames_verified", streamFrames().count());
        totals.put("frames_stale", streamFrames().filter(Frame::isStale).count());
        totals.put(
                "frames_delayed",
                streamFrames()
                        .filter(frame -> frame.staleness() == Staleness.DELAYED)
                        .count());
        totals.put(
                "reset_count",
                history.restarts.stream().filter(History.Restart::isReset).count());
        totals.put(
                "resume_count",
                history.restarts.stream().filter(restart -> !restart.isReset()).count());
        totals.put("answers_verified", (long) history.samples.size());
        totals.put("exports_verified", (long) history.exports.size());
        totals.put("healthy_ms", sumMillis(history.healthyIntervals));
        totals.put("recorder_stalled_ms", sumMillis(history.recorderStalls));
        totals.put("kill_targets_missed", (long) missedKillTargetCount);
        totals.put("targets_missed", (long) missedTargetCount);
        for (Promise promise : Promise.values()) {
            totals.put(promise + "_violations", violations.getCount(promise));
        }
        return totals;
    }

    /** Returns the exit code, which is 1 after any violation. */
    public int printReport(boolean printsJson, PrintWriter out) {
        Map<String, Object> fields = new LinkedHashMap<>(runImpact);
        fields.putAll(getTotals());
        if (printsJson) {
            fields.put("faults", rows);
            fields.put("periods", periods);
            fields.put("violations", violations.getDescriptions());
            out.println(new ObjectMapper().valueToTree(fields).toString());
        } else {
            rows.forEach(out::println);
            periods.forEach(out::println);
            printImpactTable(out);
            fields.forEach((name, value) -> out.printf("%-28s %s%n", name, value));
            violations.getDescriptions().forEach(out::println);
        }
        out.flush();
        return violations.getViolatedPromises().isEmpty() ? 0 : 1;
    }

    /** {@code run} is the time from the end of the warm-up to the end of the load. */
    void addRun(Interval run) {
        putDelays(runImpact, impacts.measureImpact(run));
    }

    /** The period after the repair of {@code fault} lasts until {@code nextFaultNs}. */
    void addFault(Fault fault, long nextFaultNs) {
        long endNs = nextFaultNs - Impact.FAULT_MARGIN_NS;
        var interval = new Interval(
                fault.interval().startNs() + INJECTION_DELAY_NS,
                fault.interval().endNs());
        List<Integer> partitions = times.findActivePartitions(interval.startNs());
        checkPartitions(fault, interval, partitions);
        Map<String, Object> row = addRow(fault.kind().toString(), fault.interval());
        putImpact(row, fault.kind(), Impact.createFaultInterval(fault.interval().startNs(), endNs));
        row.put("idle_partition_count", history.getPartitionCount() - partitions.size());
        row.put("description", fault.description());
        Recovery recovery = times.measureRecovery(fault.interval().startNs(), partitions);
        putRecovery(row, "", recovery);
        putRecovery(row, "_after_heal", times.measureRecovery(interval.endNs(), partitions));
        var secondHalf = new Interval((interval.startNs() + interval.endNs()) / 2, interval.endNs());
        row.put("answered_percent", times.getQueryPercentWithCuts(secondHalf, 1));
        row.put("advanced_percent", times.getQueryPercentWithCuts(secondHalf, 2));
        putAnswerFigures(row, "", fault.interval());
        putAnswerFigures(row, "_after_heal", new Interval(interval.endNs(), endNs));
        if (fault.kind() == FaultKind.KILL
                && (recovery.writesMs().orElse(Long.MAX_VALUE) > KILL_WRITES_TARGET_MS
                        || recovery.freshMs().orElse(Long.MAX_VALUE) > KILL_FRESH_TARGET_MS)) {
            missedKillTargetCount++;
        }
    }

    /** Without knowledge of the faults, each interruption of a partition's writes stands for one. */
    void addObservedOutages(long startNs) {
        for (Interval outage : times.findWriteOutages(startNs, MIN_OUTAGE)) {
            putRecovery(
                    addRow("write-outage", outage),
                    "",
                    times.measureRecovery(
                            outage.startNs() + INJECTION_DELAY_NS, times.findActivePartitions(outage.startNs())));
        }
        times.findLateAnswers(startNs).forEach(period -> addRow("late-answers", period));
    }

    /** Divides {@code run} into periods, whose delays and resets the reader can attribute to faults by their times. */
    void addPeriods(Interval run) {
        for (long startNs = run.startNs(); startNs < run.endNs(); startNs += PERIOD_NS) {
            Map<String, Object> period = new LinkedHashMap<>();
            period.put("start_ms", startNs / 1_000_000);
            var interval = new Interval(startNs, Math.min(startNs + PERIOD_NS, run.endNs()));
            putDelays(period, impacts.measureImpact(interval));
            putAnswerFigures(period, "", interval);
            periods.add(period);
        }
    }

    private void checkPartitions(Fault fault, Interval interval, List<Integer> activePartitions) {
        List<Integer> idle = fault.writablePartitions().stream()
                .filter(partition ->
                        activePartitions.contains(partition) && !times.hasAppliedUpdate(partition, interval))
                .toList();
        if (!idle.isEmpty()) {
            violations.addViolation(
                    Promise.AVAILABILITY,
                    interval.startNs(),
                    "partitions %s had a majority, but applied no update during %s".formatted(idle, fault.kind()));
        }
        List<Integer> active = fault.unwritablePartitions().stream()
                .filter(partition -> times.hasAppliedUpdate(partition, interval))
                .toList();
        if (!active.isEmpty()) {
            violations.addViolation(
                    Promise.DURABILITY,
                    interval.startNs(),
                    "partitions %s had no majority, but acknowledged updates during %s"
                            .formatted(active, fault.kind()));
        }
    }

    private void putAnswerFigures(Map<String, Object> row, String suffix, Interval interval) {
        Histogram delaysMs = delays.measureDelaysMs(interval);
        row.put("delay_p99" + suffix + "_ms", delaysMs.getValueAtPercentile(99));
        row.put("delay_max" + suffix + "_ms", delaysMs.getMaxValue());
        row.put("reset" + suffix + "_percent", roundPercent(impacts.computeResetPercent(interval)));
    }

    private void putImpact(Map<String, Object> row, FaultKind kind, Interval interval) {
        Impact impact = impacts.measureImpact(interval);
        putDelays(row, impact);
        row.put("reset_total_percent", roundPercent(impact.resetPercent()));
        kind.findTarget().ifPresent(target -> {
            row.put("target", target.toString());
            row.put("target_met", target.isMetBy(impact));
            missedTargetCount += target.isMetBy(impact) ? 0 : 1;
        });
    }

    private static void putDelays(Map<String, Object> row, Impact impact) {
        row.put("end_to_end_p99_ms", impact.p99Ms());
        row.put("end_to_end_max_ms", impact.maxMs());
        row.put("late_percent", roundPercent(impact.latePercent()));
    }

    /** Rounds up to two decimals, so that 0 means none. */
    private static double roundPercent(double percent) {
        return Math.ceil(100 * percent) / 100;
    }

    private void printImpactTable(PrintWriter out) {
        List<String> columns =
                List.of("fault", "end_to_end_max_ms", "late_percent", "reset_total_percent", "target_met", "target");
        String format = "%-18s %18s %13s %20s %11s  %s%n";
        out.printf(format, columns.toArray());
        rows.forEach(row -> out.printf(
                format,
                columns.stream().map(column -> row.getOrDefault(column, "-")).toArray()));
    }

    private Map<String, Object> addRow(String name, Interval interval) {
        Map<String, Object> row = new LinkedHashMap<>();
        row.put("fault", name);
        row.put("start_ms", interval.startNs() / 1_000_000);
        row.put("duration_ms", sumMillis(List.of(interval)));
        rows.add(row);
        return row;
    }

    private static void putRecovery(Map<String, Object> row, String suffix, Recovery recovery) {
        recovery.writesMs().ifPresent(millis -> row.put("writes" + suffix + "_ms", millis));
        recovery.freshMs().ifPresent(millis -> row.put("fresh" + suffix + "_ms", millis));
    }

    private Stream<Frame> streamFrames() {
        return history.queries.stream().flatMap(query -> query.frames().stream());
    }

    private static long sumMillis(Collection<Interval> intervals) {
        return intervals.stream()
                        .mapToLong(interval -> interval.endNs() - interval.startNs())
                        .sum()
                / 1_000_000;
    }
}
