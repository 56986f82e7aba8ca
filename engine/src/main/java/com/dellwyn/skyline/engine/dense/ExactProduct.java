package com.dellwyn.skyline.engine.dense;

import static com.dellwyn.skyline.engine.geometry.Species.DOUBLES;
import static com.dellwyn.skyline.engine.geometry.Species.LONGS;

import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.model.TruckRecord;
import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import org.jspecify.annotations.Nullable;

/**
 * Accumulates one truck's probability for one pickup with exact comparisons, one rival at a time. Mutable and reused.
 *
 * <p>A fix's <em>survival</em> is the chance that no rival dominates it. The product is <em>truncated</em> at the nearest
 * fix with a negligible survival: that fix takes the weight of all farther ones, and its survival is only an upper bound.
 * The result then exceeds the exact one by at most {@link #MAX_TRUNCATION_ERROR}. Each factor is exact, so the error from
 * rounding is about 1e-16 per rival.
 */
final class ExactProduct {
    static final double MAX_TRUNCATION_ERROR = 2e-11;

    /** Far below the allowed error, so that a stored product outlasts the departure of several rivals. */
    private static final double NEGLIGIBLE_SURVIVAL = 1e-14;

    /** Keeps products from becoming subnormal numbers, which are slow. */
    private static final double MIN_PRODUCT = 1e-100;

    /** Bounds the drift of a stored product to 2e-11. */
    private static final int MAX_FACTOR_COUNT = 100_000;

    private static final long ONE_BITS = Double.doubleToRawLongBits(1);

    // The layout of a stored product.
    private static final int FACTOR_COUNT = 0;
    private static final int TRUNCATION_CHORD = 1;
    private static final int SURVIVALS = 2;

    // By tracked own fix.
    private final long[] squaredChords = new long[TruckRecord.MAX_FIX_COUNT];
    private final double[] weights = new double[TruckRecord.MAX_FIX_COUNT];
    private final double[] survivals = new double[TruckRecord.MAX_FIX_COUNT];
    private final double[] divisors = new double[TruckRecord.MAX_FIX_COUNT];

    private final double[] factors = new double[TruckRecord.MAX_FIX_COUNT];
    private final long[] rivalChords = new long[TruckRecord.MAX_FIX_COUNT];
    private Point pickup = new Point(0, 0, 0);
    private long criteria;
    private int fixCount;
    private int farthestFix;
    private double reach;
    private boolean isTruncated;
    private boolean mayTruncate;

    /** The factors since the product was loaded first. */
    private int storedFactorCount;

    /** The rivals multiplied so far. */
    long factorCount;

    /** Starts with no rivals. Fixes beyond {@code maxSquaredChord} add nothing. */
    void reset(Cloud own, Point newPickup, long maxSquaredChord, boolean newMayTruncate) {
        pickup = newPickup;
        criteria = own.criteria;
        mayTruncate = newMayTruncate;
        isTruncated = false;
        storedFactorCount = 0;
        int count = 0;
        for (int fix = 0; fix < own.fixCount; fix++) {
            long chord = pickup.computeSquaredChord(own.getX(fix), own.getY(fix), own.getZ(fix));
            squaredChords[count] = chord;
            weights[count] = own.getWeight(fix);
            survivals[count] = 1;
            count += (int) ((maxSquaredChord - chord) >>> 63) ^ 1;
        }
        fixCount = count;
        long farthest = 0;
        for (int fix = 0; fix < count; fix++) {
            farthest = Math.max(farthest, squaredChords[fix]);
        }
        for (farthestFix = 0; farthestFix < count && squaredChords[farthestFix] < farthest; farthestFix++) {}
        reach = Math.sqrt((double) farthest);
    }

    /** After {@link #reset} with the same arguments as before, continues a product from {@link #store}. */
    void load(double[] stored) {
        long truncationChord = Double.doubleToRawLongBits(stored[TRUNCATION_CHORD]);
        if (truncationChord >= 0) {
            truncateAt(truncationChord, 0);
        }
        storedFactorCount = (int) stored[FACTOR_COUNT];
        System.arraycopy(stored, SURVIVALS, survivals, 0, fixCount);
        Arrays.fill(divisors, 1);
    }

    /** Returns the product in an array, which is {@code reusable} if that is long enough. */
    double[] store(double @Nullable [] reusable) {
        double[] stored = reusable != null && reusable.length >= SURVIVALS + fixCount
                ? reusable
                : new double[SURVIVALS + fixCount];
        stored[FACTOR_COUNT] = storedFactorCount;
        stored[TRUNCATION_CHORD] = isTruncated ? Double.longBitsToDouble(squaredChords[farthestFix]) : -1;
        System.arraycopy(survivals, 0, stored, SURVIVALS, fixCount);
        return stored;
    }

    /** Returns the distance from the pickup beyond which rival fixes do not matter. */
    double getReach() {
        return reach;
    }

    /** Accounts for {@code count} other trucks that are equal, and no worse on the static criteria. */
    void addRivals(Cloud rival, int count) {
        if (count == 1) {
            multiplyFactors(rival, survivals);
            return;
        }
        Arrays.fill(factors, 1);
        multiplyFactors(rival, factors);
        for (int fix = 0; fix < fixCount; fix++) {
            survivals[fix] = survivals[fix] * StrictMath.pow(factors[fix], count) + MIN_PRODUCT;
        }
    }

    /** Takes a rival out of a loaded product, at {@link #finishUpdate}. */
    void removeRival(Cloud rival) {
        multiplyFactors(rival, divisors);
    }

    /** Ends the changes of a loaded product. Returns false if it is no longer accurate and must be computed again. */
    boolean finishUpdate(int changeCount) {
        storedFactorCount += changeCount + 1;
        for (int fix = 0; fix < fixCount; fix += DOUBLES.length()) {
            DoubleVector.fromArray(DOUBLES, survivals, fix)
                    .div(DoubleVector.fromArray(DOUBLES, divisors, fix))
                    .intoArray(survivals, fix);
        }
        // Only the fix of a truncation can have had a factor of 0. Dividing by MIN_PRODUCT then makes its survival
        // large.
        return storedFactorCount <= MAX_FACTOR_COUNT
                && (!isTruncated || survivals[farthestFix] <= MAX_TRUNCATION_ERROR);
    }

    /** Returns the probability over the rivals so far, and stops tracking negligible fixes. */
    double computeProbability() {
        if (mayTruncate && fixCount > 0 && survivals[farthestFix] <= NEGLIGIBLE_SURVIVAL) {
            truncateBelow(NEGLIGIBLE_SURVIVAL);
        }
        double probability = 0;
        for (int fix = 0; fix < fixCount; fix++) {
            probability += weights[fix] * survivals[fix];
        }
        return probability;
    }

    /**
     * Truncates at the nearest fix whose survival is at most {@code maxSurvival}, if there is one. That shortens the
     * reach, and raises the probability by at most {@code maxSurvival}.
     */
    void truncateBelow(double maxSurvival) {
        long nearest = Long.MAX_VALUE;
        double survival = 0;
        for (int fix = 0; fix < fixCount; fix++) {
            if (survivals[fix] <= maxSurvival && squaredChords[fix] < nearest) {
                nearest = squaredChords[fix];
                survival = survivals[fix];
            }
        }
        if (nearest < Long.MAX_VALUE && !(isTruncated && nearest == squaredChords[farthestFix])) {
            truncateAt(nearest, survival);
        }
    }

    private void truncateAt(long squaredChord, double survival) {
        double mergedWeight = 0;
        int keptCount = 0;
        for (int fix = 0; fix < fixCount; fix++) {
            int isKept = (int) ((squaredChords[fix] - squaredChord) >>> 63);
            mergedWeight += (1 - isKept) * weights[fix];
            squaredChords[keptCount] = squaredChords[fix];
            weights[keptCount] = weights[fix];
            survivals[keptCount] = survivals[fix];
            keptCount += isKept;
        }
        squaredChords[keptCount] = squaredChord;
        weights[keptCount] = mergedWeight;
        survivals[keptCount] = survival;
        farthestFix = keptCount;
        fixCount = keptCount + 1;
        reach = Math.sqrt((double) squaredChord);
        isTruncated = true;
    }

    private void multiplyFactors(Cloud rival, double[] products) {
        if (!rival.mayLieWithin(reach, pickup.x(), pickup.y(), pickup.z())) {
            return;
        }
        factorCount++;
        // With equal static criteria, only a strictly nearer fix dominates.
        long tieBreak = rival.criteria == criteria ? 0 : -1;
        for (int fix = 0; fix < rival.fixCount; fix++) {
            rivalChords[fix] = pickup.computeSquaredChord(rival.getX(fix), rival.getY(fix), rival.getZ(fix)) + tieBreak;
        }
        multiplyByHarmlessWeights(rival.scaledWeights, products);
    }

    /** Two vectors at a time, which share the broadcasts. The arrays have room for both. */
    private void multiplyByHarmlessWeights(long[] rivalWeights, double[] products) {
        for (int first = 0; first < fixCount; first += 2 * LONGS.length()) {
            int second = first + LONGS.length();
            LongVector firstChords = LongVector.fromArray(LONGS, squaredChords, first);
            LongVector secondChords = LongVector.fromArray(LONGS, squaredChords, second);
            LongVector firstWeights = LongVector.broadcast(LONGS, Cloud.WEIGHT_SCALE);
            LongVector secondWeights = firstWeights;
            for (int rivalFix = 0; rivalFix < rivalWeights.length; rivalFix++) {
                LongVector chord = LongVector.broadcast(LONGS, rivalChords[rivalFix]);
                LongVector weight = LongVector.broadcast(LONGS, rivalWeights[rivalFix]);
                firstWeights = firstWeights.sub(weight, chord.lt(firstChords));
                secondWeights = secondWeights.sub(weight, chord.lt(secondChords));
            }
            // An integer up to 2^52 that is added to the bits of 1.0 gives 1 plus its share of 2^52.
            DoubleVector.fromArray(DOUBLES, products, first)
                    .mul(firstWeights.add(ONE_BITS).reinterpretAsDoubles().sub(1))
                    .add(MIN_PRODUCT)
                    .intoArray(products, first);
            DoubleVector.fromArray(DOUBLES, products, second)
                    .mul(secondWeights.add(ONE_BITS).reinterpretAsDoubles().sub(1))
                    .add(MIN_PRODUCT)
                    .intoArray(products, second);
        }
    }
}
