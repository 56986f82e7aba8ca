package com.dellwyn.skyline.bench.measure;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** The printed fields of a run, and its verdict. A field without data is null. */
public final class Report {
    private static final double MIN_ACKNOWLEDGED_SHARE = 0.98;
    private static final double MAX_ACK_P99_MICROS = 1_000_000;
    private static final double MAX_DRIVER_LAG_P99_MICROS = 100_000;

    private final RunResult result;
    private final Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    private final List<String> failures = new ArrayList<>();

    public Report(RunResult result) {
        this.result = result;
        RunResult.Parameters parameters = result.parameters();
        fields.put("workload", parameters.workload());
        fields.put("variants", new TreeSet<>(parameters.variants()));
        fields.put("scale", parameters.scale());
        fields.put("seed", parameters.seed());
        fields.put("protocol", parameters.protocol());
        fields.put("duration_seconds", parameters.durationSeconds());
        putCounts(Figure.TRUCK_COUNT, Figure.QUERY_COUNT, Figure.CONNECTION_COUNT);
        putRatio("offered_updates_per_second", Figure.UPDATES_SCHEDULED, parameters.durationSeconds());
        putRatio("updates_per_second", Figure.UPDATES_ACKNOWLEDGED, parameters.durationSeconds());
        fields.put("load_held", isLoadHeld());
        putLatePercent();
        for (Latency latency : Latency.values()) {
            putLatency(latency);
        }
        putDecimals(Figure.END_TO_END_MAX_MS, Figure.WARMUP_END_TO_END_MAX_MS);
        putDecimals(Figure.FRESHNESS_MAX_MS, Figure.SERVER_CORES);
        putRatio("server_rss_mb", Figure.SERVER_RSS_BYTES, 1e6);
        putRatio("egress_mb_per_second", Figure.EGRESS_BYTES, 1e6 * parameters.durationSeconds());
        putRatio("shipped_per_update", Figure.SERVER_CHANGES_SHIPPED, result.getFigure(Figure.SERVER_UPDATES_APPLIED));
        putRatio(
                "filtered_share",
                Figure.SERVER_CHANGES_FILTERED,
                result.getFigure(Figure.SERVER_CHANGES_FILTERED) + result.getFigure(Figure.SERVER_CHANGES_SHIPPED));
        fields.put("refetch_count", (long) result.getFigure(Figure.SERVER_REFETCHES));
        putCounts(Figure.ZONE_COUNT, Figure.MAX_ZONE_CANDIDATES);
        putDecimals(Figure.FLEET_LOAD_SECONDS, Figure.INITIAL_SUBSCRIBE_SECONDS, Figure.START_DELAY_SECONDS);
        putDecimals(Figure.DRAIN_SECONDS, Figure.DRIVER_CORES);
        if (result.getFigure(Figure.OVERLOAD_OFFERED) > 0) {
            putCounts(Figure.OVERLOAD_OFFERED, Figure.OVERLOAD_SERVED, Figure.OVERLOAD_REFUSED);
        }
        putCounts(Figure.UPDATES_FAILED, Figure.QUERIES_FAILED, Figure.DISCONNECTS, Figure.STALE_ANSWERS);
        putCounts(Figure.QUERIES_RESET, Figure.HOLDS_WON, Figure.HOLDS_LOST, Figure.HOLDS_FAILED);
        putRatio("mean_answer_size", Figure.VERIFIED_MEMBERS, result.getFigure(Figure.ANSWERS_VERIFIED));
        putCounts(Figure.CUT_REGRESSIONS, Figure.ANSWERS_SKIPPED, Figure.ANSWERS_VERIFIED, Figure.ANSWERS_WRONG);
        collectFailures();
    }

    /** Adds a reason for a non-zero exit code. */
    public void addFailure(String message) {
        failures.add(message);
    }

    /** Prints the failures to {@code err}, then the fields to {@code out}, and returns the exit code. */
    public int printFields(boolean asJson, PrintWriter out, PrintWriter err) {
        failures.forEach(failure -> err.println("FAILED: " + failure));
        err.flush();
        if (asJson) {
            out.println(new ObjectMapper().valueToTree(fields).toString());
        } else {
            fields.forEach((name, value) -> out.printf("%-28s %s%n", name, value == null ? "-" : value));
        }
        out.flush();
        return failures.isEmpty() ? 0 : 1;
    }

    private void collectFailures() {
        for (Figure figure : List.of(Figure.ANSWERS_WRONG, Figure.CUT_REGRESSIONS)) {
            if (result.getFigure(figure) > 0) {
                addFailure("%s is %.0f, expected 0".formatted(toFieldName(figure), result.getFigure(figure)));
            }
        }
    }

    /** Makes a result without a verified answer a failure. */
    public void requireVerifiedAnswer() {
        if (result.getFigure(Figure.ANSWERS_VERIFIED) == 0) {
            addFailure("answers_verified is 0, expected at least 1");
        }
    }

    private boolean isLoadHeld() {
        return result.getFigure(Figure.UPDATES_FAILED) == 0
                && result.getFigure(Figure.QUERIES_FAILED) == 0
                && result.getFigure(Figure.HOLDS_FAILED) == 0
                && result.getFigure(Figure.UPDATES_ACKNOWLEDGED)
                        >= MIN_ACKNOWLEDGED_SHARE * result.getFigure(Figure.UPDATES_SCHEDULED)
                && result.decodeHistogram(Latency.ACK).getValueAtPercentile(99) <= MAX_ACK_P99_MICROS
                && result.decodeHistogram(Latency.DRIVER_LAG).getValueAtPercentile(99) <= MAX_DRIVER_LAG_P99_MICROS;
    }

    /** Rounds up, so that 0 means that no query was late. */
    private void putLatePercent() {
        long queryCount = (long) result.getFigure(Figure.QUERY_COUNT);
        double percent =
                result.lateness().computePercent(queryCount, result.parameters().durationSeconds());
        fields.put("late_percent", queryCount == 0 ? null : Math.min(100, Math.ceil(percent * 1e4) / 1e4));
    }

    private void putLatency(Latency latency) {
        Histogram histogram = result.decodeHistogram(latency);
        for (int percentile : new int[] {50, 99, 100}) {
            fields.put(
                    toFieldName(latency) + (percentile == 100 ? "_max" : "_p" + percentile) + "_ms",
                    histogram.getTotalCount() == 0 ? null : round(histogram.getValueAtPercentile(percentile) / 1e3));
        }
    }

    private void putCounts(Figure... figures) {
        for (Figure figure : figures) {
            fields.put(toFieldName(figure), (long) result.getFigure(figure));
        }
    }

    private void putDecimals(Figure... figures) {
        for (Figure figure : figures) {
            putRatio(toFieldName(figure), figure, 1);
        }
    }

    private void putRatio(String name, Figure numerator, double denominator) {
        boolean hasData = result.figures().containsKey(numerator) && denominator != 0;
        fields.put(name, hasData ? round(result.getFigure(numerator) / denominator) : null);
    }

    private static double round(double value) {
        return Math.rint(value * 1_000) / 1_000;
    }

    private static String toFieldName(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
