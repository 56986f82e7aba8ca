package com.dellwyn.skyline.engine.index;

import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.model.Criteria;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * One level of a {@link TruckIndex}: items in blocks of 32, which are tested with a few vector instructions. An item is
 * a truck, or a summary of a block of the level below. Results are bit masks of lanes.
 *
 * <p>Summaries store their floats by column. Trucks store them by row, since few of a block pass the test of criteria,
 * and each then costs one cache line.
 */
final class Level {
    static final int WIDTH = Integer.SIZE;
    static final int X = 0;
    static final int Y = 1;
    static final int Z = 2;

    /** Two radii around an item's centre. Each encloses the same radius of every truck below the item. */
    static final int CLOUD = 3;

    static final int INFLUENCE = 4;

    /** Only for trucks. */
    static final int SLOT = 5;

    private static final int FIELD_COUNT = 6;
    private static final int BLOCK_FLOATS = FIELD_COUNT * WIDTH;
    private static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;

    final int[] occupied;
    final long[] best;
    final long[] worst;
    private final float[] floats;
    private final boolean holdsTrucks;

    Level(int blockCount, boolean holdsTrucks) {
        this.holdsTrucks = holdsTrucks;
        occupied = new int[blockCount];
        best = new long[blockCount * WIDTH];
        worst = holdsTrucks ? best : new long[best.length];
        floats = new float[blockCount * BLOCK_FLOATS];
    }

    float get(int item, int field) {
        return floats[locateField(item, field)];
    }

    void set(int item, int field, float value) {
        floats[locateField(item, field)] = value;
    }

    float computeChord(int item, float x, float y, float z) {
        float dx = get(item, X) - x;
        float dy = get(item, Y) - y;
        float dz = get(item, Z) - z;
        return (float) Math.sqrt(dx * dx + dy * dy + dz * dz);
    }

    /** Returns the lanes that may hold a truck no worse than {@code criteria}. */
    int matchNoWorse(int block, long criteria) {
        LongVector guarded = LongVector.broadcast(LONGS, criteria | Criteria.GUARDS);
        long mask = 0;
        for (int lane = 0; lane < WIDTH; lane += LONGS.length()) {
            LongVector difference = guarded.sub(LongVector.fromArray(LONGS, best, block * WIDTH + lane));
            mask |= difference.and(Criteria.GUARDS).eq(Criteria.GUARDS).toLong() << lane;
        }
        return (int) mask & occupied[block];
    }

    /** Returns the lanes that may hold a truck no better than {@code criteria}. */
    int matchNoBetter(int block, long criteria) {
        long mask = 0;
        for (int lane = 0; lane < WIDTH; lane += LONGS.length()) {
            LongVector difference =
                    LongVector.fromArray(LONGS, worst, block * WIDTH + lane).add(Criteria.GUARDS - criteria);
            mask |= difference.and(Criteria.GUARDS).eq(Criteria.GUARDS).toLong() << lane;
        }
        return (int) mask & occupied[block];
    }

    /** Returns the summaries whose ball in {@code radiusField} meets {@code ball}. Unoccupied lanes are arbitrary. */
    int matchOverlap(int block, int radiusField, Ball ball) {
        long mask = 0;
        for (int lane = 0; lane < WIDTH; lane += FLOATS.length()) {
            int offset = block * BLOCK_FLOATS + lane;
            FloatVector dx =
                    FloatVector.fromArray(FLOATS, floats, offset + X * WIDTH).sub(ball.x());
            FloatVector dy =
                    FloatVector.fromArray(FLOATS, floats, offset + Y * WIDTH).sub(ball.y());
            FloatVector dz =
                    FloatVector.fromArray(FLOATS, floats, offset + Z * WIDTH).sub(ball.z());
            FloatVector limit = FloatVector.fromArray(FLOATS, floats, offset + radiusField * WIDTH)
                    .add(ball.radius());
            mask |= dx.mul(dx)
                            .add(dy.mul(dy))
                            .add(dz.mul(dz))
                            .lt(limit.mul(limit))
                            .toLong()
                    << lane;
        }
        return (int) mask;
    }

    /** Returns 1 if the truck's ball in {@code radiusField} meets {@code ball}, and otherwise 0, without a branch. */
    int countOverlap(int item, int radiusField, Ball ball) {
        int offset = item * FIELD_COUNT;
        float dx = floats[offset + X] - ball.x();
        float dy = floats[offset + Y] - ball.y();
        float dz = floats[offset + Z] - ball.z();
        float limit = floats[offset + radiusField] + ball.radius();
        return Float.floatToRawIntBits(dx * dx + dy * dy + dz * dz - limit * limit) >>> 31;
    }

    private int locateField(int item, int field) {
        return holdsTrucks ? item * FIELD_COUNT + field : (item >>> 5) * BLOCK_FLOATS + field * WIDTH + (item & 31);
    }
}
