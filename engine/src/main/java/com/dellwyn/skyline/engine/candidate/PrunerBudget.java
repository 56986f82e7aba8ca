package com.dellwyn.skyline.engine.candidate;

/**
 * Decides which pruners of a {@link CandidateSource} have certificates. One without them ships every truck that no filter
 * hides, so answers stay exact. A <em>secondary</em> pruner is one for a selector.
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
}
