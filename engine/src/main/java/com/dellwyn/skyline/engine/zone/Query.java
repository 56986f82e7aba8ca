package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.dense.DenseQuery;
import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.model.Criteria;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A standing query of a {@link Zone}. Most of its answer is not stored: it follows from the certificates. */
public final class Query {
    /** The mean over the load factors of the hash table. */
    private static final int BYTES_PER_STORED_VALUE = 24;

    final AnswerSink sink;
    /** The last sent probabilities of the members whose certificates are not sufficient, by owner. */
    final Int2DoubleOpenHashMap storedValues = new Int2DoubleOpenHashMap(0);

    /** Changed only by {@link #replaceWatch}. */
    final Int2ObjectOpenHashMap<Watch> watchesByPart = new Int2ObjectOpenHashMap<>(0);

    /** Null unless the query has a window, which no move changes. */
    final @Nullable AnswerPrefix prefix;

    private long watchBytes;

    /** Null while the query is not open. */
    @Nullable
    DenseQuery dense;

    /** Between {@link StoredAnswers#addQueries} and the scan, the tracked trucks that keep their products. */
    @Nullable
    Int2DoubleOpenHashMap keptValues;

    /** Null unless the query has been scanned with its current parameters. */
    @Nullable
    QueryGroup group;

    QueryParameters parameters;

    // Derived from the parameters, and kept here to spare the tile tree a cache miss.
    double x;
    double y;
    double z;
    boolean isPlain;

    /** False for a window, whose records {@link WindowUpdater} sends. */
    boolean includesDetails;

    double cutoff;

    /** The position in the zone's list of queries, or -1 while it is not in that list. */
    int listIndex = -1;

    /** The index in the last tile tree that has held the query. */
    int treeIndex;

    public Query(QueryParameters parameters, AnswerSink sink) {
        this.sink = sink;
        prefix = parameters.window() == null ? null : new AnswerPrefix(parameters);
        this.parameters = parameters;
        setParameters(parameters);
    }

    /** Returns the heap usage of the stored values, the watches and the prefix. */
    long countBytes() {
        return (long) storedValues.size() * BYTES_PER_STORED_VALUE
                + watchBytes
                + (prefix == null ? 0 : prefix.countBytes());
    }

    public boolean hasWindow() {
        return prefix != null;
    }

    AnswerPrefix getPrefix() {
        return Objects.requireNonNull(prefix);
    }

    /** Sets or removes the watch of {@code part}, and returns the previous one. */
    @Nullable
    Watch replaceWatch(int part, @Nullable Watch watch) {
        Watch previous = watch == null ? watchesByPart.remove(part) : watchesByPart.put(part, watch);
        watchBytes += (watch == null ? 0L : watch.byteCount) - (previous == null ? 0 : previous.byteCount);
        return previous;
    }

    QueryGroup getGroup() {
        return Objects.requireNonNull(group);
    }

    /** Returns {@code probability} if that makes a truck with {@code criteria} a tracked truck of this query, and otherwise 0. */
    double selectValue(long criteria, double probability) {
        return probability >= cutoff && Criteria.isNoWorse(criteria, parameters.worstCriteria()) ? probability : 0;
    }

    boolean isOpen() {
        return dense != null;
    }

    /** Returns {@code value} for a member, and 0, which is a removal, for a truck that is only tracked. */
    double toSentValue(double value) {
        return value >= cutoff + QueryParameters.TRACKING_MARGIN ? value : 0;
    }

    /** Returns the previous value. A value of 0 stands for no entry. */
    double storeValue(int owner, double value) {
        return value > 0 ? storedValues.put(owner, value) : storedValues.remove(owner);
    }

    Direction getDirection() {
        return new Direction(x, y, z);
    }

    void setParameters(QueryParameters newParameters) {
        if ((newParameters.window() == null) != (prefix == null)) {
            throw new IllegalArgumentException("a move cannot add or remove a window: " + newParameters);
        }
        parameters = newParameters;
        Direction direction = newParameters.pickup().toDirection();
        x = direction.x();
        y = direction.y();
        z = direction.z();
        isPlain = newParameters.isPlain();
        includesDetails = newParameters.includesDetails() && prefix == null;
        cutoff = newParameters.getCutoff();
    }
}
