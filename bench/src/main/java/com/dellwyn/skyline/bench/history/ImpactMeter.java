package com.dellwyn.skyline.bench.history;

import static java.util.Objects.requireNonNull;

import com.dellwyn.skyline.bench.history.History.Frame;
import com.dellwyn.skyline.bench.history.History.Interval;
import com.dellwyn.skyline.bench.history.History.QueryTrace;
import com.dellwyn.skyline.bench.history.History.Restart;
import com.dellwyn.skyline.bench.history.History.ScheduledWrite;
import com.dellwyn.skyline.bench.history.History.Write;
import com.dellwyn.skyline.bench.measure.Cuts;
import com.dellwyn.skyline.bench.measure.EndToEndTracker;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Measures the {@link Impact} of any interval of a complete history, by replaying it into an {@link EndToEndTracker}. */
public final class ImpactMeter {
    private static final double SAMPLED_UPDATES_PER_SECOND = 200;
    private static final long REPLAY_STEP_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private record Acknowledgement(EndToEndTracker.PendingUpdate update, Write write) {}

    private final History history;
    private final List<QueryTrace> queries;
    private final List<ScheduledWrite> writes;

    /** An update that is still outstanding at this time counts with its age. */
    private final long historyEndNs;

    public ImpactMeter(History history) {
        this.history = history;
        queries = history.queries.stream().filter(QueryTrace::requiresFreshness).toList();
        writes = history.scheduledWrites.stream()
                .sorted(Comparator.comparingLong(ScheduledWrite::scheduledNs))
                .toList();
        historyEndNs = Math.max(
                writes.stream().mapToLong(write -> write.write().endNs()).max().orElse(0),
                queries.stream()
                        .filter(query -> !query.frames().isEmpty())
                        .mapToLong(query -> query.frames().getLast().receivedNs())
                        .max()
                        .orElse(0));
    }

    public Impact measureImpact(Interval interval) {
        List<ScheduledWrite> windowWrites = writes.stream()
                .filter(write -> write.scheduledNs() >= interval.startNs() && write.scheduledNs() < interval.endNs())
                .toList();
        if (windowWrites.isEmpty() || queries.isEmpty()) {
            return new Impact(0, 0, 0, computeResetPercent(interval));
        }
        double seconds = (interval.endNs() - interval.startNs()) / 1e9;
        var clock = new AtomicLong();
        var tracker = new EndToEndTracker(
                interval.startNs(),
                interval.endNs(),
                history.getPartitionCount(),
                queries.size(),
                SAMPLED_UPDATES_PER_SECOND * seconds / windowWrites.size(),
                clock::get);
        replayHistory(tracker, clock, windowWrites);
        clock.set(historyEndNs);
        EndToEndTracker.Result result = tracker.finish();
        return new Impact(
                TimeUnit.MICROSECONDS.toMillis(result.histogram().getValueAtPercentile(99)),
                TimeUnit.NANOSECONDS.toMillis(result.maxNanos()),
                Math.min(100, result.lateness().computePercent(queries.size(), seconds)),
                computeResetPercent(interval));
    }

    /** Returns the share of the standing queries that needed a reset within {@code interval}. */
    public double computeResetPercent(Interval interval) {
        long resetCount = history.restarts.stream()
                .filter(restart -> restart.isReset()
                        && restart.timeNs() >= interval.startNs()
                        && restart.timeNs() <= interval.endNs())
                .map(Restart::queryName)
                .distinct()
                .count();
        return 100.0 * resetCount / Math.max(1, queries.size());
    }

    /** Replays {@code windowWrites} and the frames that can deliver them, in steps within which the queries run in parallel. */
    private void replayHistory(EndToEndTracker tracker, AtomicLong clock, List<ScheduledWrite> windowWrites) {
        List<Acknowledgement> acknowledgements = new ArrayList<>();
        long[] finalCut = new long[history.getPartitionCount()];
        for (ScheduledWrite scheduled : windowWrites) {
            EndToEndTracker.PendingUpdate update = tracker.onScheduled(scheduled.scheduledNs());
            Write write = scheduled.write();
            if (write.isAcknowledged()) {
                finalCut[write.partition()] = Math.max(finalCut[write.partition()], write.sequence());
                acknowledgements.add(new Acknowledgement(update, write));
            }
        }
        acknowledgements.sort(Comparator.comparingLong(ack -> ack.write().endNs()));
        PeekingIterator<Acknowledgement> acks = Iterators.peekingIterator(acknowledgements.iterator());
        long startNs = windowWrites.getFirst().scheduledNs();
        List<PeekingIterator<Frame>> frames = queries.parallelStream()
                .map(query -> Iterators.peekingIterator(
                        selectFrames(query.frames(), startNs, finalCut).iterator()))
                .toList();
        for (long endNs = startNs; acks.hasNext() || frames.stream().anyMatch(Iterator::hasNext); ) {
            endNs += REPLAY_STEP_NS;
            while (acks.hasNext() && requireNonNull(acks.peek()).write().endNs() < endNs) {
                Acknowledgement ack = requireNonNull(acks.next());
                clock.set(ack.write().endNs());
                tracker.onAcknowledgement(
                        ack.update(), ack.write().partition(), ack.write().sequence());
            }
            replayFrames(tracker, frames, endNs);
        }
    }

    private static void replayFrames(EndToEndTracker tracker, List<PeekingIterator<Frame>> framesByQuery, long endNs) {
        IntStream.range(0, framesByQuery.size()).parallel().forEach(queryIndex -> {
            PeekingIterator<Frame> frames = framesByQuery.get(queryIndex);
            while (frames.hasNext() && requireNonNull(frames.peek()).receivedNs() < endNs) {
                Frame frame = requireNonNull(frames.next());
                tracker.onCut(queryIndex, frame.cut(), frame.receivedNs());
            }
        });
    }

    /** Returns the frames from the one that was held at {@code startNs} to the first that includes {@code finalCut}. */
    private static List<Frame> selectFrames(List<Frame> frames, long startNs, long[] finalCut) {
        int startIndex = AnswerDelays.countFramesBefore(frames, startNs);
        int lastIndex = startIndex;
        while (lastIndex < frames.size()
                && !Cuts.includesCut(frames.get(lastIndex).cut(), finalCut)) {
            lastIndex++;
        }
        return frames.subList(startIndex, Math.min(lastIndex + 1, frames.size()));
    }
}
