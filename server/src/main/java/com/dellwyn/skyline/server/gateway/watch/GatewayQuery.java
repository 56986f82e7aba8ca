package com.dellwyn.skyline.server.gateway.watch;

import static java.util.Objects.requireNonNull;

import com.dellwyn.skyline.api.PackedAnswer;
import com.dellwyn.skyline.server.proto.QueryDelta;
import com.dellwyn.skyline.server.proto.QuerySpec;
import com.dellwyn.skyline.server.proto.ResumePoint;
import com.dellwyn.skyline.server.proto.ResumeToken;
import com.dellwyn.skyline.server.proto.WindowSummary;
import com.dellwyn.skyline.server.proto.ZoneKey;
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
 * Only the source advances the client, so the answer that a new source resumes from cannot change meanwhile.
 */
final class GatewayQuery {
    /** How long a first answer may wait for a fresh cut. */
    private static final long FIRST_ANSWER_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);

    /**
     * The longest time for which the first delta of a source that may be isolated is withheld. By then an isolated
     * gateway's clients have left, also those that react only to stale frames.
     */
    private static final long ISOLATION_HOLD_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final int MIN_BACKLOG_LIMIT_BYTES = 64 << 10;

    /** A window of up to this many members is smaller than a usual answer without details. */
    private static final int MAX_SMALL_WINDOW_LIMIT = 100;

    final String id;
    int shardHash;
    int routingVersion;

    /** When the router examines this query again, even if no route has changed. */
    long routingDueNs;

    /** When the source and the shadow change roles without a cause. */
    long swapDueNs;

    /** No shadow is opened before this, because a zone has refused one. */
    long shadowRetryNs;

    /** Since when the source has been outside the query's route. */
    OptionalLong relocationStartNs = OptionalLong.empty();

    int sessionIndex;

    /** The opening whose deltas are forwarded. */
    @Nullable
    Opening source;

    /** The opening that can become the source without a reset. It logs the revision that the client holds. */
    @Nullable
    Opening shadow;

    /** The shadow of a revision that the client does not hold yet. It logs from about the cut of that revision's first answer on. */
    @Nullable
    Opening nextShadow;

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

    /** The zone that has published that answer. If that was on an earlier stream, it is null once it has been tried. */
    private @Nullable ZoneKey heldZone;

    /** The query at {@link #sentRevision}. */
    private @Nullable QueryDefinition sentDefinition;

    private int sentRevision;
    private long sentNanos;

    /** The first answer is never below {@code minCut}, and waits a bounded time for {@code preferredFirstCut}. */
    GatewayQuery(WatchSession session, String id, QueryDefinition definition, Cut minCut, Cut preferredFirstCut) {
        this.session = session;
        this.id = id;
        this.definition = definition;
        this.minCut = minCut;
        this.preferredFirstCut = preferredFirstCut;
        createdNanos = session.getRuntime().getMonotonicNs();
        shadowRetryNs = createdNanos;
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
            heldZone = token.hasZone() ? token.getZone() : null;
        }
    }

    /** Returns the client's answer, or null if no zone of the latest revision can lead on from it. */
    @Nullable
    ResumePoint createResumePoint() {
        return heldToken == null ? null : ResumeTokens.createResumePoint(heldToken, heldCut, definition);
    }

    /** Returns the point from which the shadow resumes the client's answer, or null if it may need a reset. */
    @Nullable
    ResumePoint findShadowPoint() {
        ResumePoint held = createResumePoint();
        return held == null || shadow == null
                ? null
                : shadow.findCommonPoint(
                        held, heldCut, source != null && source.answeredRevision == sentRevision ? source : null);
    }

    /** Returns the node that has published the client's answer, or -1. */
    int getHeldEvaluatorId() {
        return heldToken != null && heldToken.hasEvaluatorNodeId() ? heldToken.getEvaluatorNodeId() : -1;
    }

    /** Returns, at most once, the zone that has published the answer of an earlier stream, if it can answer the latest revision. */
    @Nullable
    ZoneKey takeHeldZone() {
        if (sentRevision > 0 || heldZone == null) {
            return null;
        }
        ZoneKey zone =
                heldZone.toBuilder().setSelector(definition.getZoneSelector()).build();
        heldZone = null;
        return definition.isAnsweredBy(zone) ? zone : null;
    }

    /** Returns the revision that the client holds from this stream, or 0. */
    int getSentRevision() {
        return sentRevision;
    }

    @Nullable
    QueryDefinition getSentDefinition() {
        return sentDefinition;
    }

    /** Returns whether the client holds an answer from an earlier stream. Any opening may then have taken over its history. */
    boolean isResuming() {
        return heldToken != null && sentRevision == 0;
    }

    /** Returns false for a one-shot query. */
    boolean isStanding() {
        return preferredFirstCut == Cut.EMPTY;
    }

    /** Returns whether a zone has answered the latest revision on this stream. */
    boolean wasAdmitted() {
        return sentRevision == revision;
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

    void onDelta(QueryDelta delta, ResolvedDelta resolved) {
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

    /** Call it before the source is sent. Returns whether the client has too much left to read, which suspends the query. */
    boolean suspendIfBacklogged() {
        if (!session.tryStartOpening(this)) {
            suspend();
        }
        return isSuspended;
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

    /** Closes {@code opening} if it is one of the shadows. */
    void closeShadow(@Nullable Opening opening) {
        if (opening != null && opening.isShadow()) {
            opening.link.removeOpening(opening, isResuming());
            shadow = opening == shadow ? null : shadow;
            nextShadow = opening == nextShadow ? null : nextShadow;
        }
    }

    /** Makes the shadow the source. The old source becomes the shadow if {@code keepsSource} and its state allows, and is closed otherwise. */
    void promoteShadow(boolean keepsSource, OpeningWindow.Priority priority) {
        Opening promoted = requireNonNull(shadow);
        Opening demoted = requireNonNull(source);
        ResumePoint point = findShadowPoint();
        long lagNs = demoted.progress == null || promoted.progress == null
                ? 0
                : demoted.progress.measureLagNs(
                        promoted.progress, session.getRuntime().getMonotonicNs());
        discardPendingChanges();
        closeShadow(nextShadow);
        source = promoted;
        // A delta that is still in flight could otherwise pass for the first one of a later promotion.
        if (keepsSource && demoted.isStreaming && demoted.requestedRevision == sentRevision) {
            shadow = demoted;
            demoted.link.demoteSource(demoted);
        } else {
            shadow = null;
            // The client's token still names the old source. This gateway may be failing, and then withholds the cuts
            // of its lane.
            demoted.link.removeOpening(demoted, lagNs > 0 || promoted.link.isInGatewaysLane());
        }
        promoted.link.startSource(promoted, point == null ? createResumePoint() : point, priority);
        promoted.faultNanos -= lagNs;
    }

    /** Closes all openings after the loss of the client, which can resume from either evaluator. */
    void detachOpenings() {
        removeOpenings(heldToken != null);
    }

    void closeOpenings() {
        removeOpenings(false);
    }

    /**
     * Returns whether the source has answered a subscribe, a move or a reopening, and the client still waits for it.
     */
    boolean hasUnsentFirstAnswer() {
        return source != null && source.isStreaming && (isFirstDeltaPending || source.answeredRevision > sentRevision);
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
        if (opening != null
                && opening.isStreaming
                && opening.progress != null
                && canAdvance(opening, opening.progress.cut, batch, nowNanos)) {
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
        if (!isFirstDeltaPending) {
            return true;
        }
        if (!cut.covers(minCut) || minCut.isForeignTo(cut) || opening.answeredRevision < sentRevision) {
            return false;
        }
        // An isolated node can publish cuts that no other has, from which the client could not resume elsewhere.
        if (opening.mayBeIsolated
                && nowNanos - opening.requestNanos < ISOLATION_HOLD_NANOS
                && !batch.getFreshness().isEveryPartitionConfirmedWithin(nowNanos - opening.faultNanos)) {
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
                || getHeldEvaluatorId() != opening.link.nodeId
                || !opening.window.zone.equals(heldZone)
                || (sentSummary != null && digest != requireNonNull(heldToken).getWindowDigest())) {
            if (sentRevision != opening.answeredRevision) {
                sentRevision = opening.answeredRevision;
                sentDefinition = opening.answeredDefinition;
                closeShadow(shadow);
                if (nextShadow != null && nextShadow.requestedRevision == sentRevision) {
                    shadow = nextShadow;
                    nextShadow = null;
                }
                routingDueNs = nowNanos;
            }
            heldZone = opening.window.zone;
            heldToken = ResumeTokens.createToken(requireNonNull(sentDefinition), shardHash).toBuilder()
                    .setEvaluatorNodeId(opening.link.nodeId)
                    .setZone(heldZone.toBuilder().clearSelector())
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

    private void removeOpenings(boolean isResumable) {
        closeShadow(nextShadow);
        if (shadow != null) {
            shadow.link.removeOpening(shadow, isResumable);
            shadow = null;
        }
        if (source != null) {
            source.link.removeOpening(source, isResumable);
            source = null;
        }
        discardPendingChanges();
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
