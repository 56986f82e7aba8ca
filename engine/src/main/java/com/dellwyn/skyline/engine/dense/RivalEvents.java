package com.dellwyn.skyline.engine.dense;

import static com.dellwyn.skyline.engine.dense.RivalColumns.BELOW_ALL_SCORES;
import static com.dellwyn.skyline.engine.geometry.Species.INTS;

import com.dellwyn.skyline.engine.dense.ChangeSet.Change;
import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.model.Criteria;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies a batch to the rival list and the ring sums of one unchanged truck, and holds the clouds that left or arrived for
 * its pairs. Mutable and reused.
 */
final class RivalEvents {
    private record UnlistedEvent(Cloud rival, boolean arrives) {}

    private final IntArrayList matches = new IntArrayList();

    /** Each departure precedes its arrival. */
    private final RivalColumns listedEvents = new RivalColumns();

    /** By vector of listed events, a bit for each that is an arrival. */
    private final IntArrayList arrivalLanes = new IntArrayList();

    private final List<UnlistedEvent> unlistedEvents = new ArrayList<>();

    /** Whether the last events changed the ring sums or the witnesses. */
    boolean hasNewBounds;

    /** The events so far. */
    long eventCount;

    /** Returns whether there is any event. */
    boolean collectEvents(DenseTruck truck, ChangeSet changeSet) {
        Cloud own = truck.getCloud();
        listedEvents.reset(own);
        arrivalLanes.clear();
        unlistedEvents.clear();
        hasNewBounds = false;
        matches.clear();
        changeSet.collectRivals(own, truck.watchedRadius, matches);
        for (int match = 0; match < matches.size(); match++) {
            applyChange(truck, own, changeSet.changes.get(matches.getInt(match)));
        }
        int count = listedEvents.getSize() + unlistedEvents.size();
        eventCount += count;
        truck.eventCount += count;
        return count > 0;
    }

    /** Returns whether the events may have invalidated the pair in {@code row}, which {@link #applyListedEvents} then serves. */
    boolean selectPair(DenseTruck truck, int row, int x, int y, int z) {
        PairTable pairs = truck.pairs;
        listedEvents.computeScores(x, y, z);
        // An arrival only lowers the product of a non-member, so it matters only if that is stored.
        boolean needsArrivals = pairs.isMember(row) || pairs.isStored(row);
        for (int first = 0; first < listedEvents.getSize(); first += INTS.length()) {
            long lanes = listedEvents.matchScores(first, BELOW_ALL_SCORES, pairs.getScoreLimit(row));
            for (lanes &= needsArrivals ? -1 : ~getArrivalLanes(first); lanes != 0; lanes &= lanes - 1) {
                if (mayReach(
                        truck.getCloud(), listedEvents.getCloud(first + Long.numberOfTrailingZeros(lanes)), x, y, z)) {
                    return true;
                }
            }
        }
        for (int index = 0; index < unlistedEvents.size() && pairs.isSearched(row); index++) {
            if (mayReach(truck.getCloud(), unlistedEvents.get(index).rival, x, y, z)) {
                return true;
            }
        }
        return false;
    }

    /** Applies the events up to {@code scoreLimit} to the loaded {@code product} of the last pair of {@link #selectPair}. */
    void applyListedEvents(ExactProduct product, int scoreLimit, float reach) {
        for (int first = 0; first < listedEvents.getSize(); first += INTS.length()) {
            long lanes = listedEvents.matchScores(first, BELOW_ALL_SCORES, scoreLimit);
            for (; lanes != 0; lanes &= lanes - 1) {
                int lane = Long.numberOfTrailingZeros(lanes);
                product.applyIfWithin(
                        listedEvents.getCloud(first + lane), reach, (getArrivalLanes(first) >>> lane & 1) == 0);
            }
        }
    }

    /** Applies the events of unlisted rivals to the searched fixes of {@code product}, which have {@code reach}. */
    void applyUnlistedEvents(ExactProduct product, Point pickup, float reach) {
        for (UnlistedEvent event : unlistedEvents) {
            if (event.rival.mayLieWithin(reach, pickup.x(), pickup.y(), pickup.z())) {
                product.applySearchedRival(event.rival, !event.arrives);
            }
        }
    }

    private int getArrivalLanes(int first) {
        return arrivalLanes.getInt(first / INTS.length());
    }

    /** Returns false only if each fix of {@code rival} is farther from the pickup than each of {@code own}. */
    private static boolean mayReach(Cloud own, Cloud rival, int x, int y, int z) {
        return rival.mayLieWithin(own.measureDistance(x, y, z) + own.radius, x, y, z);
    }

    private void applyChange(DenseTruck truck, Cloud own, Change change) {
        Cloud before = selectIfRival(change.before(), own);
        Cloud after = selectIfRival(change.after(), own);
        if (before != null
                && after != null
                && change.hasSameFixes()
                && (before.criteria == own.criteria) == (after.criteria == own.criteria)) {
            return;
        }
        RivalList list = truck.rivals;
        int position = before != null ? list.findPosition(change.slot()) : -1;
        // A listed witness may lie beyond the list's radius.
        double radius = position >= 0 ? truck.watchedRadius : list.radius;
        boolean isNear = after != null && after.mayLieWithin(radius, own.centreX, own.centreY, own.centreZ);
        if (before != null) {
            addEvent(truck, before, position, false);
        }
        if (position >= 0 && !isNear) {
            list.removeRival(position);
            position = -1;
        } else if (position < 0 && isNear && list.isComplete) {
            position = list.size;
            list.addRival(change.slot());
        }
        if (after != null) {
            addEvent(truck, after, position, true);
        }
    }

    private static @Nullable Cloud selectIfRival(@Nullable Cloud cloud, Cloud own) {
        return cloud != null && Criteria.isNoWorse(cloud.criteria, own.criteria) ? cloud : null;
    }

    private void addEvent(DenseTruck truck, Cloud rival, int position, boolean arrives) {
        if (position >= 0 && position < RingSums.SUMMED_COUNT) {
            truck.sums.applyRival(rival, arrives);
            hasNewBounds = true;
        }
        hasNewBounds |= truck.witnesses.removeWitness(position);
        if (position >= 0) {
            int lane = listedEvents.getSize() % INTS.length();
            arrivalLanes.add((lane == 0 ? 0 : arrivalLanes.popInt()) | (arrives ? 1 << lane : 0));
            listedEvents.addRival(rival);
        } else if (truck.hasSearchedPairs) {
            unlistedEvents.add(new UnlistedEvent(rival, arrives));
        }
    }
}
