package com.dellwyn.skyline.bench.measure;

/** Classifies the entries of one standing query, to count the resets that a failure causes. Not thread-safe. */
public final class ResetClassifier {
    public enum Outcome {
        /** Also the reset that answers the subscription, or a move while connected. */
        ORDINARY,
        /** The first entry after a disconnect, without a reset. */
        RESUMED,
        RESET
    }

    private int revision;
    private boolean isDisconnected;

    public void onDisconnect() {
        isDisconnected = revision > 0;
    }

    public Outcome classifyEntry(boolean isReset, int newRevision) {
        Outcome outcome = Outcome.ORDINARY;
        if (isReset && (isDisconnected || newRevision == revision)) {
            outcome = Outcome.RESET;
        } else if (isDisconnected) {
            outcome = Outcome.RESUMED;
        }
        revision = newRevision;
        isDisconnected = false;
        return outcome;
    }
}
