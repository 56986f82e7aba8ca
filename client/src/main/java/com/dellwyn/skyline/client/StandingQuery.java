package com.dellwyn.skyline.client;

import com.dellwyn.skyline.api.Error;
import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.MemberOrder;
import com.dellwyn.skyline.api.PackedAnswer;
import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.api.SkylineRequest;
import io.grpc.Status;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A query of a {@link Watcher} with its current answer. Thread-safe. */
public final class StandingQuery {
    private final AnswerState state = new AnswerState();
    private final Subscription subscription;
    private final ElapsedClock clock;
    private int revision;
    private List<Long> cut = List.of();
    private int totalCount;

    /** Null unless the answer is a window. */
    private @Nullable Comparator<Member> order;

    private boolean stale;
    private long freshUntilMs = Long.MIN_VALUE;
    private boolean ended;
    private @Nullable Error failure;

    StandingQuery(PackedStream stream, SkylineRequest query, AnswerListener listener) {
        clock = stream.elapsedClock;
        // Callbacks take this monitor first, so none sees the query before the subscription is assigned.
        synchronized (this) {
            subscription = stream.subscribe(query, new Receiver(listener), this::markEnded);
        }
    }

    /**
     * Returns a copy of the current answer, which is absent until the first one arrives.
     *
     * @throws io.grpc.StatusRuntimeException if the query was refused
     */
    public synchronized Optional<AnswerSnapshot> getAnswer() {
        if (failure != null) {
            throw Status.fromCode(Status.Code.valueOf(failure.getCode()))
                    .withDescription(failure.getMessage())
                    .asRuntimeException();
        }
        if (revision == 0) {
            return Optional.empty();
        }
        // No event reports this: a listener may block the thread that would deliver it.
        boolean isOverdue = clock.getTimeMs() > freshUntilMs;
        Map<String, Member> members = order == null ? state.copyMembers() : state.copyMembers(order);
        return Optional.of(new AnswerSnapshot(revision, cut, stale || isOverdue, members, totalCount));
    }

    /** Waits for an answer that satisfies {@code condition}, and returns it. */
    public synchronized AnswerSnapshot awaitAnswer(Predicate<AnswerSnapshot> condition, Duration timeout)
            throws InterruptedException, TimeoutException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (true) {
            long nowMs = clock.getTimeMs();
            Optional<AnswerSnapshot> answer = getAnswer().filter(condition);
            if (answer.isPresent()) {
                return answer.get();
            }
            long remainingNanos = deadlineNanos - System.nanoTime();
            if (remainingNanos <= 0) {
                throw new TimeoutException("no answer satisfied the condition within " + timeout.toMillis() + " ms");
            }
            long freshNanos =
                    nowMs > freshUntilMs ? Long.MAX_VALUE : TimeUnit.MILLISECONDS.toNanos(freshUntilMs - nowMs + 1);
            TimeUnit.NANOSECONDS.timedWait(this, Math.min(remainingNanos, freshNanos));
        }
    }

    /** Moves the pickup, and returns the revision of the answers for the new pickup. */
    public int move(Pickup pickup) {
        return subscription.move(pickup);
    }

    /** Moves the pickup and sets the threshold, and returns the revision of the answers for them. */
    public int move(Pickup pickup, double threshold) {
        return subscription.move(pickup, threshold);
    }

    /** Replaces the pickup, the threshold, the limits, the filters and the window, as {@link Subscription#move(SkylineRequest)}. */
    public int move(SkylineRequest newQuery) {
        return subscription.move(newQuery);
    }

    /** Ends the query. Its last answer stays readable, and is marked stale. */
    public void unsubscribe() {
        subscription.unsubscribe();
        markEnded();
    }

    private synchronized AnswerChange applyAnswer(
            PackedAnswer answer, int newRevision, long[] newCut, boolean isStale) {
        AnswerChange change = state.applyAnswer(
                answer, newRevision, Arrays.stream(newCut).boxed().toList(), isStale || ended);
        if (revision != newRevision) {
            SkylineRequest query = subscription.getOrder(newRevision);
            order = answer.hasTotalCount()
                    ? MemberOrder.parseName(query.getOrderBy()).createComparator(query.getScoreWeights())
                    : null;
        }
        totalCount = change.totalCount();
        revision = change.revision();
        cut = change.cut();
        stale = change.stale();
        freshUntilMs = subscription.nextFrameDeadlineMs;
        notifyAll();
        return change;
    }

    private synchronized void markStale() {
        stale = true;
        notifyAll();
    }

    /** A frame that is being delivered meanwhile cannot make the answer fresh again. */
    private synchronized void markEnded() {
        ended = true;
        markStale();
    }

    private synchronized void markFailed(Error error) {
        failure = error;
        notifyAll();
    }

    private final class Receiver implements PackedListener {
        private final AnswerListener listener;

        Receiver(AnswerListener listener) {
            this.listener = listener;
        }

        @Override
        public void onAnswer(PackedAnswer answer, int revision, long[] cut, boolean stale) {
            AnswerChange change;
            try {
                change = applyAnswer(answer, revision, cut, stale);
            } catch (IllegalArgumentException | VirtualMachineError e) {
                unsubscribe();
                onError(Failures.toError(Status.DATA_LOSS.withDescription(e.getMessage())));
                return;
            }
            try {
                listener.onChange(StandingQuery.this, change);
            } catch (Throwable e) {
                markFailed(Failures.toError(Status.CANCELLED.withDescription("the listener threw " + e)));
                throw e;
            }
        }

        @Override
        public boolean canResume() {
            return true;
        }

        @Override
        public void onError(Error error) {
            markFailed(error);
            listener.onError(error);
        }

        @Override
        public void onDisconnect(Error cause) {
            markStale();
            listener.onDisconnect(cause);
        }
    }
}
