package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.certificate.CertifiedFleet;
import com.dellwyn.skyline.engine.geometry.Species;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/** The {@link Watch}es of a zone, by part and by query. Reads and calls of {@link #markReached} may be concurrent. */
final class WatchTable {
    private final CertifiedFleet fleet;
    private final Int2ObjectOpenHashMap<WatchList> watchesByPart = new Int2ObjectOpenHashMap<>();

    WatchTable(CertifiedFleet fleet) {
        this.fleet = fleet;
    }

    /** Sets the watch of a pair, or removes it if {@code watch} is null. */
    void setWatch(int part, Query query, @Nullable Watch watch) {
        Watch previous = query.replaceWatch(part, watch);
        if (watch == null) {
            if (previous != null) {
                removeWatch(part, previous);
            }
            return;
        }
        WatchList list = watchesByPart.computeIfAbsent(part, _ -> new WatchList());
        if (previous == null) {
            list.addWatch(watch);
        } else {
            list.replaceWatch(previous, watch);
        }
        if (previous == null || previous.squaredChord < watch.squaredChord) {
            fleet.watchRivals(part, query.parameters.encloseChord(watch.squaredChord));
        }
    }

    void removePart(int part) {
        WatchList list = watchesByPart.remove(part);
        if (list != null) {
            list.getWatches().forEach(watch -> watch.query.replaceWatch(part, null));
            fleet.stopWatching(part);
        }
    }

    void removeQuery(Query query) {
        for (int part : query.watchesByPart.keySet().toIntArray()) {
            setWatch(part, query, null);
        }
    }

    /**
     * Adds to {@code dirty} the queries for which {@code part} of {@code owner} watches a fix of {@code rival}, which is the
     * published or the current truck of {@code rivalPart}.
     */
    void markReached(int part, int owner, int rivalPart, byte[] rival, boolean isPublished, DirtyPairs dirty) {
        long criteria = fleet.getTrucks().getCriteria(part);
        if (!Criteria.isNoWorse(TruckRecord.getCriteria(rival), criteria)) {
            return;
        }
        WatchList list = watchesByPart.get(part);
        for (int first = 0; first < list.getWatches().size(); first += Species.FLOATS.length()) {
            for (long lanes = list.matchDiscs(first, rival); lanes != 0; lanes &= lanes - 1) {
                Watch watch = list.getWatches().get(first + Long.numberOfTrailingZeros(lanes));
                // An arrival only lowers a value, so it matters only to members.
                boolean matters = isPublished ? !watch.isReached : watch.completeSquaredChord != Watch.NONE;
                if (!matters
                        || Probability.measureNearestDominated(rival, watch.pickup, criteria) > watch.squaredChord) {
                    continue;
                }
                if (!isPublished) {
                    watch.addRival(rivalPart);
                }
                if (!watch.isReached) {
                    watch.isReached = true;
                    dirty.addPairs(owner, watch.query.treeIndex, watch.query.treeIndex + 1);
                }
            }
        }
    }

    private void removeWatch(int part, Watch watch) {
        WatchList list = watchesByPart.get(part);
        list.removeWatch(watch);
        if (list.getWatches().isEmpty()) {
            removePart(part);
        }
    }
}
