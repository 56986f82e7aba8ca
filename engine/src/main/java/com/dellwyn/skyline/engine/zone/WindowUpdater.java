package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.TruckRecord;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;

/** Updates the {@link AnswerPrefix} of one query at a time, and sends the changes of its window. Each worker has one. */
final class WindowUpdater {
    // The marks of a slot.
    /** The client has the truck. */
    private static final int HELD = 1;

    /** What the prefix and the client have of the truck is outdated. */
    private static final int OUTDATED = 2;

    private static final int IN_WINDOW = 4;

    /** What a batch has changed. {@code relabelledSlots} has the trucks that changed only in what no probability depends on. */
    record Batch(MembershipIndex oldMembers, MembershipIndex newMembers, BitSet relabelledSlots) {}

    private final TruckOwners owners;
    private final ZoneTrucks trucks;
    private final PickupScanner scanner;
    private final DenseDelegate dense;
    private final byte[] buffer = new byte[Candidate.MAX_BYTE_COUNT];
    private final IntArrayList markedSlots = new IntArrayList();
    private final IntArrayList newSlots = new IntArrayList();
    private final DoubleArrayList newProbabilities = new DoubleArrayList();
    private byte[] marks = ByteArrays.EMPTY_ARRAY;
    private long refillCount;

    WindowUpdater(TruckOwners owners, PickupScanner scanner, DenseDelegate dense) {
        this.owners = owners;
        trucks = owners.trucks;
        this.scanner = scanner;
        this.dense = dense;
    }

    long getRefillCount() {
        return refillCount;
    }

    /** Answers an opening or a move, under the conditions of {@link PickupScanner#sendDifference}. */
    void openWindow(Query query) {
        AnswerPrefix prefix = query.getPrefix();
        markWindow(prefix, HELD | OUTDATED);
        scanner.updateStoredMembers(query);
        prefix.reset(query.parameters);
        fillPrefix(query, prefix);
        sendChanges(query, prefix, true);
    }

    /** Continues the window that the sink holds, if that has the same trucks. {@code isNew} has the conditions of an opening. */
    void resumeWindow(Query query, boolean isNew) {
        AnswerPrefix prefix = query.getPrefix();
        if (isNew) {
            scanner.updateStoredMembers(query);
            prefix.reset(query.parameters);
            fillPrefix(query, prefix);
        }
        prefix.digest = 0;
        for (int rank = prefix.getWindowStart(); rank < prefix.getWindowEnd(); rank++) {
            prefix.digest += TruckRecord.hashId(trucks.copyId(prefix.getSlot(rank)));
        }
        if (query.sink.tryResumeWindow(prefix.digest)) {
            markWindow(prefix, HELD);
            scanner.visitStoredMembers(
                    query, (owner, _) -> owners.visitSlots(owner, Integer.MAX_VALUE, slot -> markSlot(slot, OUTDATED)));
        } else {
            prefix.digest = 0;
        }
        sendChanges(query, prefix, true);
    }

    /** Must follow the batch's certificates and stored values, and precede the publication of the trucks. */
    void applyBatch(Query query, Batch batch) {
        AnswerPrefix prefix = query.getPrefix();
        int previousCount = prefix.totalCount;
        prefix.totalCount -= batch.oldMembers.selectMembers(query, prefix, (slot, _) -> markSlot(slot, OUTDATED));
        prefix.totalCount += batch.newMembers.selectMembers(query, prefix, this::addNewMember);
        if (dense.getResultCount() > 0) {
            collectDenseChanges(query, prefix);
        }
        if (!batch.relabelledSlots.isEmpty()) {
            collectRelabelledMembers(prefix, batch.relabelledSlots);
        }
        if (markedSlots.isEmpty() && newSlots.isEmpty() && !prefix.isTooShort()) {
            if (prefix.totalCount != previousCount) {
                completeChanges(query, prefix);
            }
            return;
        }
        markWindow(prefix, HELD);
        prefix.removeMembers(slot -> hasMark(slot, OUTDATED));
        for (int position = 0; position < newSlots.size(); position++) {
            offerTruck(prefix, newSlots.getInt(position), newProbabilities.getDouble(position));
        }
        newSlots.clear();
        newProbabilities.clear();
        prefix.sortMembers(trucks);
        if (prefix.isTooShort()) {
            int countedSize = prefix.totalCount;
            refillCount++;
            prefix.resetWithMoreSlack();
            fillPrefix(query, prefix);
            assert prefix.totalCount == countedSize : "counted " + countedSize + " members, found " + prefix.totalCount;
        }
        sendChanges(query, prefix, prefix.totalCount != previousCount);
    }

    private void collectDenseChanges(Query query, AnswerPrefix prefix) {
        dense.drainResults(query, (slot, previous, value) -> {
            if (query.toSentValue(previous) > 0) {
                prefix.totalCount--;
                markSlot(slot, OUTDATED);
            }
            if (query.toSentValue(value) > 0) {
                prefix.totalCount++;
                addNewMember(slot, value);
            }
        });
    }

    private void collectRelabelledMembers(AnswerPrefix prefix, BitSet relabelledSlots) {
        for (int rank = prefix.getWindowStart(); rank < prefix.getWindowEnd(); rank++) {
            int slot = prefix.getSlot(rank);
            if (relabelledSlots.get(slot) && !hasMark(slot, OUTDATED)) {
                markSlot(slot, OUTDATED);
                addNewMember(slot, prefix.getProbability(rank));
            }
        }
    }

    private void addNewMember(int slot, double probability) {
        newSlots.add(slot);
        newProbabilities.add(probability);
    }

    private void fillPrefix(Query query, AnswerPrefix prefix) {
        scanner.visitCertifiedMembers(
                query, (owner, criteria, ball, value) -> offerOwner(query, prefix, owner, criteria, ball, value));
        scanner.visitStoredMembers(query, (owner, value) -> {
            byte[] truck = owners.readTruck(owner, false, buffer);
            offerOwner(query, prefix, owner, TruckRecord.getCriteria(truck), Candidate.getBall(truck), value);
        });
        prefix.sortMembers(trucks);
    }

    private void offerOwner(Query query, AnswerPrefix prefix, int owner, long criteria, Ball ball, double value) {
        if (query.toSentValue(value) > 0) {
            prefix.totalCount += owners.getTruckCount(owner, false);
            if (prefix.mayContain(criteria, ball, value)) {
                owners.visitSlots(owner, Integer.MAX_VALUE, slot -> offerTruck(prefix, slot, value));
            }
        }
    }

    private void offerTruck(AnswerPrefix prefix, int slot, double probability) {
        byte[] truck = trucks.readTruck(slot, false, buffer);
        if (prefix.mayContain(TruckRecord.getCriteria(truck), Candidate.getBall(truck), probability)) {
            prefix.addMember(slot, truck, probability, trucks);
        }
    }

    /** Sends the difference between the held trucks and the window, and clears the marks. */
    private void sendChanges(Query query, AnswerPrefix prefix, boolean mustComplete) {
        boolean hasChanges = false;
        markWindow(prefix, IN_WINDOW);
        for (int position = 0; position < markedSlots.size(); position++) {
            int slot = markedSlots.getInt(position);
            if (hasMark(slot, HELD) && !hasMark(slot, IN_WINDOW)) {
                byte[] id = trucks.copyId(slot);
                prefix.digest -= TruckRecord.hashId(id);
                query.sink.onRemoval(id);
                hasChanges = true;
            }
        }
        for (int rank = prefix.getWindowStart(); rank < prefix.getWindowEnd(); rank++) {
            int slot = prefix.getSlot(rank);
            if (!hasMark(slot, HELD) || hasMark(slot, OUTDATED)) {
                byte[] truck = trucks.readTruck(slot, false, buffer);
                prefix.digest += hasMark(slot, HELD) ? 0 : TruckRecord.hashId(truck);
                query.sink.onUpsert(truck, prefix.getProbability(rank));
                hasChanges = true;
            }
        }
        markedSlots.forEach(slot -> marks[slot] = 0);
        markedSlots.clear();
        if (hasChanges || mustComplete) {
            completeChanges(query, prefix);
        }
    }

    private static void completeChanges(Query query, AnswerPrefix prefix) {
        query.sink.onWindowSummary(prefix.totalCount, prefix.digest);
        query.sink.onChangesComplete();
    }

    private void markWindow(AnswerPrefix prefix, int mark) {
        for (int rank = prefix.getWindowStart(); rank < prefix.getWindowEnd(); rank++) {
            markSlot(prefix.getSlot(rank), mark);
        }
    }

    private void markSlot(int slot, int mark) {
        if (slot >= marks.length) {
            marks = ByteArrays.grow(marks, slot + 1);
        }
        if (marks[slot] == 0) {
            markedSlots.add(slot);
        }
        marks[slot] |= (byte) mark;
    }

    private boolean hasMark(int slot, int mark) {
        return slot < marks.length && (marks[slot] & mark) != 0;
    }
}
