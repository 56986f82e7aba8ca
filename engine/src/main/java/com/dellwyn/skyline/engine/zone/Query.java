package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.geometry.Direction;

/** A standing query of a {@link Zone}. Its answer is not stored: it follows from the certificates. */
public final class Query {
    final AnswerSink sink;
    QueryParameters parameters;
    Direction direction;

    /** The position in the zone's list of queries. */
    int listIndex;

    Query(QueryParameters parameters, AnswerSink sink) {
        this.sink = sink;
        this.parameters = parameters;
        this.direction = parameters.pickup().toDirection();
    }

    void setParameters(QueryParameters newParameters) {
        parameters = newParameters;
        direction = newParameters.pickup().toDirection();
    }
}
