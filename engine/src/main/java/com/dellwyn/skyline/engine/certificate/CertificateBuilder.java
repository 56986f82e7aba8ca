package com.dellwyn.skyline.engine.certificate;

import com.dellwyn.skyline.engine.geometry.Area;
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
 * outside.
 */
final class CertificateBuilder implements TruckIndex.Visitor {
    /** In a partition, a smaller reach would ship to the same zones and expire more often. */
    private static final float MIN_PARTITION_REACH = (float) (3_000 * Direction.METRE);

    /** Bounds leave a witness room to move by this share of its distance, up to MAX_SLACK, before they expire. */
    private static final float SLACK_SHARE = 0.15f;

    private static final float MAX_SLACK = (float) (1_000 * Direction.METRE);

    /** Keeps a witness strictly beyond its own bound also where it is at the antipode, and so has no direction. */
    private static final float MARGIN_SLACK_SHARE = 0.001f;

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

    private static final float REUSED_REACH_GROWTH = 1.5f;
    private static final float MAX_REUSED_REACH = (float) (300_000 * Direction.METRE);
    private static final int RIVAL_SIZE = 4;

    private final Scope scope;
    private final TruckIndex index;
    private final TruckTable trucks;
    private final SearchRings rings = new SearchRings();
    private final Frontier frontier = new Frontier();
    private final Frame frame = new Frame();
    private final IntArrayList previousSlots = new IntArrayList();
    private final Curve curve = new Curve();
    private final float[] bounds = new float[Sectors.BOUNDS_SIZE];
    private final float[] negatedEntries = new float[Sectors.BOUNDS_SIZE];

    /** By guarded sector, the offset of its witness in {@code rivals}. */
    private final int[] witnesses = new int[Sectors.COUNT];

    /** The a, b, margin and slot of each rival found. The slot is negated to mark a rival that is kept. */
    private float[] rivals = new float[64 * RIVAL_SIZE];

    private int rivalsSize;
    private int visitedCount;
    private int ownSlot;
    private float ownRadius;
    private int openSectors;
    private int guardedSectors;

    /** Among recent builds, as the first ring of a new truck. */
    private float typicalExtent;

    CertificateBuilder(Scope scope, TruckIndex index) {
        this.scope = scope;
        this.index = index;
        trucks = index.getTrucks();
    }

    /**
     * Loads a new certificate into {@code result}. {@code previous} suggests the first ring and, with
     * {@code mayKeepWitnesses}, a partition's witnesses.
     */
    void build(int slot, @Nullable Certificate previous, boolean mayKeepWitnesses, Certificate result) {
        Ball ball = trucks.getBall(slot);
        long criteria = trucks.getCriteria(slot);
        float margin = scope.getMargin(ball);
        boolean listsRivals = scope instanceof Scope.Inside;
        ownSlot = slot;
        ownRadius = ball.radius() + margin;
        frame.centreOn(ball.x(), ball.y(), ball.z());
        resetSectors();
        if (listsRivals || !mayKeepWitnesses || previous == null || !reuseWitnesses(criteria, previous)) {
            searchRivals(criteria, previous);
        }
        float reach = computeReach();
        result.reset(criteria, ball, margin, markKeptRivals());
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
                listsRivals && openSectors != 0 ? rings.getNeededBox() : plane.enclose(ball));
        for (int offset = 0; offset < rivalsSize; offset += RIVAL_SIZE) {
            if (isKept(offset)) {
                int rivalSlot = (int) -rivals[offset + 3];
                result.addRival(
                        rivalSlot,
                        rivals[offset],
                        rivals[offset + 1],
                        rivals[offset + 2],
                        plane,
                        trucks.getBall(rivalSlot));
            }
        }
    }

    @Override
    public boolean visitDominator(int slot) {
        visitedCount++;
        if (slot != ownSlot) {
            addDominator(slot);
        }
        return openSectors != 0;
    }

    /** Unless the truck is closed, leaves the needed box of {@code rings} up to date. */
    private void searchRivals(long criteria, @Nullable Certificate previous) {
        float zoneChord = scope instanceof Scope.Inside(Area area)
                ? (float)
                        (area.getCentre().computeChord(frame.centreX, frame.centreY, frame.centreZ) - area.getRadius())
                : 0;
        // Nearly all trucks of a zone's fleet that can matter to a distant truck lie toward the zone.
        rings.reset(index.getPlane(), frame, Math.max(typicalExtent, 3 * zoneChord));
        if (previous != null && !previous.isClosed()) {
            rings.limitTo(previous.getInfluence(), FIRST_RING_FACTOR);
        }
        int expectedCount = MIN_EXPECTED_COUNT + (previous != null ? 2 * previous.getRivalCount() : 0);
        visitedCount = 0;
        for (boolean isFirst = true; openSectors != 0; isFirst = false) {
            rings.updateNeeded(bounds, openSectors, ownRadius);
            if (rings.isComplete() || isGoodEnough()) {
                break;
            }
            int count = index.searchDominators(frontier, criteria, rings.selectRing(), !isFirst);
            if (isFirst && count > MAX_FIRST_RING_EXCESS * expectedCount && zoneChord <= 0) {
                rings.shrinkRing((float) Math.sqrt((double) expectedCount / count));
                index.searchDominators(frontier, criteria, rings.selectRing(), false);
            }
            if (scope instanceof Scope.Everywhere) {
                frontier.sampleResult(MAX_PARTITION_RING_COUNT);
            }
            index.visitDominators(frontier, criteria, this);
            rings.growRing(visitedCount < FEW_DOMINATORS ? RING_GROWTH * RING_GROWTH : RING_GROWTH);
        }
        typicalExtent = Math.min(rings.getSearchedExtent(), 1.5f * Math.max(0, typicalExtent) + Ball.MARGIN);
    }

    private boolean isGoodEnough() {
        return scope instanceof Scope.Everywhere
                && visitedCount > ENOUGH_DOMINATORS
                && rings.getSearchedExtent() > 4 * MIN_PARTITION_REACH;
    }

    /** A partition needs only some witnesses. Returns whether the previous ones still bound the reach about as well. */
    private boolean reuseWitnesses(long criteria, Certificate previous) {
        previousSlots.clear();
        for (int listIndex = 0; listIndex < previous.getRivalCount(); listIndex++) {
            previousSlots.add(previous.getRivalSlot(listIndex));
        }
        index.visitDominatorsAmong(frontier, previousSlots, criteria, this);
        if (computeReach() <= Math.min(MAX_REUSED_REACH, REUSED_REACH_GROWTH * previous.getReach())) {
            return true;
        }
        resetSectors();
        return false;
    }

    private void addDominator(int slot) {
        // As an argument, the ball would be allocated wherever the JIT does not inline this method.
        Ball ball = trucks.getBall(slot);
        curve.fit(frame, ball.x(), ball.y(), ball.z(), ball.radius() + ownRadius);
        float slack = Math.min(SLACK_SHARE, MAX_SLACK / curve.chord)
                        * (float) Math.sqrt(curve.a * curve.a + curve.b * curve.b)
                + MARGIN_SLACK_SHARE * curve.margin;
        // Floors only rise, so a rival below them stays below whichever lines end up as the bounds.
        int matches = Sectors.raiseBounds(curve.a, curve.b, curve.margin + slack, curve.margin, bounds);
        int raised = matches & openSectors;
        if (raised != 0) {
            for (int sectors = raised; sectors != 0; sectors &= sectors - 1) {
                witnesses[Integer.numberOfTrailingZeros(sectors)] = rivalsSize;
            }
            guardedSectors |= raised;
            openSectors &= Sectors.matchNegativeSum(bounds, negatedEntries);
        } else if (scope instanceof Scope.Everywhere || (matches >>> Sectors.COUNT & openSectors) == 0) {
            return;
        }
        if (rivalsSize == rivals.length) {
            rivals = Arrays.copyOf(rivals, 2 * rivalsSize);
        }
        rivals[rivalsSize++] = curve.a;
        rivals[rivalsSize++] = curve.b;
        rivals[rivalsSize++] = curve.margin;
        rivals[rivalsSize++] = (float) slot;
    }

    private void resetSectors() {
        // Far below any real nearness, yet above what an overlapping rival would guard.
        Arrays.fill(bounds, -1e20f);
        if (scope instanceof Scope.Inside(Area area)) {
            Arrays.fill(negatedEntries, -Float.MAX_VALUE);
            frame.clipTo(area, bounds, negatedEntries);
        } else {
            Arrays.fill(negatedEntries, -1.001f / MIN_PARTITION_REACH);
        }
        openSectors = Sectors.matchNegativeSum(bounds, negatedEntries);
        guardedSectors = 0;
        rivalsSize = 0;
    }

    private float computeReach() {
        float nearness = Float.MAX_VALUE;
        for (int sectors = openSectors; sectors != 0; sectors &= sectors - 1) {
            float floor = Sectors.getFloor(bounds, Integer.numberOfTrailingZeros(sectors));
            nearness = floor < nearness ? floor : nearness;
        }
        return Sectors.convertToChord(nearness);
    }

    private int markKeptRivals() {
        for (int sectors = guardedSectors; sectors != 0; sectors &= sectors - 1) {
            markKept(witnesses[Integer.numberOfTrailingZeros(sectors)]);
        }
        int keptCount = 0;
        for (int offset = 0; offset < rivalsSize; offset += RIVAL_SIZE) {
            if (scope instanceof Scope.Inside
                    && (Sectors.matchSomewhere(rivals[offset], rivals[offset + 1], rivals[offset + 2], bounds, 0)
                                    & openSectors)
                            != 0) {
                markKept(offset);
            }
            keptCount += isKept(offset) ? 1 : 0;
        }
        return keptCount;
    }

    private void markKept(int offset) {
        rivals[offset + 3] = Math.copySign(rivals[offset + 3], -1);
    }

    private boolean isKept(int offset) {
        return Float.floatToRawIntBits(rivals[offset + 3]) < 0;
    }
}
