package com.dellwyn.skyline.server.replication;

import java.util.List;
import java.util.concurrent.Executor;

/** Runs the Raft groups of one node over one log and one stream per peer. */
public interface ReplicaHost extends AutoCloseable {
    /** The id of the control group. A partition's group id is its number. */
    int CONTROL_GROUP_ID = -1;

    /**
     * Starts the local member of a group, from disk if it has state there.
     *
     * @param initialNodeIds the members with which the group was created, the same on every node for ever; a node that
     *     is not among them waits until {@link Replica#changeMembers} adds it
     */
    <R> Replica<R> openReplica(int groupId, List<Integer> initialNodeIds, StateMachine<R> stateMachine);

    /** Stops a replica that has left its group, and deletes its state. */
    void deleteReplica(int groupId);

    /** Returns an executor for the thread that runs all groups. It rejects tasks once the host is closed. */
    Executor getExecutor();

    /** Returns the disk of the log, which state machines also use for their own files. */
    Disk getDisk();

    @Override
    void close();
}
