package com.dellwyn.skyline.bench.history;

import com.dellwyn.skyline.bench.history.History.Frame;
import com.dellwyn.skyline.bench.history.History.Interval;
import com.dellwyn.skyline.bench.history.History.QueryTrace;
import com.dellwyn.skyline.bench.history.History.Staleness;
import com.dellwyn.skyline.bench.measure.Cuts;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/** Checks every frame of a query for monotonic cuts, for a false {@code stale: false}, for freshness, and for gaps. */
final class FrameCheck {
    static final long FRESHNESS_BOUND_NS = Duration.ofSeconds(2).toNanos();

    /** The allowance for a frame between two processes whose link has no fault. */
    private static final long TRANSIT_NS = Duration.ofMillis(500).toNanos();

    /** A running gateway lists each query at least once a second. */
    private static final long SILENCE_NS = Duration.ofMillis(1_500).toNanos();

    private final History history;
    private final AckIndex acks;
    private final Violations violations;

    FrameCheck(History history, Violations violations) {
        this.history = history;
        this.acks = new AckIndex(history);
        this.violations = violations;
    }

    void checkQuery(QueryTrace query) {
        Frame previous = new Frame(0, 0, 1, query.minCut(), true);
        for (Frame frame : query.frames()) {
            checkOrder(query, previous, frame);
            if (frame.staleness() != Staleness.STALE) {
                checkNotStale(query, previous, frame);
            }
            if (query.requiresFreshness()) {
                checkFreshness(query, previous, frame.receivedNs());
            }
            previous = frame;
        }
        if (query.requiresFreshness()) {
            checkFreshness(query, previous, AckIndex.NEVER_NS);
        }
        checkListings(query);
    }

    /** Each frame must soon be followed by the next one or by the end of its stream. */
    private void checkListings(QueryTrace query) {
        List<Frame> frames = query.frames();
        int index = 0;
        for (long disconnectNs : query.disconnectTimesNs()) {
            for (; index < frames.size() && frames.get(index).receivedNs() <= disconnectNs; index++) {
                long nextNs = index + 1 < frames.size() ? frames.get(index + 1).receivedNs() : disconnectNs;
                checkGap(query, frames.get(index).receivedNs(), Math.min(nextNs, disconnectNs));
            }
        }
    }

    private void checkGap(QueryTrace query, long fromNs, long toNs) {
        if (toNs - fromNs > SILENCE_NS
                && toNs
                                - fromNs
                                - history.getStalledNs(fromNs, toNs)
                                - History.sumOverlapsNs(history.gatewayPauses, fromNs, toNs)
                        > SILENCE_NS) {
            violations.addViolation(
                    Promise.LISTING,
                    toNs,
                    "%s was in no frame since %s".formatted(query.name(), History.formatSeconds(fromNs)));
        }
    }

    private void checkOrder(QueryTrace query, Frame previous, Frame frame) {
        if (frame.cut().length != history.getPartitionCount() || !Cuts.includesCut(frame.cut(), previous.cut())) {
            violations.addViolation(
                    Promise.MONOTONIC_CUTS,
                    frame.receivedNs(),
                    "%s went from cut %s to %s"
                            .formatted(query.name(), Arrays.toString(previous.cut()), Arrays.toString(frame.cut())));
        }
        if (frame.revision() < previous.revision()) {
            violations.addViolation(
                    Promise.API_RULES,
                    frame.receivedNs(),
                    "%s went from revision %d to %d".formatted(query.name(), previous.revision(), frame.revision()));
        }
    }

    /**
     * The promise is about the send time, which a client can only bound from below: a frame was sent after the request
     * that precedes it, and after each update in its cut.
     */
    private void checkNotStale(QueryTrace query, Frame previous, Frame frame) {
        long missingAckNs = acks.findEarliestMissingAckNs(frame.cut());
        if (frame.receivedNs() - missingAckNs <= FRESHNESS_BOUND_NS) {
            return;
        }
        long sentNs = Math.max(frame.requestedNs(), acks.findLatestIncludedSendNs(frame.cut()));
        if (sentNs - missingAckNs > FRESHNESS_BOUND_NS) {
            violations.addViolation(
                    Promise.NO_MIXING,
                    frame.receivedNs(),
                    "%s got stale: false with cut %s, sent at %s or later, without an update acknowledged at %s"
                            .formatted(
                                    query.name(),
                                    Arrays.toString(frame.cut()),
                                    History.formatSeconds(sentNs),
                                    History.formatSeconds(missingAckNs)));
        } else {
            checkArrival(query, previous, frame, missingAckNs);
        }
    }

    /**
     * Covers the frames whose send time has no tight bound. The first frame after a silence may have been on its way to
     * the socket when the gateway was paused, so it is judged by the arrival of {@code previous}.
     */
    private void checkArrival(QueryTrace query, Frame previous, Frame frame, long missingAckNs) {
        long arrivalNs =
                frame.receivedNs() - previous.receivedNs() > SILENCE_NS ? previous.receivedNs() : frame.receivedNs();
        if (arrivalNs - missingAckNs - history.getStalledNs(missingAckNs, arrivalNs)
                > FRESHNESS_BOUND_NS + TRANSIT_NS) {
            violations.addViolation(
                    frame.isStale() ? Promise.LATE_SERVER_FLAG : Promise.LATE_FRAME,
                    frame.receivedNs(),
                    "%s got stale: false with cut %s, without an update acknowledged at %s"
                            .formatted(
                                    query.name(), Arrays.toString(frame.cut()), History.formatSeconds(missingAckNs)));
        }
    }

    /** The client held {@code frame} until {@code endNs}. An update from before a healthy period counts from its start. */
    private void checkFreshness(QueryTrace query, Frame frame, long endNs) {
        long missingAckNs = acks.findEarliestMissingAckNs(frame.cut());
        if (endNs - missingAckNs <= FRESHNESS_BOUND_NS) {
            return;
        }
        if (!checkIntervals(Promise.FRESHNESS, history.healthyIntervals, query, frame, missingAckNs, endNs)) {
            checkIntervals(Promise.REJOIN_FRESHNESS, history.rejoinedIntervals, query, frame, missingAckNs, endNs);
        }
    }

    /** Returns whether the query lacked an update for too long within one of {@code intervals}. */
    private boolean checkIntervals(
            Promise promise,
            Iterable<Interval> intervals,
            QueryTrace query,
            Frame frame,
            long missingAckNs,
            long endNs) {
        boolean isViolated = false;
        for (Interval interval : intervals) {
            long fromNs = Math.max(missingAckNs, interval.startNs());
            long toNs = Math.min(endNs, interval.endNs());
            if (toNs > frame.receivedNs() && toNs - fromNs - history.getStalledNs(fromNs, toNs) > FRESHNESS_BOUND_NS) {
                isViolated = true;
                violations.addViolation(
                        promise,
                        toNs,
                        "%s still held cut %s, without an update acknowledged at %s"
                                .formatted(
                                        query.name(),
                                        Arrays.toString(frame.cut()),
                                        History.formatSeconds(missingAckNs)));
            }
        }
        return isViolated;
    }
}
