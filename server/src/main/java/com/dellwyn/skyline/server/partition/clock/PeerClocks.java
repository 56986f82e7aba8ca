package com.dellwyn.skyline.server.partition.clock;

import com.dellwyn.skyline.server.partition.state.ClockRules;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The latest sample of each peer's wall clock, which all partitions of a node share. Thread-safe.
 *
 * <p>Invariant: a sample counts only if the local wall clock has not stepped since its request. The monotonic clock stands
 * still in a suspension, so that is a step too.
 */
public final class PeerClocks {
    /** Reads the wall clock of a node. */
    public interface Reader {
        /** Passes the Unix time in milliseconds to {@code callback}, unless the call fails or exceeds {@code timeout}. */
        void readWallTime(int nodeId, Duration timeout, LongConsumer callback);
    }

    /** Both local clocks at one moment. */
    record LocalTime(long monotonicMs, long wallMs) {
        long getOffsetMs() {
            return wallMs - monotonicMs;
        }

        boolean hasSteppedSince(LocalTime earlier) {
            return Math.abs(getOffsetMs() - earlier.getOffsetMs()) > ClockRules.TOLERANCE_MS;
        }
    }

    /** Requests are numbered, because the monotonic clock does not order two moments across a suspension. */
    private record Request(
            long number, LocalTime time, @Nullable Runnable onSample) {}

    private record Sample(long requestNumber, LocalTime requestTime, long receivedMs, OffsetRange offsets) {
        boolean isCurrent(LocalTime now) {
            return now.monotonicMs() - receivedMs <= MAX_SAMPLE_AGE_MS && !now.hasSteppedSince(requestTime);
        }
    }

    static final long MAX_SAMPLE_AGE_MS = 5_000;

    /** Exceeds every round trip with which a leader can be elected. */
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

    private final int localNodeId;
    private final Reader reader;
    private final LongSupplier monotonicClockMs;
    private final LongSupplier wallClockMs;
    private final Map<Integer, Sample> samplesByNode = new HashMap<>();
    private final Map<Integer, Request> lastRequestsByNode = new HashMap<>();
    private final AtomicLong nextRequestNumber = new AtomicLong(1);

    public PeerClocks(int localNodeId, Reader reader, LongSupplier monotonicClockMs, LongSupplier wallClockMs) {
        this.localNodeId = localNodeId;
        this.reader = reader;
        this.monotonicClockMs = monotonicClockMs;
        this.wallClockMs = wallClockMs;
    }

    int getLocalNodeId() {
        return localNodeId;
    }

    long getNextRequestNumber() {
        return nextRequestNumber.get();
    }

    LocalTime readLocalTime() {
        return new LocalTime(monotonicClockMs.getAsLong(), wallClockMs.getAsLong());
    }

    /** Returns the clock of each of {@code nodeIds} that is the local one, or has a current sample from request {@code minRequestNumber} on. */
    synchronized SortedMap<Integer, OffsetRange> getOffsets(
            List<Integer> nodeIds, LocalTime now, long minRequestNumber) {
        SortedMap<Integer, OffsetRange> offsetsByNode = new TreeMap<>();
        for (int nodeId : nodeIds) {
            Sample sample = samplesByNode.get(nodeId);
            if (nodeId == localNodeId) {
                offsetsByNode.put(nodeId, new OffsetRange(now.getOffsetMs(), now.getOffsetMs()));
            } else if (sample != null && sample.isCurrent(now) && sample.requestNumber() >= minRequestNumber) {
                offsetsByNode.put(nodeId, sample.offsets());
            }
        }
        return offsetsByNode;
    }

    /** Samples each of {@code nodeIds} whose last request is {@code intervalMs} old or precedes a step. */
    void requestSamples(List<Integer> nodeIds, long intervalMs, LocalTime now) {
        requestSamples(
                nodeIds,
                now,
                last -> now.monotonicMs() - last.time().monotonicMs() >= intervalMs || now.hasSteppedSince(last.time()),
                null);
    }

    /** Samples each of {@code nodeIds} unless an earlier call has done so from {@code minRequestNumber} on. All calls must pass an equal {@code onSample}, which must not block. */
    void requestSamplesFrom(List<Integer> nodeIds, long minRequestNumber, Runnable onSample) {
        requestSamples(
                nodeIds,
                readLocalTime(),
                last -> last.number() < minRequestNumber || last.onSample() == null,
                onSample);
    }

    private void requestSamples(
            List<Integer> nodeIds, LocalTime now, Predicate<Request> isOutdated, @Nullable Runnable onSample) {
        for (int nodeId : nodeIds) {
            Request request = nodeId == localNodeId ? null : tryRecordRequest(nodeId, now, isOutdated, onSample);
            if (request != null) {
                reader.readWallTime(nodeId, REQUEST_TIMEOUT, wallMs -> {
                    recordSample(nodeId, request, wallMs);
                    if (onSample != null) {
                        onSample.run();
                    }
                });
            }
        }
    }

    private synchronized @Nullable Request tryRecordRequest(
            int nodeId, LocalTime now, Predicate<Request> isOutdated, @Nullable Runnable onSample) {
        Request last = lastRequestsByNode.get(nodeId);
        if (last != null && !isOutdated.test(last)) {
            return null;
        }
        Request request = new Request(nextRequestNumber.getAndIncrement(), now, onSample);
        lastRequestsByNode.put(nodeId, request);
        return request;
    }

    private synchronized void recordSample(int nodeId, Request request, long wallMs) {
        LocalTime requestTime = request.time();
        LocalTime now = readLocalTime();
        Sample previous = samplesByNode.get(nodeId);
        // After a pause of this node, a response can overtake its deadline.
        if (now.monotonicMs() - requestTime.monotonicMs() > REQUEST_TIMEOUT.toMillis()
                || (previous != null && previous.requestNumber() > request.number())) {
            return;
        }
        OffsetRange offsets = new OffsetRange(wallMs - now.monotonicMs(), wallMs - requestTime.monotonicMs());
        // Otherwise one slow response would hide a disagreement that is shorter than its round trip.
        if (previous != null && !now.hasSteppedSince(previous.requestTime())) {
            offsets = offsets.narrowTo(previous.offsets());
        }
        samplesByNode.put(nodeId, new Sample(request.number(), requestTime, now.monotonicMs(), offsets));
    }
}
