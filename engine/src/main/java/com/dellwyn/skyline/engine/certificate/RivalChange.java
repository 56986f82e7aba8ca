package com.dellwyn.skyline.engine.certificate;

import static com.dellwyn.skyline.engine.certificate.BoxBlocks.HALF_U;
import static com.dellwyn.skyline.engine.certificate.BoxBlocks.HALF_V;
import static com.dellwyn.skyline.engine.certificate.BoxBlocks.U;
import static com.dellwyn.skyline.engine.certificate.BoxBlocks.V;
import static com.dellwyn.skyline.engine.certificate.TileBlock.FLOAT_COUNT;
import static com.dellwyn.skyline.engine.certificate.TileBlock.WIDTH;
import static com.dellwyn.skyline.engine.geometry.Species.FLOATS;

import jdk.incubator.vector.FloatVector;

/**
 * One event: the {@link Curve}s of a rival before and after a batch. Verdicts follow from the list, so a rival that the certificate does
 * not list on one side counts as harmless everywhere on that side. Mutable and reused.
 *
 * <p>The change is <em>exposed</em> in the sectors in which it can alter a probability. In the others the rival is harmless on both
 * sides wherever no other rival is a witness. Tests skip the tiles outside the <em>wedge</em>, which is the angle around those sectors.
 */
final class RivalChange {
    /** No listed rival has this margin. */
    static final float UNLISTED_MARGIN = 0;

    /** A wedge is the intersection of two half planes, so it is narrower than a half circle. */
    private static final int MAX_WEDGE_SECTOR_COUNT = Sectors.COUNT / 2 - 1;

    /** A line on a chart; see {@link ChartedCurves}. */
    static final class Line {
        float slopeU;
        float slopeV;
        float base;
        float steepnessU;
        float steepnessV;

        void set(float newSlopeU, float newSlopeV, float newBase) {
            slopeU = newSlopeU;
            slopeV = newSlopeV;
            base = newBase;
            steepnessU = Math.abs(newSlopeU);
            steepnessV = Math.abs(newSlopeV);
        }
    }

    final Curve before = new Curve();
    final Curve after = new Curve();
    int rivalSlot;
    boolean wasProof;

    /** The guarded sectors for which the rival is a witness beyond the bound afterwards. */
    int guardedSectors;

    /** A superset of the exposed sectors. */
    int exposedSectors;

    private final Line lineBefore = new Line();
    private final Line lineAfter = new Line();

    /** Both are positive inside the wedge. */
    private final Line firstEdge = new Line();

    private final Line secondEdge = new Line();

    private float marginBefore;
    private float marginAfter;

    /** The rival counts as harmless before up to this many times the sine of a tile's centre beyond its usual limit. */
    private float harmlessBias;

    /** The bits of {@link #decideTiles} that can be set. A part is no witness. */
    private long validBits;

    /**
     * Prepares {@link #decideTiles}. With {@code isOnlyWitness}, the rival counts as harmless before
     * wherever it was no witness.
     */
    void chartCurves(ChartedCurves charted, boolean isOnlyWitness) {
        boolean wasNoWitness = before.margin <= 0 || before.margin >= Curve.OVERLAP_MARGIN;
        marginBefore = isOnlyWitness && wasNoWitness ? UNLISTED_MARGIN : Math.abs(before.margin);
        marginAfter = Math.abs(after.margin);
        harmlessBias = isOnlyWitness ? 2 * marginBefore : 0;
        chartSide(charted, before, marginBefore, lineBefore);
        chartSide(charted, after, marginAfter, lineAfter);
        validBits =
                ~((before.margin < 0 ? TileBlock.ALL : 0L) | (after.margin < 0 ? TileBlock.ALL : 0L) << Integer.SIZE);
        // Puts one exposed sector in the middle, so that no wedge wraps around.
        int rotation = Integer.numberOfTrailingZeros(exposedSectors) - Sectors.COUNT / 2;
        int rotated = Integer.rotateRight(exposedSectors, rotation);
        int first = Integer.numberOfTrailingZeros(rotated);
        int end = Integer.SIZE - Integer.numberOfLeadingZeros(rotated);
        if (end - first > MAX_WEDGE_SECTOR_COUNT) {
            firstEdge.set(0, 0, 1);
            secondEdge.set(0, 0, 1);
            return;
        }
        int firstRay = (first + rotation) & (Sectors.COUNT - 1);
        int endRay = (end + rotation) & (Sectors.COUNT - 1);
        charted.chartLine(-Sectors.SINES[firstRay], Sectors.COSINES[firstRay], 0, firstEdge);
        charted.chartLine(Sectors.SINES[endRay], -Sectors.COSINES[endRay], 0, secondEdge);
    }

    private static void chartSide(ChartedCurves charted, Curve curve, float margin, Line line) {
        if (margin == UNLISTED_MARGIN) {
            line.set(0, 0, -1);
        } else {
            charted.chartLine(curve.a, curve.b, 1, line);
        }
    }

    /**
     * Returns the verdicts of this rival alone for {@code block}, those before in the low half. It counts as harmless in the tiles outside
     * the wedge.
     */
    long decideTiles(ChartedCurves charted, float[] boxes, int block) {
        int offset = block * FLOAT_COUNT;
        long mask = 0;
        long outside = 0;
        for (int lane = 0; lane < WIDTH; lane += FLOATS.length()) {
            FloatVector u = FloatVector.fromArray(FLOATS, boxes, offset + U + lane);
            FloatVector v = FloatVector.fromArray(FLOATS, boxes, offset + V + lane);
            FloatVector halfU = FloatVector.fromArray(FLOATS, boxes, offset + HALF_U + lane);
            FloatVector halfV = FloatVector.fromArray(FLOATS, boxes, offset + HALF_V + lane);
            FloatVector x = u.mul(charted.xu).add(v.mul(charted.xv).add(charted.x0));
            FloatVector y = u.mul(charted.yu).add(v.mul(charted.yv).add(charted.y0));
            FloatVector radius = halfU.add(halfV);
            FloatVector sine = x.mul(x).add(y.mul(y)).sqrt().add(radius);
            FloatVector side =
                    u.mul(lineBefore.slopeU).add(v.mul(lineBefore.slopeV).add(lineBefore.base));
            FloatVector tolerance =
                    sine.mul(marginBefore).add(halfV.mul(lineBefore.steepnessV).add(halfU.mul(lineBefore.steepnessU)));
            mask |= tolerance.lt(side).toLong() << lane;
            mask |= side.add(tolerance).lt(sine.sub(radius).mul(harmlessBias)).toLong() << (WIDTH + lane);
            side = u.mul(lineAfter.slopeU).add(v.mul(lineAfter.slopeV).add(lineAfter.base));
            tolerance =
                    sine.mul(marginAfter).add(halfV.mul(lineAfter.steepnessV).add(halfU.mul(lineAfter.steepnessU)));
            mask |= tolerance.lt(side).toLong() << (2 * WIDTH + lane);
            mask |= side.add(tolerance).lt(0).toLong() << (3 * WIDTH + lane);
            FloatVector first =
                    u.mul(firstEdge.slopeU).add(v.mul(firstEdge.slopeV).add(firstEdge.base));
            first = halfU.mul(firstEdge.steepnessU)
                    .add(halfV.mul(firstEdge.steepnessV).add(first));
            FloatVector second =
                    u.mul(secondEdge.slopeU).add(v.mul(secondEdge.slopeV).add(secondEdge.base));
            second = halfU.mul(secondEdge.steepnessU)
                    .add(halfV.mul(secondEdge.steepnessV).add(second));
            outside |= first.lt(0).or(second.lt(0)).toLong() << lane;
        }
        outside |= outside << Integer.SIZE;
        return (mask & validBits & ~outside) | outside << WIDTH;
    }
}
