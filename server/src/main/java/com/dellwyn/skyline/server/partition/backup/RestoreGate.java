package com.dellwyn.skyline.server.partition.backup;

import com.dellwyn.skyline.server.proto.partition.RestoreState;
import com.dellwyn.skyline.server.proto.partition.RestoreStep;
import io.grpc.Status;

/**
 * Whether a partition is locked for a restore. It is part of the replicated state, so a lock outlasts failovers.
 *
 * <pre>
 * open --LOCK--> locked --FINISH--> open, and remembers the restore
 *                locked --UNLOCK--> open
 * open or locked --RESUME--> resumed, which is locked --FINISH--> open
 * </pre>
 *
 * <p>Invariant: while the partition is locked, it stores only rows of that restore.
 */
public final class RestoreGate {
    /** The response to every other request while a partition is locked. */
    public static final Status RESTORING = Status.UNAVAILABLE.withDescription(
            "the cluster serves no request until its restore has finished; if the restore was interrupted, repeat it");

    /** The result of a row that must not fill a running cluster. */
    public static final Status ROW_TOO_OLD = Status.FAILED_PRECONDITION.withDescription(
            "the row is no newer than the rows that the cluster has freed, so its truck may have been removed since");

    private volatile RestoreState state = RestoreState.getDefaultInstance();

    public static boolean isLocked(RestoreState state) {
        return !state.getRestoreId().isEmpty() && !state.getFinished();
    }

    /** Thread-safe. */
    public boolean isLocked() {
        return isLocked(state);
    }

    /** Returns whether the partition may have served updates since the restore began. */
    public static boolean isResumed(RestoreState state) {
        return state.hasResumedForgottenTimeMs();
    }

    /** {@code restoreId} is empty for an update of a client, and for a row that only adds what is missing. */
    public boolean admitsUpdate(String restoreId) {
        return restoreId.equals(isLocked() ? state.getRestoreId() : "");
    }

    /**
     * Returns whether {@code step} is accepted. Repeating an accepted step is accepted and changes nothing.
     *
     * @param isEmpty whether the partition has no row, and has handed off none since {@code step.empty_sequence}
     */
    public boolean applyStep(RestoreStep step, boolean isEmpty, long sequence) {
        boolean isSameRestore = state.getRestoreId().equals(step.getRestoreId());
        return switch (step.getKind()) {
            case PREPARE -> !isLocked();
            case LOCK -> {
                if (isLocked() || !isEmpty || step.getEmptySequence() < state.getEndSequence()) {
                    yield isLocked() && isSameRestore;
                }
                state = state.toBuilder()
                        .setRestoreId(step.getRestoreId())
                        .setFinished(false)
                        .build();
                yield true;
            }
            case RESUME -> {
                if ((isLocked() && !isSameRestore) || step.getEmptySequence() < state.getEndSequence()) {
                    yield false;
                }
                state = state.toBuilder()
                        .setRestoreId(step.getRestoreId())
                        .setFinished(false)
                        .setResumedForgottenTimeMs(step.getForgottenTimeMs())
                        .build();
                yield true;
            }
            case UNLOCK -> {
                RestoreState.Builder next = state.toBuilder().setEndSequence(sequence);
                state = (isLocked() && isSameRestore && !isResumed(state) ? next.clearRestoreId() : next).build();
                yield true;
            }
            case FINISH -> {
                if (isLocked() && isSameRestore) {
                    state = state.toBuilder()
                            .setFinished(true)
                            .clearResumedForgottenTimeMs()
                            .setEndSequence(sequence)
                            .build();
                }
                yield isSameRestore;
            }
            case UNRECOGNIZED -> false;
        };
    }

    public RestoreState getState() {
        return state;
    }

    public void setState(RestoreState state) {
        this.state = state;
    }
}
