package com.dellwyn.skyline.engine.zone;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The queries of a zone, and their tile tree, which is built again after any change. */
final class QuerySet {
    private final List<Query> queries = new ArrayList<>();
    private @Nullable TileTree tree;

    int getQueryCount() {
        return queries.size();
    }

    TileTree getTree() {
        if (tree == null) {
            tree = new TileTree(queries);
        }
        return tree;
    }

    void addQuery(Query query) {
        query.listIndex = queries.size();
        queries.add(query);
        tree = null;
    }

    void removeQuery(Query query) {
        Query last = queries.removeLast();
        if (last != query) {
            last.listIndex = query.listIndex;
            queries.set(last.listIndex, last);
        }
        tree = null;
    }
}
