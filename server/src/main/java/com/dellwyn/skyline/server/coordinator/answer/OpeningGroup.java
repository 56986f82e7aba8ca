package com.dellwyn.skyline.server.coordinator.answer;

import com.dellwyn.skyline.engine.zone.Query;
import com.dellwyn.skyline.engine.zone.QueryMove;
import com.dellwyn.skyline.engine.zone.Zone;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** The queries that a zone opens or resumes between two of its other tasks. */
public final class OpeningGroup {
    /** Of the openings, the moves and the shadows of windows, which scan the zone. */
    private static final int MAX_SCAN_COUNT = 48;

    private static final int MAX_RESUMPTION_COUNT = 1024;

    private final List<Query> openings = new ArrayList<>();

    private final List<Query> resumptions = new ArrayList<>();

    private final List<Supplier<QueryMove>> moves = new ArrayList<>();

    private final List<Query> scans = new ArrayList<>();
    private int newWindowCount;

    public boolean isFull() {
        return openings.size() + moves.size() + scans.size() + newWindowCount >= MAX_SCAN_COUNT
                || resumptions.size() >= MAX_RESUMPTION_COUNT;
    }

    void addOpening(Query query) {
        openings.add(query);
    }

    void addResumption(Query query) {
        resumptions.add(query);
    }

    /** Adds a new query without a client. */
    void addShadow(ServedQuery shadow) {
        resumptions.add(shadow.query);
        newWindowCount += shadow.spec.hasWindow() ? 1 : 0;
    }

    /** Adds a query that opens after the resumptions, and closes at once. */
    void addScan(Query query) {
        scans.add(query);
    }

    /** Adds the move of a resumed query whose client has changed it since its held answer. It starts after the resumption. */
    void addMove(Supplier<QueryMove> move) {
        moves.add(move);
    }

    public void openIn(Zone zone) {
        if (!resumptions.isEmpty()) {
            zone.resumeQueries(resumptions);
        }
        if (!scans.isEmpty()) {
            zone.openQueries(scans);
            scans.forEach(zone::closeQuery);
        }
        if (!moves.isEmpty()) {
            zone.moveQueries(moves.stream().map(Supplier::get).toList());
        }
        if (!openings.isEmpty()) {
            zone.openQueries(openings);
        }
    }
}
