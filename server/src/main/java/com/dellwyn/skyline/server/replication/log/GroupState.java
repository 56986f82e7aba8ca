package com.dellwyn.skyline.server.replication.log;

import com.dellwyn.skyline.server.proto.RaftPosition;
import com.dellwyn.skyline.server.replication.Positions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * What one group has stored: its term and vote, and the entries after its snapshot file.
 *
 * <p>Each entry record names the term of its predecessor, and counts only if it links to the log so far. By Raft's log
 * matching property, whatever records survive corruption then form a log that some leader once had. A record that
 * conflicts with an entry truncates the log there, so truncation needs no record of its own.
 *
 * <p>Invariant: the addresses of the entries rise with their indices, as a replay needs them. So an entry that is stored twice
 * keeps its first record, on which the records of its successors may depend.
 */
public final class GroupState {
    public static final int NO_VOTE = -1;

    public record Entry(long index, int term, Payload payload) {}

    private static final int ENTRY_OVERHEAD_BYTES = 32;

    public int term;
    public int votedNodeId = NO_VOTE;
    /** Stored data was found missing or corrupt, and the replica has not caught up since. */
    public boolean damaged;
    /** The log says that it is {@link #damaged}. Until then, the damage ends when the missing files are back. */
    boolean isDamageRecorded;
    /** The log was empty at a start, and the replica has not caught up since. */
    public boolean joining;

    /** The disk had no record of the group at a start, and the replica has not caught up since. Implies {@link #joining}. */
    public boolean blank;

    /** An entry keeps a corrupt segment, which only a later snapshot frees. */
    public boolean needsSnapshot;

    private final List<Entry> entries = new ArrayList<>();
    private RaftPosition snapshotPosition = Positions.ZERO;
    private long entryBytes;

    /** Returns false if the entry does not link to the log. */
    boolean addEntry(Entry entry, int previousTerm) {
        long index = entry.index();
        if (index <= snapshotPosition.getIndex()) {
            return true;
        }
        if (index > getLastIndex() + 1 || getTerm(index - 1) != previousTerm) {
            return false;
        }
        if (index > getLastIndex() || getTerm(index) != entry.term()) {
            removeEntries(toListIndex(index), entries.size());
            entries.add(entry);
            entryBytes += entry.payload().length + ENTRY_OVERHEAD_BYTES;
        }
        return true;
    }

    /** Drops the entries that a durable snapshot covers or contradicts. */
    public void advanceSnapshot(RaftPosition position) {
        long index = position.getIndex();
        if (index > snapshotPosition.getIndex()) {
            boolean matchesLog = index <= getLastIndex() && getTerm(index) == position.getTerm();
            removeEntries(0, matchesLog ? toListIndex(index) + 1 : entries.size());
            snapshotPosition = position;
            needsSnapshot = false;
        }
    }

    /** Forgets a snapshot that turned out unreadable, and so the entries that follow it. A log that starts at index 1 stays. */
    public void discardSnapshot() {
        removeEntries(0, snapshotPosition.getIndex() == 0 ? 0 : entries.size());
        snapshotPosition = Positions.ZERO;
        damaged = true;
    }

    int getTerm(long index) {
        return index == snapshotPosition.getIndex()
                ? snapshotPosition.getTerm()
                : entries.get(toListIndex(index)).term();
    }

    public long getLastIndex() {
        return snapshotPosition.getIndex() + entries.size();
    }

    public RaftPosition getLastPosition() {
        return Positions.of(getTerm(getLastIndex()), getLastIndex());
    }

    public RaftPosition getSnapshotPosition() {
        return snapshotPosition;
    }

    public List<Entry> getEntries() {
        return Collections.unmodifiableList(entries);
    }

    /** Returns the approximate size of the entries in the write-ahead log. */
    public long getEntryBytes() {
        return entryBytes;
    }

    private int toListIndex(long index) {
        return Math.toIntExact(index - snapshotPosition.getIndex() - 1);
    }

    private void removeEntries(int fromListIndex, int toListIndex) {
        List<Entry> removed = entries.subList(fromListIndex, toListIndex);
        for (Entry entry : removed) {
            entryBytes -= entry.payload().length + ENTRY_OVERHEAD_BYTES;
        }
        removed.clear();
    }
}
