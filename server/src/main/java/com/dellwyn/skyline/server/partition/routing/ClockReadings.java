package com.dellwyn.skyline.server.partition.routing;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * The wall clocks of any nodes, for a {@link ClusterClock} that lacks a majority of its samples. A reading is a range of
 * offsets from the local monotonic clock, as wide as its round trip, so a slow link still gives one. Not thread-safe.
 */
final class ClockReadings {
    private record OffsetRange(long minMs, long maxMs) {}

    private final long toleranceMs;
    private final Map<Integer, OffsetRange> rangesByNode = new TreeMap<>();

    ClockReadings(long toleranceMs) {
        this.toleranceMs = toleranceMs;
    }

    /** {@code sentMs} and {@code receivedMs} are on the local monotonic clock. */
    void recordReading(int nodeId, long wallTimeMs, long sentMs, long receivedMs) {
        rangesByNode.put(nodeId, new OffsetRange(wallTimeMs - receivedMs, wallTimeMs - sentMs));
    }

    boolean hasNode(int nodeId) {
        return rangesByNode.containsKey(nodeId);
    }

    int getNodeCount() {
        return rangesByNode.size();
    }

    void clearReadings() {
        rangesByNode.clear();
    }

    /** Returns an offset on which two nodes agree, so that one wrong clock cannot give it. Prefers {@code localOffsetMs}. */
    OptionalLong findSharedOffsetMs(long localOffsetMs) {
        if (countAgreeingNodes(localOffsetMs) >= 2) {
            return OptionalLong.of(localOffsetMs);
        }
        List<OffsetRange> ranges = List.copyOf(rangesByNode.values());
        for (int index = 0; index < ranges.size(); index++) {
            for (OffsetRange other : ranges.subList(0, index)) {
                long minMs = Math.max(ranges.get(index).minMs(), other.minMs());
                long maxMs = Math.min(ranges.get(index).maxMs(), other.maxMs());
                if (minMs <= maxMs + toleranceMs) {
                    return OptionalLong.of(minMs + (maxMs - minMs) / 2);
                }
            }
        }
        return OptionalLong.empty();
    }

    long countAgreeingNodes(long offsetMs) {
        return rangesByNode.values().stream()
                .filter(range -> offsetMs >= range.minMs() - toleranceMs && offsetMs <= range.maxMs() + toleranceMs)
                .count();
    }
}
