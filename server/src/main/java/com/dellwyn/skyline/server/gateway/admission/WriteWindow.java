package com.dellwyn.skyline.server.gateway.admission;

import com.dellwyn.skyline.server.backlog.BacklogMeter;
import com.dellwyn.skyline.server.backlog.ClusterBacklog;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Counts a gateway's updates that answers do not yet include, and estimates the rate at which the engines apply them. An
 * update counts from its admission until it is older than the backlog. Both figures cover only the limited partitions. Not
 * thread-safe. See journal/write-admission.md.
 */
final class WriteWindow {
    /** A backlog begins at the arrival at its engine, and may have grown since its report. */
    private static final long UNMEASURED_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final long UNREPORTED_AGE_NS = TimeUnit.MILLISECONDS.toNanos(BacklogMeter.MIN_AGE_MS);

    /** Bounds the history while an engine hangs. */
    private static final long MAX_AGE_NS = TimeUnit.SECONDS.toNanos(20);

    /** While requests wait and no engine has a backlog, the rate cannot be measured, and doubles in this time. */
    private static final long DOUBLING_TIME_NS = TimeUnit.MILLISECONDS.toNanos(400);

    /** When a backlog ends, the rate returns to its recent peak, because a single stall says nothing about the capacity. */
    private static final long PEAK_TIME_CONSTANT_NS = TimeUnit.MILLISECONDS.toNanos(3_500);

    /** In updates per second. */
    private static final double MIN_RATE = 50;

    /** The updates that were acknowledged between two polls, and the window's content after them. Arrays are by partition. */
    @SuppressWarnings("ArrayRecordComponent") // Intervals are never compared.
    private record Interval(long endNs, int[] counts, int[] unappliedCounts, int inFlightCount) {}

    private final Queue<Interval> unappliedIntervals = new ArrayDeque<>();
    private final BitSet limitedPartitions = new BitSet();
    private int[] newCounts = new int[0];
    private int[] unappliedCounts = new int[0];
    private int inFlightCount;
    private long lastBacklogNs;
    private long lastPollNs;
    private double rate = MIN_RATE;
    private double peakRate;

    /** By Little's law, the content behind the last applied interval and the delay of its tick give the rate. */
    private Interval lastApplied = new Interval(0, newCounts, newCounts, 0);

    private long lastDelayNs = MAX_AGE_NS;

    WriteWindow(long nowNs) {
        lastPollNs = nowNs;
    }

    /** Returns updates per second. */
    double getRate() {
        return rate;
    }

    long getLastDelayNs() {
        return lastDelayNs;
    }

    /** Returns the time from the acknowledgement of an update that is admitted now until answers include it. */
    long estimateDelayNs() {
        return (long) (1e9 * (sumLimited(unappliedCounts) + inFlightCount) / rate);
    }

    /** {@code updateCount} is positive at an admission, and negative at its response. */
    void addInFlight(int updateCount) {
        inFlightCount += updateCount;
    }

    /** Counts an acknowledged update that has changed its truck. */
    void addChange(int partition) {
        if (partition >= newCounts.length) {
            newCounts = Arrays.copyOf(newCounts, partition + 1);
            unappliedCounts = Arrays.copyOf(unappliedCounts, partition + 1);
        }
        newCounts[partition]++;
        unappliedCounts[partition]++;
    }

    /** Ends the interval of the changes since the last call, which were acknowledged until {@code lastChangeNs}. */
    void onPoll(ClusterBacklog backlog, long lastChangeNs, boolean hasQueue, long nowNs) {
        long previousCount = sumLimited(unappliedCounts);
        limitedPartitions.clear();
        backlog.overloadedPartitions().forEach(limitedPartitions::set);
        if (Arrays.stream(newCounts).anyMatch(count -> count > 0)) {
            unappliedIntervals.add(new Interval(lastChangeNs, newCounts, unappliedCounts.clone(), inFlightCount));
            newCounts = new int[newCounts.length];
        }
        long ageNs = backlog.agesNs().entrySet().stream()
                .filter(entry -> limitedPartitions.isEmpty() || limitedPartitions.get(entry.getKey()))
                .mapToLong(entry -> entry.getValue())
                .max()
                .orElse(0);
        // The peak includes the rate that newly limited partitions had before.
        peakRate += 1e9
                * Math.max(0, sumLimited(unappliedCounts) - previousCount)
                / (Math.max(ageNs, UNREPORTED_AGE_NS) + UNMEASURED_DELAY_NS);
        boolean hasBacklog = removeApplied(ageNs, nowNs) > UNREPORTED_AGE_NS + 2 * UNMEASURED_DELAY_NS || ageNs > 0;
        lastBacklogNs = hasBacklog ? nowNs : lastBacklogNs;
        double measuredRate =
                1e9 * (sumLimited(lastApplied.unappliedCounts()) + lastApplied.inFlightCount()) / lastDelayNs;
        rate = Math.max(hasBacklog || !hasQueue ? MIN_RATE : rate, measuredRate);
        if (hasQueue && nowNs - lastBacklogNs > UNREPORTED_AGE_NS + UNMEASURED_DELAY_NS) {
            rate *= Math.pow(2, (double) (nowNs - lastPollNs) / DOUBLING_TIME_NS);
        }
        peakRate *= Math.exp((double) (lastPollNs - nowNs) / PEAK_TIME_CONSTANT_NS);
        if (limitedPartitions.isEmpty()) {
            peakRate = 0;
        } else if (ageNs == 0) {
            rate = Math.max(rate, peakRate);
            peakRate = rate;
        }
        lastPollNs = nowNs;
    }

    /** Returns the delay of the oldest update that it removes, or 0. */
    private long removeApplied(long ageNs, long nowNs) {
        long appliedUntilNs = nowNs - Math.clamp(ageNs, UNREPORTED_AGE_NS, MAX_AGE_NS) - UNMEASURED_DELAY_NS;
        long delayNs = 0;
        long removedCount = 0;
        while (!unappliedIntervals.isEmpty() && unappliedIntervals.element().endNs() - appliedUntilNs <= 0) {
            lastApplied = unappliedIntervals.remove();
            delayNs = Math.max(delayNs, nowNs - lastApplied.endNs());
            int[] counts = lastApplied.counts();
            for (int partition = 0; partition < counts.length; partition++) {
                unappliedCounts[partition] -= counts[partition];
                removedCount += counts[partition];
            }
        }
        if (removedCount > 0) {
            // The last few updates of a tick can leave in a later poll, with half the delay of its first ones.
            double weight = Math.min(
                    1,
                    4.0
                            * removedCount
                            / Arrays.stream(lastApplied.unappliedCounts()).sum());
            lastDelayNs = Math.max(delayNs, (long) (lastDelayNs + weight * (delayNs - lastDelayNs)));
        }
        return delayNs;
    }

    private long sumLimited(int[] counts) {
        return limitedPartitions.stream()
                .mapToLong(partition -> partition < counts.length ? counts[partition] : 0)
                .sum();
    }
}
