package com.dellwyn.skyline.engine.certificate;

import static com.dellwyn.skyline.engine.geometry.Species.FLOATS;

import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.geometry.Species;
import com.dellwyn.skyline.engine.index.TruckTable;
import java.util.Arrays;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorMask;

/**
 * The rivals that the searches for one certificate found, by column, so that loops without branches fit and test their
 * {@link Curve}s. Mutable and reused.
 */
final class FoundRivals {
    /** Bounds leave a witness room to move by this share of its distance, up to MAX_SLACK, before they expire. */
    private static final float SLACK_SHARE = 0.15f;

    private static final float MAX_SLACK = (float) (1_000 * Direction.METRE);

    /** Keeps a witness strictly beyond its own bound also where it is at the antipode, and so has no direction. */
    private static final float MARGIN_SLACK_SHARE = 0.001f;

    private static final int MAX_COVER_CANDIDATE_COUNT = 64;

    int count;

    /** How many of the rivals have a cloud that overlaps the truck's. */
    int overlapCount;

    int[] slots = {};
    float[] a = {};
    float[] b = {};
    float[] margins = {};

    /** The margin plus the slack: the offset of the line that a witness gives as a bound. */
    float[] boundOffsets = {};

    /** The indices of the rivals to list, the witnesses first. */
    int[] selection = {};

    private final float[] packedBounds = new float[Sectors.COUNT];
    private int[] marks = {};

    private float[] xs = {};
    private float[] ys = {};
    private float[] zs = {};
    private float[] radii = {};

    void clear() {
        count = 0;
        overlapCount = 0;
    }

    /** Appends {@code newSlots[0, newCount)} except {@code ownSlot} and those outside {@code discs}, without their curves. */
    void addRivals(TruckTable trucks, int[] newSlots, int newCount, int ownSlot, CornerDiscs discs) {
        reserve(count + newCount + Species.MAX_FLOAT_COUNT);
        int end = count;
        for (int position = 0; position < newCount; position++) {
            int slot = newSlots[position];
            if (slot != ownSlot) {
                Ball ball = trucks.getBall(slot);
                slots[end] = slot;
                xs[end] = ball.x();
                ys[end] = ball.y();
                zs[end] = ball.z();
                radii[end] = ball.radius();
                end += discs.mayMeet(ball) ? 1 : 0;
            }
        }
        count = end;
    }

    /** Computes {@link Curve#fit} and the bound offset for the rivals from index {@code from} on. */
    void fitCurves(int from, Frame frame, float ownRadius) {
        for (int index = from; index < count; index += FLOATS.length()) {
            FloatVector dx = FloatVector.fromArray(FLOATS, xs, index).sub(frame.centreX);
            FloatVector dy = FloatVector.fromArray(FLOATS, ys, index).sub(frame.centreY);
            FloatVector dz = FloatVector.fromArray(FLOATS, zs, index).sub(frame.centreZ);
            FloatVector squaredChord = dx.mul(dx).add(dy.mul(dy)).add(dz.mul(dz));
            FloatVector chord = squaredChord.sqrt();
            FloatVector radiusSum =
                    FloatVector.fromArray(FLOATS, radii, index).add(ownRadius).mul(Curve.RADIUS_FACTOR);
            FloatVector squaredRadiusSum = radiusSum.mul(radiusSum);
            VectorMask<Float> isApart = squaredRadiusSum
                    .mul(Curve.MIN_SQUARED_SEPARATION)
                    .lt(squaredChord)
                    .and(radiusSum.lt(1));
            FloatVector scale = FloatVector.zero(FLOATS)
                    .blend(FloatVector.broadcast(FLOATS, 2f).div(squaredChord.sub(squaredRadiusSum)), isApart);
            FloatVector newA = dx.mul(frame.firstX)
                    .add(dy.mul(frame.firstY))
                    .add(dz.mul(frame.firstZ))
                    .mul(scale);
            FloatVector newB = dx.mul(frame.firstY)
                    .add(dy.mul(frame.secondY))
                    .add(dz.mul(frame.secondZ))
                    .mul(scale);
            FloatVector margin = FloatVector.broadcast(FLOATS, Curve.OVERLAP_MARGIN)
                    .blend(chord.mul(Curve.RELATIVE_ERROR).add(radiusSum).mul(scale), isApart);
            FloatVector slack = chord.mul(SLACK_SHARE);
            slack = FloatVector.broadcast(FLOATS, MAX_SLACK).blend(slack, slack.lt(MAX_SLACK));
            newA.intoArray(a, index);
            newB.intoArray(b, index);
            margin.intoArray(margins, index);
            margin.mul(1 + MARGIN_SLACK_SHARE).add(slack.mul(scale)).intoArray(boundOffsets, index);
            overlapCount += Long.bitCount(~isApart.toLong() & Species.maskLanes(count - index));
        }
    }

    /** Keeps the parts among the rivals from index {@code from} on from being witnesses. Must follow {@link #fitCurves}. */
    void markParts(TruckTable trucks, int from) {
        for (int index = from; index < count; index++) {
            if (trucks.isPart(slots[index])) {
                margins[index] = -margins[index];
                boundOffsets[index] = Curve.OVERLAP_MARGIN;
            }
        }
    }

    /**
     * Reassigns the {@code guardedSectors} of a closed truck in {@code witnesses} to few rivals, each of which guards as many
     * as it can. Each witness costs an event when it changes, and enlarges the influence.
     */
    void reduceWitnesses(float[] witnesses, int guardedSectors, float[] bounds) {
        Sectors.packBounds(bounds, packedBounds, 0);
        int first = Math.max(0, count - MAX_COVER_CANDIDATE_COUNT);
        for (int rival = first; rival < count; rival++) {
            marks[rival] = Sectors.matchEverywhere(a[rival], b[rival], boundOffsets[rival], packedBounds, 0);
        }
        for (int unassigned = guardedSectors; unassigned != 0; ) {
            long best = 0;
            for (int rival = first; rival < count; rival++) {
                best = Math.max(best, (long) Integer.bitCount(marks[rival] & unassigned) << Integer.SIZE | rival);
            }
            if (best >>> Integer.SIZE == 0) {
                return;
            }
            for (int sectors = marks[(int) best] & unassigned; sectors != 0; sectors &= sectors - 1) {
                witnesses[Integer.numberOfTrailingZeros(sectors)] = (float) (int) best;
            }
            unassigned &= ~marks[(int) best];
        }
    }

    /** Selects the rivals whose indices {@code witnesses} has for {@code guardedSectors}, and returns their number. */
    int selectWitnesses(float[] witnesses, int guardedSectors) {
        Arrays.fill(marks, 0, count, 0);
        int selectedCount = 0;
        for (int sectors = guardedSectors; sectors != 0; sectors &= sectors - 1) {
            int rival = (int) witnesses[Integer.numberOfTrailingZeros(sectors)];
            selection[selectedCount] = rival;
            selectedCount += 1 - marks[rival];
            marks[rival] = 1;
        }
        return selectedCount;
    }

    /** After the witnesses, selects the others that can matter within the bounds of {@code openSectors}. Returns the total. */
    int selectOthers(float[] bounds, int openSectors, int witnessCount) {
        Sectors.matchAllSomewhere(a, b, margins, count, bounds, openSectors, marks);
        return selectMarked(witnessCount);
    }

    /** The same for the proofs of {@code previous}, without parts, whose curves differ in a partial certificate. */
    int selectProofs(float[] bounds, int openSectors, int witnessCount, Certificate previous) {
        Sectors.matchAllSomewhere(a, b, margins, count, bounds, openSectors, marks);
        for (int rival = 0; rival < count; rival++) {
            marks[rival] = margins[rival] < 0 || !previous.listsProof(slots[rival]) ? 0 : marks[rival];
        }
        return selectMarked(witnessCount);
    }

    private int selectMarked(int witnessCount) {
        for (int position = 0; position < witnessCount; position++) {
            marks[selection[position]] = 0;
        }
        int selectedCount = witnessCount;
        for (int rival = 0; rival < count; rival++) {
            selection[selectedCount] = rival;
            selectedCount += -marks[rival] >>> 31;
        }
        return selectedCount;
    }

    Ball getBall(int index) {
        return new Ball(xs[index], ys[index], zs[index], radii[index]);
    }

    private void reserve(int minCapacity) {
        if (slots.length < minCapacity) {
            int capacity = 2 * minCapacity;
            slots = Arrays.copyOf(slots, capacity);
            marks = new int[capacity];
            selection = new int[capacity];
            a = Arrays.copyOf(a, capacity);
            b = Arrays.copyOf(b, capacity);
            margins = Arrays.copyOf(margins, capacity);
            boundOffsets = new float[capacity];
            xs = Arrays.copyOf(xs, capacity);
            ys = Arrays.copyOf(ys, capacity);
            zs = Arrays.copyOf(zs, capacity);
            radii = Arrays.copyOf(radii, capacity);
        }
    }
}
