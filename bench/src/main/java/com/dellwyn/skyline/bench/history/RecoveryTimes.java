package com.dellwyn.skyline.bench.history;

import com.dellwyn.skyline.bench.history.History.Frame;
import com.dellwyn.skyline.bench.history.History.Interval;
import com.dellwyn.skyline.bench.history.History.QueryTrace;
import com.dellwyn.skyline.bench.history.History.Write;
import com.dellwyn.skyline.bench.measure.Cuts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/** Measures, from a history, how the service resumed after a point in time. */
public final class RecoveryTimes {
    /**
     * Times since the start, which are empty if the history ends first.
     *
     * @param writesMs until each partition has applied an update that was sent after the start
     * @param freshMs until each standing query holds a frame that includes those updates and is not stale
     */
    public record Recovery(OptionalLong writesMs, OptionalLong freshMs) {}

    private static final Duration ACTIVITY_WINDOW = Duration.ofSeconds(5);

    /** An update sent this shortly before a fault may be interrupted by it. */
    private static final Duration IN_FLIGHT_WINDOW = Duration.ofSeconds(1);

    private final History history;
    /** The applied updates of each partition, by the time of their acknowledgement. */
    private final List<List<Write>> writesByPartition = new ArrayList<>();

    private final List<QueryTrace> standingQueries;

    public RecoveryTimes(History history) {
        this.history = history;
        for (int partition = 0; partition < history.getPartitionCount(); partition++) {
            writesByPartition.add(new ArrayList<>());
        }
        history.writes.stream()
                .filter(Write::isApplied)
                .sorted(Comparator.comparingLong(Write::endNs))
                .forEach(write -> writesByPartition.get(write.partition()).add(write));
        standingQueries =
                history.queries.stream().filter(QueryTrace::requiresFreshness).toList();
    }

    /**
     * Returns all partitions but those that were provably idle just before {@code timeNs}, as that of an empty region is:
     * they applied no update, while no update failed or waited.
     */
    public List<Integer> findActivePartitions(long timeNs) {
        var interval = new Interval(timeNs - ACTIVITY_WINDOW.toNanos(), timeNs);
        List<Integer> all =
                IntStream.range(0, history.getPartitionCount()).boxed().toList();
        List<Integer> active = all.stream()
                .filter(partition -> hasAppliedUpdate(partition, interval))
                .toList();
        return active.isEmpty() || hasUnservedUpdate(interval) ? all : active;
    }

    private boolean hasUnservedUpdate(Interval interval) {
        return history.writes.stream()
                .filter(write -> write.sentNs() < interval.endNs() - IN_FLIGHT_WINDOW.toNanos()
                        && write.endNs() > interval.startNs())
                .anyMatch(write -> write.endNs() > interval.endNs() || !write.isAcknowledged());
    }

    public Recovery measureRecovery(long startNs, List<Integer> partitions) {
        long[] resumeCut = new long[history.getPartitionCount()];
        long writesNs = startNs;
        for (int partition : partitions) {
            Optional<Write> write = findFirstWrite(partition, startNs);
            if (write.isEmpty()) {
                return new Recovery(OptionalLong.empty(), OptionalLong.empty());
            }
            resumeCut[partition] = write.get().sequence();
            writesNs = Math.max(writesNs, write.get().endNs());
        }
        long freshNs = standingQueries.parallelStream()
                .mapToLong(query -> query.frames().stream()
                        .filter(frame -> frame.receivedNs() > startNs
                                && !frame.isStale()
                                && Cuts.includesCut(frame.cut(), resumeCut))
                        .mapToLong(Frame::receivedNs)
                        .findFirst()
                        .orElse(AckIndex.NEVER_NS))
                .max()
                .orElse(AckIndex.NEVER_NS);
        return new Recovery(toMillis(startNs, writesNs), toMillis(startNs, freshNs));
    }

    /** Returns whether {@code partition} applied an update that was sent and acknowledged within {@code interval}. */
    public boolean hasAppliedUpdate(int partition, Interval interval) {
        return findFirstWrite(partition, interval.startNs())
                .filter(write -> write.endNs() < interval.endNs())
                .isPresent();
    }

    /** Returns the share of the standing queries that received at least {@code cutCount} different cuts. */
    public long getQueryPercentWithCuts(Interval interval, int cutCount) {
        long queryCount = standingQueries.parallelStream()
                .filter(query -> query.frames().stream()
                                .filter(frame -> frame.receivedNs() > interval.startNs()
                                        && frame.receivedNs() < interval.endNs())
                                .mapToLong(frame -> Arrays.stream(frame.cut()).sum())
                                .distinct()
                                .count()
                        >= cutCount)
                .count();
        return 100 * queryCount / Math.max(1, standingQueries.size());
    }

    /** Returns the periods after {@code startNs} in which some partition applied nothing for at least {@code minGap}. */
    public List<Interval> findWriteOutages(long startNs, Duration minGap) {
        List<Interval> gaps = new ArrayList<>();
        for (List<Write> writes : writesByPartition) {
            for (int index = 1; index < writes.size(); index++) {
                var gap = new Interval(
                        writes.get(index - 1).endNs(), writes.get(index).endNs());
                if (gap.startNs() > startNs && gap.endNs() - gap.startNs() >= minGap.toNanos()) {
                    gaps.add(gap);
                }
            }
        }
        return mergeOverlaps(gaps);
    }

    /**
     * Returns the periods after {@code startNs} in which some standing query lacked an update that was acknowledged more
     * than 2 s earlier.
     */
    public List<Interval> findLateAnswers(long startNs) {
        var acks = new AckIndex(history);
        return mergeOverlaps(standingQueries.parallelStream()
                .flatMap(query -> findLateAnswers(query.frames(), acks, startNs).stream())
                .toList());
    }

    private static List<Interval> findLateAnswers(List<Frame> frames, AckIndex acks, long startNs) {
        List<Interval> periods = new ArrayList<>();
        for (int index = 1; index < frames.size(); index++) {
            long lateNs = acks.findEarliestMissingAckNs(frames.get(index - 1).cut()) + FrameCheck.FRESHNESS_BOUND_NS;
            var period =
                    new Interval(Math.max(startNs, lateNs), frames.get(index).receivedNs());
            if (period.startNs() < period.endNs()) {
                periods.add(period);
            }
        }
        return mergeOverlaps(periods);
    }

    private static List<Interval> mergeOverlaps(List<Interval> intervals) {
        List<Interval> sorted = new ArrayList<>(intervals);
        sorted.sort(Comparator.comparingLong(Interval::startNs));
        List<Interval> merged = new ArrayList<>();
        for (Interval interval : sorted) {
            if (merged.isEmpty() || interval.startNs() > merged.getLast().endNs()) {
                merged.add(interval);
            } else {
                Interval last = merged.removeLast();
                merged.add(new Interval(last.startNs(), Math.max(last.endNs(), interval.endNs())));
            }
        }
        return merged;
    }

    private Optional<Write> findFirstWrite(int partition, long startNs) {
        return writesByPartition.get(partition).stream()
                .filter(write -> write.sentNs() > startNs)
                .findFirst();
    }

    private static OptionalLong toMillis(long startNs, long endNs) {
        return endNs == AckIndex.NEVER_NS ? OptionalLong.empty() : OptionalLong.of((endNs - startNs) / 1_000_000);
    }
}
