package com.dellwyn.skyline.server.partition.state;

import com.dellwyn.skyline.server.proto.partition.BatchResult;
import io.grpc.Status;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What one log entry changed. */
public final class Effects {
    final long sequence;
    final long ageMs;
    private final List<byte[]> updatedRows = new ArrayList<>();
    final List<BatchResult> batchResults = new ArrayList<>();
    final Map<Integer, Long> dependencies = new HashMap<>();

    /** Why the entry's step did not take effect, if its proposer must not continue. */
    @Nullable
    String refusal;

    private final IntArrayList slots = new IntArrayList();
    private final List<byte @Nullable []> records = new ArrayList<>();

    Effects(long sequence, long ageMs) {
        this.sequence = sequence;
        this.ageMs = ageMs;
    }

    /** Records that {@code slot} went from {@code previous} to {@code row}. Observers see only active trucks. */
    void addSlotChange(int slot, byte @Nullable [] previous, byte @Nullable [] row) {
        boolean isActive = row != null && Rows.isActive(row);
        if (isActive || (previous != null && Rows.isActive(previous))) {
            slots.add(slot);
            records.add(isActive ? row : null);
        }
    }

    /** Records a slot change that also appears in the feed. */
    void addUpdate(int slot, byte[] previous, byte[] row) {
        addSlotChange(slot, previous, row);
        updatedRows.add(row);
    }

    void addDependency(int partition, long requiredSequence) {
        dependencies.merge(partition, requiredSequence, Math::max);
    }

    public long getSequence() {
        return sequence;
    }

    /** Returns the sequence, or throws ABORTED if the partition refused the entry's step. */
    public long requireAccepted() {
        if (refusal != null) {
            throw Status.ABORTED.withDescription(refusal).asRuntimeException();
        }
        return sequence;
    }

    /** Returns the row after each applied update and each expiry, in order. A handoff adds none. */
    public List<byte[]> getUpdatedRows() {
        return updatedRows;
    }

    /** Returns one result per batch of the entry. It has no outcomes if the gateway had abandoned the batch. */
    public List<BatchResult> getBatchResults() {
        return batchResults;
    }

    /** Returns the dependencies that exceed those of all earlier entries. */
    public Map<Integer, Long> getDependencies() {
        return dependencies;
    }

    public int[] copySlots() {
        return slots.toIntArray();
    }

    public byte[] @Nullable [] copyRecords() {
        return records.toArray(new byte[0][]);
    }
}
