package com.dellwyn.skyline.engine.zone;

import static com.dellwyn.skyline.engine.geometry.Species.DOUBLES;
import static com.dellwyn.skyline.engine.geometry.Species.LONGS;
import static com.dellwyn.skyline.engine.model.TruckRecord.MAX_FIX_COUNT;
import static com.dellwyn.skyline.engine.zone.PickupBlock.WIDTH;

import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.TruckRecord;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;

/**
 * {@link Probability} for a {@link PickupBlock}, with one pickup per vector lane. Each lane repeats its floating-point operations in
 * the same order, so both give the same bits. Mutable and reused.
 *
 * <p>The <em>key</em> of a fix f for a pickup q is {@code |f|^2 - 2 f.q}, the squared chord minus a constant.
 */
final class BlockProbability {
    private static final int STEP = DOUBLES.length();
    private static final int STEP_LANES = (1 << STEP) - 1;

    /** Keeps a value below its target despite the rounding of the division by the total weight. */
    private static final double TARGET_FACTOR = 1 - 1e-12;

    private final PickupBlock pickups;

    // By lane, the sum of the unbeaten weights, and its target.
    private final double[] sums = new double[WIDTH];
    private final double[] targets = new double[WIDTH];

    // By own fix and lane.
    private final long[] ownKeys = new long[MAX_FIX_COUNT * WIDTH];
    private final double[] unbeatenWeights = new double[MAX_FIX_COUNT * WIDTH];

    private final double[] savedWeights = new double[MAX_FIX_COUNT * WIDTH];
    private final double[] savedSums = new double[WIDTH];

    // One vector per fix. The factors have a row for the unused half of an odd pair.
    private final long[] rivalKeys = new long[MAX_FIX_COUNT * STEP];
    private final double[] factors = new double[(MAX_FIX_COUNT + 1) * STEP];

    private final double[] weights = new double[MAX_FIX_COUNT];
    private long criteria;
    private int ownFixes;
    private double totalWeight;
    private int work;

    BlockProbability(PickupBlock pickups) {
        this.pickups = pickups;
    }

    /**
     * Starts the fixes of {@code fixMask} with no rivals in {@code lanes}, and keeps the weights of the other fixes. A lane's target is
     * {@code cutoffShare} of its cutoff. Returns the lanes that are not below their targets.
     */
    int reset(byte[] truck, int fixMask, int lanes, double cutoffShare) {
        criteria = TruckRecord.getCriteria(truck);
        ownFixes = fixMask & Candidate.maskFixes(truck);
        totalWeight = readWeights(truck);
        if (TruckRecord.getFixCount(truck) == 1) {
            weights[0] = 1;
            totalWeight = 1;
        }
        int openLanes = 0;
        for (int first = 0; first < WIDTH; first += STEP) {
            if ((lanes >>> first & STEP_LANES) != 0) {
                DoubleVector.fromArray(DOUBLES, pickups.cutoffs, first)
                        .mul(cutoffShare * totalWeight * TARGET_FACTOR)
                        .intoArray(targets, first);
                computeKeys(truck, ownFixes, 0, first, ownKeys, first, WIDTH);
                openLanes |= resetWeights(first) << first;
            }
        }
        return lanes & openLanes;
    }

    /**
     * Accounts for {@code count} equal trucks, at least in {@code lanes}. They must be no worse on the static criteria. Returns lanes that
     * are now below their targets, among them all such of {@code lanes}.
     */
    int addRivals(byte[] rival, int count, int lanes) {
        double rivalWeight = readWeights(rival);
        int rivalFixes = Candidate.maskFixes(rival);
        // With equal static criteria, an equal distance is harmless too.
        long tieBreak = TruckRecord.getCriteria(rival) == criteria ? 1 : 0;
        int closedLanes = 0;
        for (int first = 0; first < WIDTH; first += STEP) {
            if ((lanes >>> first & STEP_LANES) != 0) {
                computeKeys(rival, rivalFixes, tieBreak, first, rivalKeys, 0, STEP);
                computeFactors(rivalFixes, rivalWeight, first);
                if (count != 1) {
                    raiseFactors(count);
                }
                closedLanes |= applyFactors(first) << first;
                work += Integer.bitCount(rivalFixes) * (2 + Integer.bitCount(ownFixes) / 2) + 8;
            }
        }
        return closedLanes;
    }

    void saveProducts() {
        System.arraycopy(unbeatenWeights, 0, savedWeights, 0, countUsedWeights());
        System.arraycopy(sums, 0, savedSums, 0, WIDTH);
    }

    /** Takes out the rivals since the last {@link #saveProducts}. */
    void restoreProducts() {
        System.arraycopy(savedWeights, 0, unbeatenWeights, 0, countUsedWeights());
        System.arraycopy(savedSums, 0, sums, 0, WIDTH);
    }

    /** Returns the share of the selected fixes in the probability. */
    double getValue(int lane) {
        return sums[lane] / totalWeight;
    }

    double getUnbeatenWeight(int fix, int lane) {
        return unbeatenWeights[fix * WIDTH + lane];
    }

    /** See {@link Probability#takeWork}. */
    int takeWork() {
        int result = work;
        work = 0;
        return result;
    }

    private int countUsedWeights() {
        return (Integer.SIZE - Integer.numberOfLeadingZeros(ownFixes)) * WIDTH;
    }

    private double readWeights(byte[] truck) {
        double sum = 0;
        for (int rest = Candidate.maskFixes(truck), fix = 0; rest != 0; rest >>>= 1, fix++) {
            weights[fix] = TruckRecord.getWeight(truck, fix);
            sum += weights[fix];
        }
        return sum;
    }

    /** Writes the vector of each fix in {@code fixMask} to {@code keys} at {@code offset + fix * stride}. */
    private void computeKeys(byte[] truck, int fixMask, long bias, int first, long[] keys, int offset, int stride) {
        LongVector xs = LongVector.fromArray(LONGS, pickups.xs, first);
        LongVector ys = LongVector.fromArray(LONGS, pickups.ys, first);
        LongVector zs = LongVector.fromArray(LONGS, pickups.zs, first);
        for (int rest = fixMask; rest != 0; rest &= rest - 1) {
            int fix = Integer.numberOfTrailingZeros(rest);
            Point point = Candidate.getPoint(truck, fix);
            xs.mul(point.x())
                    .add(ys.mul(point.y()))
                    .add(zs.mul(point.z()))
                    .add(point.computeSquaredChord(0, 0, 0) + bias)
                    .intoArray(keys, offset + fix * stride);
        }
    }

    /** Returns the lanes of the vector that are not below their targets. */
    private int resetWeights(int first) {
        LongVector maxKeys = LongVector.fromArray(LONGS, pickups.maxKeys, first);
        DoubleVector sum = DoubleVector.zero(DOUBLES);
        for (int rest = ownFixes; rest != 0; rest &= rest - 1) {
            int fix = Integer.numberOfTrailingZeros(rest);
            LongVector keys = LongVector.fromArray(LONGS, ownKeys, fix * WIDTH + first);
            DoubleVector weight = DoubleVector.broadcast(DOUBLES, weights[fix])
                    .blend(0.0, maxKeys.lt(keys).cast(DOUBLES));
            weight.intoArray(unbeatenWeights, fix * WIDTH + first);
            sum = sum.add(weight);
        }
        sum.intoArray(sums, first);
        return ~(int) sum.lt(DoubleVector.fromArray(DOUBLES, targets, first)).toLong() & STEP_LANES;
    }

    /** Takes two own fixes at a time, which share the reads of the rival's. */
    private void computeFactors(int rivalFixes, double rivalWeight, int first) {
        for (int rest = ownFixes; rest != 0; rest &= rest - 1) {
            int fix = Integer.numberOfTrailingZeros(rest);
            rest &= rest - 1;
            int nextFix = Integer.numberOfTrailingZeros(rest);
            LongVector keys = LongVector.fromArray(LONGS, ownKeys, fix * WIDTH + first);
            LongVector nextKeys = LongVector.fromArray(LONGS, ownKeys, nextFix % MAX_FIX_COUNT * WIDTH + first);
            DoubleVector harmless = DoubleVector.zero(DOUBLES);
            DoubleVector nextHarmless = harmless;
            for (int others = rivalFixes, rivalFix = 0; others != 0; others >>>= 1, rivalFix++) {
                LongVector rivalKey = LongVector.fromArray(LONGS, rivalKeys, rivalFix * STEP);
                DoubleVector weight = DoubleVector.broadcast(DOUBLES, weights[rivalFix]);
                harmless = harmless.add(weight, keys.lt(rivalKey).cast(DOUBLES));
                nextHarmless = nextHarmless.add(weight, nextKeys.lt(rivalKey).cast(DOUBLES));
            }
            harmless.div(rivalWeight).intoArray(factors, fix * STEP);
            nextHarmless.div(rivalWeight).intoArray(factors, nextFix * STEP);
        }
    }

    private void raiseFactors(int exponent) {
        for (int fixes = ownFixes; fixes != 0; fixes &= fixes - 1) {
            int offset = Integer.numberOfTrailingZeros(fixes) * STEP;
            DoubleVector power = DoubleVector.broadcast(DOUBLES, 1.0);
            DoubleVector square = DoubleVector.fromArray(DOUBLES, factors, offset);
            for (int rest = exponent; rest != 0; rest >>>= 1) {
                if ((rest & 1) != 0) {
                    power = power.mul(square);
                }
                square = square.mul(square);
            }
            power.intoArray(factors, offset);
        }
    }

    /** Returns the lanes of the vector that are below their targets. */
    private int applyFactors(int first) {
        DoubleVector sum = DoubleVector.zero(DOUBLES);
        for (int rest = ownFixes; rest != 0; rest &= rest - 1) {
            int fix = Integer.numberOfTrailingZeros(rest);
            DoubleVector weight = DoubleVector.fromArray(DOUBLES, unbeatenWeights, fix * WIDTH + first)
                    .mul(DoubleVector.fromArray(DOUBLES, factors, fix * STEP));
            weight.intoArray(unbeatenWeights, fix * WIDTH + first);
            sum = sum.add(weight);
        }
        sum.intoArray(sums, first);
        return (int) sum.lt(DoubleVector.fromArray(DOUBLES, targets, first)).toLong();
    }
}
