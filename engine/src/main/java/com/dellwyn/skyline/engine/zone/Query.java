package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.dense.DenseQuery;
import com.dellwyn.skyline.engine.geometry.Direction;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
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

    private long watchBytes;

    /** Null while the query is not open. */
    @Nullable
    DenseQuery dense;

    QueryParameters parameters;

    // Derived from the parameters, and kept here to spare the tile tree a cache miss.
    double x;
    double y;
    double z;
    boolean isPlain;
    boolean includesDetails;
    double cutoff;

    /** The position in the zone's list of queries, or -1 while it is not in that list. */
    int listIndex = -1;

    /** The index in the last tile tree that has held the query. */
    int treeIndex;

    public Query(QueryParameters parameters, AnswerSink sink) {
        this.sink = sink;
        this.parameters = parameters;
        setParameters(parameters);
    }

    /** Returns the heap usage of the stored values and the watches. */
    long countBytes() {
        return (long) storedValues.size() * BYTES_PER_STORED_VALUE + watchBytes;
    }

    /** Sets or removes the watch of {@code part}, and returns the previous one. */
    @Nullable
    Watch replaceWatch(int part, @Nullable Watch watch) {
        Watch previous = watch == null ? watchesByPart.remove(part) : watchesByPart.put(part, watch);
        watchBytes += (watch == null ? 0L : watch.byteCount) - (previous == null ? 0 : previous.byteCount);
        return previous;
    }

    boolean isOpen() {
        return dense != null;
    }

    /** Returns {@code value} for a member, and 0, which is a removal, for a truck that is only tracked. */
    double toSentValue(double value) {
        return value >= cutoff + QueryParameters.TRACKING_MARGIN ? value : 0;
    }

    /** A {@code value} of 0 removes the entry. */
    void storeValue(int owner, double value) {
        if (value > 0) {
            storedValues.put(owner, value);
        } else {
            storedValues.remove(owner);
        }
    }

    Direction getDirection() {
        return new Direction(x, y, z);
    }

    void setParameters(QueryParameters newParameters) {
        parameters = newParameters;
        Direction direction = newParameters.pickup().toDirection();
        x = direction.x();
        y = direction.y();
        z = direction.z();
        isPlain = newParameters.isPlain();
        includesDetails = newParameters.includesDetails();
        cutoff = newParameters.getCutoff();
    }
}
