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
import java.util.function.Predicate;

/**
 * The reported backlogs of all nodes. Of the engines that evaluate one zone or partition, only the fastest counts.
 *
 * @param agesNs by partition, the backlog of its own engine plus the longest one of the zones whose main source it is
 * @param overloadedPartitions those with a backlog on a node that lacks CPU time because of its load
 */
public record ClusterBacklog(Map<Integer, Long> agesNs, Set<Integer> overloadedPartitions) {
    public static final ClusterBacklog NONE = new ClusterBacklog(Map.of(), Set.of());

    private record Engine(Backlog backlog, boolean isSaturated, boolean hasSheddingFailed) {
        /** One of two evaluators can be removed, which must precede a delay of writers. */
        Engine selectFaster(Engine other) {
            Engine faster = backlog.getAgeMs() <= other.backlog.getAgeMs() ? this : other;
            return new Engine(faster.backlog, faster.isSaturated && faster.hasSheddingFailed, faster.hasSheddingFailed);
        }
    }

    /** Returns {@link #NONE} if no zone has a client, because then no answer can be late. */
    public static ClusterBacklog mergeReports(Collection<BacklogReport> reports) {
        if (reports.stream().allMatch(report -> report.getZoneBacklogsCount() == 0)
                || reports.stream().noneMatch(ClusterBacklog::hasBacklog)) {
            return NONE;
        }
        Set<Integer> overloaded = new TreeSet<>();
        Map<Integer, Long> agesNs = findMaxAgesNs(reports, BacklogReport::getZoneBacklogsList, overloaded);
        findMaxAgesNs(reports, BacklogReport::getPartitionBacklogsList, overloaded)
                .forEach((partition, ageNs) -> agesNs.merge(partition, ageNs, Long::sum));
        return new ClusterBacklog(agesNs, overloaded);
    }

    static boolean hasBacklog(BacklogReport report) {
        Predicate<Backlog> isLong = backlog -> backlog.getAgeMs() > 0;
        return report.getZoneBacklogsList().stream().anyMatch(isLong)
                || report.getPartitionBacklogsList().stream().anyMatch(isLong);
    }

    /** Adds the sources of the engines on saturated nodes to {@code saturatedPartitions}. */
    private static Map<Integer, Long> findMaxAgesNs(
            Collection<BacklogReport> reports,
            Function<BacklogReport, List<Backlog>> backlogs,
            Set<Integer> saturatedPartitions) {
        List<BacklogReport> hosts = reports.stream()
                .filter(report -> !backlogs.apply(report).isEmpty())
                .toList();
        int majorityState = findMajorityState(hosts);
        Map<String, Engine> fastestEngines = new HashMap<>();
        for (BacklogReport host : hosts) {
            // A node that lacks CPU time while most others do not is slow, or catches up after a pause, unless its own
            // work keeps using that time.
            int requiredState = host.getCpuState() == CpuState.CPU_STALLED
                    ? CpuState.CPU_STALLED_VALUE
                    : CpuState.CPU_CONTENDED_VALUE;
            boolean isSaturated = (host.getCpuState() == CpuState.CPU_BUSY && host.getSheddingFailed())
                    || (host.getCpuState() != CpuState.CPU_FREE && majorityState >= requiredState);
            for (Backlog backlog : backlogs.apply(host)) {
                fastestEngines.merge(
                        backlog.getEngineName(),
                        new Engine(backlog, isSaturated, host.getSheddingFailed()),
                        Engine::selectFaster);
            }
        }
        Map<Integer, Long> agesNs = new TreeMap<>();
        for (Engine engine : fastestEngines.values()) {
            long ageNs = TimeUnit.MILLISECONDS.toNanos(engine.backlog().getAgeMs());
            engine.backlog().getPartitionsList().forEach(partition -> agesNs.merge(partition, ageNs, Math::max));
            if (engine.isSaturated()) {
                saturatedPartitions.addAll(engine.backlog().getPartitionsList());
            }
        }
        return agesNs;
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
