package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.TruckRecord;
import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.IntPredicate;

/** The frontier of one open query. It turns the changes of the frontier into those of the query's answer or window. */
final class FrontierAnswer {
    private static final int FIXED_BYTES = 2 << 10;

    private final Query query;
    private final ZoneTrucks trucks;
    private final CriteriaTree tree;
    private final byte[] buffer = new byte[Candidate.MAX_BYTE_COUNT];
    private QueryFrontier frontier = new QueryFrontier();
    private boolean isOpen;

    /** The slots of the window that the client holds. */
    private IntSet heldSlots = IntSet.of();

    FrontierAnswer(Query query, ZoneTrucks trucks, CriteriaTree tree) {
        this.query = query;
        this.trucks = trucks;
        this.tree = tree;
    }

    QueryFrontier getFrontier() {
        return frontier;
    }

    long countBytes() {
        return FIXED_BYTES
                + (long) QueryFrontier.BYTES_PER_ROW * frontier.slots.length
                + query.parameters.selector().countBytes()
                + (query.prefix == null ? 0 : query.prefix.countBytes());
    }

    /** Answers an opening or a move. */
    void moveAnswer(FrontierUpdater updater, QueryParameters parameters) {
        QueryParameters origin = query.parameters;
        Int2DoubleMap sentValues = collectValues(_ -> true);
        query.setParameters(parameters);
        frontier = updater.buildFrontier(parameters, 0);
        isOpen = true;
        if (query.prefix != null) {
            fillPrefix(query.prefix);
            sendWindow(query.prefix, _ -> true, true);
            return;
        }
        Int2DoubleMap changes = collectValues(_ -> true);
        boolean resendsAll =
                parameters.includesDetails() && !parameters.pickup().equals(origin.pickup());
        for (Int2DoubleMap.Entry sent : sentValues.int2DoubleEntrySet()) {
            double value = sent.getDoubleValue();
            if (!changes.containsKey(sent.getIntKey())) {
                changes.put(sent.getIntKey(), 0);
            } else if (!resendsAll
                    && changes.get(sent.getIntKey()) == value
                    && !origin.isBorderline(value)
                    && !parameters.isBorderline(value)) {
                changes.remove(sent.getIntKey());
            }
        }
        sendChanges(changes);
    }

    /** Continues for a client that already holds the answer. */
    void resumeAnswer(FrontierUpdater updater) {
        frontier = isOpen ? frontier : updater.buildFrontier(query.parameters, 0);
        isOpen = true;
        AnswerPrefix prefix = query.prefix;
        if (prefix == null) {
            query.sink.onChangesComplete();
            return;
        }
        fillPrefix(prefix);
        heldSlots = collectWindow(prefix);
        if (!query.sink.tryResumeWindow(computeDigest())) {
            heldSlots = IntSet.of();
        }
        sendWindow(prefix, _ -> false, true);
    }

    /** Must precede the publication of the trucks. */
    void applyBatch(FrontierUpdater updater, FrontierUpdater.Batch batch) {
        Int2DoubleMap changes = new Int2DoubleOpenHashMap();
        Int2DoubleMap keptValues = query.parameters.includesDetails() ? null : collectValues(batch.slots()::get);
        updater.applyBatch(frontier, query.parameters, batch, changes);
        if (keptValues != null) {
            // Without details, a client does not see a new record with the same probability.
            keptValues.int2DoubleEntrySet().forEach(kept -> changes.remove(kept.getIntKey(), kept.getDoubleValue()));
        }
        if (changes.isEmpty()) {
            return;
        }
        AnswerPrefix prefix = query.prefix;
        if (prefix == null) {
            sendChanges(changes);
            return;
        }
        int previousCount = prefix.totalCount;
        prefix.totalCount = countMembers();
        prefix.removeMembers(changes::containsKey);
        changes.int2DoubleEntrySet()
                .forEach(change -> offerMember(prefix, change.getIntKey(), change.getDoubleValue()));
        prefix.sortMembers(trucks);
        if (prefix.isTooShort()) {
            fillPrefix(prefix);
        }
        sendWindow(prefix, changes::containsKey, prefix.totalCount != previousCount);
    }

    /** Returns the values above 0 of the selected slots. */
    private Int2DoubleMap collectValues(IntPredicate isSelected) {
        Int2DoubleMap values = new Int2DoubleOpenHashMap();
        for (int row = 0; row < frontier.size; row++) {
            if (isSelected.test(frontier.slots[row]) && frontier.values[row] > 0) {
                values.put(frontier.slots[row], frontier.values[row]);
            }
        }
        return values;
    }

    private void sendChanges(Int2DoubleMap changes) {
        for (Int2DoubleMap.Entry change : changes.int2DoubleEntrySet()) {
            if (!query.parameters.reachesThreshold(change.getDoubleValue())) {
                query.sink.onRemoval(trucks.copyId(change.getIntKey()));
            }
        }
        for (Int2DoubleMap.Entry change : changes.int2DoubleEntrySet()) {
            if (query.parameters.reachesThreshold(change.getDoubleValue())) {
                query.sink.onUpsert(trucks.current.readTruck(change.getIntKey(), buffer), change.getDoubleValue());
            }
        }
        query.sink.onChangesComplete();
    }

    private int countMembers() {
        int memberCount = 0;
        for (int row = 0; row < frontier.size; row++) {
            memberCount += query.parameters.reachesThreshold(frontier.values[row]) ? 1 : 0;
        }
        return memberCount;
    }

    private void fillPrefix(AnswerPrefix prefix) {
        prefix.reset(query.parameters);
        prefix.totalCount = countMembers();
        for (int row = 0; row < frontier.size; row++) {
            offerMember(prefix, frontier.slots[row], frontier.values[row]);
        }
        prefix.sortMembers(trucks);
    }

    private void offerMember(AnswerPrefix prefix, int slot, double value) {
        if (query.parameters.reachesThreshold(value)
                && prefix.mayContain(tree.getCriteria(slot), tree.getBall(slot), value)) {
            prefix.addMember(slot, trucks.current.readTruck(slot, buffer), value, trucks);
        }
    }

    /** Sends the difference between the held trucks and the window, and those of its trucks that are outdated. */
    private void sendWindow(AnswerPrefix prefix, IntPredicate isOutdated, boolean mustComplete) {
        IntSet previousSlots = heldSlots;
        heldSlots = collectWindow(prefix);
        boolean hasChanges = false;
        for (int slot : previousSlots.toIntArray()) {
            if (!heldSlots.contains(slot)) {
                query.sink.onRemoval(trucks.copyId(slot));
                hasChanges = true;
            }
        }
        for (int rank = prefix.getWindowStart(); rank < prefix.getWindowEnd(); rank++) {
            int slot = prefix.getSlot(rank);
            if (!previousSlots.contains(slot) || isOutdated.test(slot)) {
                query.sink.onUpsert(trucks.current.readTruck(slot, buffer), prefix.getProbability(rank));
                hasChanges = true;
            }
        }
        if (hasChanges || mustComplete) {
            query.sink.onWindowSummary(prefix.totalCount, computeDigest());
            query.sink.onChangesComplete();
        }
    }

    private static IntSet collectWindow(AnswerPrefix prefix) {
        IntSet slots = new IntOpenHashSet();
        for (int rank = prefix.getWindowStart(); rank < prefix.getWindowEnd(); rank++) {
            slots.add(prefix.getSlot(rank));
        }
        return slots;
    }

    private int computeDigest() {
        return heldSlots
                .intStream()
                .map(slot -> TruckRecord.hashId(trucks.copyId(slot)))
                .sum();
    }
}
