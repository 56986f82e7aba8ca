package com.dellwyn.skyline.server.replication;

import io.micrometer.core.instrument.Counter;
import io.microraft.RaftEndpoint;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * MicroRaft's store for one group, over the shared write-ahead log. No method waits for the disk. Instead, whatever
 * depends on a write goes through {@link #runWhenSynced} or {@link #getSyncedIndex}.
 */
final class GroupLog implements RaftStore {
    private record DeferredAction(long endAddress, Runnable action) {}

    private final int groupId;
    private final GroupState state;
    private final WriteAheadLog log;
    private final Counter entryCounter;
    private final Queue<DeferredAction> deferredActions = new ArrayDeque<>();
    private long writeEndAddress;
    private long termEndAddress;

    GroupLog(int groupId, GroupState state, WriteAheadLog log, Counter entryCounter) {
        this.groupId = groupId;
        this.state = state;
        this.log = log;
        this.entryCounter = entryCounter;
    }

    GroupState getState() {
        return state;
    }

    /** Runs {@code action} once the group's writes so far are durable. Actions keep their order. */
    void runWhenSynced(Runnable action) {
        if (deferredActions.isEmpty() && isSynced()) {
            action.run();
        } else {
            deferredActions.add(new DeferredAction(writeEndAddress, action));
        }
    }

    void runSyncedActions() {
        while (!deferredActions.isEmpty()
                && log.isSynced(deferredActions.element().endAddress())) {
            deferredActions.remove().action().run();
        }
    }

    boolean isSynced() {
        return log.isSynced(writeEndAddress);
    }

    boolean isTermSynced() {
        return log.isSynced(termEndAddress);
    }

    /** Returns an index up to which the log is durable. */
    long getSyncedIndex() {
        for (GroupState.Entry entry : state.getEntries().reversed()) {
            if (log.isSynced(entry.payload().address + entry.payload().length)) {
                return entry.index();
            }
        }
        return state.getSnapshotPosition().getIndex();
    }

    void markRepaired() {
        if (state.damaged || state.joining) {
            state.damaged = false;
            state.joining = false;
            LogRecords.appendRepaired(log, groupId);
        }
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

    @Override
    public void persistAndFlushTerm(RaftTermPersistentState termState) {
        state.term = termState.getTerm();
        RaftEndpoint vote = termState.getVotedFor();
        state.votedNodeId = vote == null ? GroupState.NO_VOTE : NodeEndpoint.getNodeId(vote);
        LogRecords.appendTerm(log, groupId, state);
        termEndAddress = log.getEndAddress();
        writeEndAddress = termEndAddress;
    }

    @Override
    public void persistLogEntries(List<LogEntry> logEntries) throws IOException {
        for (LogEntry logEntry : logEntries) {
            Payload payload = RaftModels.toPayload(logEntry.getOperation());
            GroupState.Entry entry = new GroupState.Entry(logEntry.getIndex(), logEntry.getTerm(), payload);
            int previousTerm = state.getTerm(entry.index() - 1);
            state.addEntry(entry, previousTerm);
            LogRecords.appendEntry(log, groupId, entry, previousTerm, log.readPayload(payload));
        }
        writeEndAddress = log.getEndAddress();
        entryCounter.increment(logEntries.size());
    }

    /** The conflicting entry or the snapshot that follows implies the truncation. */
    @Override
    public void truncateLogEntriesFrom(long index) {}

    /** Entries are needed until the snapshot's file is durable. See {@link GroupState#advanceSnapshot}. */
    @Override
    public void truncateLogEntriesUntil(long index) {}

    @Override
    public void flush() {}

    /** The endpoint and the initial members are arguments of every start. */
    @Override
    public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState endpoint) {}

    @Override
    public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

    @Override
    public void persistSnapshotChunk(SnapshotChunk chunk) {
        throw new UnsupportedOperationException("snapshots are stored by Snapshotter");
    }

    @Override
    public void deleteSnapshotChunks(long index, int chunkCount) {
        throw new UnsupportedOperationException("snapshots are stored by Snapshotter");
    }
}
