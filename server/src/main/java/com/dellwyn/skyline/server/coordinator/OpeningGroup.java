package com.dellwyn.skyline.server.coordinator;

import com.dellwyn.skyline.engine.zone.Query;
import com.dellwyn.skyline.engine.zone.QueryMove;
import com.dellwyn.skyline.engine.zone.Zone;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** The queries that a zone opens or resumes between two of its other tasks. */
final class OpeningGroup {
    /** Of the openings and the moves, which scan the zone. */
    private static final int MAX_SCAN_COUNT = 48;

    private static final int MAX_RESUMPTION_COUNT = 1024;

    private final List<Query> openings = new ArrayList<>();

    /** A set, because one opening may resume the query that an earlier, deferred one has added. */
    private final Set<Query> resumptions = new LinkedHashSet<>();

    private final List<Supplier<QueryMove>> moves = new ArrayList<>();

    boolean isFull() {
        return openings.size() + moves.size() >= MAX_SCAN_COUNT || resumptions.size() >= MAX_RESUMPTION_COUNT;
    }

    void addOpening(Query query) {
        openings.add(query);
    }

    void addResumption(Query query) {
        resumptions.add(query);
    }

    /** Adds the move of a resumed query whose client has changed it since its held answer. It starts after the resumption. */
    void addMove(Supplier<QueryMove> move) {
        moves.add(move);
    }

    void openIn(Zone zone) {
        if (!resumptions.isEmpty()) {
            zone.resumeQueries(List.copyOf(resumptions));
        }
        if (!moves.isEmpty()) {
            zone.moveQueries(moves.stream().map(Supplier::get).toList());
        }
        if (!openings.isEmpty()) {
            zone.openQueries(openings);
        }
    }
}
