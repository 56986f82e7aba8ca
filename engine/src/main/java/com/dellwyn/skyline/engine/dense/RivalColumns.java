package com.dellwyn.skyline.engine.dense;

import static com.dellwyn.skyline.engine.geometry.Species.FLOATS;
import static com.dellwyn.skyline.engine.geometry.Species.INTS;
import static com.dellwyn.skyline.engine.geometry.Species.MAX_FLOAT_COUNT;

import java.util.Arrays;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;

/**
 * Some rivals of one truck, which it ranks for one pickup at a time. Mutable and reused.
 *
 * <p>A rival's <em>score</em> estimates the mean squared distance of its fixes from the pickup. The rivals with the lowest scores
 * lower a probability most, so a proof that takes them first is about a third as long as one in any fixed order. A score is
 * the bit pattern of a float, and a pure function of the two clouds and the pickup.
 */
final class RivalColumns {
    static final int BELOW_ALL_SCORES = -1;

    /** Only the padding of the last vector has a higher score. */
    static final int ABOVE_ALL_SCORES = Float.floatToRawIntBits(Float.MAX_VALUE);

    private Cloud[] clouds = {};
    private float[] xs = {};
    private float[] ys = {};
    private float[] zs = {};
    private float[] spreads = {};
    private int[] scores = {};
    private int originX;
    private int originY;
    private int originZ;
    private int size;

    /** Removes all rivals, and starts those of the truck with the cloud {@code own}. */
    void reset(Cloud own) {
        originX = own.centreX;
        originY = own.centreY;
        originZ = own.centreZ;
        size = 0;
    }

    int getSize() {
        return size;
    }

    Cloud getCloud(int index) {
        return clouds[index];
    }

    void addRival(Cloud rival) {
        addRival(rival, rival.centreX, rival.centreY, rival.centreZ, rival.radius);
    }

    /** The same with the rival's ball, so that the cloud itself is not read. */
    void addRival(Cloud rival, int centreX, int centreY, int centreZ, float radius) {
        if (size % MAX_FLOAT_COUNT == 0) {
            appendVector();
        }
        clouds[size] = rival;
        xs[size] = (float) (centreX - originX);
        ys[size] = (float) (centreY - originY);
        zs[size] = (float) (centreZ - originZ);
        spreads[size++] = radius * radius / 2;
    }

    void computeScores(int pickupX, int pickupY, int pickupZ) {
        float x = (float) (pickupX - originX);
        float y = (float) (pickupY - originY);
        float z = (float) (pickupZ - originZ);
        for (int first = 0; first < size; first += FLOATS.length()) {
            FloatVector dx = FloatVector.fromArray(FLOATS, xs, first).sub(x);
            FloatVector dy = FloatVector.fromArray(FLOATS, ys, first).sub(y);
            FloatVector dz = FloatVector.fromArray(FLOATS, zs, first).sub(z);
            dx.mul(dx)
                    .add(dy.mul(dy))
                    .add(dz.mul(dz).add(FloatVector.fromArray(FLOATS, spreads, first)))
                    .reinterpretAsInts()
                    .intoArray(scores, first);
        }
    }

    /** Returns a bit for each rival of the vector at index {@code first} whose score is in ({@code low}, {@code high}]. */
    long matchScores(int first, int low, int high) {
        IntVector vector = IntVector.fromArray(INTS, scores, first);
        return vector.compare(VectorOperators.GT, low)
                .and(vector.compare(VectorOperators.LE, high))
                .toLong();
    }

    /** Returns the lowest score above {@code low}, or {@link #ABOVE_ALL_SCORES}. */
    int findNextScore(int low) {
        IntVector lowest = IntVector.broadcast(INTS, ABOVE_ALL_SCORES);
        for (int first = 0; first < size; first += INTS.length()) {
            IntVector vector = IntVector.fromArray(INTS, scores, first);
            lowest = lowest.min(vector.blend(ABOVE_ALL_SCORES, vector.compare(VectorOperators.LE, low)));
        }
        return lowest.reduceLanes(VectorOperators.MIN);
    }

    private void appendVector() {
        if (size == clouds.length) {
            int capacity = 2 * size + MAX_FLOAT_COUNT;
            clouds = Arrays.copyOf(clouds, capacity);
            xs = Arrays.copyOf(xs, capacity);
            ys = Arrays.copyOf(ys, capacity);
            zs = Arrays.copyOf(zs, capacity);
            spreads = Arrays.copyOf(spreads, capacity);
            scores = new int[capacity];
        }
        Arrays.fill(spreads, size, size + MAX_FLOAT_COUNT, Float.POSITIVE_INFINITY);
    }
}
