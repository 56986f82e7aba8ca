package com.dellwyn.skyline.server.replication.raft;

import com.dellwyn.skyline.server.replication.log.GroupLog;
import com.dellwyn.skyline.server.replication.log.GroupState;
import io.microraft.RaftEndpoint;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import java.io.IOException;
import java.util.List;

/** MicroRaft's store for one group, over its {@link GroupLog}. No method waits for the disk. */
record StoreAdapter(GroupLog log) implements RaftStore {
    @Override
    public void persistAndFlushTerm(RaftTermPersistentState termState) {
        RaftEndpoint vote = termState.getVotedFor();
        log.appendTerm(termState.getTerm(), vote == null ? GroupState.NO_VOTE : NodeEndpoint.getNodeId(vote));
    }

    @Override
    public void persistLogEntries(List<LogEntry> entries) throws IOException {
        for (LogEntry entry : entries) {
            log.appendEntry(new GroupState.Entry(
                    entry.getIndex(), entry.getTerm(), RaftModels.toPayload(entry.getOperation())));
        }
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
