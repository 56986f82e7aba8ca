package com.dellwyn.skyline.server.gateway.watch;

import com.dellwyn.skyline.server.proto.QueryDelta;
import com.dellwyn.skyline.server.proto.ZoneFrame;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The recent cuts of one zone instance on one stream. Its queries read them here, so a cut costs nothing per query. Confined to the
 * stream's event loop.
 */
final class ZoneProgress {
    /** Covers the time in which a gateway notices a silent evaluator. */
    private static final int MAX_CUT_COUNT = 64;

    /** The deltas of so many cuts are kept, so that a promotion can start from an earlier cut than the client's. */
    private static final int MAX_FRAME_COUNT = 8;

    private static final long BYTES_PER_DELTA = 100;

    private static final long FRAME_RETENTION_NS = TimeUnit.SECONDS.toNanos(3);

    /** An evaluator is behind once it lacks this many cuts of another, the first of them for one of the next two durations. */
    private static final int MIN_LAG_CUT_COUNT = 3;

    /** Applies if its node has sent no cut of any zone for this long. */
    private static final long MIN_SILENT_LAG_NS = TimeUnit.MILLISECONDS.toNanos(200);

    /**
     * Exceeds the differences between two healthy evaluators on busy cores. A promotion costs both of them CPU time, so false ones
     * cause further lags. See journal/start-of-a-load.md.
     */
    private static final long MIN_LAG_NS = TimeUnit.MILLISECONDS.toNanos(600);

    /** Or once it lacks one cut for this long. Two slow evaluators whose ticks alternate lack each other's cuts for less. */
    private static final long MAX_LAG_NS = TimeUnit.MILLISECONDS.toNanos(800);

    /** How long an evaluator must keep up before queries return to it from one that does too. */
    private static final long PROBATION_NS = TimeUnit.SECONDS.toNanos(5);

    /**
     * An evaluator is overloaded once it has fallen behind this often, each time within {@link #OVERLOAD_RETENTION_NS} of the last.
     * No query leaves for it then: two overloaded evaluators overtake each other all the time, and promotions add to their load.
     */
    private static final int OVERLOAD_LAG_COUNT = 3;

    /** Exceeds two ticks of an overloaded zone. With more, the lags of one fault would delay the failover of the next. */
    private static final long OVERLOAD_RETENTION_NS = TimeUnit.SECONDS.toNanos(5);

    /** A cut, and while it is recent the frame that has led to it. */
    static final class ReceivedCut {
        final long number;
        final Cut cut;
        private final long arrivalNs;
        private @Nullable ZoneFrame frame;
        private @Nullable ListMultimap<Long, QueryDelta> deltasByKey;

        /** The queries with a delta in a later frame of this cut, as after a delegation. Such frames are not kept. */
        private LongSet repeatedCutKeys = LongSet.of();

        private ReceivedCut(long number, Cut cut, long arrivalNs, ZoneFrame frame) {
            this.number = number;
            this.cut = cut;
            this.arrivalNs = arrivalNs;
            this.frame = frame;
        }

        /** Returns the frame, if it is kept and has every delta that the query has got at this cut. */
        @Nullable
        ZoneFrame findCompleteFrame(long queryKey) {
            return repeatedCutKeys.contains(queryKey) ? null : frame;
        }

        /** The frame must be present. */
        List<QueryDelta> listDeltas(long queryKey) {
            if (deltasByKey == null) {
                deltasByKey = Multimaps.index(Objects.requireNonNull(frame).getDeltasList(), QueryDelta::getQueryKey);
            }
            return deltasByKey.get(queryKey);
        }

        private void addRepeatedFrame(ZoneFrame repeated) {
            if (frame != null && repeated.getDeltasCount() > 0) {
                repeatedCutKeys = repeatedCutKeys.isEmpty() ? new LongOpenHashSet() : repeatedCutKeys;
                repeated.getDeltasList().forEach(delta -> repeatedCutKeys.add(delta.getQueryKey()));
            }
        }

        private void discardFrame() {
            repeatedCutKeys = LongSet.of();
            frame = null;
            deltasByKey = null;
        }
    }

    final long zoneInstance;
    Cut cut = Cut.EMPTY;

    /** The epoch of {@link #cut}. */
    long epoch;

    int openingCount;

    /** They run once the deltas of a new cut have been applied. */
    final Set<Runnable> cutListeners = new LinkedHashSet<>();

    /** Oldest first. */
    private final List<ReceivedCut> cuts = new ArrayList<>();

    private final LongSupplier lastStreamCutNs;
    private boolean isBehind;
    private long lastBehindNs;
    private int lagCount;
    private boolean isLagging;
    private long probationEndNs;

    /** {@code lastStreamCutNs} returns the arrival time of the latest new cut of any zone on the stream. */
    ZoneProgress(long zoneInstance, LongSupplier lastStreamCutNs, long nowNs) {
        this.lastStreamCutNs = lastStreamCutNs;
        this.zoneInstance = zoneInstance;
        probationEndNs = nowNs + MAX_LAG_NS;
    }

    /** Advances to {@code frameCut} and returns true, unless that is the latest cut. */
    boolean addFrame(ZoneFrame frame, Cut frameCut, long nowNs) {
        if (!cuts.isEmpty() && frameCut.hasSameSequences(cut)) {
            cuts.getLast().addRepeatedFrame(frame);
            return false;
        }
        cut = frameCut;
        epoch = frame.getEpoch();
        cuts.add(new ReceivedCut(cuts.isEmpty() ? 0 : getCutNumber() + 1, frameCut, nowNs, frame));
        if (cuts.size() > MAX_FRAME_COUNT) {
            cuts.get(cuts.size() - 1 - MAX_FRAME_COUNT).discardFrame();
        }
        if (cuts.size() > MAX_CUT_COUNT) {
            cuts.removeFirst();
        }
        return true;
    }

    /** Returns the number of the latest cut. */
    long getCutNumber() {
        return cuts.getLast().number;
    }

    /** Returns {@code lastCut} and the cuts before it from {@code minNumber} on, newest first. It is empty without {@code lastCut}. */
    List<ReceivedCut> listCutsUpTo(Cut lastCut, long minNumber) {
        int firstIndex = (int) Math.max(0, minNumber - cuts.getFirst().number);
        for (int index = cuts.size() - 1; index >= firstIndex; index--) {
            if (cuts.get(index).cut.hasSameSequences(lastCut)) {
                return cuts.subList(firstIndex, index + 1).reversed();
            }
        }
        return List.of();
    }

    void discardExpiredFrames(long nowNs) {
        for (ReceivedCut received : cuts.subList(Math.max(0, cuts.size() - MAX_FRAME_COUNT), cuts.size())) {
            if (nowNs - received.arrivalNs > FRAME_RETENTION_NS) {
                received.discardFrame();
            }
        }
    }

    /** Returns the heap usage of the kept frames. */
    long countFrameBytes() {
        long byteCount = 0;
        for (ReceivedCut received : cuts.subList(Math.max(0, cuts.size() - MAX_FRAME_COUNT), cuts.size())) {
            ZoneFrame frame = received.frame;
            byteCount += frame == null ? 0 : frame.getSerializedSize() + BYTES_PER_DELTA * frame.getDeltasCount();
        }
        return byteCount;
    }

    /** Frees memory, at the price of resets if a promotion follows. */
    void discardFrames() {
        cuts.forEach(ReceivedCut::discardFrame);
    }

    /** Returns how long this evaluator has lacked a cut of {@code other}, or 0 if that is too short to count as a lag. */
    long measureLagNs(ZoneProgress other, long nowNs) {
        int missingCount = 0;
        long lagNs = 0;
        for (ReceivedCut received : other.cuts.reversed()) {
            // An evaluator that has loaded during a growth has longer cuts, although the new partitions are empty.
            if (cut.covers(received.cut.getPrefix(cut.getPartitionCount()))) {
                break;
            }
            missingCount++;
            lagNs = nowNs - received.arrivalNs;
        }
        long minLagNs = nowNs - lastStreamCutNs.getAsLong() >= MIN_SILENT_LAG_NS ? MIN_SILENT_LAG_NS : MIN_LAG_NS;
        return lagNs >= (missingCount >= MIN_LAG_CUT_COUNT ? minLagNs : MAX_LAG_NS) ? lagNs : 0;
    }

    /** Compares this evaluator with all {@code evaluators} of its zone, and returns whether {@link #isLagging} has changed. */
    boolean updateLag(Collection<ZoneProgress> evaluators, long nowNs) {
        boolean wasLagging = isLagging;
        boolean wasBehind = isBehind;
        isBehind = evaluators.stream().anyMatch(other -> isBehind(other, nowNs));
        if (isBehind) {
            if (!wasBehind) {
                lagCount = nowNs - lastBehindNs < OVERLOAD_RETENTION_NS ? lagCount + 1 : 1;
            }
            lastBehindNs = nowNs;
            probationEndNs = nowNs + PROBATION_NS;
        }
        isLagging =
                isBehind && evaluators.stream().anyMatch(other -> !other.isOverloaded(nowNs) && isBehind(other, nowNs));
        return isLagging != wasLagging;
    }

    /** Returns whether the queries should leave for another evaluator of the zone, which is ahead. */
    boolean isLagging() {
        return isLagging;
    }

    /** Returns whether another evaluator is ahead, even if that is overloaded. */
    boolean isBehind() {
        return isBehind;
    }

    boolean isOnProbation(long nowNs) {
        return nowNs - probationEndNs < 0;
    }

    /** Each of two evaluators can lack a partition. Neither is then behind. */
    private boolean isBehind(ZoneProgress other, long nowNs) {
        return measureLagNs(other, nowNs) > 0 && other.measureLagNs(this, nowNs) == 0;
    }

    private boolean isOverloaded(long nowNs) {
        return lagCount >= OVERLOAD_LAG_COUNT && nowNs - lastBehindNs < OVERLOAD_RETENTION_NS;
    }
}
