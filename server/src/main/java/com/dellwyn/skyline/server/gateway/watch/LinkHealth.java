package com.dellwyn.skyline.server.gateway.watch;

import java.util.concurrent.TimeUnit;

/**
 * The failure detector of one coordinator link. Its clock is the sum of the intervals passed to {@link #advance}, from
 * which the caller omits its own pauses, so a paused gateway does not blame its coordinators.
 *
 * <pre>
 * INITIAL -> HEALTHY        the first message arrives
 * FAILED -> RECOVERING      the first message of a new stream arrives
 * RECOVERING -> HEALTHY     the stream outlasts the probation, which doubles with each failure that follows it soon
 * any -> FAILED             the stream ends or is silent
 * </pre>
 */
final class LinkHealth {
    private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(700);
    private static final long CONNECT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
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

    State getState() {
        return state;
    }

    void onMessage() {
        silenceNanos = 0;
        if (state == State.INITIAL) {
            enterState(State.HEALTHY);
        } else if (state == State.FAILED) {
            enterState(State.RECOVERING);
        }
    }

    void onFailure() {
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
        boolean isConnecting = state == State.INITIAL || state == State.FAILED;
        return silenceNanos >= (isConnecting ? CONNECT_TIMEOUT_NANOS : SILENCE_TIMEOUT_NANOS);
    }

    private void enterState(State next) {
        state = next;
        stateNanos = 0;
    }
}
