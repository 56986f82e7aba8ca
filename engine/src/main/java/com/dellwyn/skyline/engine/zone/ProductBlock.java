package com.dellwyn.skyline.engine.zone;

import static com.dellwyn.skyline.engine.geometry.Species.INTS;
import static com.dellwyn.skyline.engine.geometry.Species.MAX_FLOAT_COUNT;

import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Point;
import java.util.Arrays;
import java.util.Objects;
import jdk.incubator.vector.IntVector;
import org.jspecify.annotations.Nullable;

/**
 * The products of one truck for up to {@link #WIDTH} query groups, which are its <em>lanes</em>, over one set of rivals. Sets of
 * lanes are bit masks. Distances are the keys of {@link BlockProbability}.
 *
 * <p>Invariant between batches: each rival in the set has lanes, whose products have the factor of its current truck. So the sum
 * of a lane's products bounds the probability. That sum is below the lane's cutoff, or the lane is <em>complete</em> up to its farthest fix that
 * is not negligible. A complete lane has every rival that dominates within its complete key.
 */
final class ProductBlock {
    static final int WIDTH = MAX_FLOAT_COUNT / 2;
    static final int ALL_LANES = (1 << WIDTH) - 1;

    // The columns of keys. The coordinates are multiplied by -2.
    static final int X = 0;
    static final int Y = WIDTH;
    static final int Z = 2 * WIDTH;
    static final int MAX_KEY = 3 * WIDTH;
    static final int COMPLETE_KEY = 4 * WIDTH;

    // The columns of numbers. A value is the probability that the lane's queries were last told, or 0 below the cutoff.
    static final int CUTOFF = 0;
    static final int VALUE = WIDTH;

    /** The first of one column per fix: its weight times the chance that no rival in the set dominates it. */
    static final int PRODUCTS = 2 * WIDTH;

    /** Of the object, its arrays without products and rivals, and the entries of its lanes in a hash table. */
    private static final int FIXED_BYTES = 720;

    private static final int BALL_SIZE = 4;

    /** A rival in the set, and its entry in a reverse list. */
    private static final int BYTES_PER_RIVAL = 25;

    final long[] keys = new long[COMPLETE_KEY + WIDTH];
    final double[] numbers;
    int usedLanes;
    int completeLanes;

    /** The lanes that a query has asked for since the last update, whose cutoffs may have changed. */
    int requestedLanes;

    /** The lanes that have no products yet. */
    int newLanes;

    /** Whether the products must be computed again from the set. */
    boolean needsRestart;

    /** The multiplications and divisions since the last restart. */
    int operationCount;

    int rivalCount;

    /** Owners. The length is a multiple of the length of a vector. */
    private int[] rivals = new int[MAX_FLOAT_COUNT];

    private byte[] rivalLanes = new byte[MAX_FLOAT_COUNT];

    /** A new lane ranks the set by these, which spares it three cache misses for each rival. */
    private float[] rivalBalls = new float[BALL_SIZE * MAX_FLOAT_COUNT];

    private final @Nullable QueryGroup[] groups = new QueryGroup[WIDTH];

    ProductBlock(int fixCount) {
        numbers = new double[PRODUCTS + fixCount * WIDTH];
    }

    long countBytes(int fixCount) {
        return FIXED_BYTES
                + (long) Double.BYTES * WIDTH * fixCount
                + (long) BYTES_PER_RIVAL * Math.max(MAX_FLOAT_COUNT, rivalCount + rivalCount / 4);
    }

    boolean isFull() {
        return usedLanes == ALL_LANES;
    }

    QueryGroup getGroup(int lane) {
        return Objects.requireNonNull(groups[lane]);
    }

    /** {@code group} must have a lane. */
    int findLane(QueryGroup group) {
        int lane = 0;
        while (!group.equals(groups[lane])) {
            lane++;
        }
        return lane;
    }

    /** The block must have a free lane. */
    void addLane(QueryGroup group) {
        int lane = Integer.numberOfTrailingZeros(~usedLanes);
        Point pickup = group.disc.pickup();
        groups[lane] = group;
        usedLanes |= 1 << lane;
        keys[X + lane] = -2L * pickup.x();
        keys[Y + lane] = -2L * pickup.y();
        keys[Z + lane] = -2L * pickup.z();
        keys[MAX_KEY + lane] = group.disc.maxSquaredChord() - pickup.computeSquaredChord(0, 0, 0);
        numbers[VALUE + lane] = 0;
        newLanes |= 1 << lane;
    }

    void removeLane(int lane) {
        groups[lane] = null;
        usedLanes &= ~(1 << lane);
        completeLanes &= usedLanes;
        for (int index = 0; index < rivalCount; index++) {
            rivalLanes[index] &= (byte) usedLanes;
        }
    }

    int getRival(int index) {
        return rivals[index];
    }

    int getRivalLanes(int index) {
        return Byte.toUnsignedInt(rivalLanes[index]);
    }

    Ball getRivalBall(int index) {
        int offset = BALL_SIZE * index;
        return new Ball(rivalBalls[offset], rivalBalls[offset + 1], rivalBalls[offset + 2], rivalBalls[offset + 3]);
    }

    /** Records that all lanes have the factor of the rival at {@code index}, whose cloud is in {@code ball}. */
    void markApplied(int index, Ball ball) {
        rivalLanes[index] = (byte) usedLanes;
        rivalBalls[BALL_SIZE * index] = ball.x();
        rivalBalls[BALL_SIZE * index + 1] = ball.y();
        rivalBalls[BALL_SIZE * index + 2] = ball.z();
        rivalBalls[BALL_SIZE * index + 3] = ball.radius();
    }

    /** Returns the index of {@code owner} in the set, or -1. */
    int findRival(int owner) {
        for (int first = 0; first < rivalCount; first += INTS.length()) {
            long lanes = IntVector.fromArray(INTS, rivals, first).eq(owner).toLong();
            if (lanes != 0) {
                int index = first + Long.numberOfTrailingZeros(lanes);
                return index < rivalCount ? index : -1;
            }
        }
        return -1;
    }

    /** Adds a rival whose factor all lanes have. */
    void addRival(int owner, Ball ball) {
        if (rivalCount == rivals.length) {
            rivals = Arrays.copyOf(rivals, rivalCount + (1 + rivalCount / 64) * MAX_FLOAT_COUNT);
            rivalLanes = Arrays.copyOf(rivalLanes, rivals.length);
            rivalBalls = Arrays.copyOf(rivalBalls, BALL_SIZE * rivals.length);
        }
        markApplied(rivalCount, ball);
        rivals[rivalCount++] = owner;
    }

    /** Moves the last rival to {@code index}. */
    void removeRival(int index) {
        rivals[index] = rivals[--rivalCount];
        rivalLanes[index] = rivalLanes[rivalCount];
        System.arraycopy(rivalBalls, BALL_SIZE * rivalCount, rivalBalls, BALL_SIZE * index, BALL_SIZE);
    }
}
