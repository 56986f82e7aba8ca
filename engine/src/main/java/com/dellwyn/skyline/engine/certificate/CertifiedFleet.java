package com.dellwyn.skyline.engine.certificate;

import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.index.Frontier;
import com.dellwyn.skyline.engine.index.TruckIndex;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Trucks by slot, each with a {@link Certificate} that is kept valid as trucks change. Partitions and zones both use it.
 *
 * <p>A batch is any number of {@link #put} calls and then {@link #recertify}. A changed truck fires an event at each
 * certificate that lists it or must now list it. Most events only replace one curve; a certificate is built again only
 * if its own truck changed or a sector lost its witness. A closed truck need not be listed, since its witnesses are, so
 * it looks for the certificates that must list it only when it opens.
 */
public final class CertifiedFleet {
    /** Certificates hold slots as floats. */
    private static final int MAX_SLOT_COUNT = 1 << 24;

    private static final int PREFETCH_COUNT = 32;
    private static final int FLOATS_PER_CACHE_LINE = 16;

    /** Observes a batch. The certificates are valid only during the call, and null where the truck is absent. */
    public interface Listener {
        /** The truck in {@code slot} changed, or its certificate was built again for a reason that is not recorded. */
        void onReplaced(int slot, @Nullable Certificate before, @Nullable Certificate after);

        /** Only rivals of the truck in {@code slot} changed. Its bounds are the same unless {@code isRebuilt}. */
        void onRivalsChanged(int slot, Certificate before, Certificate after, Events events, boolean isRebuilt);

        /** Called last, while the previous trucks are still known. */
        default void onBatchComplete() {}
    }

    private final Scope scope;
    private final Parallelism parallelism;
    private final boolean listsAllRivals;
    private final Frontier frontier = new Frontier();
    private final CertificateBuilder builder;
    private final Certificate before = new Certificate();
    private final Certificate after = new Certificate();
    private final Curve curve = new Curve();
    private final Events events = new Events();
    private final IntArrayList changedSlots = new IntArrayList();
    private final BitSet isChanged = new BitSet();
    private final IntArrayList unindexedSlots = new IntArrayList();
    private final BitSet isUnindexed = new BitSet();
    private final IntArrayList hits = new IntArrayList();
    private final IntArrayList affectedClosedSlots = new IntArrayList();
    private final IntArrayList affectedOpenSlots = new IntArrayList();

    /** The trucks that some certificate may list, and those among the changed that one may have listed before the batch. */
    private final BitSet isListed = new BitSet();

    private final BitSet wasListed = new BitSet();

    /** Linked lists of fired events, as pairs of the rival's slot and the next link. A link is an end offset, or 0. */
    private final IntArrayList eventLinks = new IntArrayList();

    private byte[] @Nullable [] trucks = new byte[0][];
    private byte[] @Nullable [] previousTrucks = new byte[0][];
    private float[][] certificates = new float[0][];
    private int[] firstEventLinks = new int[0];
    private TruckIndex index = new TruckIndex(trucks, 0, null);
    private int truckCount;

    /** Keeps the compiler from removing the prefetching reads. */
    int prefetchedSum;

    public CertifiedFleet(Scope scope, Parallelism parallelism) {
        this.scope = scope;
        this.parallelism = parallelism;
        listsAllRivals = scope instanceof Scope.Inside;
        builder = new CertificateBuilder(scope);
    }

    public int getTruckCount() {
        return truckCount;
    }

    /** Returns a number above every slot in use. */
    public int getSlotLimit() {
        return trucks.length;
    }

    public byte @Nullable [] getTruck(int slot) {
        return slot < trucks.length ? trucks[slot] : null;
    }

    /** Returns the truck as it was before the current batch. */
    public byte @Nullable [] getPreviousTruck(int slot) {
        return isChanged.get(slot) ? previousTrucks[slot] : trucks[slot];
    }

    /** Loads the certificate of a present truck. Valid between batches. */
    public void loadCertificate(int slot, Certificate result) {
        result.load(certificates[slot]);
    }

    /**
     * Call this for each position of a loop over {@code slots}. Every so often it reads the next certificates in a tight
     * loop, so that their cache misses overlap: on a large heap, one miss costs as much as 20 overlapping ones.
     */
    public void prefetchCertificates(IntArrayList slots, int position) {
        prefetchCertificateEnds(slots, position, 6);
    }

    private void prefetchCertificateEnds(IntArrayList slots, int position, int lineCount) {
        if (position % PREFETCH_COUNT == 0) {
            int[] elements = slots.elements();
            int end = Math.min(slots.size(), position + PREFETCH_COUNT);
            int sum = 0;
            for (int next = position; next < end; next++) {
                sum += certificates[elements[next]].length;
            }
            for (int next = position; next < end; next++) {
                float[] data = certificates[elements[next]];
                for (int line = 0; line < lineCount; line++) {
                    sum += Float.floatToRawIntBits(data[Math.max(0, data.length - 1 - line * FLOATS_PER_CACHE_LINE)]);
                }
            }
            prefetchedSum = sum;
        }
    }

    /** Like {@link #prefetchCertificates}, for the trucks. */
    public void prefetchTrucks(IntArrayList slots, int position) {
        if (position % PREFETCH_COUNT == 0) {
            int[] elements = slots.elements();
            int sum = 0;
            for (int next = position; next < Math.min(slots.size(), position + PREFETCH_COUNT); next++) {
                byte[] truck = trucks[elements[next]];
                sum += truck == null
                        ? 0
                        : truck[TruckRecord.ID_OFFSET + 8] + truck[truck.length / 2] + truck[truck.length - 1];
            }
            prefetchedSum = sum;
        }
    }

    /** Sets the {@link Candidate} in {@code slot}, or removes it if {@code truck} is null. */
    public void put(int slot, byte @Nullable [] truck) {
        if (slot >= trucks.length) {
            growColumns(slot);
        }
        markChanged(slot);
        truckCount += (truck != null ? 1 : 0) - (trucks[slot] != null ? 1 : 0);
        trucks[slot] = truck;
        if (!isUnindexed.get(slot)) {
            isUnindexed.set(slot);
            unindexedSlots.add(slot);
        }
    }

    /** Returns the index of the current trucks. Its influences are valid between batches. */
    public TruckIndex getIndex() {
        if (!unindexedSlots.isEmpty()) {
            if (index.isDegradedBy(unindexedSlots.size(), truckCount)) {
                index = new TruckIndex(trucks, truckCount, index);
            } else {
                for (int position = 0; position < unindexedSlots.size(); position++) {
                    int slot = unindexedSlots.getInt(position);
                    index.put(slot, trucks[slot]);
                }
            }
            unindexedSlots.clear();
            isUnindexed.clear();
        }
        return index;
    }

    /** Ends the batch: makes every certificate valid again, and reports those that changed or, with {@code rebuildsAll}, all. */
    public void recertify(Listener listener, boolean rebuildsAll) {
        TruckIndex current = getIndex();
        // Events cost several times a build each, so a large batch is cheaper from scratch.
        if (rebuildsAll || 3 * changedSlots.size() > truckCount + 64) {
            changedSlots.forEach(slot -> {
                if (trucks[slot] == null) {
                    replaceCertificate(slot, listener);
                }
            });
            BulkBuilder.buildAll(scope, current, trucks, parallelism, (data, slot) -> {
                Certificate previous = copyCertificate(slot);
                after.load(data);
                storeNewCertificate(slot);
                listener.onReplaced(slot, previous, after);
            });
        } else {
            replaceChangedCertificates(listener);
            // Closed trucks go first: one that opens must reach the others before they are evaluated.
            applyAllEvents(affectedClosedSlots, listener);
            applyAllEvents(affectedOpenSlots, listener);
        }
        listener.onBatchComplete();
        for (int position = 0; position < changedSlots.size(); position++) {
            previousTrucks[changedSlots.getInt(position)] = null;
        }
        isChanged.clear();
        changedSlots.clear();

        eventLinks.clear();
    }

    /** Builds the certificate of {@code slot} again, which tightens its bounds. Also valid between batches. */
    public void replaceCertificate(int slot, Listener listener) {
        Certificate previous = copyCertificate(slot);
        byte[] truck = trucks[slot];
        if (truck == null) {
            certificates[slot] = Certificate.ABSENT;
        } else {
            builder.build(index, slot, truck, previous, isChanged.get(slot), certificates[slot], after);
            storeNewCertificate(slot);
        }
        listener.onReplaced(slot, previous, truck == null ? null : after);
    }

    private @Nullable Certificate copyCertificate(int slot) {
        if (certificates[slot] == Certificate.ABSENT) {
            return null;
        }
        before.loadCopy(certificates[slot]);
        return before;
    }

    private void markChanged(int slot) {
        if (!isChanged.get(slot)) {
            isChanged.set(slot);
            changedSlots.add(slot);
            previousTrucks[slot] = trucks[slot];
        }
    }

    private void replaceChangedCertificates(Listener listener) {
        index.sortByLocality(changedSlots);
        for (int position = 0; position < changedSlots.size(); position++) {
            wasListed.set(position, isListed.get(changedSlots.getInt(position)));
            isListed.clear(changedSlots.getInt(position));
        }
        for (int position = 0; position < changedSlots.size(); position++) {
            prefetchCertificates(changedSlots, position);
            prefetchTrucks(changedSlots, position);
            int slot = changedSlots.getInt(position);
            replaceCertificate(slot, listener);
            boolean mayEnter = listsAllRivals && trucks[slot] != null && !after.isClosed();
            fireEvents(slot, wasListed.get(position) ? previousTrucks[slot] : null, mayEnter ? trucks[slot] : null);
        }
    }

    private void applyAllEvents(IntArrayList slots, Listener listener) {
        for (int position = 0; position < slots.size(); position++) {
            prefetchCertificates(slots, position);
            int slot = slots.getInt(position);
            applyEvents(slot, listener);
            if (listsAllRivals && before.isClosed() && !after.isClosed()) {
                markChanged(slot);
                fireEvents(slot, null, trucks[slot]);
            }
        }
        slots.clear();
    }

    private void storeNewCertificate(int slot) {
        after.forEachRival(isListed::set);
        storeCertificate(slot);
    }

    private void storeCertificate(int slot) {
        if (certificates[slot] != after.getData()) {
            certificates[slot] = after.getData();
        }
        index.setInfluence(slot, after.getInfluence());
    }

    /** Fires at the certificates that list {@code previous}, and those that need {@code rival}. Null skips either. */
    private void fireEvents(int rivalSlot, byte @Nullable [] previous, byte @Nullable [] rival) {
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
        index.collectInfluenced(frontier, criteria, lastBall.withRadius(radius + Ball.MARGIN), hits);
        for (int position = 0; position < hits.size(); position++) {
            // The test needs only the header, and the slots and bounds at the end.
            prefetchCertificateEnds(hits, position, 3);
            int slot = hits.getInt(position);
            if (!isChanged.get(slot) && isAffected(slot, rivalSlot, previous != null, rival != null, lastBall)) {
                if (firstEventLinks[slot] == 0) {
                    (after.isClosed() ? affectedClosedSlots : affectedOpenSlots).add(slot);
                }
                eventLinks.add(rivalSlot);
                eventLinks.add(firstEventLinks[slot]);
                firstEventLinks[slot] = eventLinks.size();
            }
        }
    }

    private boolean isAffected(int slot, int rivalSlot, boolean mayLeave, boolean mayEnter, Ball rivalBall) {
        after.load(certificates[slot]);
        if (after.findRival(rivalSlot) >= 0) {
            return mayLeave;
        }
        if (!mayEnter || after.isClosed()) {
            return false;
        }
        after.fitCurve(curve, rivalBall);
        return after.needsRival(curve);
    }

    private void applyEvents(int slot, Listener listener) {
        before.loadCopy(certificates[slot]);
        after.load(certificates[slot]);
        long criteria = after.getCriteria();
        events.clear();
        int lostSectors = 0;
        for (int link = firstEventLinks[slot]; link != 0; link = eventLinks.getInt(link - 1)) {
            int rivalSlot = eventLinks.getInt(link - 2);
            int listIndex = after.findRival(rivalSlot);
            if (listIndex >= 0) {
                after.removeRival(listIndex, curve);
                lostSectors |= after.matchGuarded(curve);
            }
            events.addSide(listIndex >= 0 ? curve : null);
            byte[] rival = trucks[rivalSlot];
            boolean lists = false;
            if (rival != null && Criteria.isNoWorse(TruckRecord.getCriteria(rival), criteria)) {
                after.fitCurve(curve, Candidate.getBall(rival));
                int guarded = after.matchGuarded(curve);
                lostSectors &= ~guarded;
                lists = guarded != 0 || (listsAllRivals && after.needsRival(curve));
            }
            if (lists) {
                isListed.set(rivalSlot);
                after.addRival(rivalSlot, curve.a, curve.b, curve.margin, curve.chord);
            }
            events.addSide(lists ? curve : null);
        }
        firstEventLinks[slot] = 0;
        boolean isRebuilt = !after.isGuarded(lostSectors) || after.isOvergrown();
        if (isRebuilt) {
            builder.build(index, slot, Objects.requireNonNull(trucks[slot]), before, false, certificates[slot], after);
            storeNewCertificate(slot);
        } else if (after.getData() != certificates[slot] || after.getInfluence() > before.getInfluence()) {
            storeCertificate(slot);
        }
        listener.onRivalsChanged(slot, before, after, events, isRebuilt);
    }

    private void growColumns(int slot) {
        if (slot >= MAX_SLOT_COUNT) {
            throw new IllegalArgumentException("slot is " + slot + ", but must be below " + MAX_SLOT_COUNT);
        }
        int oldLength = trucks.length;
        int length = slot + slot / 4 + 16;
        trucks = Arrays.copyOf(trucks, length);
        previousTrucks = Arrays.copyOf(previousTrucks, length);
        firstEventLinks = Arrays.copyOf(firstEventLinks, length);
        certificates = Arrays.copyOf(certificates, length);
        Arrays.fill(certificates, oldLength, length, Certificate.ABSENT);
    }
}
