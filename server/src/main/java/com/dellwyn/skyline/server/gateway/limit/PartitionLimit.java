package com.dellwyn.skyline.server.gateway.limit;

import com.dellwyn.skyline.server.backlog.BacklogReporter;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The rate at which a gateway may send updates to one partition while the engines behind it have a backlog. The updates that
 * are older than the backlog give the rate at which the engines apply them, whatever they cost. The limit keeps the others
 * within what that rate applies in a target time. Not thread-safe. See journal/bugs/overlap-collapses.md.
 */
final class PartitionLimit {
    /** In updates per second. A backlog that remains at this rate has another cause. */
    private static final double MIN_RATE = 20;

    /** The minimum while answers are late. {@link #MIN_RATE} in all partitions could make the next tick as long as the last. */
    private static final double LATE_MIN_RATE = 4;

    private static final double LATE_AGE_S = 2;
    private static final double ACTIVATION_AGE_S = 0.45;
    private static final double UNREPORTED_AGE_S = BacklogReporter.MIN_AGE_MS / 2e3;

    /** A limit begins with this target, because the applied rate is then overestimated. */
    private static final double MIN_TARGET_S = 0.5;

    /** The target rises, so that an engine with long but stable ticks keeps its rate. */
    private static final double TARGET_RISE_PER_S = 0.06;

    private static final double MAX_TARGET_S = 1;

    /** Above this age, answers are about to turn stale, and the target falls. */
    private static final double MAX_TIMELY_AGE_S = 1.25;

    private static final double TARGET_FALL_PER_S = 1.5;

    /** The time in which the limit would remove the difference from the target. */
    private static final double CORRECTION_TIME_S = 0.4;

    private static final double MAX_RATE_FACTOR = 2;
    private static final double RATE_TIME_CONSTANT_S = 1;

    /** The pause between two batches of a writer is no sign of a lower capacity. */
    private static final double IDLE_RATE_TIME_CONSTANT_S = 20;

    /** The allowance that unused time saves. */
    private static final double MAX_CREDIT_S = 0.1;

    /** A limit ends when the backlog has been short for this long, also if updates wait. */
    private static final double RELEASE_DELAY_S = 3;

    private record Acknowledgements(int updateCount, double timeS) {}

    private final Queue<Acknowledgements> unapplied = new ArrayDeque<>();
    private int newCount;
    private long unappliedCount;
    private double appliedRate;
    private double targetS;
    private double allowance;
    private double timeS;
    private double releaseTimeS;

    boolean isActive() {
        return timeS < releaseTimeS;
    }

    void countAcknowledgement() {
        newCount++;
    }

    /** Returns whether one more update may start now. */
    boolean tryAcquire() {
        if (isActive() && allowance < 1) {
            return false;
        }
        allowance--;
        return true;
    }

    /** Advances the limit by {@code elapsedS}. {@code ageS} is the age of the backlog, or 0 if none is reported. */
    void advanceTime(double elapsedS, double ageS) {
        if (!isActive()) {
            targetS = MIN_TARGET_S;
            allowance = 0;
        }
        timeS += elapsedS;
        if (ageS >= ACTIVATION_AGE_S) {
            releaseTimeS = timeS + RELEASE_DELAY_S;
        }
        measureAppliedRate(elapsedS, Math.max(ageS, UNREPORTED_AGE_S));
        targetS = Math.clamp(
                targetS + elapsedS * (ageS > MAX_TIMELY_AGE_S ? -TARGET_FALL_PER_S : TARGET_RISE_PER_S),
                MIN_TARGET_S,
                MAX_TARGET_S);
        double correction = (targetS * appliedRate - unappliedCount) / CORRECTION_TIME_S;
        double rate = Math.max(
                ageS < LATE_AGE_S ? MIN_RATE : LATE_MIN_RATE,
                Math.min(MAX_RATE_FACTOR * appliedRate, appliedRate + correction));
        allowance = Math.min(allowance + rate * elapsedS, Math.max(1, rate * MAX_CREDIT_S));
    }

    private void measureAppliedRate(double elapsedS, double ageS) {
        appliedRate *= Math.exp(-elapsedS / (unapplied.isEmpty() ? IDLE_RATE_TIME_CONSTANT_S : RATE_TIME_CONSTANT_S));
        if (newCount > 0) {
            unapplied.add(new Acknowledgements(newCount, timeS));
            unappliedCount += newCount;
            newCount = 0;
        }
        while (!unapplied.isEmpty() && timeS - unapplied.element().timeS() >= ageS) {
            Acknowledgements applied = unapplied.remove();
            unappliedCount -= applied.updateCount();
            // A long tick applies its updates at once, but has needed all its time for them.
            double delayFactor = Math.max(1, (timeS - applied.timeS()) / MAX_TIMELY_AGE_S);
            appliedRate += applied.updateCount() / (RATE_TIME_CONSTANT_S * delayFactor);
        }
    }
}
