package com.dellwyn.skyline.engine.candidate;

/**
 * Decides which pruners of a {@link CandidateSource} have certificates, and which streams it refuses. A pruner without
 * certificates ships every truck that no filter hides, so answers stay exact. A <em>secondary</em> pruner or stream is one for a selector.
 */
public interface PrunerBudget {
    PrunerBudget UNLIMITED = new PrunerBudget() {
        @Override
        public boolean tryReserveBytes(long byteCount, boolean isSecondary) {
            return true;
        }

        @Override
        public boolean isExceededBySecondaries() {
            return false;
        }
    };

    /** Returns whether a pruner may allocate {@code byteCount} bytes, and if so counts them for the current batch. */
    boolean tryReserveBytes(long byteCount, boolean isSecondary);

    /** Returns whether secondary pruners must release their certificates. */
    boolean isExceededBySecondaries();

    /** Returns whether every pruner must release its certificates. */
    default boolean isExceededByCertificates() {
        return false;
    }

    /** Like {@link #tryReserveBytes}, for bytes without which a stream is refused. Calls may be concurrent. */
    default boolean tryReserveStreamBytes(long byteCount, boolean isSecondary) {
        return true;
    }
}
