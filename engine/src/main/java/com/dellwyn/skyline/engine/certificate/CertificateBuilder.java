package com.dellwyn.skyline.engine.certificate;

import com.dellwyn.skyline.engine.geometry.Area;
import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.index.Frontier;
import com.dellwyn.skyline.engine.index.TruckIndex;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.TruckRecord;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Builds a {@link Certificate} by searching the index in growing rings, until the witnesses found leave no rival
 * outside.
 */
final class CertificateBuilder implements TruckIndex.Visitor {
    /** A chord beyond the whole sphere. */
    private static final float UNBOUNDED = 4;

    /** In a partition, a smaller reach would ship to the same zones and expire more often. */
    private static final float MIN_PARTITION_REACH = (float) (3_000 * Direction.METRE);

    /** Bounds leave a witness room to move by this share of its distance, up to MAX_SLACK, before they expire. */
    private static final float SLACK_SHARE = 0.15f;

    private static final float MAX_SLACK = (float) (1_000 * Direction.METRE);

    /** Keeps a witness strictly beyond its own bound also where it is at the antipode, and so has no direction. */
    private static final float MARGIN_SLACK_SHARE = 0.001f;

    private static final float MIN_SEARCH_RADIUS = (float) (300 * Direction.METRE);
    private static final float SEARCH_RADIUS_FACTOR = 1.25f;
    private static final float RADIUS_GROWTH = 3;

    /** With fewer dominators found than this, the radius grows twice as fast. */
    private static final int FEW_DOMINATORS = 4;

    /**
     * A partition stops after this many: the truck is at the edge of its region, and loose bounds are only wasteful.
     */
    private static final int ENOUGH_DOMINATORS = 40;

    private static final float REUSED_REACH_GROWTH = 1.5f;
    private static final float MAX_REUSED_REACH = (float) (300_000 * Direction.METRE);
    private static final int RIVAL_SIZE = 5;

    private final Scope scope;
    private final Frontier frontier = new Frontier();
    private final Frame frame = new Frame();
    private final IntArrayList previousSlots = new IntArrayList();
    private final Curve curve = new Curve();
    private final float[] bounds = new float[Sectors.COUNT];
    private final float[] negatedEntries = new float[Sectors.COUNT];

    /** By guarded sector, the offset of its witness in {@code rivals}. */
    private final int[] witnesses = new int[Sectors.COUNT];

    /** The a, b, margin, chord and slot of each rival found. The chord is negated to mark a rival that is kept. */
    private float[] rivals = new float[64 * RIVAL_SIZE];

    private int rivalsSize;
    private int visitedCount;
    private int ownSlot;
    private float ownRadius;
    private int openSectors;
    private int guardedSectors;
    private float reach;
    private boolean isReachOutdated;

    /** Among recent builds, as the first search radius of a new truck. */
    private float typicalInfluence;

    CertificateBuilder(Scope scope) {
        this.scope = scope;
    }

    /**
     * Loads a new certificate into {@code result}, in the array {@code reusable} if its size suits. {@code previous}
     * suggests the first search radius and, with {@code mayKeepWitnesses}, a partition's witnesses.
     */
    void build(
            TruckIndex index,
            int slot,
            byte[] truck,
            @Nullable Certificate previous,
            boolean mayKeepWitnesses,
            float[] reusable,
            Certificate result) {
        float expectedRadius = SEARCH_RADIUS_FACTOR
                * (previous != null && previous.getInfluence() > 0 ? previous.getInfluence() : typicalInfluence / 2);
        Ball ball = Candidate.getBall(truck);
        float margin = scope.getMargin(ball);
        ownSlot = slot;
        ownRadius = ball.radius() + margin;
        frame.centreOn(ball.x(), ball.y(), ball.z());
        resetSectors();
        long criteria = TruckRecord.getCriteria(truck);
        float searchedRadius = -1;
        float radius = Math.max(expectedRadius, MIN_SEARCH_RADIUS);
        if (scope instanceof Scope.Inside(Area area)) {
            // Nearly all trucks of a zone's fleet that can matter to a distant truck lie toward the zone.
            radius = Math.max(
                    radius,
                    3 * (float) (area.getCentre().computeChord(ball.x(), ball.y(), ball.z()) - area.getRadius()));
        }
        visitedCount = 0;
        boolean isGoodEnough = mayKeepWitnesses
                && previous != null
                && scope instanceof Scope.Everywhere
                && reuseWitnesses(index, criteria, previous);
        while (!isGoodEnough && searchedRadius < computeNeededRadius()) {
            radius = Math.min(radius, computeNeededRadius());
            index.searchDominators(frontier, criteria, ball.withRadius(radius), searchedRadius, this);
            searchedRadius = radius;
            radius *= visitedCount < FEW_DOMINATORS ? RADIUS_GROWTH * RADIUS_GROWTH : RADIUS_GROWTH;
            if (scope instanceof Scope.Everywhere
                    && visitedCount > ENOUGH_DOMINATORS
                    && searchedRadius > 4 * MIN_PARTITION_REACH) {
                break;
            }
        }
        computeNeededRadius();
        result.reset(reusable, criteria, ball, margin, markKeptRivals());
        for (int closed = guardedSectors & ~openSectors; closed != 0; closed &= closed - 1) {
            int sector = Integer.numberOfTrailingZeros(closed);
            bounds[sector] = -negatedEntries[sector];
        }
        boolean listsRivals = scope instanceof Scope.Inside;
        result.setBounds(
                bounds,
                openSectors,
                guardedSectors,
                listsRivals ? reach : Math.max(reach, MIN_PARTITION_REACH),
                listsRivals ? Math.max(0, computeNeededRadius()) : 0);
        for (int offset = 0; offset < rivalsSize; offset += RIVAL_SIZE) {
            if (isKept(offset)) {

                result.addRival(
                        (int) rivals[offset + 4],
                        rivals[offset],
                        rivals[offset + 1],
                        rivals[offset + 2],
                        -rivals[offset + 3]);
            }
        }
        typicalInfluence = Math.min(result.getInfluence(), 2 * typicalInfluence + Ball.MARGIN);
    }

    @Override
    public boolean visitDominator(int slot, long criteria, float x, float y, float z, float radius) {
        visitedCount++;
        addDominator(slot, x, y, z, radius);
        return openSectors != 0;
    }

    /** A partition needs only some witnesses. Returns whether the previous ones still bound the reach about as well. */
    private boolean reuseWitnesses(TruckIndex index, long criteria, Certificate previous) {
        previousSlots.clear();
        previous.forEachRival(previousSlots::add);
        index.visitDominatorsAmong(frontier, previousSlots, criteria, this);
        computeNeededRadius();
        if (reach <= Math.min(MAX_REUSED_REACH, REUSED_REACH_GROWTH * previous.getReach())) {
            return true;
        }
        resetSectors();
        return false;
    }

    private void addDominator(int slot, float x, float y, float z, float radius) {
        if (slot == ownSlot) {
            return;
        }
        curve.fit(frame, x, y, z, radius + ownRadius);
        if ((Sectors.matchSomewhere(curve.a, curve.b, curve.margin, bounds, 0) & openSectors) == 0) {
            return;
        }
        float slack = Math.min(SLACK_SHARE, MAX_SLACK / curve.chord)
                        * (float) Math.sqrt(curve.a * curve.a + curve.b * curve.b)
                + MARGIN_SLACK_SHARE * curve.margin;
        int raised = Sectors.raiseBounds(curve.a, curve.b, -curve.margin - slack, bounds) & openSectors;
        if (raised != 0) {
            for (int sectors = raised; sectors != 0; sectors &= sectors - 1) {
                witnesses[Integer.numberOfTrailingZeros(sectors)] = rivalsSize;
            }
            guardedSectors |= raised;
            openSectors = Sectors.matchNegativeSum(bounds, negatedEntries);
            isReachOutdated = true;
        } else if (scope instanceof Scope.Everywhere) {
            return;
        }
        if (rivalsSize == rivals.length) {
            rivals = Arrays.copyOf(rivals, 2 * rivalsSize);
        }
        rivals[rivalsSize++] = curve.a;
        rivals[rivalsSize++] = curve.b;
        rivals[rivalsSize++] = curve.margin;
        rivals[rivalsSize++] = curve.chord;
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
        isReachOutdated = true;
    }

    /** A rival for a pickup within the reach is at most twice the reach from the truck. */
    private float computeNeededRadius() {
        if (isReachOutdated) {
            isReachOutdated = false;
            float nearness = Float.MAX_VALUE;
            for (int sectors = openSectors; sectors != 0; sectors &= sectors - 1) {
                nearness = Math.min(nearness, bounds[Integer.numberOfTrailingZeros(sectors)]);
            }
            // A chord is shorter than the tangent of its angle.
            reach = nearness > 1 / UNBOUNDED ? 1 / nearness + Ball.MARGIN : UNBOUNDED;
        }
        return openSectors == 0 ? -1 : Math.min(UNBOUNDED, 2 * reach + ownRadius);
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
