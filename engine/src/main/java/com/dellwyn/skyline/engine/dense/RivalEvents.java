package com.dellwyn.skyline.engine.dense;

import com.dellwyn.skyline.engine.dense.ChangeSet.Change;
import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.model.Criteria;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies a batch to the rival list and the ring sums of one unchanged truck, and holds the clouds that left or arrived for
 * its pairs. Mutable and reused.
 */
final class RivalEvents {
    private static final int UNLISTED = Integer.MAX_VALUE;
    private static final Comparator<Event> BY_POSITION = Comparator.comparingInt(Event::position);

    private record Event(Cloud rival, int position, boolean arrives) {}

    private final IntArrayList matches = new IntArrayList();

    /** In ascending order of position, and each departure before its arrival. */
    private final List<Event> events = new ArrayList<>();

    /** Whether the last events changed the ring sums or the witnesses. */
    boolean hasNewBounds;

    /** The events so far. */
    long eventCount;

    /** Returns whether there is any event. */
    boolean collectEvents(DenseTruck truck, ChangeSet changeSet) {
        Cloud own = truck.getCloud();
        events.clear();
        hasNewBounds = false;
        matches.clear();
        changeSet.collectRivals(own, truck.watchedRadius, matches);
        for (int match = 0; match < matches.size(); match++) {
            applyChange(truck, own, changeSet.changes.get(matches.getInt(match)));
        }
        events.sort(BY_POSITION);
        eventCount += events.size();
        truck.eventCount += events.size();
        return !events.isEmpty();
    }

    /** Returns the lowest position of any event. */
    int getFirstPosition() {
        return events.isEmpty() ? UNLISTED : events.getFirst().position;
    }

    /** Returns whether an event at a position up to {@code lastPosition} may have a fix within {@code reach} of the pickup. */
    boolean hasEventWithin(int lastPosition, Point pickup, float reach) {
        for (int index = 0; index < events.size() && events.get(index).position <= lastPosition; index++) {
            if (events.get(index).rival.mayLieWithin(reach, pickup.x(), pickup.y(), pickup.z())) {
                return true;
            }
        }
        return false;
    }

    /** Applies the events at the positions below {@code prefix} to a loaded {@code product}. */
    void applyListedEvents(ExactProduct product, int prefix, Point pickup, float reach) {
        for (int index = 0; index < events.size() && events.get(index).position < prefix; index++) {
            Event event = events.get(index);
            if (event.rival.mayLieWithin(reach, pickup.x(), pickup.y(), pickup.z())) {
                product.applyRival(event.rival, !event.arrives);
            }
        }
    }

    /** Applies the events of unlisted rivals to the searched fixes of {@code product}, which have {@code reach}. */
    void applyUnlistedEvents(ExactProduct product, Point pickup, float reach) {
        for (Event event : events) {
            if (event.position == UNLISTED && event.rival.mayLieWithin(reach, pickup.x(), pickup.y(), pickup.z())) {
                product.applySearchedRival(event.rival, !event.arrives);
            }
        }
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
        if (position >= 0 || truck.hasSearchedPairs) {
            events.add(new Event(rival, position >= 0 ? position : UNLISTED, arrives));
        }
    }
}
