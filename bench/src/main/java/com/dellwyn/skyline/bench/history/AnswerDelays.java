package com.dellwyn.skyline.bench.history;

import com.dellwyn.skyline.bench.history.History.Frame;
import com.dellwyn.skyline.bench.history.History.Interval;
import com.dellwyn.skyline.bench.history.History.QueryTrace;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/**
 * Measures, for a standing query and a point in time, the delay until the query holds every update that was acknowledged by
 * then. It is an upper bound on the freshness of an update that is acknowledged at that time.
 */
public final class AnswerDelays {
    /** Not a multiple of any tick. */
    private static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(73);

    private final History history;
    private final AckIndex acks;

    public AnswerDelays(History history) {
        this.history = history;
        acks = new AckIndex(history);
    }

    /** Returns the delays in milliseconds, over all standing queries and the times in {@code interval}. */
    public Histogram measureDelaysMs(Interval interval) {
        return List.copyOf(history.queries).parallelStream()
                .filter(QueryTrace::requiresFreshness)
                .collect(
                        () -> new Histogram(3),
                        (delaysMs, query) -> recordDelays(query.frames(), interval, delaysMs),
                        Histogram::add);
    }

    /** Records the delays at evenly spaced times, and the highest at any time. */
    private void recordDelays(List<Frame> frames, Interval interval, Histogram delaysMs) {
        long sampleNs = interval.startNs();
        long missingNs = interval.startNs();
        long maxDelayNs = 0;
        for (int index = countFramesBefore(frames, sampleNs);
                index < frames.size() && missingNs < interval.endNs();
                index++) {
            Frame frame = frames.get(index);
            maxDelayNs = Math.max(maxDelayNs, frame.receivedNs() - missingNs);
            missingNs = Math.max(missingNs, acks.findEarliestMissingAckNs(frame.cut()));
            for (; sampleNs < Math.min(missingNs, interval.endNs()); sampleNs += SAMPLE_INTERVAL_NS) {
                delaysMs.recordValue(TimeUnit.NANOSECONDS.toMillis(Math.max(0, frame.receivedNs() - sampleNs)));
            }
        }
        delaysMs.recordValue(TimeUnit.NANOSECONDS.toMillis(maxDelayNs));
    }

    /** Returns the number of frames before the one that the client held at {@code timeNs}. */
    static int countFramesBefore(List<Frame> frames, long timeNs) {
        int low = 0;
        for (int high = frames.size(); high - low > 1; ) {
            int middle = (low + high) >>> 1;
            if (frames.get(middle).receivedNs() <= timeNs) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
