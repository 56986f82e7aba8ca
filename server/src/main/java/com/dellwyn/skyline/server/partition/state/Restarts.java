package com.dellwyn.skyline.server.partition.state;

import com.dellwyn.skyline.server.model.Sequences;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.Restart;
import com.dellwyn.skyline.server.proto.partition.RestartState;
import com.dellwyn.skyline.server.proto.partition.SequenceGap;
import com.dellwyn.skyline.server.proto.partition.SnapshotHeader;
import com.google.common.collect.Range;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.List;
import java.util.Optional;

/** Assigns the sequences of a partition, so that none repeats after its log was restored or has lost entries. */
public final class Restarts {
    private static final int MAX_GAP_COUNT = 1_000;

    /** Earlier releases do not skip their running time, so a downgrade would stay below a log that had skipped it. */
    private static final int FIRST_UNSKIPPED_FORMAT_VERSION = 4;

    /** Other threads than the group's read it. */
    private volatile RestartState state = RestartState.getDefaultInstance();

    /** Only proposals depend on it, because a snapshot before format 3 lacks it. */
    private long lastEntryTimeMs;

    /**
     * By how much the clock has run ahead of the sequences since their last skip. A restored earlier copy skips that
     * running time, so this log must skip it too. Only proposals depend on it.
     */
    private long unskippedMs;

    /** The format of the last entry. A leader serves no state of an earlier one, so its first entry must upgrade that. */
    private volatile int formatVersion = Formats.VERSION;

    Restarts() {}

    /**
     * Returns the entry that a new leader must commit before it serves, if any.
     *
     * @param hasLed whether this process has served the log before, which rules out a restore since
     * @param derivedBase see {@link Sequences#deriveBase}
     */
    public Optional<Restart> planRestart(long sequence, int incarnation, boolean hasLed, long derivedBase, long nowMs) {
        long elapsedMs = Math.abs(nowMs - lastEntryTimeMs);
        long minSequence = lastEntryTimeMs == 0
                ? Sequences.computeLimitedSkip(sequence, elapsedMs)
                : Sequences.computeRestartSequence(sequence, unskippedMs, elapsedMs, nowMs);
        if (Sequences.lacksBase(minSequence)) {
            minSequence += derivedBase;
        }
        if (incarnation > state.getIncarnation()) {
            minSequence = Math.max(minSequence, Sequences.computeRecoverySequence(nowMs));
        } else if (sequence == 0
                || ((hasLed || elapsedMs <= Sequences.MIN_RESTART_MS)
                        && formatVersion >= Formats.VERSION
                        && !Sequences.isBaseFull(sequence)
                        && !Sequences.lacksBase(sequence))) {
            return Optional.empty();
        }
        return Optional.of(Restart.newBuilder()
                .setMinSequence(minSequence)
                .setIncarnation(incarnation)
                .build());
    }

    /** Returns the sequence of {@code command}, which has the log index {@code index} and is applied next. */
    public long assignSequence(long previousSequence, long index, Command command) {
        long nextSequence =
                Sequences.computeNext(previousSequence, command.getSequenceBase(), index + getSkippedCount());
        long sequence = Math.max(nextSequence, command.getRestart().getMinSequence());
        if (lastEntryTimeMs != 0 && command.getFormatVersion() >= FIRST_UNSKIPPED_FORMAT_VERSION) {
            unskippedMs =
                    Math.max(0, unskippedMs + command.getTimeMs() - lastEntryTimeMs - (sequence - previousSequence));
        }
        lastEntryTimeMs = command.getTimeMs();
        if (!command.hasRestart()) {
            return sequence;
        }
        RestartState.Builder next =
                state.toBuilder().setSkippedSequenceCount(sequence - Sequences.computeNext(sequence, 0, index));
        if (next.getGapsCount() == MAX_GAP_COUNT) {
            next.removeGaps(0);
        }
        next.addGaps(SequenceGap.newBuilder().setAfter(previousSequence).setBefore(sequence));
        if (command.getRestart().getIncarnation() > state.getIncarnation()) {
            next.setIncarnation(command.getRestart().getIncarnation()).setRepairSequence(sequence);
        }
        state = next.build();
        return sequence;
    }

    /**
     * Returns the gap that contains {@code sequence}, if only a lost entry can have had it, or the first that follows it, if it
     * is of another log. Only a gap shows the base of a log that has continued above all bases. Every log that version 0.1.0
     * began had the base 0, so such a sequence counts as one of another log. Thread-safe.
     */
    public Optional<SequenceGap> findGap(long sequence) {
        if (toSequence(sequence) != sequence) {
            return Optional.empty();
        }
        return listGaps().stream()
                .filter(gap -> sequence < gap.getBefore() - Sequences.MIN_RESTART_MS)
                .filter(gap -> gap.getAfter() < sequence
                        || Sequences.lacksBase(sequence)
                        || Sequences.isForeign(sequence, gap.getAfter()))
                .findFirst();
    }

    /** Returns the gap with which the log has continued above all bases. Thread-safe. */
    public Optional<SequenceGap> findOrigin() {
        return listGaps().stream()
                .filter(gap -> !Sequences.isAboveBases(gap.getAfter()) && Sequences.isAboveBases(gap.getBefore()))
                .findFirst();
    }

    /** Returns the feed cursor after {@code sequence}. One of base 0 gets the base to which its log has moved. Thread-safe. */
    public long toCursor(long sequence) {
        return Sequences.lacksBase(sequence)
                ? sequence
                        + findMove()
                                .map(move -> Sequences.getBase(move.getBefore()))
                                .orElse(0L)
                : sequence;
    }

    /** The inverse of {@link #toCursor}. The move has skipped all sequences that such cursors use. Thread-safe. */
    public long toSequence(long cursor) {
        return findMove()
                .map(move ->
                        Range.openClosed(0L, move.getAfter()).contains(cursor - Sequences.getBase(move.getBefore()))
                                ? cursor - Sequences.getBase(move.getBefore())
                                : cursor)
                .orElse(cursor);
    }

    /** Returns the gap with which a log that version 0.1.0 began has left base 0. */
    private Optional<SequenceGap> findMove() {
        return listGaps().stream()
                .filter(gap -> Sequences.lacksBase(gap.getAfter()))
                .findFirst();
    }

    /** Thread-safe. */
    public List<SequenceGap> listGaps() {
        return state.getGapsList();
    }

    /** Returns the format of the last entry. Thread-safe. */
    public int getFormatVersion() {
        return formatVersion;
    }

    /** Thread-safe. */
    public long getSkippedCount() {
        return state.getSkippedSequenceCount();
    }

    /** Returns the sequence at which the unfinished repair of ownership began, or 0. */
    public long getRepairSequence() {
        return state.getRepairSequence();
    }

    /** Returns the sequence at which the last repair of {@code partition}, which is this one, began, or 0. Thread-safe. */
    public long getRecoverySequence(int partition) {
        return Math.max(getRepairSequence(), getFencedSequence(partition));
    }

    /** Returns whether a leader in {@code incarnation} has yet to begin or to finish a repair. */
    public boolean isRepairDue(int incarnation) {
        return incarnation > state.getIncarnation() || isRepairing();
    }

    public boolean isRepairing() {
        return getRepairSequence() != 0;
    }

    /** Returns whether {@code partition}, which is this one, is repairing and has not fenced all others yet. */
    public boolean isFencing(int partition) {
        return getRepairSequence() > getFencedSequence(partition);
    }

    void setFormatVersion(int formatVersion) {
        this.formatVersion = formatVersion;
    }

    /** Returns false if {@code peer} was already fenced at {@code sequence} or later. */
    @CanIgnoreReturnValue
    boolean recordFence(int peer, long sequence) {
        if (sequence <= getFencedSequence(peer)) {
            return false;
        }
        state = state.toBuilder().putFencedSequences(peer, sequence).build();
        return true;
    }

    public long getFencedSequence(int partition) {
        return state.getFencedSequencesOrDefault(partition, 0);
    }

    void finishRepair() {
        state = state.toBuilder().clearRepairSequence().build();
    }

    void saveTo(SnapshotHeader.Builder header) {
        header.setRestarts(state).setLastEntryTimeMs(lastEntryTimeMs).setUnskippedMs(unskippedMs);
    }

    void restoreFrom(SnapshotHeader header) {
        state = header.getRestarts();
        formatVersion = header.getFormatVersion();
        lastEntryTimeMs = header.getLastEntryTimeMs();
        unskippedMs = header.getUnskippedMs();
    }
}
