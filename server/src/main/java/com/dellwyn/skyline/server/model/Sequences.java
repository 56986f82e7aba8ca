package com.dellwyn.skyline.server.model;

import io.grpc.Status;
import java.util.random.RandomGenerator;

/**
 * A sequence is the base of a partition's log plus a log index, plus what restarts have skipped. The first command of a log draws the base at random, so
 * a sequence by itself shows whether it is from another cluster. Sequences stay below 2^53, which a double holds
 * exactly. A log that version 0.1.0 began has base 0. See journal/cluster-identity.md.
 */
public final class Sequences {
    /** Over 15 years of indices at 200 entries a second. */
    private static final long BASE_SPACING = 100_000_000_000L;

    private static final long BASE_COUNT = 90_000;

    /** A client may subtract up to this much from a sequence, to read the feed from before it. */
    private static final long MARGIN = 1_000_000;

    /** Above every drawn base. After a loss of entries, a log continues at this plus the Unix time in milliseconds. */
    private static final long RECOVERY_BASE = BASE_SPACING * BASE_COUNT;

    private static final long END_SEQUENCE = 1L << 53;

    /** One skip takes at most this fraction of the remaining sequences, so that a wrong clock cannot exhaust them. */
    private static final int MAX_SKIP_DIVISOR = 16;

    /** A restart of all replicas takes longer, so no abandoned log has used the last 1,000 sequences of a skip. */
    public static final long MIN_RESTART_MS = 1_000;

    private Sequences() {}

    /**
     * Returns the sequence at which a log continues if its entry at {@code lastSequence} is {@code elapsedMs} old. A
     * restored copy of all disks cannot be told from a restart, so this skips one sequence per millisecond, which is more
     * than the abandoned continuation has used.
     */
    public static long computeRestartSequence(long lastSequence, long elapsedMs) {
        long base = getBase(lastSequence);
        long endSequence = base == RECOVERY_BASE ? END_SEQUENCE : base + BASE_SPACING - MARGIN;
        long halfMaxSkip = Math.max(1, (endSequence - lastSequence) / MAX_SKIP_DIVISOR / 2);
        // Beyond the limit, a later restart from the same copy must still skip more.
        return lastSequence + (elapsedMs < halfMaxSkip ? elapsedMs : halfMaxSkip + elapsedMs % halfMaxSkip);
    }

    /** Returns a sequence above those of every earlier log, whose base may be unknown. */
    public static long computeRecoverySequence(long nowMs) {
        return RECOVERY_BASE + Math.clamp(nowMs, 0, (END_SEQUENCE - RECOVERY_BASE) / 2);
    }

    public static long drawBase(RandomGenerator random) {
        return BASE_SPACING * random.nextLong(1, BASE_COUNT);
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
                && knownSequence < RECOVERY_BASE;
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

    private static long getBase(long sequence) {
        return (Math.min(sequence, BASE_SPACING * BASE_COUNT) + MARGIN) / BASE_SPACING * BASE_SPACING;
    }
}
