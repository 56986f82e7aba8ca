package com.dellwyn.skyline.server.gateway.watch;

import static java.util.Objects.requireNonNull;

import com.dellwyn.skyline.api.PackedAnswer;
import com.dellwyn.skyline.server.proto.QueryDelta;
import com.dellwyn.skyline.server.proto.QuerySpec;
import com.dellwyn.skyline.server.proto.ResumePoint;
import com.dellwyn.skyline.server.proto.ResumeToken;
import com.dellwyn.skyline.server.proto.WindowSummary;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A standing query: what its client holds, and the changes that lead from there to its source's cut. Confined to its
 * session's event loop.
 *
 * <p>Invariant: the client's answer plus the pending changes is the exact answer at the source's cut. Closing the
 * source therefore discards the pending changes, and the next source starts with a reset, or resumes from the client's
 * answer. Its first delta is withheld until its cut and revision cover what the client holds, so neither ever decreases.
 */
final class Query {
    /** How long a first answer may wait for a fresh cut. */
    private static final long FIRST_ANSWER_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);

    /** How long the client stays at the answer from which a replacement is asked to resume. */
    private static final long RELOCATION_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** The hold doubles after each attempt that it was too short for, up to 800 ms, which keeps the answer fresh. */
    private static final int MAX_HOLD_DOUBLING_COUNT = 2;

    /** After this many such attempts, a relocation takes a reset. */
    private static final int MAX_LATE_RELOCATION_COUNT = 5;

    /** How long a relocation is repeated before it accepts a reset. A zone can start again from another log in this time. */
    private static final long MAX_DEFERRAL_NS = TimeUnit.SECONDS.toNanos(2);

    private static final int MIN_BACKLOG_LIMIT_BYTES = 64 << 10;

    /** A window of up to this many members is smaller than a usual answer without details. */
    private static final int MAX_SMALL_WINDOW_LIMIT = 100;

    final String id;
    int shardHash;
    int routingEpoch;
    int sessionIndex;

    /** The opening whose deltas are forwarded. */
    @Nullable
    Opening source;

    /** The opening that becomes the source with its first answer. Null while there is no source. */
    @Nullable
    Opening replacement;

    private final WatchSession session;
    private final long createdNanos;
    private final Cut preferredFirstCut;
    private QueryDefinition definition;
    private int revision = 1;
    private boolean isSuspended;

    private ByteString pendingChanges = ByteString.EMPTY;

    /** The parts of the pending changes that the stream may have carried for another query. */
    private List<BlockTable.Span> pendingSpans = List.of();

    /** Whether the pending changes begin with the source's first delta. */
    private boolean isFirstDeltaPending;

    /** Of the window after the pending changes, and of the one that the client holds. Null without a window. */
    private @Nullable WindowSummary pendingSummary;

    private @Nullable WindowSummary sentSummary;

    private boolean isResetPending;
    private int resetByteCount;
    private long firstDeltaNanos;

    /** The client's min_cut until the first answer, then the cut that the client holds. */
    private Cut minCut;

    /** The query and the cut of the answer that the client holds, if it holds one. */
    private @Nullable ResumeToken heldToken;

    private Cut heldCut = Cut.EMPTY;

    private int sentRevision;
    private long sentNanos;

    /** When the pending relocation was first deferred. */
    private OptionalLong deferralNs = OptionalLong.empty();

    private int lateRelocationCount;

    /** The first answer is never below {@code minCut}, and waits a bounded time for {@code preferredFirstCut}. */
    Query(WatchSession session, String id, QueryDefinition definition, Cut minCut, Cut preferredFirstCut) {
        this.session = session;
        this.id = id;
        this.definition = definition;
        this.minCut = minCut;
        this.preferredFirstCut = preferredFirstCut;
        createdNanos = session.getRuntime().getMonotonicNs();
        shardHash = session.getRuntime().getRandom().nextInt(Integer.MAX_VALUE);
    }

    /** Counts the query in {@code quota}, which may choose how its selector is served. Call it before the query is routed. */
    void acquireSelector(SelectorQuota quota) {
        definition = quota.acquireSelector(definition);
    }

    /** Declares the answer that the client holds from an earlier stream. Call it before the query is routed. */
    void setHeldAnswer(@Nullable ResumeToken token, Cut cut) {
        heldToken = token;
        heldCut = cut;
        minCut = cut.uniteWith(minCut);
        if (token != null) {
            shardHash = token.getShardHash();
        }
    }

    /** Returns the client's answer, or null if no zone of the latest revision can lead on from it. */
    @Nullable
    ResumePoint createResumePoint() {
        return heldToken == null ? null : ResumeTokens.createResumePoint(heldToken, heldCut, definition);
    }

    /** Returns whether {@code opening} is a relocation that can wait until its zone is able to resume the held answer. */
    boolean requiresResume(Opening opening, FreshnessMonitor freshness, long nowNs) {
        return opening == replacement
                && opening.resumePoint != null
                && opening.resumePoint.getSpec().equals(definition.spec())
                && nowNs - deferralNs.orElse(nowNs) < MAX_DEFERRAL_NS
                && !freshness.isStale(heldCut);
    }

    void onDeferral(long nowNs) {
        deferralNs = OptionalLong.of(deferralNs.orElse(nowNs));
    }

    void clearDeferral() {
        deferralNs = OptionalLong.empty();
        lateRelocationCount = 0;
    }

    /** Records that the client had left the answer from which an opening resumed. */
    void onLateRelocation() {
        lateRelocationCount++;
    }

    boolean needsReset(Opening opening) {
        return opening == replacement && lateRelocationCount >= MAX_LATE_RELOCATION_COUNT;
    }

    /** Returns whether a zone has answered the latest revision on this stream. */
    boolean wasAdmitted() {
        return sentRevision == revision;
    }

    boolean holdsAnswer(@Nullable ResumePoint point) {
        return point != null && point.equals(createResumePoint());
    }

    QueryDefinition getDefinition() {
        return definition;
    }

    /** Returns whether the next opening is sure to bring a large answer with details. */
    boolean needsDetailedReset() {
        QuerySpec spec = definition.spec();
        return heldToken == null
                && (spec.hasWindow() ? spec.getWindow().getLimit() > MAX_SMALL_WINDOW_LIMIT : spec.getIncludeDetails());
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

    /**
     * Returns whether the client holds a stale answer, or has waited too long for its first. An answer from an earlier stream
     * counts until it is resumed: it is fresh for 2 s after an outage, even if its zone has yet to load.
     */
    boolean isStale(FreshnessMonitor freshness, long nowNanos) {
        return sentRevision > 0
                ? freshness.isStale(minCut)
                : heldToken != null || nowNanos - createdNanos >= FreshnessMonitor.VALIDITY_NANOS;
    }

    /** The query must be routed again. One that gains or loses its window starts anew, with a reset. */
    void moveTo(QueryDefinition newDefinition) {
        if (newDefinition.spec().hasWindow() != definition.spec().hasWindow()) {
            closeOpenings();
        }
        definition = newDefinition;
        revision++;
    }

    /** Throws OUT_OF_RANGE if {@code probe} proves that the client's min_cut lies in the future. */
    void verifyMinCut(FreshnessMonitor.@Nullable Probe probe) {
        if (sentRevision == 0 && probe != null && probe.sentNanos() - createdNanos > 0) {
            minCut.requireReachedBy(probe.confirmed());
        }
    }

    void onDelta(Opening opening, QueryDelta delta, ResolvedDelta resolved) {
        if (opening == replacement && source != null) {
            closeOpening(source);
            clearDeferral();
        }
        if (delta.getReset() || delta.getResumed()) {
            discardPendingChanges();
            appendChanges(resolved);
            isFirstDeltaPending = true;
            isResetPending = delta.getReset();
            resetByteCount = Math.max(pendingChanges.size(), isResetPending ? 0 : resetByteCount);
            firstDeltaNanos = session.getRuntime().getMonotonicNs();
        } else {
            appendChanges(resolved);
        }
        pendingSummary = delta.hasWindowSummary() ? delta.getWindowSummary() : null;
        // Past this size, a new reset is cheaper than the backlog.
        boolean isOversized = pendingChanges.size() > 2L * resetByteCount + MIN_BACKLOG_LIMIT_BYTES;
        if ((isOversized || session.isOverLimit()) && session.isBlocked()) {
            suspend();
        } else if (hasUnsentFirstAnswer()) {
            session.requestImmediateWrite(this);
        }
    }

    /** Ends a query whose coordinator refuses its opening or its move. */
    void onRefusal(String reason) {
        session.failQuery(this, Status.RESOURCE_EXHAUSTED.withDescription(reason));
    }

    /** Defers {@code opening}, which is about to be sent, if the client has too much left to read. */
    boolean suspendIfBacklogged(Opening opening) {
        boolean isDeferred = opening == source && !session.tryStartOpening(this);
        if (isDeferred) {
            suspend();
        }
        return isDeferred;
    }

    /** Idempotent. */
    void suspend() {
        if (!isSuspended) {
            closeOpenings();
            isSuspended = true;
            session.onSuspended();
        }
    }

    void resume() {
        isSuspended = false;
    }

    void closeOpening(Opening opening) {
        removeOpening(opening, false);
    }

    /** Closes {@code opening} so that the query can resume from its coordinator. */
    void detachOpening(Opening opening) {
        removeOpening(opening, true);
    }

    /** Closes all openings after the loss of the client. */
    void detachOpenings() {
        if (source != null && heldToken != null) {
            detachOpening(source);
        }
        closeOpenings();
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
        return source != null && (isFirstDeltaPending || source.answeredRevision > sentRevision);
    }

    int getPendingByteCount() {
        return pendingChanges.size();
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
                addChanges(batch, opening, cut, nowNanos);
                return;
            }
        }
        addHeartbeatIfDue(batch, nowNanos, heartbeatNanos);
    }

    /** Lists the answer that the client holds, if its last listing is {@code heartbeatNanos} old. */
    void addHeartbeatIfDue(FrameBatch batch, long nowNanos, long heartbeatNanos) {
        if (sentRevision > 0 && nowNanos - sentNanos >= heartbeatNanos) {
            addAnswer(batch, PackedAnswer.newBuilder(), nowNanos);
        }
    }

    private boolean canAdvance(Opening opening, Cut cut, FrameBatch batch, long nowNanos) {
        if (replacement != null
                && replacement.resumePoint != null
                && nowNanos - replacement.requestNanos
                        < (RELOCATION_HOLD_NANOS << Math.min(lateRelocationCount, MAX_HOLD_DOUBLING_COUNT))) {
            return false;
        }
        if (!isFirstDeltaPending) {
            return true;
        }
        if (!cut.covers(minCut) || minCut.isForeignTo(cut) || opening.answeredRevision < sentRevision) {
            return false;
        }
        if (sentRevision > 0 || nowNanos - firstDeltaNanos >= FIRST_ANSWER_HOLD_NANOS) {
            return true;
        }
        // Just after start-up every probe is recent, so a current cut can lag behind all of them.
        FreshnessMonitor freshness = batch.getFreshness();
        return cut.covers(preferredFirstCut) && !(freshness.isStale(cut) && freshness.isFreshCutExpected());
    }

    private void addChanges(FrameBatch batch, Opening opening, Cut cut, long nowNanos) {
        PackedAnswer.Builder answer =
                PackedAnswer.newBuilder().setReset(isResetPending).setChanges(pendingChanges);
        if (!pendingSpans.isEmpty()) {
            session.blockTable.replaceSpans(answer, pendingSpans, batch, nowNanos);
        }
        sentSummary = pendingSummary;
        int digest = sentSummary == null ? 0 : sentSummary.getDigest();
        if (sentRevision != opening.answeredRevision
                || (sentSummary != null && digest != requireNonNull(heldToken).getWindowDigest())) {
            sentRevision = opening.answeredRevision;
            heldToken = ResumeTokens.createToken(requireNonNull(opening.answeredDefinition), shardHash).toBuilder()
                    .setWindowDigest(digest)
                    .build();
            answer.setResumeToken(ResumeTokens.formatToken(heldToken));
        }
        minCut = cut;
        heldCut = cut;
        addAnswer(batch, answer, nowNanos);
        discardPendingChanges();
    }

    private void addAnswer(FrameBatch batch, PackedAnswer.Builder answer, long nowNanos) {
        sentNanos = nowNanos;
        if (sentSummary != null) {
            answer.setTotalCount(sentSummary.getTotalCount());
        }
        batch.addAnswer(minCut, answer.setQueryId(id).setRevision(sentRevision).build());
    }

    private void removeOpening(Opening opening, boolean isResumable) {
        opening.link.removeOpening(opening, isResumable);
        if (opening == source) {
            source = replacement;
            discardPendingChanges();
        }
        replacement = null;
    }

    private void appendChanges(ResolvedDelta delta) {
        if (!delta.spans().isEmpty() && session.sharesBlocks()) {
            pendingSpans = pendingSpans.isEmpty() ? new ArrayList<>() : pendingSpans;
            for (BlockTable.Span span : delta.spans()) {
                pendingSpans.add(new BlockTable.Span(pendingChanges.size() + span.offset(), span.block()));
            }
        }
        setPendingChanges(pendingChanges.concat(delta.changes()));
    }

    private void discardPendingChanges() {
        if (!pendingSpans.isEmpty()) {
            pendingSpans = List.of();
        }
        setPendingChanges(ByteString.EMPTY);
        isFirstDeltaPending = false;
        isResetPending = false;
    }

    private void setPendingChanges(ByteString changes) {
        session.addPendingBytes(changes.size() - pendingChanges.size());
        pendingChanges = changes;
    }
}
