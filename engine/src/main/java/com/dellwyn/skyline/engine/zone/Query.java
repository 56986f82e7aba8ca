package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.geometry.Direction;

/** A standing query of a {@link Zone}. Its answer is not stored: it follows from the certificates. */
public final class Query {
    final AnswerSink sink;
    QueryParameters parameters;

    // Derived from the parameters, and kept here to spare the tile tree a cache miss.
    double x;
    double y;
    double z;
    boolean isPlain;
    boolean includesDetails;
    double cutoff;

    /** The position in the zone's list of queries, or -1 after its removal. */
    int listIndex;

    /** The tile of the current tile tree that holds only this query's pickup, or -1 if the tree lacks the query. */
    int leafTile = -1;

    public Query(QueryParameters parameters, AnswerSink sink) {
        this.sink = sink;
        this.parameters = parameters;
        setParameters(parameters);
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
