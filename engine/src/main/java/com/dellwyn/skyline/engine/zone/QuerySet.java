package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.geometry.Chart;
import com.dellwyn.skyline.engine.geometry.Tile;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The queries of a zone and their tile tree. The tree follows a few moves, and is built again after other changes. */
final class QuerySet {
    private final List<Query> queries = new ArrayList<>();

    /** The queries that were added or removed since the tree was current. A move is both. */
    private final List<Query> changedQueries = new ArrayList<>();

    private final Chart chart;
    private @Nullable TileTree tree;

    QuerySet(Tile zone) {
        chart = Chart.centreOn(zone);
    }

    int getQueryCount() {
        return queries.size();
    }

    List<Query> listQueries() {
        return List.copyOf(queries);
    }

    long countBytes() {
        return queries.stream().mapToLong(Query::countBytes).sum();
    }

    /** Calls may be concurrent once one has followed the last change. */
    TileTree getTree() {
        if (!changedQueries.isEmpty()) {
            tree = tree != null && changedQueries.stream().allMatch(tree::tryUpdateQuery) ? tree : null;
            changedQueries.clear();
        }
        if (tree == null) {
            tree = new TileTree(chart, queries);
        }
        return tree;
    }

    void addQuery(Query query) {
        if (query.listIndex >= 0) {
            throw new IllegalStateException("the query is already registered: " + query.parameters);
        }
        query.listIndex = queries.size();
        queries.add(query);
        markChanged(query);
    }

    void removeQuery(Query query) {
        if (query.listIndex < 0 || query.listIndex >= queries.size() || queries.get(query.listIndex) != query) {
            throw new IllegalStateException("the query is not registered in this zone: " + query.parameters);
        }
        Query last = queries.removeLast();
        if (last != query) {
            last.listIndex = query.listIndex;
            queries.set(last.listIndex, last);
        }
        query.listIndex = -1;
        markChanged(query);
    }

    private void markChanged(Query query) {
        if (changedQueries.size() > queries.size()) {
            changedQueries.clear();
            tree = null;
        } else if (tree != null && (changedQueries.isEmpty() || changedQueries.getLast() != query)) {
            changedQueries.add(query);
        }
    }
}
