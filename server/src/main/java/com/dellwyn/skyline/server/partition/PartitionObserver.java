package com.dellwyn.skyline.server.partition;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Follows the committed trucks of the partitions that this node leads, except the unavailable and the expired ones.
 * Calls for one partition come in order from its
 * group's thread and must not block. The observer owns the arrays that it is given, and never modifies a record.
 *
 * <p>A slot is a small, dense, reusable index that names a truck, and is the same in all replicas. A truck in handoff is visible
 * in its source until the release and in its target from the adoption, and takes no update from the freeze to the
 * settlement, so both copies are equal. A dependency (partition to sequence) says that a cut which includes this state
 * must also include that sequence.
 */
public interface PartitionObserver {
    /**
     * Starts a leadership with the {@code TruckRecord} of each slot, and the highest dependencies so far.
     *
     * @param restart makes the partition repeat this call with its current state, if it still leads {@code term}; it may
     *     be called from any thread
     */
    void onLeadershipAcquired(
            int partition,
            long term,
            long sequence,
            byte[] @Nullable [] records,
            Map<Integer, Long> dependencies,
            Runnable restart);

    /**
     * Reports every advance of the partition's sequence, also one that changes no truck. In order, {@code slots[i]} now
     * holds {@code records[i]}, or no truck if that is null.
     */
    void onEntryApplied(
            int partition, long sequence, int[] slots, byte[] @Nullable [] records, Map<Integer, Long> dependencies);

    /** Reports that the entries so far are those of the epochs up to {@code epoch}. Epochs rise, and may have gaps. */
    void onEpochClosed(int partition, long epoch);

    void onLeadershipLost(int partition);
}
