package com.dellwyn.skyline.server.backlog;

import java.util.Map;
import java.util.Set;

/**
 * The backlogs of all nodes, as {@link OverloadDetector} merges them.
 *
 * @param hasQueries false if no answer can be late
 * @param agesNs by partition, the backlog of its own engine plus the longest one of the zones whose main source it is
 * @param overloadedPartitions those whose updates must be limited
 */
public record ClusterBacklog(boolean hasQueries, Map<Integer, Long> agesNs, Set<Integer> overloadedPartitions) {
    /** Limits no update. */
    public static final ClusterBacklog NONE = new ClusterBacklog(false, Map.of(), Set.of());
}
