package com.dellwyn.skyline.engine.dense;

import static com.dellwyn.skyline.engine.geometry.Species.DOUBLES;
import static com.dellwyn.skyline.engine.geometry.Species.LONGS;
import static com.dellwyn.skyline.engine.model.TruckRecord.MAX_FIX_COUNT;

import com.dellwyn.skyline.engine.geometry.Point;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/**
 * Accumulates one truck's probability for one pickup with exact comparisons, one rival at a time. Mutable and reused.
 *
 * <p>A fix's <em>survival</em> is the chance that none of those rivals dominates it. A survival that is only an upper bound
 * has a negative sign. Each factor is exact, so the error from rounding is about 1e-16 per rival.
 */
final class ExactProduct {
    /** A product is accurate while no upper bound exceeds this. */
    static final double MAX_BOUNDED_SURVIVAL = 1e-11;

    /** Far below that, so that a stored product outlasts the departure of several rivals. */
    private static final double NEGLIGIBLE_SURVIVAL = 1e-15;

    /** Replaces a factor of 0, which could not be divided out. Adding it changes no other factor by more than 1e-18. */
    private static final double MIN_FACTOR = 0x1p-60;

    /** Prevents underflow, which a division could not undo. */
    private static final double MIN_SURVIVAL = 1e-100;

    /** The squared chord of an own fix that no rival affects. */
    private static final long IGNORED = -1;

    private static final long ONE_BITS = Double.doubleToRawLongBits(1);

    // By own fix. The elements up to the end of the last vector have a weight of 0.
    private final double[] weights = new double[MAX_FIX_COUNT];
    private final long[] squaredChords = new long[MAX_FIX_COUNT];
    private final long[] searchedChords = new long[MAX_FIX_COUNT];
    private final long[] harmlessWeights = new long[MAX_FIX_COUNT];
    private final double[] survivals = new double[MAX_FIX_COUNT];

    private final long[] rivalChords = new long[MAX_FIX_COUNT];
    private Point pickup = new Point(0, 0, 0);
    private long criteria;
    private int fixCount;

    /** The rivals multiplied or divided so far. */
    long factorCount;

    void startTruck(Cloud own) {
        criteria = own.criteria;
        fixCount = own.fixCount;
        for (int fix = 0; fix < MAX_FIX_COUNT; fix++) {
            weights[fix] = fix < fixCount ? own.getWeight(fix) : 0;
            survivals[fix] = 0;
        }
    }

    /** Starts a product without rivals. Fixes beyond {@code maxSquaredChord} add nothing. */
    void startPickup(Cloud own, Point newPickup, long maxSquaredChord) {
        pickup = newPickup;
        own.computeSquaredChords(newPickup, 0, squaredChords);
        for (int fix = 0; fix < fixCount; fix += LONGS.length()) {
            LongVector chords = LongVector.fromArray(LONGS, squaredChords, fix);
            VectorMask<Long> isBeyond = chords.compare(VectorOperators.GT, maxSquaredChord);
            chords.blend(IGNORED, isBeyond).intoArray(squaredChords, fix);
            LongVector.broadcast(LONGS, ONE_BITS)
                    .blend(0, isBeyond)
                    .reinterpretAsDoubles()
                    .intoArray(survivals, fix);
        }
    }

    /** Returns the distance from the pickup beyond which rival fixes do not matter. */
    float measureReach() {
        return measureReach(squaredChords);
    }

    /** After {@link #startPickup} with the same arguments as before, continues a product from {@link #storeSurvivals}. */
    void loadSurvivals(double[] source, int offset) {
        System.arraycopy(source, offset, survivals, 0, fixCount);
    }

    void storeSurvivals(double[] target, int offset) {
        System.arraycopy(survivals, 0, target, offset, fixCount);
    }

    /** Adds a truck that is no worse on the static criteria, or with {@code divides} takes it out, unless it is beyond {@code reach}. */
    void applyIfWithin(Cloud rival, float reach, boolean divides) {
        if (rival.mayLieWithin(reach, pickup.x(), pickup.y(), pickup.z())) {
            sumHarmlessWeights(rival, squaredChords);
            applyFactors(divides);
        }
    }

    /** The same for only the fixes of {@link #selectSearchedFixes}. */
    void applySearchedRival(Cloud rival, boolean divides) {
        sumHarmlessWeights(rival, searchedChords);
        applyFactors(divides);
    }

    /** Adds {@code count} equal rivals for those fixes. */
    void addSearchedRivals(Cloud rival, int count) {
        sumHarmlessWeights(rival, searchedChords);
        for (int fix = 0; count > 1 && fix < fixCount; fix++) {
            survivals[fix] *=
                    StrictMath.pow((double) harmlessWeights[fix] / Cloud.WEIGHT_SCALE + MIN_FACTOR, count - 1);
        }
        applyFactors(false);
    }

    /**
     * Takes all rivals out for the fixes whose survival is not negligible, and returns a bit for each of those. The others
     * keep their survivals as upper bounds.
     */
    int restartSignificantFixes() {
        int fixMask = 0;
        for (int fix = 0; fix < fixCount; fix++) {
            boolean isSignificant = Math.abs(survivals[fix]) > NEGLIGIBLE_SURVIVAL;
            survivals[fix] = isSignificant ? 1 : -Math.abs(survivals[fix]);
            fixMask |= isSignificant ? 1 << fix : 0;
        }
        return fixMask;
    }

    /** Returns the reach of the fixes in {@code fixMask}. */
    float selectSearchedFixes(int fixMask) {
        for (int fix = 0; fix < MAX_FIX_COUNT; fix++) {
            searchedChords[fix] = (fixMask >>> fix & 1) != 0 ? squaredChords[fix] : IGNORED;
        }
        return measureReach(searchedChords);
    }

    /** Returns the probability over the rivals so far, or an upper bound on it unless {@link #isAccurate}. */
    double computeProbability() {
        // Scalar, because the order of a vector reduction is unspecified, and a seed must replay bit for bit.
        double first = 0;
        double second = 0;
        double third = 0;
        double fourth = 0;
        for (int fix = 0; fix < fixCount; fix += 4) {
            first += weights[fix] * Math.abs(survivals[fix]);
            second += weights[fix + 1] * Math.abs(survivals[fix + 1]);
            third += weights[fix + 2] * Math.abs(survivals[fix + 2]);
            fourth += weights[fix + 3] * Math.abs(survivals[fix + 3]);
        }
        return (first + second) + (third + fourth);
    }

    boolean isAccurate() {
        for (int fix = 0; fix < fixCount; fix += DOUBLES.length()) {
            if (DoubleVector.fromArray(DOUBLES, survivals, fix)
                    .lt(-MAX_BOUNDED_SURVIVAL)
                    .anyTrue()) {
                return false;
            }
        }
        return true;
    }

    private float measureReach(long[] chords) {
        LongVector farthest = LongVector.broadcast(LONGS, 0);
        for (int fix = 0; fix < fixCount; fix += LONGS.length()) {
            farthest = farthest.max(LongVector.fromArray(LONGS, chords, fix));
        }
        return Math.nextUp((float) Math.sqrt((double) farthest.reduceLanes(VectorOperators.MAX)));
    }

    private void sumHarmlessWeights(Cloud rival, long[] ownChords) {
        factorCount++;
        // With equal static criteria, only a strictly nearer fix dominates.
        rival.computeSquaredChords(pickup, rival.criteria == criteria ? 0 : -1, rivalChords);
        for (int fix = 0; fix < fixCount; fix += 4 * LONGS.length()) {
            if (fixCount - fix > 2 * LONGS.length()) {
                sumFourVectors(rival, ownChords, fix);
            } else {
                sumTwoVectors(rival, ownChords, fix);
            }
        }
    }

    /** The vectors share the broadcasts, and their subtractions overlap. */
    private void sumFourVectors(Cloud rival, long[] ownChords, int fix) {
        int step = LONGS.length();
        LongVector chords0 = LongVector.fromArray(LONGS, ownChords, fix);
        LongVector chords1 = LongVector.fromArray(LONGS, ownChords, fix + step);
        LongVector chords2 = LongVector.fromArray(LONGS, ownChords, fix + 2 * step);
        LongVector chords3 = LongVector.fromArray(LONGS, ownChords, fix + 3 * step);
        LongVector sums0 = LongVector.broadcast(LONGS, Cloud.WEIGHT_SCALE);
        LongVector sums1 = sums0;
        LongVector sums2 = sums0;
        LongVector sums3 = sums0;
        for (int rivalFix = 0; rivalFix < rival.fixCount; rivalFix++) {
            LongVector chord = LongVector.broadcast(LONGS, rivalChords[rivalFix]);
            LongVector weight = LongVector.broadcast(LONGS, rival.getScaledWeight(rivalFix));
            sums0 = sums0.sub(weight, chord.lt(chords0));
            sums1 = sums1.sub(weight, chord.lt(chords1));
            sums2 = sums2.sub(weight, chord.lt(chords2));
            sums3 = sums3.sub(weight, chord.lt(chords3));
        }
        sums0.intoArray(harmlessWeights, fix);
        sums1.intoArray(harmlessWeights, fix + step);
        sums2.intoArray(harmlessWeights, fix + 2 * step);
        sums3.intoArray(harmlessWeights, fix + 3 * step);
    }

    private void sumTwoVectors(Cloud rival, long[] ownChords, int fix) {
        LongVector chords0 = LongVector.fromArray(LONGS, ownChords, fix);
        LongVector chords1 = LongVector.fromArray(LONGS, ownChords, fix + LONGS.length());
        LongVector sums0 = LongVector.broadcast(LONGS, Cloud.WEIGHT_SCALE);
        LongVector sums1 = sums0;
        for (int rivalFix = 0; rivalFix < rival.fixCount; rivalFix++) {
            LongVector chord = LongVector.broadcast(LONGS, rivalChords[rivalFix]);
            LongVector weight = LongVector.broadcast(LONGS, rival.getScaledWeight(rivalFix));
            sums0 = sums0.sub(weight, chord.lt(chords0));
            sums1 = sums1.sub(weight, chord.lt(chords1));
        }
        sums0.intoArray(harmlessWeights, fix);
        sums1.intoArray(harmlessWeights, fix + LONGS.length());
    }

    private void applyFactors(boolean divides) {
        for (int fix = 0; fix < fixCount; fix += DOUBLES.length()) {
            // An integer up to 2^52 that is added to the bits of 1.0 gives 1 plus its share of 2^52.
            DoubleVector factors = LongVector.fromArray(LONGS, harmlessWeights, fix)
                    .add(ONE_BITS)
                    .reinterpretAsDoubles()
                    .sub(1)
                    .add(MIN_FACTOR);
            DoubleVector values = DoubleVector.fromArray(DOUBLES, survivals, fix);
            if (divides) {
                values.div(factors).intoArray(survivals, fix);
            } else {
                DoubleVector products = values.mul(factors);
                products.blend(-MIN_SURVIVAL, products.abs().lt(MIN_SURVIVAL)).intoArray(survivals, fix);
            }
        }
    }
}
