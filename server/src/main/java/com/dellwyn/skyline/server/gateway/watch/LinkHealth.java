package com.dellwyn.skyline.server.gateway.watch;

import com.dellwyn.skyline.server.transport.AdaptiveTimeout;
import java.util.concurrent.TimeUnit;

/**
 * The failure detector of one coordinator link. Its clock is the sum of the intervals passed to {@link #advance}, from
 * which the caller omits its own pauses, so a paused gateway does not blame its coordinators.
 *
 * <pre>
 * INITIAL -> HEALTHY        the first message arrives
 * FAILED -> HEALTHY         a new stream answers at once after a silence, so one of the two nodes was only slow
 * FAILED -> RECOVERING      the first message of a new stream arrives otherwise
 * RECOVERING -> HEALTHY     the stream outlasts the probation, which doubles with each failure that follows it soon
 * HEALTHY -> RECOVERING     the coordinator is cut off from partitions, which also restarts the probation
 * any -> FAILED             the stream ends or is silent
 * </pre>
 */
final class LinkHealth {
    private static final long MIN_SILENCE_TIMEOUT_MS = 700;

    /** A new link usually means zones that load on a cold node, so its timeout starts high. */
    private static final long ASSUMED_DELAY_MS = 1_500;

    /** Less than a fallback waits before it starts a zone whose owner is alive. */
    private static final long FALSE_ALARM_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    private static final long CONNECT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long MIN_PROBATION_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long MAX_PROBATION_NANOS = TimeUnit.SECONDS.toNanos(60);

    enum State {
        INITIAL,
        HEALTHY,
        FAILED,
        RECOVERING
    }

    private final AdaptiveTimeout silenceTimeout = new AdaptiveTimeout(MIN_SILENCE_TIMEOUT_MS);
    private State state = State.INITIAL;
    private long clockNanos;
    private long lastMessageNanos;
    private long stateNanos;
    private long silenceNanos;
    private long probationNanos;
    private boolean wasHealthyUntilSilent;

    LinkHealth() {
        silenceTimeout.recordDelay(ASSUMED_DELAY_MS, 0);
    }

    State getState() {
        return state;
    }

    void onMessage() {
        silenceTimeout.recordDelay(toMillis(clockNanos - lastMessageNanos), toMillis(clockNanos));
        lastMessageNanos = clockNanos;
        silenceNanos = 0;
        if (state == State.INITIAL) {
            enterState(State.HEALTHY);
        } else if (state == State.FAILED) {
            enterState(wasHealthyUntilSilent && stateNanos < FALSE_ALARM_NANOS ? State.HEALTHY : State.RECOVERING);
        }
    }

    void onCutOff() {
        probationNanos = Math.max(probationNanos, MIN_PROBATION_NANOS);
        enterState(State.RECOVERING);
    }

    void onFailure() {
        wasHealthyUntilSilent = state == State.HEALTHY && isSilent();
        if (state != State.FAILED && isSilent()) {
            // Backs off even if the coordinator takes too long to answer again for the silence to count as a delay.
            silenceTimeout.recordDelay(toMillis(silenceNanos), toMillis(clockNanos));
        }
        if (state == State.INITIAL || state == State.HEALTHY) {
            probationNanos = stateNanos > MAX_PROBATION_NANOS
                    ? MIN_PROBATION_NANOS
                    : Math.clamp(2 * probationNanos, MIN_PROBATION_NANOS, MAX_PROBATION_NANOS);
        }
        silenceNanos = 0;
        enterState(State.FAILED);
    }

    void advance(long elapsedNanos) {
        clockNanos += elapsedNanos;
        stateNanos += elapsedNanos;
        silenceNanos += elapsedNanos;
        if (state == State.RECOVERING && stateNanos >= probationNanos && !isSilent()) {
            enterState(State.HEALTHY);
        }
    }

    boolean isSilent() {
        boolean isConnecting = state == State.INITIAL || state == State.FAILED;
        return toMillis(silenceNanos) >= silenceTimeout.getTimeoutMs(toMillis(clockNanos))
                && (!isConnecting || silenceNanos >= CONNECT_TIMEOUT_NANOS);
    }

    private static long toMillis(long nanos) {
        return TimeUnit.NANOSECONDS.toMillis(nanos);
    }

    private void enterState(State next) {
        state = next;
        stateNanos = 0;
    }
}
