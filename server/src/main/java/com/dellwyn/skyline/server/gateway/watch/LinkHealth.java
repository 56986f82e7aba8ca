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
 * any -> CUT_OFF            the coordinator cannot reach a leader that the gateway reaches, and its cuts are stale
 * CUT_OFF -> RECOVERING     it reaches all those leaders
 * any -> FAILED             the stream ends, or the node is unreachable
 * </pre>
 */
final class LinkHealth {
    /** Less than a fallback waits before it starts a zone whose owner is alive. */
    private static final long FALSE_ALARM_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    private static final long MIN_PROBATION_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long MAX_PROBATION_NANOS = TimeUnit.SECONDS.toNanos(60);

    enum State {
        INITIAL,
        HEALTHY,
        FAILED,
        CUT_OFF,
        RECOVERING
    }

    private State state = State.INITIAL;
    private long stateNanos;
    private long probationNanos;
    private boolean wasHealthyUntilTimeout;

    State getState() {
        return state;
    }

    void onMessage() {
        if (state == State.INITIAL) {
            enterState(State.HEALTHY);
        } else if (state == State.FAILED) {
            enterState(wasHealthyUntilTimeout && stateNanos < FALSE_ALARM_NANOS ? State.HEALTHY : State.RECOVERING);
        }
    }

    void onCutOff() {
        probationNanos = Math.max(probationNanos, MIN_PROBATION_NANOS);
        enterState(State.CUT_OFF);
    }

    void onLeadersReached() {
        enterState(State.RECOVERING);
    }

    void onFailure(boolean isTimeout) {
        wasHealthyUntilTimeout = state == State.HEALTHY && isTimeout;
        if (state == State.INITIAL || state == State.HEALTHY) {
            probationNanos = stateNanos > MAX_PROBATION_NANOS
                    ? MIN_PROBATION_NANOS
                    : Math.clamp(2 * probationNanos, MIN_PROBATION_NANOS, MAX_PROBATION_NANOS);
        }
        enterState(State.FAILED);
    }

    void advance(long elapsedNanos) {

        stateNanos += elapsedNanos;
        if (state == State.RECOVERING && stateNanos >= probationNanos) {
            enterState(State.HEALTHY);
        }
    }

    private void enterState(State next) {
        state = next;
        stateNanos = 0;
    }
}
