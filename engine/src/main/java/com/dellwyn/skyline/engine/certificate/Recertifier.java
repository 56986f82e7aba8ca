package com.dellwyn.skyline.engine.certificate;

import com.dellwyn.skyline.engine.certificate.CertifiedFleet.Listener;
import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Box;
import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.index.Frontier;
import com.dellwyn.skyline.engine.index.TruckIndex;
import com.dellwyn.skyline.engine.index.TruckTable;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.storage.Prefetcher;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Brings the certificates of a {@link CertifiedFleet} up to date, one truck at a time. Several may work on different
 * trucks at once: each writes only its trucks' own columns, and holds back its writes to shared structures until
 * {@link #flush}.
 */
final class Recertifier {
    private static final int RETAINED_ELEMENT_COUNT = 1 << 13;
    private static final int TRUCKS_PER_RETAINED_ELEMENT = 4;

    /** After a longer move, one box around both positions would meet more influences than a second search costs. */
    private static final float MAX_JOINT_CHORD = (float) (3_000 * Direction.METRE);

    /** For the fleet: the closed trucks that this worker's events opened. */
    final IntArrayList openedSlots = new IntArrayList();

    final Prefetcher prefetcher = new Prefetcher();

    /** The events that changed a certificate so far. */
    long eventCount;

    /** The events that this worker has fired in the current batch. */
    long firedCount;

    private final CertifiedFleet fleet;
    private final TruckIndex index;
    private final TruckTable trucks;
    private final CertificateStore certificates;
    private final CornerDiscs cornerDiscs;
    private final CertificateBuilder builder;

    /** A view of the store, so it is invalid once its truck's new certificate is stored. */
    private final Certificate before = new Certificate();

    private final Certificate after = new Certificate();
    private final Events events = new Events();
    private final Frontier frontier = new Frontier();
    private final IntArrayList hits = new IntArrayList();

    // The writes that are held back.
    private final EventQueue closedEvents = new EventQueue();
    private final EventQueue openEvents = new EventQueue();

    private final IntArrayList listedSlots = new IntArrayList();

    /** The rivals whose reverse lists are emptied, and then the pairs of a rival and a slot that are added. */
    private final IntArrayList firedRivals = new IntArrayList();

    private final IntArrayList reversePairs = new IntArrayList();

    /** The trucks that opened or closed. */
    private final IntArrayList flippedSlots = new IntArrayList();

    /** The trucks whose certificates became or ceased to be partial. */
    private final IntArrayList flippedPartialSlots = new IntArrayList();

    /** Pairs of a slot and its encoded influence. */
    private final LongArrayList influences = new LongArrayList();

    /** Pairs of a slot and the size of its certificate, whose block must be allocated, and the contents. */
    private final IntArrayList resizedSlots = new IntArrayList();

    private final FloatArrayList resizedData = new FloatArrayList();

    Recertifier(CertifiedFleet fleet, Scope scope, TruckIndex index, CertificateStore certificates) {
        this.fleet = fleet;
        this.index = index;
        this.certificates = certificates;
        trucks = index.getTrucks();
        cornerDiscs = new CornerDiscs(scope.area());
        builder = new CertificateBuilder(scope, index, fleet.pickupEstimator);
    }

    void flush(EventQueue closedQueue, EventQueue openQueue) {
        for (int position = 0; position < influences.size(); position += 2) {
            index.setInfluence((int) influences.getLong(position), influences.getLong(position + 1));
        }
        for (int position = 0, offset = 0; position < resizedSlots.size(); position += 2) {
            int size = resizedSlots.getInt(position + 1);
            certificates.blocks.put(resizedSlots.getInt(position), resizedData.elements(), offset, size);
            offset += size;
        }
        firedRivals.forEach(fleet.reverseLists::clearList);
        firedRivals.clear();
        for (int position = 0; position < reversePairs.size(); position += 2) {
            fleet.reverseLists.addSlot(reversePairs.getInt(position), reversePairs.getInt(position + 1));
        }
        reversePairs.clear();
        listedSlots.forEach(fleet.isListed::set);
        flippedSlots.forEach(fleet.isClosed::flip);
        listedSlots.clear();
        flippedSlots.clear();
        flippedPartialSlots.forEach(fleet.isPartial::flip);
        flippedPartialSlots.clear();
        closedEvents.moveTo(closedQueue);
        openEvents.moveTo(openQueue);
        influences.clear();
        resizedSlots.clear();
        resizedData.clear();
    }

    /** Returns the size of the certificates that {@link #flush} will allocate. */
    int getUnflushedSize() {
        return resizedData.size();
    }

    /** Releases what a large batch has left. */
    void trimBuffers() {
        before.releaseView();
        int retainedCount = Math.min(RETAINED_ELEMENT_COUNT, trucks.getTruckCount() / TRUCKS_PER_RETAINED_ELEMENT);
        influences.trim(retainedCount);
        resizedSlots.trim(retainedCount);
        listedSlots.trim(retainedCount);
        reversePairs.trim(retainedCount);
        resizedData.trim(retainedCount);
    }

    /** Builds the certificate of a truck, or drops that of an absent one. */
    void replaceCertificate(int slot, Listener listener) {
        Certificate previous = certificates.contains(slot) ? before : null;
        if (previous != null) {
            certificates.view(slot, previous);
        }
        if (trucks.contains(slot)) {
            if (fleet.isDelegated.get(slot)) {
                builder.buildEmpty(slot, after);
            } else {
                builder.build(slot, previous, listener, after);
            }
            listener.onReplaced(slot, previous, after);
            events.reset(false);
            storeNewCertificate(slot, previous);
        } else {
            listener.onReplaced(slot, previous, null);
            if (fleet.isPartial.get(slot)) {
                flippedPartialSlots.add(slot);
            }
            resizedSlots.add(slot);
            resizedSlots.add(0);
        }
    }

    /**
     * Fires at the unchanged trucks that may list {@code previous}, at those that may need the truck that is now in
     * {@code rivalSlot}, and at those that watch either.
     */
    void fireEvents(int rivalSlot, CertifiedFleet.@Nullable Previous previous, Listener listener) {
        if (previous != null && !fleet.reverseLists.isEmpty(rivalSlot)) {
            fireAtReverseList(rivalSlot, previous);
        }
        boolean mayLeave = previous != null && previous.isListed();
        boolean mayEnter = trucks.contains(rivalSlot) && !fleet.isClosed.get(rivalSlot);
        long newCriteria = trucks.getCriteria(rivalSlot);
        Box newBox = index.getPlane().enclose(trucks.getBall(rivalSlot));
        if (previous == null || (!mayLeave && previous.isClosed())) {
            if (mayEnter) {
                index.collectInfluenced(frontier, newCriteria, newBox, hits);
                fireAtHits(rivalSlot, null, true, listener);
            }
            return;
        }
        Box oldBox = index.getPlane().enclose(previous.ball());
        if (!fleet.hasNewCloud.get(rivalSlot) && !(previous.isClosed() && mayEnter)) {
            index.collectOvertaken(frontier, previous.criteria(), newCriteria, oldBox, hits);
            hits.removeIf(slot -> hasSameEffect(previous.criteria(), newCriteria, trucks.getCriteria(slot)));
            fireAtHits(rivalSlot, previous, mayEnter, listener);
        } else if (mayEnter && previous.ball().computeChord(trucks.getBall(rivalSlot)) < MAX_JOINT_CHORD) {
            index.collectInfluenced(
                    frontier, Criteria.selectBest(previous.criteria(), newCriteria), oldBox.unite(newBox), hits);
            fireAtHits(rivalSlot, previous, true, listener);
        } else {
            index.collectInfluenced(frontier, previous.criteria(), oldBox, hits);
            fireAtHits(rivalSlot, previous, false, listener);
            fireEvents(rivalSlot, null, listener);
        }
    }

    /** The entries that get no event stay in the list. */
    private void fireAtReverseList(int rivalSlot, CertifiedFleet.Previous previous) {
        fleet.reverseLists.collectSlots(rivalSlot, hits);
        firedRivals.add(rivalSlot);
        boolean hasSameCloud = !fleet.hasNewCloud.get(rivalSlot);
        long newCriteria = trucks.getCriteria(rivalSlot);
        for (int position = 0; position < hits.size(); position++) {
            int slot = hits.getInt(position);
            if (!trucks.contains(slot) || fleet.isComplete(slot)) {
                continue;
            }
            if (fleet.isChanged.get(slot)) {
                certificates.view(slot, before);
                if (before.listsRival(rivalSlot)) {
                    addReversePair(rivalSlot, slot);
                }
            } else if (hasSameCloud && hasSameEffect(previous.criteria(), newCriteria, trucks.getCriteria(slot))) {
                addReversePair(rivalSlot, slot);
            } else {
                firedCount++;
                (fleet.isClosed.get(slot) ? closedEvents : openEvents).addEvent(slot, rivalSlot, true, false);
            }
        }
        hits.clear();
    }

    /** The index has the influences of the complete certificates and of the watching ones. */
    private void fireAtHits(
            int rivalSlot, CertifiedFleet.@Nullable Previous previous, boolean mayEnter, Listener listener) {
        boolean mayLeave = previous != null && previous.isListed();
        Ball ball = trucks.getBall(rivalSlot);
        long rivalCriteria = trucks.getCriteria(rivalSlot);
        Ball previousBall = previous == null ? ball : previous.ball();
        long previousCriteria = previous == null ? rivalCriteria : previous.criteria();
        boolean isInZone = cornerDiscs.isInZone(ball) && cornerDiscs.isInZone(previousBall);
        for (int position = 0; position < hits.size(); position++) {
            if (position % Prefetcher.GROUP_SIZE == 0) {
                trucks.prefetchRows(prefetcher, hits, position);
            }
            int slot = hits.getInt(position);
            if (fleet.isChanged.get(slot)) {
                continue;
            }
            long criteria = trucks.getCriteria(slot);
            boolean wasNoWorse = previous != null && Criteria.isNoWorse(previousCriteria, criteria);
            boolean enters = mayEnter && Criteria.isNoWorse(rivalCriteria, criteria);
            if (!wasNoWorse && !enters) {
                continue;
            }
            if (fleet.isWatching.get(slot)) {
                Ball watcher = trucks.getBall(slot);
                if ((enters && fleet.watchBounds.mayMeet(slot, watcher, ball))
                        || (wasNoWorse && fleet.watchBounds.mayMeet(slot, watcher, previousBall))) {
                    listener.onWatchedRivalChanged(slot, rivalSlot);
                }
            } else if (fleet.isComplete(slot)) {
                boolean leaves = mayLeave && wasNoWorse;
                if (!isInZone) {
                    cornerDiscs.centreOn(trucks.getBall(slot));
                    leaves &= cornerDiscs.mayMeet(previousBall);
                    enters &= cornerDiscs.mayMeet(ball);
                }
                if (leaves || enters) {
                    firedCount++;
                    openEvents.addEvent(slot, rivalSlot, leaves, enters);
                }
            }
        }
        hits.clear();
    }

    /** Returns whether the certificate {@link #before} may list the truck in {@code rivalSlot}. */
    private boolean mayMatter(int rivalSlot, int slot) {
        if (!trucks.contains(rivalSlot) || !Criteria.isNoWorse(trucks.getCriteria(rivalSlot), before.getCriteria())) {
            return false;
        }
        Ball rival = trucks.getBall(rivalSlot);
        if (cornerDiscs.isInZone(rival)) {
            return true;
        }
        cornerDiscs.centreOn(trucks.getBall(slot));
        return cornerDiscs.mayMeet(rival);
    }

    /** Prepares {@link #applyEvents} for the group that starts at {@code position} of {@code queue}. */
    private void prefetchRivals(EventQueue queue, int position) {
        int end = queue.getFirstIndex(Math.min(queue.slots.size(), position + Prefetcher.GROUP_SIZE));
        for (int event = queue.getFirstIndex(position); event < end; event++) {
            hits.add(EventQueue.getRivalSlot(queue.getEvent(event)));
        }
        for (int first = 0; first < hits.size(); first += Prefetcher.GROUP_SIZE) {
            trucks.prefetchRows(prefetcher, hits, first);
        }
        hits.clear();
    }

    /** Returns whether a rival with either of two criteria dominates the same fixes of a truck with {@code criteria}. */
    private static boolean hasSameEffect(long first, long second, long criteria) {
        return Criteria.isNoWorse(first, criteria) == Criteria.isNoWorse(second, criteria)
                && (first == criteria) == (second == criteria);
    }

    /** Adds those of {@code newRivalSlots} that it lacks to a partial certificate. */
    void extendCertificate(int slot, IntList newRivalSlots) {
        certificates.load(slot, after);
        for (int position = 0; position < newRivalSlots.size(); position++) {
            int rivalSlot = newRivalSlots.getInt(position);
            if (!after.listsRival(rivalSlot)) {
                addReversePair(rivalSlot, slot);
                after.addRival(index, rivalSlot);
            }
        }
        storeCertificate(slot);
    }

    /**
     * Applies the events of the unchanged truck at {@code position} of {@code queue}. Returns whether it opened, so that
     * others may need to list it.
     */
    boolean applyEvents(EventQueue queue, int position, Listener listener) {
        if (position % Prefetcher.GROUP_SIZE == 0) {
            prefetchRivals(queue, position);
        }
        int slot = queue.slots.getInt(position);
        certificates.view(slot, before);
        events.reset(before.isPartial());
        int lostSectors = 0;
        for (int event = queue.getFirstIndex(position); event < queue.getFirstIndex(position + 1); event++) {
            lostSectors |= addEvent(slot, queue.getEvent(event));
        }
        if (events.getCount() == 0) {
            return false;
        }
        eventCount += events.getCount();
        certificates.load(slot, after);
        for (int event = 0; event < events.getCount(); event++) {
            RivalChange change = events.getChange(event);
            if (change.before.margin != RivalChange.UNLISTED_MARGIN) {
                after.removeRival(after.findRival(change.rivalSlot));
            }
        }
        events.commonRivalCount = after.getRivalCount();
        events.selectExposed(after);
        for (int event = 0; event < events.getCount(); event++) {
            RivalChange change = events.getChange(event);
            Curve curve = change.after;
            if (curve.margin != RivalChange.UNLISTED_MARGIN) {
                after.addRival(
                        change.rivalSlot,
                        curve.a,
                        curve.b,
                        curve.margin,
                        index.getPlane(),
                        trucks.getBall(change.rivalSlot));
                lostSectors &= ~change.guardedSectors;
            }
        }
        if (!after.isGuarded(lostSectors) || after.isOvergrown() || builder.shouldBePartial(after, listener)) {
            events.commonRivalCount = -1;
            builder.build(slot, before, listener, after);
        }
        assert after.hasAllWitnesses() : "an event left a sector of slot " + slot + " unguarded";
        listener.onRivalsChanged(slot, before, after, events);
        boolean hasOpened = before.isClosed() && !after.isClosed();
        if (events.isRebuilt()) {
            storeNewCertificate(slot, before);
        } else {
            for (int listIndex = events.commonRivalCount; listIndex < after.getRivalCount(); listIndex++) {
                recordListing(slot, after.getRivalSlot(listIndex));
            }
            if (after.isComplete() && !after.hasSameInfluence(before)) {
                setInfluence(slot, index.encodeInfluence(slot, after.getInfluence()));
            }
            storeCertificate(slot);
        }
        return hasOpened;
    }

    /** Adds {@code event} to {@link #events} if it changes the certificate, and returns the sectors that its rival guarded before. */
    private int addEvent(int slot, long event) {
        int rivalSlot = EventQueue.getRivalSlot(event);
        int listIndex = before.findRival(rivalSlot);
        if (!(listIndex >= 0 ? EventQueue.mayLeave(event) : EventQueue.mayEnter(event))
                || (events.getCount() > 0 && events.getChange(events.getCount() - 1).rivalSlot == rivalSlot)) {
            return 0;
        }
        RivalChange change = events.getNext();
        long comparisonAfter = 0;
        // An event that lets a rival enter has passed this test.
        if (EventQueue.mayEnter(event) || mayMatter(rivalSlot, slot)) {
            before.fitCurve(change.after, trucks, rivalSlot);
            comparisonAfter = before.compareCurve(change.after);
        }
        if (!before.needsRival(comparisonAfter) && (listIndex < 0 || (int) comparisonAfter == 0)) {
            if (listIndex < 0) {
                return 0;
            }
            comparisonAfter = 0;
            change.after.margin = RivalChange.UNLISTED_MARGIN;
        }
        long comparisonBefore = 0;
        change.before.margin = RivalChange.UNLISTED_MARGIN;
        if (listIndex >= 0) {
            before.readCurve(listIndex, change.before);
            comparisonBefore = before.compareCurve(change.before);
        }
        change.rivalSlot = rivalSlot;
        change.wasProof = listIndex >= 0 && before.isProof(listIndex);
        change.guardedSectors = (int) comparisonAfter;
        change.exposedSectors = (int) ((comparisonBefore | comparisonAfter) >>> Integer.SIZE);
        events.addNext();
        return (int) comparisonBefore;
    }

    /** The rivals of {@link #events} have removed {@code slot} from their reverse lists. */
    private void storeNewCertificate(int slot, @Nullable Certificate previous) {
        assert after.hasAllWitnesses() : "a new certificate of slot " + slot + " has an unguarded sector";
        for (int listIndex = 0; listIndex < after.getRivalCount(); listIndex++) {
            int rivalSlot = after.getRivalSlot(listIndex);
            if (previous == null
                    || previous.isComplete()
                    || after.isComplete()
                    || !previous.listsRival(rivalSlot)
                    || events.containsRival(rivalSlot)) {
                recordListing(slot, rivalSlot);
            }
        }
        if (after.isComplete()) {
            setInfluence(slot, index.encodeInfluence(slot, after.getInfluence()));
        } else if (previous != null && previous.isComplete()) {
            setInfluence(slot, TruckIndex.EMPTY_INFLUENCE);
        }
        if (fleet.isClosed.get(slot) != (after.isClosed() && !fleet.isDelegated.get(slot))) {
            flippedSlots.add(slot);
        }
        if (fleet.isPartial.get(slot) != after.isPartial()) {
            flippedPartialSlots.add(slot);
        }
        storeCertificate(slot);
    }

    /** Makes sure that the next change of {@code rivalSlot} reaches the new certificate of {@code slot}. */
    private void recordListing(int slot, int rivalSlot) {
        if (!after.isComplete()) {
            addReversePair(rivalSlot, slot);
        } else if (!fleet.isListed.get(rivalSlot)) {
            listedSlots.add(rivalSlot);
        }
    }

    private void addReversePair(int rivalSlot, int slot) {
        if (fleet.hasReverseLists) {
            reversePairs.add(rivalSlot);
            reversePairs.add(slot);
        }
    }

    private void setInfluence(int slot, long encodedInfluence) {
        influences.add(slot);
        influences.add(encodedInfluence);
    }

    private void storeCertificate(int slot) {
        if (!certificates.blocks.tryOverwrite(slot, after.getData(), 0, after.getSize())) {
            resizedSlots.add(slot);
            resizedSlots.add(after.getSize());
            resizedData.addElements(resizedData.size(), after.getData(), 0, after.getSize());
        }
    }
}
