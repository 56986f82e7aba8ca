package com.dellwyn.skyline.engine.stream;

import java.util.Map;

/**
 * One step of a candidate stream.
 *
 * @param generation that of the zone's filters by which the stream hides trucks, or 0 if it is that of the last batch
 * @param dependencies by partition, the sequence that a cut with this batch must reach
 * @param changes encoded {@link SlotChanges}, after which the stream reflects {@code sequence}
 * @param epoch the first epoch whose cut may include this batch
 * @param closesEpoch whether every later entry of the partition has a later epoch
 */
@SuppressWarnings("ArrayRecordComponent") // Batches are never compared or modified.
public record CandidateBatch(
        StreamId stream,
        Kind kind,
        long sequence,
        long generation,
        Map<Integer, Long> dependencies,
        byte[] changes,
        long epoch,
        boolean closesEpoch) {

    /** Creates a batch of a partition without epochs, which joins the next cut. */
    public CandidateBatch(
            StreamId stream,
            Kind kind,
            long sequence,
            long generation,
            Map<Integer, Long> dependencies,
            byte[] changes) {
        this(stream, kind, sequence, generation, dependencies, changes, 0, false);
    }

    /** A stream is one announcement, one snapshot and then deltas. */
    public enum Kind {
        /** Has a {@link PartitionSummary} instead of changes. The zone answers with its {@link Inventory}. */
        ANNOUNCEMENT,
        /** Changes the slots in which the inventory differs from the partition's candidates. */
        SNAPSHOT,
        DELTA
    }
}
