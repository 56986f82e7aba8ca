package com.dellwyn.skyline.engine.stream;

import java.util.Map;

/**
 * One step of a candidate stream. The first is a snapshot.
 *
 * @param dependencies by partition, the sequence that a cut with this batch must reach
 * @param changes encoded {@link SlotChanges}, after which the stream reflects {@code sequence}
 */
@SuppressWarnings("ArrayRecordComponent") // Batches are never compared or modified.
public record CandidateBatch(
        StreamId stream, boolean isSnapshot, long sequence, Map<Integer, Long> dependencies, byte[] changes) {}
