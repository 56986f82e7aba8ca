package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.model.Candidate;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * Sends the changes of one answer at a time to its sink. A truck that passes from one owner or method of evaluation to
 * another is removed by one and upserted by the other, so an upsert cancels a removal. Mutable and reused.
 */
final class AnswerWriter {
    private final ZoneTrucks trucks;
    private final byte[] buffer = new byte[Candidate.MAX_BYTE_COUNT];
    private final IntArrayList removedSlots = new IntArrayList();
    private final IndexSet upsertedSlots = new IndexSet();
    private final List<byte[]> removedIds = new ArrayList<>();

    AnswerWriter(ZoneTrucks trucks) {
        this.trucks = trucks;
    }

    /** Adds a truck's new entry, which is a removal if {@code value} is 0. {@code id} is from {@link ZoneTrucks#copyId}. */
    void addChange(AnswerSink sink, boolean includesDetails, int slot, byte[] id, double value) {
        if (value == 0) {
            removedSlots.add(slot);
            removedIds.add(id);
        } else if (upsertedSlots.add(slot)) {
            sendChange(sink, includesDetails, slot, id, value);
        }
    }

    /** The same for a truck that has no other change in this answer. It needs no {@link #sendRemovals}. */
    void sendChange(AnswerSink sink, boolean includesDetails, int slot, byte[] id, double value) {
        if (value == 0) {
            sink.onRemoval(id);
        } else {
            sink.onUpsert(includesDetails ? trucks.readTruck(slot, false, buffer) : id, value);
        }
    }

    /** Returns whether {@link #addChange} was called since the last {@link #sendRemovals}. */
    boolean hasChanges() {
        return !removedSlots.isEmpty() || !upsertedSlots.isEmpty();
    }

    /** Ends the changes of one answer. */
    void sendRemovals(AnswerSink sink) {
        for (int position = 0; position < removedSlots.size(); position++) {
            if (!upsertedSlots.contains(removedSlots.getInt(position))) {
                sink.onRemoval(removedIds.get(position));
            }
        }
        removedSlots.clear();
        removedIds.clear();
        upsertedSlots.clear();
    }
}
