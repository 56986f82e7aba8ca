package com.dellwyn.skyline.engine.dense;

import com.dellwyn.skyline.engine.geometry.Point;
import it.unimi.dsi.fastutil.ints.Int2DoubleMaps;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import org.jspecify.annotations.Nullable;

/** A query of a {@link DenseEvaluator}, with the dense part of its answer as it was last sent. */
public final class DenseQuery {
    /**
     * What a query asks for.
     *
     * @param cutoff the lowest probability of a member
     */
    public record Request(
            Point pickup, double cutoff, long worstCriteria, long maxSquaredChord, boolean includesDetails) {}

    Request request;

    /** The index in the {@link QueryTable}, which changes with each move. */
    int handle = -1;

    /** Whether the pending results are a whole answer, and then whether its members must be sent even if unchanged. */
    boolean isReplaced;

    boolean resendsMembers;

    /** The probabilities by slot, or null instead of an empty map. */
    @Nullable
    Int2DoubleOpenHashMap members;

    /** The heap usage of {@link #members}, as the evaluator has counted it. */
    long memberBytes;

    DenseQuery(Request request) {
        this.request = request;
    }

    /** Passes each entry to {@code consumer} as it was last sent. */
    public void visitMembers(DenseEvaluator.EntryConsumer consumer) {
        if (members != null) {
            Int2DoubleMaps.fastForEach(members, entry -> consumer.accept(entry.getIntKey(), entry.getDoubleValue()));
        }
    }
}
