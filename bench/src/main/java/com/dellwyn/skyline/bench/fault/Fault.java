package com.dellwyn.skyline.bench.fault;

import com.dellwyn.skyline.bench.history.History.Interval;
import java.util.Set;

/**
 * A fault that was in force during {@code interval}.
 *
 * @param writablePartitions the partitions that kept a majority, and must take updates
 * @param unwritablePartitions the partitions that lost their majority, and must take none
 */
record Fault(
        FaultKind kind,
        String description,
        Interval interval,
        Set<Integer> writablePartitions,
        Set<Integer> unwritablePartitions) {}
