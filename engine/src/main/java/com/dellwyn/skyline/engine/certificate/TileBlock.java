package com.dellwyn.skyline.engine.certificate;

import static com.dellwyn.skyline.engine.geometry.Species.FLOATS;
import static com.dellwyn.skyline.engine.geometry.Species.maskLanes;

import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.geometry.Species;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorOperators;

/**
 * A block of 16 round tiles in the frame of one truck, which tests one {@link Curve} against all of them at once. In
 * the source array, a block is 16 values each of the centres' x, y and z and of the radii, which are chords. Sets of
 * tiles are bit masks. The <em>verdicts</em> of a block are the tiles in which the truck is pruned, and shifted by WIDTH
 * those in which it is otherwise certain. Mutable and reused.
 */
public final class TileBlock {
    public static final int WIDTH = Species.MAX_FLOAT_COUNT;
    public static final int FLOAT_COUNT = 4 * WIDTH;
    public static final int ALL = (1 << WIDTH) - 1;

    /** The verdicts of a truck without rivals. */
    static final int ALL_CERTAIN = ALL << WIDTH;

    private static final int X = 0;
    private static final int Y = WIDTH;
    private static final int Z = 2 * WIDTH;
    private static final int RADIUS = 3 * WIDTH;
    private static final int SINE = 4 * WIDTH;

    private final float[] local = new float[5 * WIDTH];

    /** Returns the verdicts of two sets of rivals together. */
    public static int combineVerdicts(int first, int second) {
        return (first & second) | ((first | second) & ALL);
    }

    /** Returns the tiles in which the truck is pruned or certain. The higher bits are undefined. */
    public static int maskDecided(int verdicts) {
        return verdicts | verdicts >>> WIDTH;
    }

    public static Verdict getVerdict(int verdicts, int lane) {
        if ((verdicts & 1 << lane) != 0) {
            return Verdict.PRUNED;
        }
        return (verdicts & 1 << (WIDTH + lane)) != 0 ? Verdict.CERTAIN : Verdict.UNDECIDED;
    }

    /** Returns the bits that {@code verdict} in {@code lane} adds to the verdicts of a block. */
    public static int encodeVerdict(Verdict verdict, int lane) {
        return (verdict == Verdict.PRUNED ? 1 : verdict == Verdict.CERTAIN ? 1 << WIDTH : 0) << lane;
    }

    /** Writes tile {@code block * WIDTH + lane} of {@code blocks}, enlarged to cover the rounding to floats. */
    public static void writeTile(float[] blocks, int tile, Direction centre, double radius) {
        int offset = locateTile(tile);
        blocks[offset + X] = (float) centre.x();
        blocks[offset + Y] = (float) centre.y();
        blocks[offset + Z] = (float) centre.z();
        blocks[offset + RADIUS] = padRadius(radius);
    }

    private static int locateTile(int tile) {
        return tile / WIDTH * FLOAT_COUNT + tile % WIDTH;
    }

    private static float padRadius(double radius) {
        return (float) (radius * 1.0001 + Direction.METRE);
    }

    /**
     * Loads the block at {@code offset}, and returns the tiles that may have a pickup within the chord {@code reach}.
     */
    int project(Frame frame, float reach, float[] tiles, int offset) {
        long mask = 0;
        for (int lane = 0; lane < WIDTH; lane += FLOATS.length()) {
            FloatVector dx =
                    FloatVector.fromArray(FLOATS, tiles, offset + X + lane).sub(frame.centreX);
            FloatVector dy =
                    FloatVector.fromArray(FLOATS, tiles, offset + Y + lane).sub(frame.centreY);
            FloatVector dz =
                    FloatVector.fromArray(FLOATS, tiles, offset + Z + lane).sub(frame.centreZ);
            FloatVector radius = FloatVector.fromArray(FLOATS, tiles, offset + RADIUS + lane);
            FloatVector squaredChord = dx.mul(dx).add(dy.mul(dy)).add(dz.mul(dz));
            FloatVector x = dx.mul(frame.firstX).add(dy.mul(frame.firstY)).add(dz.mul(frame.firstZ));
            FloatVector y = dx.mul(frame.firstY).add(dy.mul(frame.secondY)).add(dz.mul(frame.secondZ));
            x.intoArray(local, X + lane);
            y.intoArray(local, Y + lane);
            squaredChord.mul(-0.5f).add(1).intoArray(local, Z + lane);
            radius.intoArray(local, RADIUS + lane);
            x.mul(x).add(y.mul(y)).sqrt().add(radius).intoArray(local, SINE + lane);
            FloatVector limit = radius.add(reach);
            mask |= squaredChord.lt(limit.mul(limit)).toLong() << lane;
        }
        return (int) mask;
    }

    /**
     * Returns the verdicts that {@code count} rivals give, of which those of {@code lanes} are valid. Their columns a, b and
     * margin start at {@code offset} and lie {@code stride} apart. Few tiles are needed at a time, so the rivals fill the vectors.
     */
    int decideCurves(float[] curves, int offset, int stride, int count, int lanes) {
        int pruned = 0;
        int uncertain = 0;
        for (int first = offset, rest = count; rest > 0; first += FLOATS.length(), rest -= FLOATS.length()) {
            FloatVector a = FloatVector.fromArray(FLOATS, curves, first);
            FloatVector b = FloatVector.fromArray(FLOATS, curves, first + stride);
            FloatVector signedMargin = FloatVector.fromArray(FLOATS, curves, first + 2 * stride);
            FloatVector margin = signedMargin.abs();
            FloatVector slope = a.mul(a).add(b.mul(b)).add(1).sqrt();
            int valid = (int) maskLanes(rest);
            int whole = valid & ~(int) signedMargin.lt(0).toLong();
            for (int tiles = lanes & ~pruned; tiles != 0; tiles &= tiles - 1) {
                int lane = Integer.numberOfTrailingZeros(tiles) & (WIDTH - 1);
                FloatVector side =
                        a.mul(local[X + lane]).add(b.mul(local[Y + lane])).sub(local[Z + lane]);
                FloatVector tolerance = margin.mul(local[SINE + lane]).add(slope.mul(local[RADIUS + lane]));
                pruned |= -((int) tolerance.lt(side).toLong() & whole) >>> 31 << lane;
                uncertain |= -(~(int) side.lt(tolerance.neg()).toLong() & valid) >>> 31 << lane;
            }
        }
        return pruned | ~uncertain << WIDTH;
    }

    /** Returns the verdicts that one rival gives. */
    int decideCurve(float a, float b, float margin) {
        float slope = (float) Math.sqrt(a * a + b * b + 1);
        long mask = 0;
        for (int lane = 0; lane < WIDTH; lane += FLOATS.length()) {
            FloatVector side = FloatVector.fromArray(FLOATS, local, X + lane)
                    .mul(a)
                    .add(FloatVector.fromArray(FLOATS, local, Y + lane).mul(b))
                    .sub(FloatVector.fromArray(FLOATS, local, Z + lane));
            FloatVector tolerance = FloatVector.fromArray(FLOATS, local, SINE + lane)
                    .mul(Math.abs(margin))
                    .add(FloatVector.fromArray(FLOATS, local, RADIUS + lane).mul(slope));
            mask |= side.compare(VectorOperators.GT, tolerance).toLong() << lane;
            mask |= side.lt(tolerance.neg()).toLong() << (WIDTH + lane);
        }
        return (int) mask & (margin > 0 ? -1 : ALL_CERTAIN);
    }
}
