package com.dellwyn.skyline.server.backlog;

import java.util.concurrent.TimeUnit;

/** Detects that an engine's ticks are long whatever their input is. Slower writers would then gain nothing. Not thread-safe. */
final class FixedCost {
    /** Shorter ticks leave the admission's window room for updates. */
    private static final long MIN_DURATION_NS = TimeUnit.MILLISECONDS.toNanos(350);

    private static final long REFERENCE_LIFETIME_NS = TimeUnit.SECONDS.toNanos(5);

    // A tick is evidence if it has at most this share of the reference's input, and at least that share of its
    // duration.
    private static final double MAX_INPUT_SHARE = 0.4;
    private static final double MIN_DURATION_SHARE = 0.7;

    /** Input waits for one tick and is applied by the next. A longer age shows that the ticks grow with their input. */
    private static final int MAX_AGE_IN_TICKS = 4;

    // The longest recent tick.
    private long referenceSize;
    private long referenceDurationNs;
    private long referenceEndNs;

    private boolean wasLastTickEvidence;
    private long fixedDurationNs;

    void addTick(long inputSize, long durationNs, long nowNs) {
        boolean isEvidence = durationNs >= MIN_DURATION_NS
                && inputSize <= MAX_INPUT_SHARE * referenceSize
                && durationNs >= MIN_DURATION_SHARE * referenceDurationNs
                && MIN_DURATION_SHARE * durationNs <= referenceDurationNs;
        // A single such tick can be a pause of the process.
        boolean isConfirmed = isEvidence && wasLastTickEvidence;
        wasLastTickEvidence = isEvidence;
        if (durationNs < MIN_DURATION_NS) {
            fixedDurationNs = 0;
            referenceDurationNs = 0;
        } else if (isConfirmed) {
            fixedDurationNs = durationNs;
        } else if (!isEvidence) {
            fixedDurationNs = Math.min(fixedDurationNs, durationNs);
            if (durationNs > referenceDurationNs || nowNs - referenceEndNs > REFERENCE_LIFETIME_NS) {
                referenceSize = inputSize;
                referenceDurationNs = durationNs;
                referenceEndNs = nowNs;
            }
        }
    }

    boolean explainsAge(long ageNs) {
        return ageNs < MAX_AGE_IN_TICKS * fixedDurationNs;
    }
}
