package com.dellwyn.skyline.engine.zone;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends the entries of one cut to their queries. Adjacent queries share most of a large change, so the entries of an inner node of the
 * {@link IntervalIndex} go to all its queries as {@link SharedChanges}. See journal/shared-changes.md.
 */
final class ChangeFanOut {
    /** Fewer entries cost less if each query gets them one by one. */
    private static final int MIN_SHARED_ENTRY_COUNT = 4;

    private record SharedNode(SharedChanges removals, SharedChanges upserts) {}

    private interface ChangeConsumer {
        void acceptChange(int slot, byte[] id, double value);
    }

    /** The trucks that a group has kept. Those that left or joined it have entries of their own. */
    private static final class Group {
        final int[] slots;
        final byte[][] ids;

        Group(int[] slots, ZoneTrucks trucks) {
            this.slots = slots;
            ids = Arrays.stream(slots).mapToObj(trucks::copyId).toArray(byte[][]::new);
        }
    }

    private final ChangeLog log;
    private final DenseDelegate dense;
    private final ZoneTrucks trucks;
    private final Query[] queries;
    private final byte[][] ids;
    private final IntervalIndex intervals;
    private final @Nullable SharedNode[] sharedNodes;
    private final Int2ObjectOpenHashMap<Group> groups = new Int2ObjectOpenHashMap<>();

    ChangeFanOut(ChangeLog log, DenseDelegate dense, TruckOwners owners, Query[] queries) {
        this.dense = dense;
        trucks = owners.trucks;
        this.log = log;
        this.queries = queries;
        ids = log.copyIds(owners.trucks);
        intervals = log.indexRanges(queries.length);
        sharedNodes = new SharedNode[intervals.getInnerNodeCount()];
        for (int entry = 0; entry < ids.length; entry++) {
            int owner = log.getOwner(entry);
            if (TruckOwners.isGroup(owner) && !groups.containsKey(owner)) {
                groups.put(owner, new Group(owners.listSlots(owner, true), owners.trucks));
            }
        }
    }

    /** Serves the queries with an index in [firstQuery, endQuery). Several threads may serve disjoint ranges. */
    void sendChanges(int firstQuery, int endQuery, AnswerWriter writer) {
        // A loop of its own, so that the cache misses for the queries overlap.
        AnswerSink[] sinks = new AnswerSink[endQuery - firstQuery];
        Arrays.setAll(sinks, offset -> queries[firstQuery + offset].sink);
        List<SharedNode> ancestors = new ArrayList<>();
        for (int index = firstQuery; index < endQuery; index++) {
            if (queries[index].prefix == null) {
                sendToQuery(index, sinks[index - firstQuery], writer, ancestors);
            }
        }
    }

    /** Shared removals come first and shared upserts last, so that an upsert of a truck always overrides its removal. */
    private void sendToQuery(int index, AnswerSink sink, AnswerWriter writer, List<SharedNode> ancestors) {
        int leaf = intervals.getLeaf(index);
        boolean includesDetails = queries[index].includesDetails;
        ancestors.clear();
        int unsharedLevels = 0;
        for (int node = leaf, level = 0; node > 0; node >>= 1, level++) {
            int entryCount = intervals.getEnd(node) - intervals.getStart(node);
            if (entryCount >= MIN_SHARED_ENTRY_COUNT && level > 1 && !includesDetails) {
                ancestors.add(getSharedNode(node));
                sendShared(ancestors.getLast().removals(), sink);
            } else if (entryCount > 0) {
                unsharedLevels |= 1 << level;
            }
        }
        if (dense.getResultCount() > 0) {
            dense.drainResults(
                    queries[index],
                    (slot, _, value) -> writer.addChange(
                            sink, includesDetails, slot, trucks.copyId(slot), queries[index].toSentValue(value)));
        }
        if (unsharedLevels == 0 && ancestors.isEmpty() && !writer.hasChanges()) {
            return;
        }
        ChangeConsumer output = (slot, id, value) -> writer.addChange(sink, includesDetails, slot, id, value);
        for (; unsharedLevels != 0; unsharedLevels &= unsharedLevels - 1) {
            visitChanges(leaf >> Integer.numberOfTrailingZeros(unsharedLevels), output);
        }
        writer.sendRemovals(sink);
        for (SharedNode ancestor : ancestors) {
            sendShared(ancestor.upserts(), sink);
        }
        sink.onChangesComplete();
    }

    private static void sendShared(SharedChanges changes, AnswerSink sink) {
        if (changes.getChangeCount() > 0) {
            sink.onSharedChanges(changes);
        }
    }

    private synchronized SharedNode getSharedNode(int node) {
        SharedNode existing = sharedNodes[node];
        if (existing != null) {
            return existing;
        }
        SharedNode shared = new SharedNode(new SharedChanges(), new SharedChanges());
        visitChanges(node, (_, id, value) -> (value == 0 ? shared.removals() : shared.upserts()).addChange(id, value));
        sharedNodes[node] = shared;
        return shared;
    }

    private void visitChanges(int node, ChangeConsumer consumer) {
        for (int position = intervals.getStart(node); position < intervals.getEnd(node); position++) {
            int entry = intervals.getEntry(position);
            int owner = log.getOwner(entry);
            if (!TruckOwners.isGroup(owner)) {
                consumer.acceptChange(owner, ids[entry], log.getValue(entry));
                continue;
            }
            Group group = groups.get(owner);
            for (int rank = 0; rank < group.slots.length; rank++) {
                consumer.acceptChange(group.slots[rank], group.ids[rank], log.getValue(entry));
            }
        }
    }
}
