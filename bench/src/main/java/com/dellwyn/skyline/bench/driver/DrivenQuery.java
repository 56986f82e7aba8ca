package com.dellwyn.skyline.bench.driver;

import com.dellwyn.skyline.api.Error;
import com.dellwyn.skyline.api.PackedAnswer;
import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.bench.measure.Cuts;
import com.dellwyn.skyline.bench.measure.Figure;
import com.dellwyn.skyline.bench.measure.Latency;
import com.dellwyn.skyline.bench.measure.ResetClassifier;
import com.dellwyn.skyline.bench.measure.Timeline;
import com.dellwyn.skyline.bench.transport.Transport;
import com.dellwyn.skyline.bench.verify.HeldAnswer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The driver's state of one standing query: its cut, its pending moves and, if it is sampled, its answer. */
final class DrivenQuery implements Transport.SelectiveListener {
    private final int index;
    private final @Nullable HeldAnswer heldAnswer;
    private final EventLog events;
    private final CompletableFuture<Boolean> firstAnswer = new CompletableFuture<>();
    /** The scheduled times of the moves to the revisions after {@link #revision}. */
    private final Queue<Long> pendingMoveNanos = new ArrayDeque<>(1);

    private final ResetClassifier resets = new ResetClassifier();
    private boolean hasBeenReset;
    private volatile int resetCount;
    private @Nullable Timeline timeline;
    private long[] cut = {};
    private int revision = 1;

    DrivenQuery(int index, @Nullable HeldAnswer heldAnswer, EventLog events) {
        this.index = index;
        this.heldAnswer = heldAnswer;
        this.events = events;
    }

    /** Returns a future that completes with true at the first answer, or with false if the query fails before it. */
    CompletableFuture<Boolean> getFirstAnswer() {
        return firstAnswer;
    }

    synchronized void startMeasuring(Timeline newTimeline) {
        timeline = newTimeline;
        newTimeline.recordHeldCut(index, cut);
    }

    /** Registers a move before it is sent. */
    synchronized void onMove(Pickup pickup, long scheduledNanos) {
        pendingMoveNanos.add(scheduledNanos);
        if (heldAnswer != null) {
            heldAnswer.onMove(pickup);
        }
    }

    /** Returns whether the query includes {@code minCut}, and has no pending move from before {@code endNanos}. */
    synchronized boolean hasCaughtUp(long[] minCut, long endNanos) {
        return Cuts.includesCut(cut, minCut) && (pendingMoveNanos.isEmpty() || pendingMoveNanos.element() >= endNanos);
    }

    /** Returns the resets that neither the subscription nor a move has caused. */
    int getResetCount() {
        return resetCount;
    }

    synchronized long[] getCut() {
        return cut;
    }

    /** Records the outstanding pairs and moves with their current age. */
    synchronized void stopMeasuring() {
        if (timeline != null) {
            timeline.measured().getFreshness().closeQuery(index, cut);
            for (long scheduledNanos : pendingMoveNanos) {
                timeline.recordLatency(Latency.MOVE, scheduledNanos);
            }
            timeline = null;
        }
    }

    @Override
    public void onAnswer(PackedAnswer answer, int newRevision, long[] newCut, boolean stale) {
        try {
            applyAnswer(answer, newRevision, newCut, stale);
        } catch (RuntimeException e) {
            events.recordEvent(
                    Figure.ANSWERS_WRONG, () -> "WRONG ANSWER: query %d cannot apply it: %s".formatted(index, e));
        }
        firstAnswer.complete(true);
    }

    @Override
    public boolean readsChanges() {
        return heldAnswer != null;
    }

    @Override
    public boolean canResume() {
        return true;
    }

    @Override
    public void onError(Error error) {
        events.recordEvent(
                Figure.QUERIES_FAILED, () -> "query failed with %s: %s".formatted(error.getCode(), error.getMessage()));
        firstAnswer.complete(false);
    }

    @Override
    public synchronized void onDisconnect(Error cause) {
        resets.onDisconnect();
        events.recordEvent(Figure.DISCONNECTS, () -> "query lost its connection: " + cause.getMessage());
    }

    private synchronized void applyAnswer(PackedAnswer answer, int newRevision, long[] newCut, boolean stale) {
        if (!Cuts.includesCut(newCut, cut)
                || newRevision < revision
                || newRevision > revision + pendingMoveNanos.size()) {
            events.recordEvent(
                    Figure.CUT_REGRESSIONS,
                    () -> "REGRESSION: query %d went from revision %d at cut %s to revision %d at cut %s"
                            .formatted(index, revision, Arrays.toString(cut), newRevision, Arrays.toString(newCut)));
        }
        boolean isReset = resets.classifyEntry(answer.getReset(), newRevision) == ResetClassifier.Outcome.RESET;
        if (isReset) {
            resetCount = Math.incrementExact(resetCount);
        }
        if (isReset && !hasBeenReset && timeline != null && timeline.measured().containsTime(System.nanoTime())) {
            hasBeenReset = true;
            events.recordEvent(Figure.QUERIES_RESET, () -> "query %d needed a reset".formatted(index));
        }
        if (heldAnswer != null) {
            heldAnswer.onAnswer(answer, newRevision, newCut);
        }
        // A skipped revision's move ends with the first later revision.
        for (; revision < newRevision && !pendingMoveNanos.isEmpty(); revision++) {
            long scheduledNanos = pendingMoveNanos.remove();
            if (timeline != null) {
                timeline.recordLatency(Latency.MOVE, scheduledNanos);
            }
        }
        if (timeline != null) {
            long nowNanos = System.nanoTime();
            timeline.selectWindow(nowNanos).getFreshness().onCut(index, cut, newCut);
            timeline.recordHeldCut(index, newCut);
            if (stale && timeline.measured().containsTime(nowNanos)) {
                events.recordEvent(Figure.STALE_ANSWERS, () -> "query %d received a stale answer".formatted(index));
            }
        }
        cut = newCut;
    }
}
