package com.dellwyn.skyline.server.replication;

import java.util.List;

/**
 * Whether a replica holds the history that its state machine keeps outside snapshots, such as a change feed.
 *
 * @param isCopying whether it may lack history that a reachable replica has
 * @param unreachableNodeIds the nodes that did not answer a request for history that it still lacks
 * @param hasRecentGap whether that history is known to exist and may be within its retention
 */
public record HistoryStatus(boolean isCopying, List<Integer> unreachableNodeIds, boolean hasRecentGap) {
    public static final HistoryStatus COMPLETE = new HistoryStatus(false, List.of(), false);
    public static final HistoryStatus COPYING = new HistoryStatus(true, List.of(), false);
}
