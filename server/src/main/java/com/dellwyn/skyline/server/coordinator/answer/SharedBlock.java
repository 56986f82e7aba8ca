package com.dellwyn.skyline.server.coordinator.answer;

import com.dellwyn.skyline.api.PackedChanges;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.engine.zone.SharedChanges;
import com.google.protobuf.ByteString;
import java.util.List;

/** Encoded {@link SharedChanges}. A zone logs them once and sends them once to each gateway, however many queries they concern. */
final class SharedBlock {
    final ByteString bytes;

    /** Removals apply before a query's own changes of the same cut, and upserts after them. */
    final boolean hasRemovals;

    long logAddress = DeltaLog.NO_RECORD;

    SharedBlock(SharedChanges changes) {
        hasRemovals = changes.hasRemovals();
        PackedChanges encoder = new PackedChanges();
        for (int index = 0; index < changes.getChangeCount(); index++) {
            byte[] id = changes.getId(index);
            if (hasRemovals) {
                encoder.addRemoval(id, TruckRecord.ID_OFFSET, TruckRecord.getIdLength(id));
            } else {
                encoder.addUpsert(
                        id, TruckRecord.ID_OFFSET, TruckRecord.getIdLength(id), changes.getProbability(index));
            }
        }
        bytes = encoder.drain();
    }

    /** Returns all changes of a query in their order. */
    static ByteString concatenateChanges(ByteString ownChanges, List<SharedBlock> blocks) {
        ByteString changes = ownChanges;
        for (SharedBlock block : blocks) {
            changes = block.hasRemovals ? block.bytes.concat(changes) : changes.concat(block.bytes);
        }
        return changes;
    }
}
