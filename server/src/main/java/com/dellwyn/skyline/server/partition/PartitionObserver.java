package com.dellwyn.skyline.server.partition;

import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Follows the committed trucks of the partitions that this node hosts, except the unavailable and the expired ones.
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
     * Takes a replica's state: the {@code TruckRecord} of each slot, and the highest dependencies so far. Copying the records
     * would stall the group's thread, so {@code records} does that later, once, on any thread.
     */
    interface StateReader {
        void readState(long sequence, Supplier<byte[] @Nullable []> records, Map<Integer, Long> dependencies);
    }

    /**
     * Reports that the replica has reached an epoch that a serving leader has closed, whether it leads or follows. Its entries
     * and epochs are reported from now on.
     *
     * @param stateSource passes the state to a reader later, in order with the other calls; it may be called from any thread
     */
    void onReplicaReady(int partition, Consumer<StateReader> stateSource);

    /**
     * Reports every advance of the partition's sequence, also one that changes no truck. In order, {@code slots[i]} now
     * holds {@code records[i]}, or no truck if that is null.
     */
    void onEntryApplied(
            int partition, long sequence, int[] slots, byte[] @Nullable [] records, Map<Integer, Long> dependencies);

    /** Reports that the entries so far are those of the epochs up to {@code epoch}. Epochs never fall, and may have gaps. */
    void onEpochClosed(int partition, long epoch);

    /** Reports that the replica is deleted, replaces its state or begins a repair. */
    void onReplicaUnready(int partition);
}
