package com.dellwyn.skyline.server.replication.raft;

import com.dellwyn.skyline.server.replication.Replica;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.microraft.exception.CannotReplicateException;
import io.microraft.exception.NotLeaderException;
import java.util.concurrent.CompletionException;

/** The statuses with which the futures of a {@link Replica} fail. */
final class RaftFailures {
    private RaftFailures() {}

    static StatusRuntimeException createNotLeader(String description) {
        return Status.FAILED_PRECONDITION.withDescription(description).asRuntimeException();
    }

    static StatusRuntimeException createOverload(String description) {
        return Status.RESOURCE_EXHAUSTED.withDescription(description).asRuntimeException();
    }

    static StatusRuntimeException createUnknownOutcome(String description) {
        return Status.UNAVAILABLE.withDescription(description).asRuntimeException();
    }

    /** Maps a failure of MicroRaft. Only those that precede the append promise that a command never applies. */
    static StatusRuntimeException translate(Throwable error) {
        Throwable cause = unwrap(error);
        return switch (cause) {
            case StatusRuntimeException status -> status;
            case NotLeaderException _ -> createNotLeader("this replica is no longer the leader");
            case CannotReplicateException _ ->
                createNotLeader("this replica is transferring its leadership or has too many pending reads");
            default ->
                Status.UNAVAILABLE
                        .withDescription("the outcome is unknown: " + cause)
                        .withCause(cause)
                        .asRuntimeException();
        };
    }

    static Throwable unwrap(Throwable error) {
        return error instanceof CompletionException && error.getCause() != null ? error.getCause() : error;
    }
}
