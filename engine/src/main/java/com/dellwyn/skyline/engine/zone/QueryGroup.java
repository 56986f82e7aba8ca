package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.geometry.Point;
import java.util.ArrayList;
import java.util.List;

/** The open queries with one pickup and radius, for which each truck has the same probability. An empty group stays empty. */
final class QueryGroup {
    record Disc(Point pickup, long maxSquaredChord) {}

    final Disc disc;
    final Direction direction;
    final List<Query> queries = new ArrayList<>(1);

    /** The lowest cutoff of the queries. */
    double cutoff = Double.POSITIVE_INFINITY;

    QueryGroup(Disc disc) {
        this.disc = disc;
        direction = disc.pickup().toDirection();
    }

    /** Reads only this object, where the list would be another cache miss. */
    boolean isEmpty() {
        return cutoff == Double.POSITIVE_INFINITY;
    }

    void addQuery(Query query) {
        queries.add(query);
        cutoff = Math.min(cutoff, query.cutoff);
    }

    /** The query must still have the cutoff with which it was added. */
    void removeQuery(Query query) {
        queries.remove(query);
        if (query.cutoff == cutoff) {
            cutoff = Double.POSITIVE_INFINITY;
            queries.forEach(other -> cutoff = Math.min(cutoff, other.cutoff));
        }
    }
}
