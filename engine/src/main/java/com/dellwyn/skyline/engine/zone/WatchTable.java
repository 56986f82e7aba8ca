package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.certificate.CertifiedFleet;
import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * The discs in which unlisted rivals matter to partial certificates. A <em>watch</em> is a part, a query and a squared chord
 * from its pickup: the part's value there is right while neither a listed rival nor one with a fix in that disc changes.
 * Reads may be concurrent.
 */
final class WatchTable {
    /** The squared chord of no disc. */
    static final long NONE = -1;

    private static final class Watch {
        final Query query;
        final Point pickup;
        final long squaredChord;

        /** Whether the pair is dirty, so that this batch replaces the watch. Concurrent writes are harmless. */
        boolean isReached;

        Watch(Query query, long squaredChord) {
            this.query = query;
            this.squaredChord = squaredChord;
            pickup = query.parameters.pickup();
        }
    }

    private final CertifiedFleet fleet;
    private final Int2ObjectOpenHashMap<List<Watch>> watchesByPart = new Int2ObjectOpenHashMap<>();

    WatchTable(CertifiedFleet fleet) {
        this.fleet = fleet;
    }

    void setWatch(int part, Query query, long squaredChord) {
        if (query.watchingParts.remove(part)) {
            removeWatch(part, query);
        }
        if (squaredChord != NONE) {
            query.watchingParts.add(part);
            watchesByPart.computeIfAbsent(part, _ -> new ArrayList<>(1)).add(new Watch(query, squaredChord));
            fleet.watchRivals(part, query.parameters.encloseChord(squaredChord));
        }
    }

    void removePart(int part) {
        List<Watch> watches = watchesByPart.remove(part);
        if (watches != null) {
            watches.forEach(watch -> watch.query.watchingParts.remove(part));
            fleet.stopWatching(part);
        }
    }

    void removeQuery(Query query) {
        query.watchingParts.forEach(part -> removeWatch(part, query));
        query.watchingParts.clear();
        query.watchingParts.trim();
    }

    /** Adds to {@code dirty} the queries for which {@code part} of {@code owner} watches a fix of {@code rival}. */
    void markReached(int part, int owner, byte[] rival, DirtyPairs dirty) {
        long criteria = fleet.getTrucks().getCriteria(part);
        if (!Criteria.isNoWorse(TruckRecord.getCriteria(rival), criteria)) {
            return;
        }
        for (Watch watch : watchesByPart.get(part)) {
            if (!watch.isReached
                    && Probability.measureNearestDominated(rival, watch.pickup, criteria) <= watch.squaredChord) {
                watch.isReached = true;
                dirty.addPairs(owner, watch.query.treeIndex, watch.query.treeIndex + 1);
            }
        }
    }

    private void removeWatch(int part, Query query) {
        List<Watch> watches = watchesByPart.get(part);
        watches.removeIf(watch -> watch.query.equals(query));
        if (watches.isEmpty()) {
            removePart(part);
        }
    }
}
