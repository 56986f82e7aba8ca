package com.dellwyn.skyline.engine.certificate;

import com.dellwyn.skyline.engine.certificate.CertifiedFleet.Listener;
import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.index.Frontier;
import com.dellwyn.skyline.engine.index.TruckIndex;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Brings the certificates of a {@link CertifiedFleet} up to date, one truck at a time. Several may work on different
 * trucks at once: each writes only its trucks' own columns, and holds back its writes to shared structures until
 * {@link #flush}.
 */
final class Recertifier {
    /** The test for an event needs only the header, and the slots and bounds at the end of a certificate. */
    private static final int TESTED_LINE_COUNT = 3;

    private final CertifiedFleet fleet;
    private final boolean listsAllRivals;
    private final CertificateBuilder builder;
    private final Certificate before = new Certificate();
    private final Certificate after = new Certificate();
    private final Curve curve = new Curve();
    private final Events events = new Events();
    private final Frontier frontier = new Frontier();
    private final IntArrayList hits = new IntArrayList();

    /** Pairs of the affected slot, complemented if its certificate is closed, and the rival's slot. */
    private final IntArrayList firedEvents = new IntArrayList();

    /** Pairs of a slot and the bits of its new influence. */
    private final IntArrayList influences = new IntArrayList();

    Recertifier(CertifiedFleet fleet, Scope scope) {
        this.fleet = fleet;
        listsAllRivals = scope instanceof Scope.Inside;
        builder = new CertificateBuilder(scope);
    }

    void flush(TruckIndex index, EventQueue queue) {
        for (int position = 0; position < influences.size(); position += 2) {
            index.setInfluence(influences.getInt(position), Float.intBitsToFloat(influences.getInt(position + 1)));
        }
        for (int position = 0; position < firedEvents.size(); position += 2) {
            int slot = firedEvents.getInt(position);
            queue.addEvent(slot < 0 ? ~slot : slot, slot < 0, firedEvents.getInt(position + 1));
        }
        influences.clear();
        firedEvents.clear();
    }

    /** Builds the certificate of a truck, or drops that of an absent one. */
    void replaceCertificate(int slot, Listener listener) {
        Certificate previous = copyCertificate(slot);
        byte[] truck = fleet.getTruck(slot);
        if (truck == null) {
            fleet.certificates[slot] = Certificate.ABSENT;
        } else {
            builder.build(
                    fleet.getIndex(),
                    slot,
                    truck,
                    previous,
                    fleet.isChanged.get(slot),
                    fleet.certificates[slot],
                    after);
            storeNewCertificate(slot);
        }
        listener.onReplaced(slot, previous, truck == null ? null : after);
    }

    /** Stores a certificate that was built elsewhere. */
    void installCertificate(int slot, float[] data, Listener listener) {
        Certificate previous = copyCertificate(slot);
        after.load(data);
        storeNewCertificate(slot);
        listener.onReplaced(slot, previous, after);
    }

    /** Replaces the certificate of a changed truck, and fires its events. */
    void applyChange(int slot, boolean wasListed, Listener listener) {
        replaceCertificate(slot, listener);
        byte[] truck = fleet.getTruck(slot);
        boolean mayEnter = listsAllRivals && truck != null && !after.isClosed();
        fireEvents(slot, wasListed ? fleet.getPreviousTruck(slot) : null, mayEnter ? truck : null);
    }

    /**
     * Applies the queued events of an unchanged truck. Returns whether it opened, so that others may need to list it.
     */
    boolean applyEvents(int slot, EventQueue queue, Listener listener) {
        before.loadCopy(fleet.certificates[slot]);
        after.load(fleet.certificates[slot]);
        events.clear();
        int lostSectors = 0;
        for (int link = queue.takeFirstLink(slot); link != 0; link = queue.getNextLink(link)) {
            lostSectors |= removeRival(queue.getRivalSlot(link));
            lostSectors &= ~addRival(queue.getRivalSlot(link));
        }
        boolean isRebuilt = !after.isGuarded(lostSectors) || after.isOvergrown();
        if (isRebuilt) {
            byte[] truck = Objects.requireNonNull(fleet.getTruck(slot));
            builder.build(fleet.getIndex(), slot, truck, before, false, fleet.certificates[slot], after);
            storeNewCertificate(slot);
        } else if (after.getData() != fleet.certificates[slot] || after.getInfluence() > before.getInfluence()) {
            storeCertificate(slot);
        }
        assert after.hasAllWitnesses() : "an event left a sector of slot " + slot + " unguarded";
        listener.onRivalsChanged(slot, before, after, events, isRebuilt);
        return listsAllRivals && before.isClosed() && !after.isClosed();
    }

    /**
     * Fires at the unchanged trucks that list {@code previous}, and those that need {@code rival}. Null skips either.
     */
    void fireEvents(int rivalSlot, byte @Nullable [] previous, byte @Nullable [] rival) {
        byte[] first = previous != null ? previous : rival;
        if (first == null) {
            return;
        }
        byte[] last = rival != null ? rival : first;
        Ball firstBall = Candidate.getBall(first);
        Ball lastBall = Candidate.getBall(last);
        float radius = Math.max(lastBall.radius(), firstBall.radius() + lastBall.computeChord(firstBall));
        long criteria = Criteria.selectBest(TruckRecord.getCriteria(first), TruckRecord.getCriteria(last));
        hits.clear();
        fleet.getIndex().collectInfluenced(frontier, criteria, lastBall.withRadius(radius + Ball.MARGIN), hits);
        for (int position = 0; position < hits.size(); position++) {
            fleet.prefetchCertificateEnds(hits, position, TESTED_LINE_COUNT);
            int slot = hits.getInt(position);
            if (!fleet.isChanged.get(slot) && isAffected(slot, rivalSlot, previous != null, rival != null, lastBall)) {
                firedEvents.add(after.isClosed() ? ~slot : slot);
                firedEvents.add(rivalSlot);
            }
        }
    }

    private boolean isAffected(int slot, int rivalSlot, boolean mayLeave, boolean mayEnter, Ball rivalBall) {
        after.load(fleet.certificates[slot]);
        if (after.findRival(rivalSlot) >= 0) {
            return mayLeave;
        }
        if (!mayEnter || after.isClosed()) {
            return false;
        }
        after.fitCurve(curve, rivalBall);
        return after.needsRival(curve);
    }

    /** Records the first side of an event, and returns the sectors that the rival guarded. */
    private int removeRival(int rivalSlot) {
        int listIndex = after.findRival(rivalSlot);
        if (listIndex < 0) {
            events.addSide(null);
            return 0;
        }
        after.removeRival(listIndex, curve);
        events.addSide(curve);
        return after.matchGuarded(curve);
    }

    /** Records the second side of an event, and returns the sectors that the rival guards now. */
    private int addRival(int rivalSlot) {
        byte[] rival = fleet.getTruck(rivalSlot);
        if (rival != null && Criteria.isNoWorse(TruckRecord.getCriteria(rival), after.getCriteria())) {
            after.fitCurve(curve, Candidate.getBall(rival));
            int guarded = after.matchGuarded(curve);
            if (guarded != 0 || (listsAllRivals && after.needsRival(curve))) {
                fleet.markListed(rivalSlot);
                after.addRival(rivalSlot, curve.a, curve.b, curve.margin, curve.chord);
                events.addSide(curve);
                return guarded;
            }
        }
        events.addSide(null);
        return 0;
    }

    private @Nullable Certificate copyCertificate(int slot) {
        if (fleet.certificates[slot] == Certificate.ABSENT) {
            return null;
        }
        before.loadCopy(fleet.certificates[slot]);
        return before;
    }

    private void storeNewCertificate(int slot) {
        assert after.hasAllWitnesses() : "a new certificate of slot " + slot + " has an unguarded sector";
        after.forEachRival(fleet::markListed);
        storeCertificate(slot);
    }

    private void storeCertificate(int slot) {
        if (fleet.certificates[slot] != after.getData()) {
            fleet.certificates[slot] = after.getData();
        }
        influences.add(slot);
        influences.add(Float.floatToRawIntBits(after.getInfluence()));
    }
}
