package com.dellwyn.skyline.server.replication;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic state of one Raft group. Unless stated otherwise, methods run on the group's thread and must not
 * block.
 *
 * @param <R> the result of a command, which reaches only its local proposer
 */
public interface StateMachine<R> {
    /** Applies a committed command. Indices rise and may have gaps. */
    R apply(long index, byte[] command);

    /** Called after the last command that preceded {@link Replica#closeEpoch}. Later commands may have been applied too. */
    default void onEpochClosed(long epoch) {}

    /**
     * Captures the state quickly. The supplier runs later, on another thread, and returns that state as chunks of at
     * most about 1 MB.
     */
    Supplier<List<byte[]>> captureSnapshot();

    /**
     * Stores the history of the unapplied log entries through {@code lastIndex}, which a leader's snapshot is about to
     * replace. The snapshot is stored only after the future has succeeded.
     */
    default CompletableFuture<?> preserveHistory(long lastIndex) {
        return CompletableFuture.completedFuture(null);
    }

    /**
     * Makes the history of the applied commands durable, before a snapshot replaces their log entries. Runs on another
     * thread, and blocks. After an exception the snapshot is not stored.
     */
    default void syncHistory() throws IOException {}

    /** Returns why the history of further commands cannot be stored, or null. Meanwhile the replica is silent. Called from any thread. */
    default @Nullable String getHistoryFailure() {
        return null;
    }

    /** Called from any thread. */
    default HistoryStatus getHistoryStatus() {
        return HistoryStatus.COMPLETE;
    }

    /** Replaces the state with that of a snapshot. */
    void installSnapshot(List<byte[]> chunks);

    /** Called once this replica leads {@code term} and has applied every command of earlier terms. */
    void onLeadershipAcquired(long term);

    /** Called when a leadership that was announced ends, also before the replica closes. */
    void onLeadershipLost();
}
