package com.dellwyn.skyline.server.control.leader;

import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.replication.StateMachine;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.function.Supplier;

/**
 * The replicated state of the control group. A command is a whole {@link ClusterState}, which applies only if it has
 * the next version, skips from the current one, or begins a later generation. So a decision that was made from an older state is discarded. The getters are thread-safe.
 */
final class ControlStateMachine implements StateMachine<Boolean> {
    static final long NOT_LEADER = -1;

    private volatile ClusterState state = ClusterState.getDefaultInstance();
    private volatile long leaderTerm = NOT_LEADER;

    ClusterState getState() {
        return state;
    }

    long getLeaderTerm() {
        return leaderTerm;
    }

    @Override
    public Boolean apply(long index, byte[] command) {
        ClusterState next = parseState(command);
        if (state.getVersion() > 0 && next.getVersion() != state.getVersion() + 1 && !isSkip(next)) {
            return false;
        }
        state = next;
        return true;
    }

    @Override
    public Supplier<List<byte[]>> captureSnapshot() {
        ClusterState capturedState = state;
        return () -> List.of(capturedState.toByteArray());
    }

    @Override
    public void installSnapshot(List<byte[]> chunks) {
        state = parseState(chunks.getFirst());
    }

    @Override
    public void onLeadershipAcquired(long term) {
        leaderTerm = term;
    }

    @Override
    public void onLeadershipLost() {
        leaderTerm = NOT_LEADER;
    }

    private boolean isSkip(ClusterState next) {
        return (next.getSkipBaseVersion() == state.getVersion() && next.getVersion() > state.getVersion())
                || next.getGeneration().getNumber() > state.getGeneration().getNumber();
    }

    private static ClusterState parseState(byte[] bytes) {
        try {
            return ClusterState.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("The control log holds an entry that is not a cluster state", e);
        }
    }
}
