package com.dellwyn.skyline.server.model;

import com.google.common.hash.Hashing;
import io.grpc.Status;
import java.util.random.RandomGenerator;

/**
 * A sequence is the base of a partition's log plus a log index, plus what restarts have skipped. The first command of a log draws the base at random, so
 * a sequence by itself shows whether it is from another cluster. Sequences stay below 2^53, which a double holds
 * exactly. A log that version 0.1.0 began has base 0, until it moves to a base that follows from its cluster id. See journal/cluster-identity.md.
 */
public final class Sequences {
    /** Over 15 years of indices at 200 entries a second. */
    private static final long BASE_SPACING = 100_000_000_000L;

    private static final long BASE_COUNT = 90_000;

    /** The bases from this one on are for logs that began at base 0. A few logs of versions 0.2.0 and 0.3.0 have drawn them. */
    private static final long FIRST_DERIVED_BASE_INDEX = 89_000;

    /** A client may subtract up to this much from a sequence, to read the feed from before it. */
    private static final long MARGIN = 1_000_000;

    /** Above every drawn base. After a loss of entries, a log continues at this plus the Unix time in milliseconds. */
    private static final long RECOVERY_BASE = BASE_SPACING * BASE_COUNT;

    /**
     * The highest offset from a base that restarts may skip to, which is 2.5 years of skips. The rest of a base is for
     * the entries until the next restart.
     */
    private static final long MAX_RESTART_OFFSET = 80_000_000_000L;

    private static final long END_SEQUENCE = 1L << 53;

    /** A limited skip takes at most this fraction of the remaining sequences, so that a wrong clock cannot exhaust them. */
    private static final int MAX_SKIP_DIVISOR = 16;

    /** A restart of all replicas takes longer, so no abandoned log has used the last 1,000 sequences of a skip. */
    public static final long MIN_RESTART_MS = 1_000;

    private Sequences() {}

    /**
     * Returns the sequence at which a log continues if its entry at {@code lastSequence} is {@code elapsedMs} old, and it had
     * run for {@code unskippedMs} before. A restored copy of all disks cannot be told from a restart, so this skips one
     * sequence per millisecond, which is more than any other copy has used or skipped. A log that would fill its base
     * continues as after a recovery, where the clock itself orders all copies.
     */
    public static long computeRestartSequence(long lastSequence, long unskippedMs, long elapsedMs, long nowMs) {
        if (getBase(lastSequence) == RECOVERY_BASE) {
            return Math.max(computeRecoverySequence(nowMs), computeLimitedSkip(lastSequence, elapsedMs));
        }
        long sequence = lastSequence + unskippedMs + elapsedMs;
        return sequence < getBase(lastSequence) + MAX_RESTART_OFFSET
                ? sequence
                // The offset from the base is part of a stream's term, so a wrong clock must not lower it.
                : computeRecoverySequence(Math.max(nowMs, BASE_SPACING));
    }

    /** Returns {@code lastSequence} plus {@code elapsedMs}, or plus less if that may be wrong enough to exhaust the base. */
    public static long computeLimitedSkip(long lastSequence, long elapsedMs) {
        long base = getBase(lastSequence);
        long endSequence = base == RECOVERY_BASE ? END_SEQUENCE : base + BASE_SPACING - MARGIN;
        long halfMaxSkip = Math.max(1, (endSequence - lastSequence) / MAX_SKIP_DIVISOR / 2);
        // Beyond the limit, a later restart from the same copy must still skip more.
        return lastSequence + (elapsedMs < halfMaxSkip ? elapsedMs : halfMaxSkip + elapsedMs % halfMaxSkip);
    }

    /** Returns whether a restart must move the log of {@code sequence} out of its base, however recent its last entry is. */
    public static boolean isBaseFull(long sequence) {
        return sequence < RECOVERY_BASE && sequence - getBase(sequence) >= MAX_RESTART_OFFSET;
    }

    /** Returns whether {@code sequence} is above all bases, where it does not identify its log. */
    public static boolean isAboveBases(long sequence) {
        return getBase(sequence) == RECOVERY_BASE;
    }

    /** Returns a sequence above those of every earlier log, whose base may be unknown. */
    public static long computeRecoverySequence(long nowMs) {
        return RECOVERY_BASE + Math.clamp(nowMs, 0, (END_SEQUENCE - RECOVERY_BASE) / 2);
    }

    public static long drawBase(RandomGenerator random) {
        return BASE_SPACING * random.nextLong(1, FIRST_DERIVED_BASE_INDEX);
    }

    /** Returns the base to which a log of base 0 moves. It is not drawn, because every restored copy must move to the same. */
    public static long deriveBase(String clusterId, int partition) {
        long hash = Hashing.murmur3_128().hashUnencodedChars(clusterId).asLong();
        return BASE_SPACING
                * (FIRST_DERIVED_BASE_INDEX + Math.floorMod(hash + partition, BASE_COUNT - FIRST_DERIVED_BASE_INDEX));
    }

    /** Returns whether {@code sequence} is from a log that version 0.1.0 began, and that has not moved to a base yet. */
    public static boolean lacksBase(long sequence) {
        return sequence > 0 && getBase(sequence) == 0;
    }

    /** Returns the sequence of the command at {@code index}. Its {@code proposedBase} counts only if it is the first. */
    public static long computeNext(long previousSequence, long proposedBase, long index) {
        return (previousSequence == 0 ? proposedBase : getBase(previousSequence)) + index;
    }

    /** Returns whether {@code sequence} is from another log than {@code knownSequence}. Sequence 0 is in every log, and a recovered log may have had any base. */
    public static boolean isForeign(long sequence, long knownSequence) {
        return sequence > 0
                && knownSequence > 0
                && getBase(sequence) != getBase(knownSequence)
                && knownSequence < RECOVERY_BASE
                && !mayHaveMoved(Math.min(sequence, knownSequence), Math.max(sequence, knownSequence));
    }

    /** Like {@link #isForeign}, but either sequence may be the one from after a recovery. */
    public static boolean areOfDifferentLogs(long firstSequence, long secondSequence) {
        return isForeign(firstSequence, secondSequence) && isForeign(secondSequence, firstSequence);
    }

    private static boolean mayHaveMoved(long earlierSequence, long laterSequence) {
        return lacksBase(earlierSequence)
                && getBase(laterSequence) >= BASE_SPACING * FIRST_DERIVED_BASE_INDEX
                && laterSequence < RECOVERY_BASE;
    }

    /** Throws OUT_OF_RANGE if the request's {@code field} is from another log than {@code knownSequence}. */
    public static void requireSameLog(String field, long sequence, long knownSequence) {
        if (isForeign(sequence, knownSequence)) {
            throw Status.OUT_OF_RANGE
                    .withDescription(
                            "%s is %d, which is a sequence of another cluster or partition. This partition's sequences start at %d"
                                    .formatted(field, sequence, getBase(knownSequence)))
                    .asRuntimeException();
        }
    }

    public static long getBase(long sequence) {
        return (Math.min(sequence, BASE_SPACING * BASE_COUNT) + MARGIN) / BASE_SPACING * BASE_SPACING;
    }
}
