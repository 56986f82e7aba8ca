package com.dellwyn.skyline.engine.zone;

/**
 * Receives the changes to the answer of one query. A truck is a {@link com.dellwyn.skyline.engine.model.Candidate}. It is
 * valid only during the call and, except in an upsert for a query with details, only up to the end of its id. The
 * changes of different queries never interleave on one thread.
 */
public interface AnswerSink {
    void onUpsert(byte[] truck, double probability);

    void onRemoval(byte[] truck);

    /** Shared removals precede all other changes of their cut, and shared upserts follow them. A truck's last change holds. */
    default void onSharedChanges(SharedChanges changes) {
        for (int index = 0; index < changes.getChangeCount(); index++) {
            if (changes.hasRemovals()) {
                onRemoval(changes.getId(index));
            } else {
                onUpsert(changes.getId(index), changes.getProbability(index));
            }
        }
    }

    /**
     * Precedes each {@link #onChangesComplete} of a window. {@code totalCount} is the size of the whole answer, and
     * {@code digest} is a hash of the set of the window's ids.
     */
    default void onWindowSummary(int totalCount, int digest) {}

    /**
     * Begins the resumption of a window. Zones may disagree on its trucks within the tolerance of a probability, so this returns
     * whether the held window has {@code digest}. If not, the sink discards that window, and all members follow.
     */
    default boolean tryResumeWindow(int digest) {
        throw new UnsupportedOperationException("this sink holds no window");
    }

    /** Ends the changes of an opening or a move, or of a cut that had some. */
    void onChangesComplete();
}
