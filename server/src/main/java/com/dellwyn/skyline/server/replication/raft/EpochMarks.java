package com.dellwyn.skyline.server.replication.raft;

import com.dellwyn.skyline.server.replication.StateMachine;
import java.util.ArrayDeque;
import java.util.Queue;

/** The ends of the epochs in one group's log that its state machine has not reached yet. For the event loop only. */
final class EpochMarks {
    private record Mark(long epoch, long index) {}

    private final RaftGroup group;
    private final StateMachine<?> stateMachine;
    private final Queue<Mark> pendingMarks = new ArrayDeque<>();

    EpochMarks(RaftGroup group, StateMachine<?> stateMachine) {
        this.group = group;
        this.stateMachine = stateMachine;
    }

    /** Ends {@code epoch} at the last entry of the leader's log. */
    void closeEpoch(long epoch) {
        pendingMarks.add(new Mark(epoch, group.getState().log().lastLogOrSnapshotIndex()));
    }

    void announceAppliedMarks() {
        while (!pendingMarks.isEmpty()
                && pendingMarks.element().index() <= group.getState().lastApplied()) {
            stateMachine.onEpochClosed(pendingMarks.remove().epoch());
        }
    }

    void onLeadershipLost() {
        pendingMarks.clear();
    }
}
