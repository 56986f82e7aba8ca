package com.dellwyn.skyline.server.replication.raft;

import com.dellwyn.skyline.server.replication.StateMachine;
import com.dellwyn.skyline.server.replication.log.Payload;
import com.dellwyn.skyline.server.replication.log.WriteAheadLog;
import io.microraft.impl.statemachine.InternalCommitAware;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies MicroRaft's operations, which are payloads and readers, to a {@link StateMachine}. */
final class StateMachineAdapter implements io.microraft.statemachine.StateMachine, InternalCommitAware {
    private static final Logger LOG = LoggerFactory.getLogger(StateMachineAdapter.class);

    /** Wraps a result, which MicroRaft would otherwise treat as a failure if it were a Throwable. */
    record Outcome(@Nullable Object value, @Nullable RuntimeException failure) {}

    private final RaftGroup group;
    private final WriteAheadLog log;
    private final StateMachine<?> stateMachine;

    StateMachineAdapter(RaftGroup group, WriteAheadLog log, StateMachine<?> stateMachine) {
        this.group = group;
        this.log = log;
        this.stateMachine = stateMachine;
    }

    @Override
    public Object runOperation(long index, Object operation) {
        if (group.isStopped()) {
            return createStoppedOutcome();
        }
        if (operation instanceof Supplier<?> reader) {
            return new Outcome(reader.get(), null);
        }
        try {
            Outcome outcome = applyPayload(index, (Payload) operation);
            group.getSnapshotter().onApplied(index);
            return outcome;
        } catch (IOException | RuntimeException | Error e) {
            // MicroRaft would go on with the next entry, and this replica would diverge.
            group.stopAfterFailure(e);
            return createStoppedOutcome();
        }
    }

    @Override
    public void onInternalCommit(long index) {
        if (!group.isStopped()) {
            group.getSnapshotter().onApplied(index);
        }
    }

    @Override
    public void takeSnapshot(long index, Consumer<Object> chunkConsumer) {
        throw new IllegalStateException("the replica stopped before its snapshot at index " + index);
    }

    @Override
    public void installSnapshot(long index, List<Object> chunks) {
        group.getSnapshotter().installStagedSnapshot();
    }

    @Override
    public Object getNewTermOperation() {
        return new Payload(Payload.Kind.NEW_TERM, new byte[0]);
    }

    /** A deterministic state machine throws the same exception on every replica, so the group goes on after one. */
    private Outcome applyPayload(long index, Payload payload) throws IOException {
        if (payload.kind != Payload.Kind.COMMAND) {
            return new Outcome(null, null);
        }
        byte[] command = log.readPayload(payload);
        try {
            return new Outcome(stateMachine.apply(index, command), null);
        } catch (RuntimeException e) {
            LOG.error("Group {} failed to apply the command at index {}", group.getId(), index, e);
            return new Outcome(
                    null, RaftFailures.createUnknownOutcome("the command at index " + index + " failed: " + e));
        }
    }

    private static Outcome createStoppedOutcome() {
        return new Outcome(null, RaftFailures.createUnknownOutcome("the replica has stopped"));
    }
}
