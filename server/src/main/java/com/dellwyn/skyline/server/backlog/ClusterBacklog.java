package com.dellwyn.skyline.server.backlog;

import com.dellwyn.skyline.server.proto.Backlog;
import com.dellwyn.skyline.server.proto.BacklogReport;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * The reported backlogs of all nodes.
 *
 * @param agesNs by partition, the backlog of its own engine plus the longest one of the zones whose main source it is
 * @param commonAgeNs the longest backlog of a partition, plus the longest one outside the slowest eighth of the zones
 */
public record ClusterBacklog(Map<Integer, Long> agesNs, long commonAgeNs) {
    /** Returns empty if no zone has a client, because then no answer can be late. */
    public static Optional<ClusterBacklog> mergeReports(Collection<BacklogReport> reports) {
        int zoneCount = reports.stream().mapToInt(BacklogReport::getZoneCount).sum();
        if (zoneCount == 0) {
            return Optional.empty();
        }
        List<Backlog> zones = listLongestFirst(reports, BacklogReport::getZoneBacklogsList);
        List<Backlog> partitions = listLongestFirst(reports, BacklogReport::getPartitionBacklogsList);
        Map<Integer, Long> agesNs = findMaxAgesNs(zones);
        findMaxAgesNs(partitions).forEach((partition, ageNs) -> agesNs.merge(partition, ageNs, Long::sum));
        return Optional.of(new ClusterBacklog(agesNs, getAgeNs(partitions, 0) + getAgeNs(zones, zoneCount / 8)));
    }

    private static List<Backlog> listLongestFirst(
            Collection<BacklogReport> reports, Function<BacklogReport, List<Backlog>> backlogs) {
        return reports.stream()
                .map(backlogs)
                .flatMap(List::stream)
                .sorted(Comparator.comparingInt(Backlog::getAgeMs).reversed())
                .toList();
    }

    private static Map<Integer, Long> findMaxAgesNs(List<Backlog> backlogs) {
        Map<Integer, Long> agesNs = new TreeMap<>();
        for (Backlog backlog : backlogs) {
            long ageNs = TimeUnit.MILLISECONDS.toNanos(backlog.getAgeMs());
            backlog.getPartitionsList().forEach(partition -> agesNs.merge(partition, ageNs, Math::max));
        }
        return agesNs;
    }

    private static long getAgeNs(List<Backlog> backlogs, int index) {
        return index < backlogs.size()
                ? TimeUnit.MILLISECONDS.toNanos(backlogs.get(index).getAgeMs())
                : 0;
    }
}
