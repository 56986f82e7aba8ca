package com.dellwyn.skyline.bench.measure;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Groups updates by their scheduled time, and publishes each prefix of the groups once all its updates are
 * acknowledged. The caller serializes all calls, except those that read the prefixes.
 */
final class SendLog {
    /** The updates of a group count as scheduled with its first one, so a maximum is up to this much too high. */
    static final long GROUP_NANOS = 5_000_000;

    static final class Group {
        private final long scheduledNanos;
        private long[] highestSequences;
        private int pendingCount;

        private Group(long scheduledNanos, int partitionCount) {
            this.scheduledNanos = scheduledNanos;
            highestSequences = new long[partitionCount];
        }
    }

    /**
     * A group and all earlier ones.
     *
     * @param scheduledNanos the scheduled time of the last group
     * @param ackNanos the time of the last acknowledgement
     * @param cut the lowest cut that includes all updates
     */
    @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
    record Prefix(long scheduledNanos, long ackNanos, long[] cut) {}

    private final Deque<Group> pendingGroups = new ArrayDeque<>();
    private final AppendOnlyList<Prefix> prefixes = new AppendOnlyList<>();
    private long[] publishedCut;

    SendLog(int partitionCount) {
        publishedCut = new long[partitionCount];
    }

    Group addUpdate(long scheduledNanos) {
        Group group = pendingGroups.peekLast();
        if (group == null || scheduledNanos - group.scheduledNanos >= GROUP_NANOS) {
            group = new Group(scheduledNanos, publishedCut.length);
            pendingGroups.add(group);
        }
        group.pendingCount++;
        return group;
    }

    void acknowledgeUpdate(Group group, int partition, long sequence, long nowNanos) {
        group.highestSequences = Cuts.raiseSequence(group.highestSequences, partition, sequence);
        group.pendingCount--;
        while (!pendingGroups.isEmpty() && pendingGroups.getFirst().pendingCount == 0) {
            Group first = pendingGroups.removeFirst();
            long[] cut = first.highestSequences;
            for (int index = 0; index < publishedCut.length; index++) {
                cut = Cuts.raiseSequence(cut, index, publishedCut[index]);
            }
            publishedCut = cut;
            prefixes.add(new Prefix(first.scheduledNanos, nowNanos, cut));
        }
    }

    /** Returns the scheduled time of the group at {@code index}, or {@code Long.MAX_VALUE} if there is none yet. */
    long getScheduledNanos(int index) {
        if (index < prefixes.getSize()) {
            return prefixes.get(index).scheduledNanos();
        }
        return pendingGroups.isEmpty() ? Long.MAX_VALUE : pendingGroups.getFirst().scheduledNanos;
    }

    Prefix getPrefix(int index) {
        return prefixes.get(index);
    }

    /** Returns the number of published prefixes that {@code cut} includes, which is at least {@code minCount}. */
    int countIncludedPrefixes(long[] cut, int minCount) {
        int low = minCount;
        int high = prefixes.getSize();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (Cuts.includesCut(cut, prefixes.get(middle).cut())) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
