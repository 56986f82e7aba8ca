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
 * RECOVERING -> HEALTHY     the stream outlasts the probation
 * any -> CUT_OFF            the coordinator cannot reach a leader that the gateway reaches
 * CUT_OFF -> RECOVERING     it reaches all those leaders
 * any -> FAILED             the stream ends, or the node is unreachable
 * </pre>
 */
final class LinkHealth {
    /** Less than a fallback waits before it starts a zone whose owner is alive. */
    private static final long FALSE_ALARM_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    /** In this time a node that has returned gets the logs of the zones that others have served for it. */
    private static final long PROBATION_NANOS = TimeUnit.SECONDS.toNanos(3);

    enum State {
        INITIAL,
        HEALTHY,
        FAILED,
        CUT_OFF,
        RECOVERING
    }

    private State state = State.INITIAL;
    private long stateNanos;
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
        enterState(State.CUT_OFF);
    }

    void onLeadersReached() {
        enterState(State.RECOVERING);
    }

    void onFailure(boolean isTimeout) {
        wasHealthyUntilTimeout = state == State.HEALTHY && isTimeout;
        enterState(State.FAILED);
    }

    void advance(long elapsedNanos) {
        stateNanos += elapsedNanos;
        if (state == State.RECOVERING && stateNanos >= PROBATION_NANOS) {
            enterState(State.HEALTHY);
        }
    }

    private void enterState(State next) {
        state = next;
        stateNanos = 0;
    }
}
