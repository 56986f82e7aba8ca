package com.dellwyn.skyline.engine.stream;

import java.util.Map;

/**
 * One step of a candidate stream.
 *
 * @param dependencies by partition, the sequence that a cut with this batch must reach
 * @param changes encoded {@link SlotChanges}, after which the stream reflects {@code sequence}
 */
@SuppressWarnings("ArrayRecordComponent") // Batches are never compared or modified.
public record CandidateBatch(
        StreamId stream, Kind kind, long sequence, Map<Integer, Long> dependencies, byte[] changes) {
    /** A stream is one announcement, one snapshot and then deltas. */
    public enum Kind {
        /**
         * Has no changes. The zone answers with its <em>inventory</em>: feedback that names each slot which it holds
         * from earlier streams, with the slot's filter or with a retraction.
         */
        ANNOUNCEMENT,
        /** Changes every slot of the inventory or with a candidate, except where the inventory's filter still holds. */
        SNAPSHOT,
        DELTA
    }
}
