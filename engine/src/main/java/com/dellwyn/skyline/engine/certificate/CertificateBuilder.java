package com.dellwyn.skyline.engine.certificate;

import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.geometry.Plane;
import com.dellwyn.skyline.engine.index.Frontier;
import com.dellwyn.skyline.engine.index.TruckIndex;
import com.dellwyn.skyline.engine.index.TruckTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Builds a {@link Certificate} by searching the index in growing rings, until the witnesses found leave no rival
 * outside. Past a zone's {@link WorkLimits} it visits only a sample of each ring, and the certificate is partial.
 */
final class CertificateBuilder implements TruckIndex.GroupVisitor {
    /** In a partition, a smaller reach would ship to the same zones and expire more often. */
    private static final float MIN_PARTITION_REACH = (float) (3_000 * Direction.METRE);

    private static final float FIRST_RING_FACTOR = 1.15f;
    private static final float RING_GROWTH = 3;

    /** A first ring with this many times the expected trucks is replaced by a smaller one before any is read. */
    private static final int MAX_FIRST_RING_EXCESS = 3;

    private static final int MIN_EXPECTED_COUNT = 32;

    /** With fewer dominators found than this, the ring grows twice as fast. */
    private static final int FEW_DOMINATORS = 4;

    /**
     * A partition stops after this many: the truck is at the edge of its region, and loose bounds are only wasteful.
     */
    private static final int ENOUGH_DOMINATORS = 40;

    /** A ring around a rural truck can take in a whole city, of which a sample gives nearly the same bounds. */
    private static final int MAX_PARTITION_RING_COUNT = 128;

    /** The same for a partial certificate, and the number of visits that makes one partial. */
    private static final int MAX_PARTIAL_RING_COUNT = 64;

    private static final int MAX_COMPLETE_VISIT_COUNT = 4_096;

    private static final float PARTIAL_REACH_GROWTH = 1.25f;
    private static final float REUSED_REACH_GROWTH = 1.5f;
    private static final float MAX_REUSED_REACH = (float) (300_000 * Direction.METRE);

    private final Scope scope;
    private final TruckIndex index;
    private final TruckTable trucks;
    private final SearchRings rings = new SearchRings();
    private final Frontier frontier = new Frontier();
    private final Frame frame = new Frame();
    private final IntArrayList previousSlots = new IntArrayList();
    private final FoundRivals rivals = new FoundRivals();
    private final float[] bounds = new float[Sectors.BOUNDS_SIZE];
    private final float[] negatedEntries = new float[Sectors.BOUNDS_SIZE];

    /** By open sector the floor of its bound, and infinity for the others, whose bounds are final. */
    private final float[] floors = new float[Sectors.COUNT];

    /** By sector, the index of its witness in {@code rivals}, or -1 if it is not guarded. */
    private final float[] witnesses = new float[Sectors.COUNT];

    /** Whether the build has given up a complete list, and whether it has searched the index. */
    private boolean isPartial;

    private boolean hasSearched;
    private int builtSlot;

    /** The slot that is no rival, or -1. */
    private int ownSlot;

    private float ownRadius;
    private int openSectors;

    /** Among recent builds, as the first ring of a new truck. */
    private float typicalExtent;

    CertificateBuilder(Scope scope, TruckIndex index) {
        this.scope = scope;
        this.index = index;
        trucks = index.getTrucks();
    }

    /**
     * Loads a new certificate into {@code result}. {@code previous} suggests the first ring and, with
     * {@code mayKeepWitnesses}, the witnesses.
     */
    void build(int slot, @Nullable Certificate previous, boolean mayKeepWitnesses, Certificate result) {
        Ball ball = trucks.getBall(slot);
        long criteria = trucks.getCriteria(slot);
        float margin = scope.getMargin(ball);
        boolean listsRivals = scope instanceof Scope.Inside;
        ownSlot = trucks.isOwnRival(slot) ? -1 : slot;
        builtSlot = slot;
        isPartial = false;
        hasSearched = false;
        ownRadius = ball.radius() + margin;
        frame.centreOn(ball.x(), ball.y(), ball.z());
        resetSectors();
        if (!mayKeepWitnesses || previous == null || !reuseWitnesses(criteria, previous)) {
            searchRivals(criteria, previous);
        }
        float reach = computeReach();
        int guardedSectors = Sectors.matchNonNegative(witnesses);
        isPartial &= openSectors != 0;
        int keptCount = selectKeptRivals(guardedSectors, listsRivals && !isPartial);
        if (scope instanceof Scope.Inside inside
                && !isPartial
                && openSectors != 0
                && keptCount > inside.limits().maxRivalCount()) {
            isPartial = true;
            keptCount = selectKeptRivals(guardedSectors, false);
        }
        result.reset(criteria, ball, trucks.isPart(slot), margin, keptCount);
        if (isPartial) {
            result.markPartial(hasSearched || previous == null ? reach : previous.getSearchedReach());
        }
        for (int closed = guardedSectors & ~openSectors; closed != 0; closed &= closed - 1) {
            int sector = Integer.numberOfTrailingZeros(closed);
            bounds[sector] = -negatedEntries[sector];
            bounds[Sectors.COUNT + sector] = -negatedEntries[Sectors.COUNT + sector];
        }
        Plane plane = index.getPlane();
        result.setBounds(
                bounds,
                openSectors,
                guardedSectors,
                listsRivals ? reach : Math.max(reach, MIN_PARTITION_REACH),
                listsRivals && openSectors != 0 && !isPartial ? rings.getNeededBox() : plane.enclose(ball));
        for (int position = 0; position < keptCount; position++) {
            int rival = rivals.marks[position];
            result.addRival(
                    rivals.slots[rival],
                    rivals.a[rival],
                    rivals.b[rival],
                    rivals.margins[rival],
                    plane,
                    rivals.getBall(rival));
        }
    }

    @Override
    public boolean visitDominators(int[] slots, int count) {
        int first = rivals.count;
        rivals.addRivals(trucks, slots, count, ownSlot);
        rivals.fitCurves(first, frame, ownRadius);
        if (trucks.hasParts()) {
            rivals.markParts(trucks, first);
        }
        Sectors.raiseBounds(rivals.a, rivals.b, rivals.boundOffsets, first, rivals.count, bounds, floors, witnesses);
        Sectors.roundDown(bounds);
        Sectors.roundDown(floors);
        closeSectors();
        return openSectors != 0 && !exceedsLimits();
    }

    private boolean exceedsLimits() {
        return !isPartial
                && scope instanceof Scope.Inside inside
                && (rivals.overlapCount > inside.limits().maxOverlapCount() || rivals.count > MAX_COMPLETE_VISIT_COUNT);
    }

    /** Unless the truck is closed, leaves the needed box of {@code rings} up to date. */
    private void searchRivals(long criteria, @Nullable Certificate previous) {
        float zoneChord = scope instanceof Scope.Inside inside
                ? (float) (inside.area().getCentre().computeChord(frame.centreX, frame.centreY, frame.centreZ)
                        - inside.area().getRadius())
                : 0;
        // Nearly all trucks of a zone's fleet that can matter to a distant truck lie toward the zone.
        rings.reset(index.getPlane(), frame, Math.max(typicalExtent, 3 * zoneChord));
        if (previous != null && !previous.isClosed() && !previous.isPartial()) {
            rings.limitTo(previous.getInfluence(), FIRST_RING_FACTOR);
        }
        int expectedCount = MIN_EXPECTED_COUNT + (previous != null ? 2 * previous.getRivalCount() : 0);
        hasSearched = true;
        visitRings(criteria, zoneChord <= 0 ? expectedCount : 0);
        typicalExtent = Math.min(rings.getSearchedExtent(), 1.5f * Math.max(0, typicalExtent) + Ball.MARGIN);
        if (exceedsLimits() && openSectors != 0) {
            // A first ring just around the cloud keeps the overlapping rivals out of the samples of the later ones.
            isPartial = true;
            resetSectors();
            rings.reset(index.getPlane(), frame, ownRadius);
            visitRings(criteria, 0);
        }
    }

    /** Shrinks the first ring if it has far more trucks than a positive {@code expectedCount}. */
    private void visitRings(long criteria, int expectedCount) {
        for (boolean isFirst = true; openSectors != 0 && !exceedsLimits(); isFirst = false) {
            rings.updateNeeded(bounds, floors, ownRadius);
            if (rings.isComplete() || isGoodEnough()) {
                break;
            }
            int count = index.searchDominators(frontier, criteria, rings.selectRing(), !isFirst);
            if (isFirst && expectedCount > 0 && count > MAX_FIRST_RING_EXCESS * expectedCount) {
                rings.shrinkRing((float) Math.sqrt((double) expectedCount / count));
                index.searchDominators(frontier, criteria, rings.selectRing(), false);
            }
            if (scope instanceof Scope.Everywhere) {
                frontier.sampleResult(MAX_PARTITION_RING_COUNT);
            } else if (isPartial) {
                frontier.sampleResult(MAX_PARTIAL_RING_COUNT);
            }
            index.visitDominatorGroups(frontier, criteria, this);
            rings.growRing(countSeparateRivals() < FEW_DOMINATORS ? RING_GROWTH * RING_GROWTH : RING_GROWTH);
        }
    }

    /** Returns how many of the rivals found are witnesses for some pickups. */
    private int countSeparateRivals() {
        return rivals.count - rivals.overlapCount;
    }

    private boolean isGoodEnough() {
        return scope instanceof Scope.Everywhere
                && countSeparateRivals() > ENOUGH_DOMINATORS
                && rings.getSearchedExtent() > 4 * MIN_PARTITION_REACH;
    }

    /**
     * A partition, and a closed or partial certificate, need only some witnesses. Returns whether the previous ones still bound
     * the reach about as well.
     */
    private boolean reuseWitnesses(long criteria, Certificate previous) {
        boolean mustClose = scope instanceof Scope.Inside && !previous.isPartial();
        if (mustClose && !previous.isClosed()) {
            return false;
        }
        previousSlots.clear();
        for (int listIndex = 0; listIndex < previous.getRivalCount(); listIndex++) {
            previousSlots.add(previous.getRivalSlot(listIndex));
        }
        index.visitDominatorsAmong(frontier, previousSlots, criteria, this);
        isPartial = previous.isPartial();
        float maxReach = isPartial
                ? PARTIAL_REACH_GROWTH * previous.getSearchedReach()
                : REUSED_REACH_GROWTH * previous.getReach();
        // A truck that has left its overlapping rivals may have a short complete list again.
        if (mustClose
                ? openSectors == 0
                : computeReach() <= Math.min(MAX_REUSED_REACH, maxReach) && (!isPartial || isNear(previous))) {
            return true;
        }
        isPartial = false;
        resetSectors();
        return false;
    }

    private boolean isNear(Certificate previous) {
        return trucks.getBall(builtSlot)
                        .computeChord(previous.frame.centreX, previous.frame.centreY, previous.frame.centreZ)
                < ownRadius;
    }

    private void closeSectors() {
        int closedSectors = openSectors & ~Sectors.matchNegativeSum(bounds, negatedEntries);
        openSectors ^= closedSectors;
        for (; closedSectors != 0; closedSectors &= closedSectors - 1) {
            floors[Integer.numberOfTrailingZeros(closedSectors)] = Float.POSITIVE_INFINITY;
        }
    }

    private void resetSectors() {
        // Far below any real nearness, yet above what an overlapping rival would guard.
        Arrays.fill(bounds, -1e20f);
        if (scope instanceof Scope.Inside inside) {
            Arrays.fill(negatedEntries, -Float.MAX_VALUE);
            frame.clipTo(inside.area(), bounds, negatedEntries);
        } else {
            Arrays.fill(negatedEntries, -1.001f / MIN_PARTITION_REACH);
        }
        Sectors.roundDown(bounds);
        Sectors.roundDown(negatedEntries);
        Sectors.computeFloors(bounds, floors);
        Arrays.fill(witnesses, -1);
        openSectors = Sectors.ALL;
        closeSectors();
        rivals.clear();
    }

    private float computeReach() {
        // Negative floors are out of order as integers, but each of them gives the same chord.
        int lowestBits = Integer.MAX_VALUE;
        for (float floor : floors) {
            lowestBits = Math.min(lowestBits, Float.floatToRawIntBits(floor));
        }
        return Sectors.convertToChord(Float.intBitsToFloat(lowestBits));
    }

    /** Moves the indices of the rivals that the certificate lists to the start of the marks, and returns their number. */
    private int selectKeptRivals(int guardedSectors, boolean listsRivals) {
        int[] marks = rivals.marks;
        Arrays.fill(marks, 0, rivals.count, 0);
        for (int sectors = guardedSectors; sectors != 0; sectors &= sectors - 1) {
            marks[(int) witnesses[Integer.numberOfTrailingZeros(sectors)]] = 1;
        }
        if (listsRivals && openSectors != 0) {
            Sectors.matchAllSomewhere(rivals.a, rivals.b, rivals.margins, rivals.count, bounds, openSectors, marks);
        }
        int keptCount = 0;
        for (int rival = 0; rival < rivals.count; rival++) {
            int mark = marks[rival];
            marks[keptCount] = rival;
            keptCount += -mark >>> 31;
        }
        return keptCount;
    }
}
