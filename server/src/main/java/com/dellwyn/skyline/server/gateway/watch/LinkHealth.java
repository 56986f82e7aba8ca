package com.dellwyn.skyline.server.gateway.watch;

import java.util.concurrent.TimeUnit;

/**
 * Whether queries may use one coordinator link. Its clock is the sum of the intervals passed to {@link #advance}, from
 * which the caller omits its own pauses, so a paused gateway does not time out its coordinators.
 *
 * <pre>
 * INITIAL -> HEALTHY        the first message arrives
 * FAILED -> HEALTHY         a new stream answers at once after a timeout, so one of the two nodes was only slow
 * FAILED -> RECOVERING      the first message of a new stream arrives otherwise
 * RECOVERING -> HEALTHY     the stream outlasts the probation, which doubles with each failure that follows it soon
 * HEALTHY -> RECOVERING     the coordinator is cut off from partitions, which also restarts the probation
 * any -> FAILED             the stream ends or is silent, or the node is unreachable
 * </pre>
 */
final class LinkHealth {
    /** Liveness is judged on other connections too, so the stream alone may be broken. */
    private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
    /** Less than a fallback waits before it starts a zone whose owner is alive. */
    private static final long FALSE_ALARM_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    private static final long MIN_PROBATION_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long MAX_PROBATION_NANOS = TimeUnit.SECONDS.toNanos(60);

    enum State {
        INITIAL,
        HEALTHY,
        FAILED,
        RECOVERING
    }

    private State state = State.INITIAL;
    private long stateNanos;
    private long silenceNanos;
    private long probationNanos;
    private boolean wasHealthyUntilTimeout;

    State getState() {
        return state;
    }

    void onMessage() {
        silenceNanos = 0;
        if (state == State.INITIAL) {
            enterState(State.HEALTHY);
        } else if (state == State.FAILED) {
            enterState(wasHealthyUntilTimeout && stateNanos < FALSE_ALARM_NANOS ? State.HEALTHY : State.RECOVERING);
        }
    }

    void onCutOff() {
        probationNanos = Math.max(probationNanos, MIN_PROBATION_NANOS);
        enterState(State.RECOVERING);
    }

    void onFailure(boolean isTimeout) {
        wasHealthyUntilTimeout = state == State.HEALTHY && isTimeout;
        if (state == State.INITIAL || state == State.HEALTHY) {
            probationNanos = stateNanos > MAX_PROBATION_NANOS
                    ? MIN_PROBATION_NANOS
                    : Math.clamp(2 * probationNanos, MIN_PROBATION_NANOS, MAX_PROBATION_NANOS);
        }
        silenceNanos = 0;
        enterState(State.FAILED);
    }

    void advance(long elapsedNanos) {

        stateNanos += elapsedNanos;
        silenceNanos += elapsedNanos;
        if (state == State.RECOVERING && stateNanos >= probationNanos && !isSilent()) {
            enterState(State.HEALTHY);
        }
    }

    boolean isSilent() {
        return silenceNanos >= SILENCE_TIMEOUT_NANOS;
    }

    private void enterState(State next) {
        state = next;
        stateNanos = 0;
    }
}
