package com.dellwyn.skyline.server.replication.raft;

import com.dellwyn.skyline.server.proto.RaftEnvelope;
import com.dellwyn.skyline.server.proto.RaftEnvelope.ClosedEpoch;
import com.dellwyn.skyline.server.proto.RaftPosition;
import com.dellwyn.skyline.server.replication.Positions;
import com.dellwyn.skyline.server.replication.RejoinGate;
import com.dellwyn.skyline.server.replication.StateMachine;
import com.google.common.collect.EvictingQueue;
import io.microraft.RaftEndpoint;
import io.microraft.impl.state.RaftState;
import java.util.Queue;

/**
 * The ends of the epochs in one group's log that its state machine has not reached yet. The leader sends each to its followers
 * once it is committed, so they apply an epoch one message later. Marks are not stored, and any may be lost. For the event loop only.
 */
final class EpochMarks {
    private static final int MAX_PENDING_COUNT = 64;

    private final RaftGroup group;
    private final StateMachine<?> stateMachine;
    private final Queue<ClosedEpoch> pendingMarks = EvictingQueue.create(MAX_PENDING_COUNT);

    /** The term of the pending marks' leader. */
    private int term;

    EpochMarks(RaftGroup group, StateMachine<?> stateMachine) {
        this.group = group;
        this.stateMachine = stateMachine;
    }

    /** Ends {@code epoch} at the last entry of the leader's log. */
    void closeEpoch(long epoch) {
        long index = group.getState().log().lastLogOrSnapshotIndex();
        addMark(ClosedEpoch.newBuilder()
                .setEpoch(epoch)
                .setLast(Positions.of(group.getEntryTerm(index), index))
                .build());
    }

    void onMessage(int senderNodeId, RaftEnvelope envelope) {
        RaftState state = group.getState();
        if (envelope.getTerm() == state.term()
                && new NodeEndpoint(senderNodeId).equals(state.leader())
                && group.getGate().getPhase() == RejoinGate.Phase.CAUGHT_UP) {
            addMark(envelope.getClosedEpoch());
        }
    }

    /** Must be called outside MicroRaft. */
    void announceAppliedMarks() {
        RaftState state = group.getState();
        if (state.term() != term || state.leader() == null) {
            pendingMarks.clear();
        }
        while (!pendingMarks.isEmpty() && tryApplyThrough(pendingMarks.element().getLast())) {
            ClosedEpoch mark = pendingMarks.remove();
            stateMachine.onEpochClosed(mark.getEpoch());
            if (group.isLeading()) {
                for (RaftEndpoint follower : state.remoteMembers()) {
                    if (!follower.equals(NodeEndpoint.PADDING_VOTER)) {
                        group.sendNow(
                                NodeEndpoint.getNodeId(follower),
                                RaftEnvelope.newBuilder().setTerm(term).setClosedEpoch(mark));
                    }
                }
            }
        }
    }

    private void addMark(ClosedEpoch mark) {
        if (group.getState().term() != term) {
            term = group.getState().term();
            pendingMarks.clear();
        }
        pendingMarks.add(mark);
    }

    /** A follower's log equals the leader's up to an entry with the same position. */
    private boolean tryApplyThrough(RaftPosition last) {
        RaftState state = group.getState();
        if (state.leaderState() == null
                && last.getIndex() > state.commitIndex()
                && last.getIndex() <= state.log().lastLogOrSnapshotIndex()
                && group.getEntryTerm(last.getIndex()) == last.getTerm()) {
            state.commitIndex(last.getIndex());
            group.getNode().applyLogEntries();
        }
        return last.getIndex() <= state.lastApplied() && !group.isStopped();
    }
}
