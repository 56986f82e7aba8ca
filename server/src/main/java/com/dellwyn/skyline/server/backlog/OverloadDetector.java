package com.dellwyn.skyline.server.backlog;

import com.dellwyn.skyline.server.proto.Backlog;
import com.dellwyn.skyline.server.proto.BacklogReport;
import com.dellwyn.skyline.server.proto.CpuState;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Decides from the nodes' reports which partitions are overloaded. Of the engines that evaluate one zone or partition, only
 * the fastest counts, and the zone of a filter by tags or carriers never does. Not thread-safe. See journal/write-admission.md.
 */
public final class OverloadDetector {
    /** On a cluster with free CPU time, a shorter backlog is no overload even if it grows. */
    private static final int MIN_GROWING_AGE_MS = 600;

    /** The error of an age that is due to the interval of the reports. */
    private static final int AGE_TOLERANCE_MS = 150;

    /** A longer backlog soon makes answers late. */
    private static final int LATE_AGE_MS = 1_000;

    /** The input that arrives during a longer tick would make the next tick late too. */
    private static final int MAX_AGE_MS = 2_500;

    /** Control moves the zones of a slow machine within this time. */
    private static final long SLOW_MACHINE_GRACE_PERIOD_NS = TimeUnit.SECONDS.toNanos(10);

    /** Outlasts the time between the end of one long tick and the report of the next. */
    private static final long EPISODE_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(1_700);

    /** {@code isSaturated} means that its node and most others lack CPU time. */
    private record Engine(Backlog backlog, CpuState cpuState, boolean isSaturated, boolean hasTwin) {
        Engine selectFaster(Engine other) {
            Engine faster = backlog.getAgeMs() <= other.backlog.getAgeMs() ? this : other;
            return new Engine(faster.backlog, faster.cpuState, faster.isSaturated, true);
        }
    }

    /** The consecutive backlogs of one zone or partition. */
    private static final class Episode {
        /** Empty until the engine is overloaded. */
        List<Integer> overloadedPartitions = List.of();

        long lastReportNs;
        private long lastTimelyNs;
        private long oldestInputNs;

        // The greatest ages while the oldest input stayed the same, which is for one tick or two.
        private int firstPeakMs;
        private int previousPeakMs;
        private int peakMs;

        Episode(int ageMs, long nowNs) {
            lastTimelyNs = nowNs;
            oldestInputNs = nowNs - TimeUnit.MILLISECONDS.toNanos(ageMs);
        }

        void addReport(Engine engine, long nowNs) {
            int ageMs = engine.backlog().getAgeMs();
            long inputNs = nowNs - TimeUnit.MILLISECONDS.toNanos(ageMs);
            if (inputNs - oldestInputNs > TimeUnit.MILLISECONDS.toNanos(AGE_TOLERANCE_MS)) {
                oldestInputNs = inputNs;
                firstPeakMs = firstPeakMs == 0 ? peakMs : firstPeakMs;
                previousPeakMs = peakMs;
                peakMs = 0;
            }
            peakMs = Math.max(peakMs, ageMs);
            lastTimelyNs = ageMs < LATE_AGE_MS ? nowNs : lastTimelyNs;
            lastReportNs = nowNs;
            if (!overloadedPartitions.isEmpty() || isOverloaded(engine, nowNs - lastTimelyNs)) {
                overloadedPartitions = engine.backlog().getPartitionsList();
            }
        }

        private boolean isOverloaded(Engine engine, long lateDurationNs) {
            int ageMs = engine.backlog().getAgeMs();
            if (engine.isSaturated()) {
                return !engine.hasTwin() || ageMs >= LATE_AGE_MS;
            }
            if (engine.cpuState() == CpuState.CPU_CONTENDED || engine.cpuState() == CpuState.CPU_STALLED) {
                return lateDurationNs >= SLOW_MACHINE_GRACE_PERIOD_NS;
            }
            // A pause or a higher fixed cost raises the age once. Input beyond the capacity raises it with each tick.
            boolean isGrowing = previousPeakMs >= firstPeakMs + AGE_TOLERANCE_MS && ageMs > previousPeakMs;
            return ageMs >= MAX_AGE_MS || (isGrowing && ageMs >= (engine.hasTwin() ? LATE_AGE_MS : MIN_GROWING_AGE_MS));
        }
    }

    private final Map<String, Episode> episodesByEngineName = new HashMap<>();

    /** {@code reports} has the latest report of each node. */
    public ClusterBacklog mergeReports(Collection<BacklogReport> reports, long nowNs) {
        episodesByEngineName.values().removeIf(episode -> nowNs - episode.lastReportNs >= EPISODE_TIMEOUT_NS);
        if (reports.stream().allMatch(report -> report.getZoneBacklogsCount() == 0)) {
            return ClusterBacklog.NONE;
        }
        Map<Integer, Long> agesNs = new TreeMap<>();
        if (reports.stream().anyMatch(BacklogReporter::hasBacklog)) {
            agesNs.putAll(recordBacklogs(findFastestEngines(reports, BacklogReport::getZoneBacklogsList), nowNs));
            recordBacklogs(findFastestEngines(reports, BacklogReport::getPartitionBacklogsList), nowNs)
                    .forEach((partition, ageNs) -> agesNs.merge(partition, ageNs, Long::sum));
        }
        Set<Integer> overloaded = new TreeSet<>();
        episodesByEngineName.values().forEach(episode -> overloaded.addAll(episode.overloadedPartitions));
        return new ClusterBacklog(true, agesNs, overloaded);
    }

    /** Returns the longest backlog of each partition. */
    private Map<Integer, Long> recordBacklogs(Collection<Engine> engines, long nowNs) {
        Map<Integer, Long> agesNs = new TreeMap<>();
        for (Engine engine : engines) {
            Backlog backlog = engine.backlog();
            if (backlog.getAgeMs() > 0 && !backlog.getHasFilter()) {
                long ageNs = TimeUnit.MILLISECONDS.toNanos(backlog.getAgeMs());
                backlog.getPartitionsList().forEach(partition -> agesNs.merge(partition, ageNs, Math::max));
                episodesByEngineName
                        .computeIfAbsent(backlog.getEngineName(), _ -> new Episode(backlog.getAgeMs(), nowNs))
                        .addReport(engine, nowNs);
            }
        }
        return agesNs;
    }

    private static Collection<Engine> findFastestEngines(
            Collection<BacklogReport> reports, Function<BacklogReport, List<Backlog>> backlogs) {
        List<BacklogReport> hosts = reports.stream()
                .filter(report -> !backlogs.apply(report).isEmpty())
                .toList();
        int majorityState = findMajorityState(hosts);
        Map<String, Engine> enginesByName = new TreeMap<>();
        for (BacklogReport host : hosts) {
            CpuState state = host.getCpuState();
            int requiredState =
                    state == CpuState.CPU_STALLED ? CpuState.CPU_STALLED_VALUE : CpuState.CPU_CONTENDED_VALUE;
            boolean isSaturated = state != CpuState.CPU_FREE && majorityState >= requiredState;
            for (Backlog backlog : backlogs.apply(host)) {
                enginesByName.merge(
                        backlog.getEngineName(), new Engine(backlog, state, isSaturated, false), Engine::selectFaster);
            }
        }
        return enginesByName.values();
    }

    /** Returns the number of the highest {@link CpuState} that over half of {@code hosts} reach. */
    private static int findMajorityState(List<BacklogReport> hosts) {
        return hosts.stream()
                .mapToInt(BacklogReport::getCpuStateValue)
                .sorted()
                .skip(Math.max(0, hosts.size() - 1) / 2)
                .findFirst()
                .orElse(CpuState.CPU_FREE_VALUE);
    }
}
