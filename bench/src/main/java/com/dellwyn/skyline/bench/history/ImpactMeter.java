package com.dellwyn.skyline.bench.history;

import com.dellwyn.skyline.bench.history.History.Frame;
import com.dellwyn.skyline.bench.history.History.Interval;
import com.dellwyn.skyline.bench.history.History.QueryTrace;
import com.dellwyn.skyline.bench.history.History.Restart;
import com.dellwyn.skyline.bench.history.History.ScheduledWrite;
import com.dellwyn.skyline.bench.history.History.Write;
import com.dellwyn.skyline.bench.measure.Cuts;
import com.dellwyn.skyline.bench.measure.EndToEndTracker;
import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Measures the {@link Impact} of any interval of a complete history, by replaying it into an {@link EndToEndTracker}. */
public final class ImpactMeter {
    private static final double SAMPLED_UPDATES_PER_SECOND = 200;

    private record Event(long timeNs, Runnable action) {}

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
        createEvents(tracker, windowWrites).forEachRemaining(event -> {
            clock.set(event.timeNs());
            event.action().run();
        });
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

    /** Registers {@code windowWrites}, and returns their acknowledgements and the frames that can deliver them, by time. */
    private Iterator<Event> createEvents(EndToEndTracker tracker, List<ScheduledWrite> windowWrites) {
        List<Event> acknowledgements = new ArrayList<>();
        long[] finalCut = new long[history.getPartitionCount()];
        for (ScheduledWrite scheduled : windowWrites) {
            EndToEndTracker.PendingUpdate update = tracker.onScheduled(scheduled.scheduledNs());
            Write write = scheduled.write();
            if (write.isAcknowledged()) {
                finalCut[write.partition()] = Math.max(finalCut[write.partition()], write.sequence());
                acknowledgements.add(new Event(
                        write.endNs(), () -> tracker.onAcknowledgement(update, write.partition(), write.sequence())));
            }
        }
        Comparator<Event> byTime = Comparator.comparingLong(Event::timeNs);
        acknowledgements.sort(byTime);
        List<Iterator<Event>> sources = new ArrayList<>(List.of(acknowledgements.iterator()));
        for (int index = 0; index < queries.size(); index++) {
            int queryIndex = index;
            List<Frame> frames = selectFrames(
                    queries.get(index).frames(), windowWrites.getFirst().scheduledNs(), finalCut);
            sources.add(Iterators.transform(
                    frames.iterator(),
                    frame -> new Event(frame.receivedNs(), () -> tracker.onCut(queryIndex, frame.cut()))));
        }
        return Iterators.mergeSorted(sources, byTime);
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
