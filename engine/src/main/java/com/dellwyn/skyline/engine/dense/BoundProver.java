package com.dellwyn.skyline.engine.dense;

import static com.dellwyn.skyline.engine.dense.RivalColumns.LEVEL_COUNT;
import static com.dellwyn.skyline.engine.geometry.Species.FLOATS;
import static com.dellwyn.skyline.engine.geometry.Species.INTS;

import com.dellwyn.skyline.engine.model.TruckRecord;
import java.util.Objects;
import java.util.stream.IntStream;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import org.jspecify.annotations.Nullable;

/**
 * Bounds one truck's probability from above, for all pickups in a ball. Mutable and reused.
 *
 * <p>The truck's fixes are divided into <em>levels</em> by their distance. Each level has a radius around one common
 * centre, within which any rival fix dominates the level's fixes for every pickup. The chance that no rival has its
 * position there is at most {@code exp(-mass)}, for the sum of the masses of those fixes.
 */
final class BoundProver {
    /** A proof reads no further rivals once it has this headroom. */
    private static final double TARGET_HEADROOM = 3;

    /** A weaker proof would expire at nearly every change, and the exact product gives a better one. */
    private static final double MIN_USEFUL_HEADROOM = 1.1;

    /** A ceiling leaves this headroom. */
    private static final double CEILING_HEADROOM = 3;

    /** A ceiling is final when adding half as many rivals again leaves more than this share of it. */
    private static final double MIN_CEILING_PROGRESS = 0.75;

    /** Of the departing rivals, about this share arrives again. */
    private static final double RESTORED_SHARE = 0.9;

    /** Covers the rounding of a bound. */
    private static final double SAFETY_FACTOR = 1.0001;

    /** By level, the number of own fixes that are nearer than its first. The last level has all the rest. */
    private static final int[] FIRST_RANKS = {0, 1, 3, 7, 0};

    private static final int INDEX_MASK = TruckRecord.MAX_FIX_COUNT - 1;
    private static final int[] INDICES =
            IntStream.range(0, TruckRecord.MAX_FIX_COUNT).toArray();

    private final RivalColumns rivals;
    private double spread;
    private @Nullable Cloud own;

    /** 0 until the own fixes are loaded. */
    private int fixCount;

    // The own fixes in the local frame.
    private final float[] xs = new float[TruckRecord.MAX_FIX_COUNT];
    private final float[] ys = new float[TruckRecord.MAX_FIX_COUNT];
    private final float[] zs = new float[TruckRecord.MAX_FIX_COUNT];
    private final double[] weights = new double[TruckRecord.MAX_FIX_COUNT];

    /**
     * By own fix, the float bits of the squared radius around the centre within which a rival fix dominates it. The lowest
     * bits are replaced with the index of the fix, so that all keys differ.
     */
    private final int[] keys = new int[TruckRecord.MAX_FIX_COUNT];

    private final int[] ranks = new int[TruckRecord.MAX_FIX_COUNT];
    private final int[] sortedKeys = new int[TruckRecord.MAX_FIX_COUNT];

    // The levels of the current ball.
    float centreX;
    float centreY;
    float centreZ;
    private double centreDistance;
    private final float[] radii = new float[LEVEL_COUNT];
    private final double[] levelWeights = new double[LEVEL_COUNT];
    private final double[] nearerWeights = new double[LEVEL_COUNT];
    private final float[] masses = new float[LEVEL_COUNT];
    private final double[] survivals = new double[LEVEL_COUNT];
    private int groupCount;

    BoundProver(RivalColumns rivals) {
        this.rivals = rivals;
    }

    /** The rivals and fixes are loaded when a bound first needs them. */
    void startTruck(Cloud newOwn, RivalList list) {
        rivals.reset(newOwn, list);
        spread = Math.max(list.spread, newOwn.radius);
        own = newOwn;
        fixCount = 0;
    }

    /** Starts a bound for one pickup in the local frame. */
    void startPickup(double x, double y, double z) {
        computeKeys((float) x, (float) y, (float) z);
        startLevels(x, y, z, 0);
    }

    /** Starts a bound for the pickups within {@code radius} of a point of the local frame. */
    void startBall(double x, double y, double z, double radius) {
        computeKeys((float) x, (float) y, (float) z);
        int nearestKey = keys[0];
        for (int fix = 1; fix < fixCount; fix++) {
            nearestKey = Math.min(nearestKey, keys[fix]);
        }
        if (Lengths.computeLength(x, y, z) <= Objects.requireNonNull(own).radius
                || Float.intBitsToFloat(nearestKey) <= radius * radius) {
            // By the triangle inequality, the pickup's offset changes each of two distances by at most the radius.
            startLevels(x, y, z, 2 * radius);
        } else {
            startDistantBall(x, y, z, radius, nearestKey & INDEX_MASK);
        }
    }

    /** Returns the weight of the fixes that no rival can dominate for the whole ball. No ceiling is below it. */
    double getUnboundedWeight() {
        double weight = 0;
        for (int level = 0; level < LEVEL_COUNT && radii[level] == 0; level++) {
            weight += levelWeights[level];
        }
        return weight;
    }

    /** Returns a ceiling for which {@link #proveBelow} is likely to succeed, and which is not below {@code target}. */
    double findCeiling(double target) {
        double ceiling = 2;
        while (ceiling > target && addRivals()) {
            double previous = ceiling;
            ceiling = 0;
            for (int level = 0; level < LEVEL_COUNT; level++) {
                ceiling += levelWeights[level] * Math.min(1, CEILING_HEADROOM * survivals[level]);
            }
            ceiling *= 1.01;
            if (ceiling > MIN_CEILING_PROGRESS * previous && survivals[LEVEL_COUNT - 1] < target) {
                break;
            }
        }
        return Math.max(ceiling, target);
    }

    /** Returns whether the probability is below {@code limit} with useful headroom, and then sets {@code proof}. */
    boolean proveBelow(double limit, Proof proof) {
        while (!hasTargetHeadroom(limit) && addRivals()) {}
        return finishProof(limit, proof);
    }

    /** The same with only the rivals that were read so far. */
    boolean finishProof(double limit, Proof proof) {
        double bestLifetime = 0;
        double bestHeadroom = 0;
        int bestFirst = 0;
        int bestLast = 0;
        // The levels before the first count with their whole weight, and those after the last take its survival.
        for (int first = 0; first < LEVEL_COUNT && limit > SAFETY_FACTOR * nearerWeights[first]; first++) {
            double slack = limit / SAFETY_FACTOR - nearerWeights[first];
            double partialBound = Float.MIN_NORMAL;
            for (int last = first; last < LEVEL_COUNT; last++) {
                double headroom = slack / (partialBound + (1 - nearerWeights[last]) * survivals[last]);
                partialBound += levelWeights[last] * survivals[last];
                // Departures consume headroom by the mass within the reach, and arrivals restore it by that in the
                // core.
                double lifetime = estimateLogarithm(headroom) / (masses[last] - RESTORED_SHARE * masses[first] + 0.01);
                if (headroom >= MIN_USEFUL_HEADROOM && lifetime > bestLifetime) {
                    bestLifetime = lifetime;
                    bestHeadroom = headroom;
                    bestFirst = first;
                    bestLast = last;
                }
            }
        }
        if (bestLifetime > 0) {
            proof.setValues(centreDistance, radii[bestLast], bestHeadroom, groupCount * RivalColumns.GROUP_SIZE);
            proof.squaredCore = radii[bestFirst] * radii[bestFirst];
        }
        return bestLifetime > 0;
    }

    /** Returns whether some proof with the rivals so far has {@link #TARGET_HEADROOM} below {@code limit}. */
    private boolean hasTargetHeadroom(double limit) {
        double bound = 0;
        boolean hasHeadroom = false;
        for (int level = LEVEL_COUNT - 1; level >= 0; level--) {
            bound += levelWeights[level] * survivals[level];
            hasHeadroom |= nearerWeights[level] + TARGET_HEADROOM * bound < limit;
        }
        return hasHeadroom;
    }

    /** Adds half as many rivals again to the bound. Returns false if the list has no more. */
    private boolean addRivals() {
        int endGroup = Math.min(rivals.getGroupCount(), groupCount + Math.max(1, groupCount / 2));
        if (endGroup == groupCount) {
            return false;
        }
        rivals.sumMasses(groupCount, endGroup, centreX, centreY, centreZ, radii, masses);
        groupCount = endGroup;
        for (int level = 0; level < LEVEL_COUNT; level++) {
            survivals[level] = boundSurvival(masses[level]);
        }
        return true;
    }

    /**
     * For a pickup q within r of c, and an anchor a, the squared distances of a rival fix v and an own fix u differ by at
     * most {@code |c-v|² - |c-u|² + 2r(|v-a| + |u-a|)}. With {@code 2|v-a| <= |v-a|²/s + s} for any s, that is negative
     * for all v in a ball. The own fix nearest to c is the anchor, and s is about the distance of the useful rivals.
     */
    private void startDistantBall(double x, double y, double z, double radius, int anchor) {
        double squaredDistance = Lengths.computeSquaredLength(x - xs[anchor], y - ys[anchor], z - zs[anchor]);
        double scale = Math.min(Math.sqrt(squaredDistance), spread) + 1;
        double share = radius / (radius + scale);
        // The cloud is within this distance of the ball's centre, which bounds all terms and their rounding errors.
        double extent = 2 * Lengths.computeLength(x, y, z) + radius;
        float offset = (float) (radius * scale + share * squaredDistance + extent * Lengths.getMargin(extent));
        float slope = (float) (2 * radius);
        float factor = (float) (1 - share);
        for (int fix = 0; fix < fixCount; fix += FLOATS.length()) {
            FloatVector dx = FloatVector.fromArray(FLOATS, xs, fix).sub(xs[anchor]);
            FloatVector dy = FloatVector.fromArray(FLOATS, ys, fix).sub(ys[anchor]);
            FloatVector dz = FloatVector.fromArray(FLOATS, zs, fix).sub(zs[anchor]);
            IntVector.fromArray(INTS, keys, fix)
                    .and(~INDEX_MASK)
                    .reinterpretAsFloats()
                    .sub(dx.fma(dx, dy.fma(dy, dz.mul(dz))).sqrt().mul(slope))
                    .sub(offset)
                    .mul(factor)
                    .reinterpretAsInts()
                    .max(0)
                    .and(~INDEX_MASK)
                    .or(IntVector.fromArray(INTS, INDICES, fix))
                    .intoArray(keys, fix);
        }
        startLevels(x + share * (xs[anchor] - x), y + share * (ys[anchor] - y), z + share * (zs[anchor] - z), 0);
    }

    private void loadFixes() {
        Cloud cloud = Objects.requireNonNull(own);
        fixCount = cloud.fixCount;
        for (int fix = 0; fix < fixCount; fix++) {
            xs[fix] = (float) (cloud.getX(fix) - cloud.centreX);
            ys[fix] = (float) (cloud.getY(fix) - cloud.centreY);
            zs[fix] = (float) (cloud.getZ(fix) - cloud.centreZ);
            weights[fix] = cloud.getWeight(fix);
        }
    }

    /** Sets the keys to the squared distances from a point. */
    private void computeKeys(float x, float y, float z) {
        if (fixCount == 0) {
            loadFixes();
        }
        for (int fix = 0; fix < fixCount; fix += FLOATS.length()) {
            FloatVector dx = FloatVector.fromArray(FLOATS, xs, fix).sub(x);
            FloatVector dy = FloatVector.fromArray(FLOATS, ys, fix).sub(y);
            FloatVector dz = FloatVector.fromArray(FLOATS, zs, fix).sub(z);
            dx.fma(dx, dy.fma(dy, dz.mul(dz)))
                    .reinterpretAsInts()
                    .and(~INDEX_MASK)
                    .or(IntVector.fromArray(INTS, INDICES, fix))
                    .intoArray(keys, fix);
        }
    }

    /** Sets the levels from {@link #keys}, with each radius reduced by {@code reduction}. */
    private void startLevels(double x, double y, double z, double reduction) {
        centreX = (float) x;
        centreY = (float) y;
        centreZ = (float) z;
        centreDistance = Lengths.computeLength(x, y, z);
        sortKeys();
        double remainingWeight = 1;
        for (int level = 0; level < LEVEL_COUNT; level++) {
            int key = sortedKeys[Math.min(FIRST_RANKS[level], fixCount - 1)];
            double distance = Math.sqrt(Float.intBitsToFloat(key & ~INDEX_MASK));
            double radius = distance - reduction - Lengths.getMargin(centreDistance + distance);
            radii[level] = radius > 0 ? (float) radius : 0;
            double weight = level == LEVEL_COUNT - 1 ? remainingWeight : 0;
            for (int rank = FIRST_RANKS[level]; rank < Math.min(FIRST_RANKS[level + 1], fixCount); rank++) {
                weight += weights[sortedKeys[rank] & INDEX_MASK];
            }
            nearerWeights[level] = 1 - remainingWeight;
            levelWeights[level] = weight;
            remainingWeight -= weight;
            masses[level] = 0;
            survivals[level] = 1;
        }
        groupCount = 0;
    }

    /** Counts the smaller keys of each fix, which takes no branches. */
    private void sortKeys() {
        for (int fix = 0; fix < fixCount; fix += INTS.length()) {
            IntVector ownKeys = IntVector.fromArray(INTS, keys, fix);
            IntVector rank = IntVector.zero(INTS);
            for (int other = 0; other < fixCount; other++) {
                rank = rank.sub(
                        IntVector.broadcast(INTS, keys[other]).sub(ownKeys).lanewise(VectorOperators.ASHR, 31));
            }
            rank.intoArray(ranks, fix);
        }
        for (int fix = 0; fix < fixCount; fix++) {
            sortedKeys[ranks[fix]] = keys[fix];
        }
    }

    /** Returns at least {@code exp(-mass)}, and at most 1: the inverse fourth power of a Taylor polynomial of exp(mass / 4). */
    private static double boundSurvival(double mass) {
        double x = mass / 4;
        double root = 1 + x * (1 + x * (1 / 2.0 + x * (1 / 6.0 + x * (1 / 24.0))));
        return 1 / (root * root * (root * root));
    }

    /** Returns a multiple of a piecewise linear logarithm. */
    private static double estimateLogarithm(double value) {
        return (double) (Double.doubleToRawLongBits(value) - Double.doubleToRawLongBits(1));
    }
}
