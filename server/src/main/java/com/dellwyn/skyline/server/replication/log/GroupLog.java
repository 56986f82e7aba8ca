package com.dellwyn.skyline.server.replication.log;

import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.LongPredicate;

/**
 * The log of one group, in the shared write-ahead log. No method waits for the disk. Instead, whatever
 * depends on a write goes through {@link #runWhenSynced} or {@link #getSyncedIndex}.
 */
public final class GroupLog {
    private record DeferredAction(long endAddress, Runnable action) {}

    private final int groupId;
    private final GroupState state;
    private final WriteAheadLog log;
    private final Counter entryCounter;
    private final Queue<DeferredAction> deferredActions = new ArrayDeque<>();
    private long writeEndAddress;
    private long termEndAddress;
    private long damageEndAddress;

    GroupLog(int groupId, GroupState state, WriteAheadLog log, Counter entryCounter) {
        this.groupId = groupId;
        this.state = state;
        this.log = log;
        this.entryCounter = entryCounter;
    }

    public GroupState getState() {
        return state;
    }

    /** Runs {@code action} once the group's writes so far are durable. Actions keep their order. */
    public void runWhenSynced(Runnable action) {
        if (deferredActions.isEmpty() && isSynced()) {
            action.run();
        } else {
            deferredActions.add(new DeferredAction(writeEndAddress, action));
        }
    }

    public void runSyncedActions() {
        while (!deferredActions.isEmpty()
                && log.isSynced(deferredActions.element().endAddress())) {
            deferredActions.remove().action().run();
        }
    }

    public boolean isSynced() {
        return log.isSynced(writeEndAddress);
    }

    public boolean isTermSynced() {
        return log.isSynced(termEndAddress);
    }

    /** Returns an index up to which the log is durable. */
    public long getSyncedIndex() {
        return findLastIndex(log::isSynced);
    }

    /** Returns an index up to which a start notices any loss, and requests that for the next frame. Call it after each sync. */
    public long advanceVerifiableIndex() {
        log.requestMark();
        long index = findLastIndex(log::isVerifiable);
        if (index < getSyncedIndex()) {
            log.requestFrame();
        }
        return index;
    }

    private long findLastIndex(LongPredicate endAddressFilter) {
        for (GroupState.Entry entry : state.getEntries().reversed()) {
            if (endAddressFilter.test(entry.payload().address + entry.payload().length)) {
                return entry.index();
            }
        }
        return state.getSnapshotPosition().getIndex();
    }

    public void markRepaired() {
        if (state.damaged || state.joining) {
            LogRecords.appendRepaired(log, groupId);
            if (state.damaged) {
                damageEndAddress = log.getEndAddress();
            }
            state.damaged = false;
            state.isDamageRecorded = false;
            state.joining = false;
            state.blank = false;
        }
    }

    /**
     * Returns whether the group is damaged and has not yet continued without what it lacks. Its records that do not link
     * may then be the only copy of entries, and they are the only evidence of the damage.
     */
    boolean needsAllSegments() {
        return (state.damaged && !state.isDamageRecorded) || !log.isSynced(damageEndAddress);
    }

    /** Returns whether recovery needs a record before {@code address}. */
    boolean hasEntryBefore(long address) {
        return !state.getEntries().isEmpty() && state.getEntries().getFirst().payload().address < address;
    }

    /** Appends all entries again, which frees their segments. Changes nothing if one is unreadable. */
    void relocateEntries() throws IOException {
        List<byte[]> payloads = new ArrayList<>();
        for (GroupState.Entry entry : state.getEntries()) {
            payloads.add(log.readPayload(entry.payload()));
        }
        for (int i = 0; i < payloads.size(); i++) {
            GroupState.Entry entry = state.getEntries().get(i);
            LogRecords.appendEntry(log, groupId, entry, state.getTerm(entry.index() - 1), payloads.get(i));
        }
    }

    /** {@code votedNodeId} may be {@link GroupState#NO_VOTE}. */
    public void appendTerm(int term, int votedNodeId) {
        state.term = term;
        state.votedNodeId = votedNodeId;
        LogRecords.appendTerm(log, groupId, state);
        termEndAddress = log.getEndAddress();
        writeEndAddress = termEndAddress;
    }

    /** Replaces any conflicting entries. */
    public void appendEntry(GroupState.Entry entry) throws IOException {
        if (state.damaged && !state.isDamageRecorded) {
            state.isDamageRecorded = true;
            LogRecords.appendTerm(log, groupId, state);
            damageEndAddress = log.getEndAddress();
        }
        int previousTerm = state.getTerm(entry.index() - 1);
        state.addEntry(entry, previousTerm);
        LogRecords.appendEntry(log, groupId, entry, previousTerm, log.readPayload(entry.payload()));
        writeEndAddress = log.getEndAddress();
        entryCounter.increment();
    }
}
