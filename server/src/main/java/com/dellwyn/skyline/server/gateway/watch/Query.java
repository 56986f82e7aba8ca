package com.dellwyn.skyline.server.gateway.watch;

import com.dellwyn.skyline.api.PackedAnswer;
import com.dellwyn.skyline.server.proto.QueryDelta;
import com.google.protobuf.ByteString;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A standing query: what its client holds, and the changes that lead from there to its source's cut. Confined to its
 * session's event loop.
 *
 * <p>Invariant: the client's answer plus the pending changes is the exact answer at the source's cut. Closing the
 * source therefore discards the pending changes, and the next source starts with a reset. A reset is withheld until its
 * cut and revision cover what the client holds, so neither ever decreases.
 */
final class Query {
    /** How long a first answer may wait for a fresh cut. */
    private static final long FIRST_ANSWER_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);

    private static final int MIN_BACKLOG_LIMIT_BYTES = 64 << 10;

    final String id;
    final int shardHash = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);
    int routingEpoch;
    int sessionIndex;

    /** The opening whose deltas are forwarded. */
    @Nullable
    Opening source;

    /** The opening that becomes the source with its first answer. Null while there is no source. */
    @Nullable
    Opening replacement;

    private final WatchSession session;
    private final long createdNanos = System.nanoTime();
    private final Cut preferredFirstCut;
    private QueryDefinition definition;
    private int revision = 1;
    private boolean isSuspended;

    private ByteString pendingChanges = ByteString.EMPTY;
    private boolean isResetPending;
    private int resetByteCount;
    private long resetNanos;

    /** The client's min_cut until the first answer, then the cut that the client holds. */
    private Cut minCut;

    private int sentRevision;
    private long sentNanos;

    /** The first answer is never below {@code minCut}, and waits a bounded time for {@code preferredFirstCut}. */
    Query(WatchSession session, String id, QueryDefinition definition, Cut minCut, Cut preferredFirstCut) {
        this.session = session;
        this.id = id;
        this.definition = definition;
        this.minCut = minCut;
        this.preferredFirstCut = preferredFirstCut;
    }

    QueryDefinition getDefinition() {
        return definition;
    }

    int getRevision() {
        return revision;
    }

    Cut getMinCut() {
        return minCut;
    }

    boolean isSuspended() {
        return isSuspended;
    }

    /** Returns whether the client holds a stale answer, or has waited too long for its first. */
    boolean isStale(FreshnessMonitor freshness, long nowNanos) {
        return sentRevision > 0
                ? freshness.isStale(minCut)
                : nowNanos - createdNanos >= FreshnessMonitor.VALIDITY_NANOS;
    }

    void moveTo(QueryDefinition newDefinition) {
        definition = newDefinition;
        revision++;
    }

    /** Throws OUT_OF_RANGE if {@code probe} proves that the client's min_cut lies in the future. */
    void verifyMinCut(FreshnessMonitor.@Nullable Probe probe) {
        if (sentRevision == 0 && probe != null && probe.sentNanos() - createdNanos > 0) {
            minCut.requireReachedBy(probe.confirmed());
        }
    }

    void onDelta(Opening opening, QueryDelta delta) {
        if (opening == replacement && source != null) {
            closeOpening(source);
        }
        if (delta.getReset()) {
            setPendingChanges(delta.getChanges());
            isResetPending = true;
            resetByteCount = pendingChanges.size();
            resetNanos = System.nanoTime();
        } else {
            setPendingChanges(pendingChanges.concat(delta.getChanges()));
        }
        // Past this size, a new reset is cheaper than the backlog.
        boolean isOversized = pendingChanges.size() > 2L * resetByteCount + MIN_BACKLOG_LIMIT_BYTES;
        if ((isOversized || session.isOverLimit()) && session.isBlocked()) {
            suspend();
        } else if (hasUnsentFirstAnswer()) {
            session.requestImmediateWrite(this);
        }
    }

    /** Defers {@code opening}, which is about to be sent, if the client has too much left to read. */
    boolean suspendIfBacklogged(Opening opening) {
        boolean isDeferred = opening == source && session.isBacklogged();
        if (isDeferred) {
            suspend();
        }
        return isDeferred;
    }

    void resume() {
        isSuspended = false;
    }

    void closeOpening(Opening opening) {
        opening.link.removeOpening(opening);
        if (opening == source) {
            source = replacement;
            setPendingChanges(ByteString.EMPTY);
            isResetPending = false;
        }
        replacement = null;
    }

    void closeOpenings() {
        while (source != null) {
            closeOpening(source);
        }
    }

    /**
     * Returns whether the source has answered a subscribe, a move or a reopening, and the client still waits for it.
     */
    boolean hasUnsentFirstAnswer() {
        return source != null && (isResetPending || source.answeredRevision > sentRevision);
    }

    /** Adds this query to {@code batch} if it has progressed, or if its last listing is {@code heartbeatNanos} old. */
    void addToBatch(FrameBatch batch, long nowNanos, long heartbeatNanos) {
        if (sentRevision > 0 && sentNanos == nowNanos) {
            // Already listed in this batch.
            return;
        }
        Opening opening = source;
        if (opening != null && opening.progress != null && canAdvance(opening, opening.progress.cut, batch, nowNanos)) {
            Cut cut = opening.progress.cut;
            if (cut != minCut || !pendingChanges.isEmpty() || hasUnsentFirstAnswer()) {
                minCut = cut;
                sentRevision = opening.answeredRevision;
                addAnswer(batch, isResetPending, pendingChanges, nowNanos);
                setPendingChanges(ByteString.EMPTY);
                isResetPending = false;
                return;
            }
        }
        if (sentRevision > 0 && nowNanos - sentNanos >= heartbeatNanos) {
            addAnswer(batch, false, ByteString.EMPTY, nowNanos);
        }
    }

    private boolean canAdvance(Opening opening, Cut cut, FrameBatch batch, long nowNanos) {
        if (!isResetPending) {
            return true;
        }
        if (!cut.covers(minCut) || minCut.isForeignTo(cut) || opening.answeredRevision < sentRevision) {
            return false;
        }
        if (sentRevision > 0 || nowNanos - resetNanos >= FIRST_ANSWER_HOLD_NANOS) {
            return true;
        }
        // Just after start-up every probe is recent, so a current cut can lag behind all of them.
        FreshnessMonitor freshness = batch.getFreshness();
        return cut.covers(preferredFirstCut) && !(freshness.isStale(cut) && freshness.isFreshCutExpected());
    }

    private void addAnswer(FrameBatch batch, boolean isReset, ByteString changes, long nowNanos) {
        sentNanos = nowNanos;
        batch.addAnswer(
                minCut,
                PackedAnswer.newBuilder()
                        .setQueryId(id)
                        .setRevision(sentRevision)
                        .setReset(isReset)
                        .setChanges(changes)
                        .build());
    }

    private void suspend() {
        closeOpenings();
        isSuspended = true;
        session.onSuspended();
    }

    private void setPendingChanges(ByteString changes) {
        session.addPendingBytes(changes.size() - pendingChanges.size());
        pendingChanges = changes;
    }
}
