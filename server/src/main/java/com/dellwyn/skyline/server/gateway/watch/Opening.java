package com.dellwyn.skyline.server.gateway.watch;

import com.dellwyn.skyline.server.proto.QueryDelta;
import com.dellwyn.skyline.server.proto.ResumePoint;
import com.dellwyn.skyline.server.proto.ZoneFrame;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query's registration with one evaluator on one stream. It is the query's <em>source</em>, whose deltas go to the client, or its
 * <em>shadow</em>, whose deltas the evaluator only logs.
 */
final class Opening {
    final long key;
    final GatewayQuery query;
    final CoordinatorLink link;
    final OpeningWindow window;

    /** Null until the evaluator has answered in either role. */
    @Nullable
    ZoneProgress progress;

    /** The number of the first cut of {@link #progress} from which the evaluator has logged {@link #answeredRevision}. */
    long firstCutNumber;

    /** Whether this is a source that has had its first delta. */
    boolean isStreaming;

    /** Whether this source may be cut off from the cluster together with the gateway, while the other evaluator is not. */
    boolean mayBeIsolated;

    /** Whether this source was opened on the evaluator that the client's token names, which has left the route. */
    boolean isOnFormerEvaluator;

    /** The latest revision sent to the coordinator, or 0 while a new opening waits in its window. */
    int requestedRevision;

    int answeredRevision;

    /** The query at {@link #requestedRevision}. */
    @Nullable
    QueryDefinition requestedDefinition;

    /** The query at {@link #answeredRevision}. */
    @Nullable
    QueryDefinition answeredDefinition;

    /** The client's answer that a source names until its first delta, or null. */
    @Nullable
    ResumePoint resumePoint;

    /** When this opening became the source. */
    long requestNanos;

    /** When the previous source began to lack this evaluator's cuts, or else {@link #requestNanos}. */
    long faultNanos;

    Opening(long key, GatewayQuery query, CoordinatorLink link, OpeningWindow window) {
        this.key = key;
        this.query = query;
        this.link = link;
        this.window = window;
    }

    boolean isShadow() {
        return query.shadow == this || query.nextShadow == this;
    }

    /** Returns whether the evaluator has answered, and no other evaluator of its zone is ahead. */
    boolean isCurrent() {
        return progress != null && !progress.isLagging();
    }

    /** Returns whether the zone can answer {@code definition}. */
    boolean canAnswer(QueryDefinition definition) {
        return definition.isAnsweredBy(window.zone);
    }

    /**
     * Returns the point from which this shadow can lead a client on, or null if there is none. The client holds {@code held} at
     * {@code heldCut}. Evaluators skip different cuts under load, so the point may be an earlier cut that {@code source} has
     * published too, with the changes that the client has applied since. See journal/twins-and-shadows.md.
     *
     * @param source null unless it evaluates the spec of {@code held}
     */
    @Nullable
    ResumePoint findCommonPoint(ResumePoint held, Cut heldCut, @Nullable Opening source) {
        if (!listLoggedCutsUpTo(heldCut).isEmpty()) {
            return held;
        }
        // The frames that a promoted source has received as a shadow have none of its deltas.
        if (source == null || !source.isStreaming) {
            return null;
        }
        ResumePoint.Builder point = held.toBuilder();
        for (ZoneProgress.ReceivedCut received : source.listLoggedCutsUpTo(heldCut)) {
            if (!listLoggedCutsUpTo(received.cut).isEmpty()) {
                return point.clearCut().addAllCut(received.cut.toList()).build();
            }
            ZoneFrame frame = received.findCompleteFrame(source.key);
            if (frame == null) {
                return null;
            }
            for (QueryDelta delta : received.listDeltas(source.key).reversed()) {
                point.setLaterChanges(ResolvedDelta.resolveBlocks(delta, frame)
                                .changes()
                                .concat(point.getLaterChanges()))
                        .setWindowDigest(delta.getWindowSummary().getPreviousDigest());
            }
        }
        return null;
    }

    private List<ZoneProgress.ReceivedCut> listLoggedCutsUpTo(Cut lastCut) {
        return progress == null ? List.of() : progress.listCutsUpTo(lastCut, firstCutNumber);
    }
}
