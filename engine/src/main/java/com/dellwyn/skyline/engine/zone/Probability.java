package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Accumulates the exact chance that one truck is unbeaten, one rival at a time. A rival that dominates no fix changes
 * no bit of the result, and the result never rises. Mutable and reused.
 */
final class Probability {
    static final int ALL_FIXES = -1;

    /** A fix is <em>live</em> while it adds more than this to the probability. The others add at most 32 times as much. */
    private static final double NEGLIGIBLE_SHARE = 1e-13;

    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;

    private final long[] chords = new long[TruckRecord.MAX_FIX_COUNT];
    private final double[] unbeatenWeights = new double[TruckRecord.MAX_FIX_COUNT];
    private final long[] rivalChords = new long[TruckRecord.MAX_FIX_COUNT];
    private final double[] rivalWeights = new double[TruckRecord.MAX_FIX_COUNT];
    private final double[] factors = new double[TruckRecord.MAX_FIX_COUNT];
    private Point pickup = new Point(0, 0, 0);
    private long criteria;
    private int fixCount;
    private double totalWeight;

    /** Starts with no rivals. Fixes beyond {@code maxSquaredChord} add nothing. */
    void reset(byte[] truck, Point newPickup, long maxSquaredChord) {
        reset(truck, ALL_FIXES, newPickup, maxSquaredChord);
    }

    /** The same for the share of the fixes that have a bit in {@code fixMask}. */
    void reset(byte[] truck, int fixMask, Point newPickup, long maxSquaredChord) {
        pickup = newPickup;
        criteria = TruckRecord.getCriteria(truck);
        // The lanes after the last fix would otherwise shrink to subnormal numbers, which are slow.
        Arrays.fill(unbeatenWeights, 0, fixCount, 0);
        fixCount = Candidate.measureFixes(truck, pickup, chords, unbeatenWeights);
        totalWeight = sumWeights(unbeatenWeights, fixCount);
        for (int fix = 0; fix < fixCount; fix++) {
            if (chords[fix] > maxSquaredChord || (fixMask >>> fix & 1) == 0) {
                unbeatenWeights[fix] = 0;
            }
        }
    }

    /** Accounts for another truck, which must be no worse on the static criteria. */
    void addRival(byte[] rival) {
        addRivals(rival, 1);
    }

    /** The same for {@code count} equal trucks. */
    void addRivals(byte[] rival, int count) {
        int rivalFixCount = Candidate.measureFixes(rival, pickup, rivalChords, rivalWeights);
        double rivalWeight = sumWeights(rivalWeights, rivalFixCount);
        // With equal static criteria, an equal distance is harmless too.
        long tieBreak = TruckRecord.getCriteria(rival) == criteria ? 1 : 0;
        for (int fix = 0; fix < fixCount; fix += DOUBLES.length()) {
            LongVector ownChords = LongVector.fromArray(LONGS, chords, fix);
            DoubleVector harmlessWeights = DoubleVector.zero(DOUBLES);
            for (int rivalFix = 0; rivalFix < rivalFixCount; rivalFix++) {
                harmlessWeights = harmlessWeights.add(
                        rivalWeights[rivalFix],
                        ownChords.lt(rivalChords[rivalFix] + tieBreak).cast(DOUBLES));
            }
            // Both sums run in the same order, so the factor is exactly 1 or 0 when no or every fix dominates.
            harmlessWeights.div(rivalWeight).intoArray(factors, fix);
        }
        // The power by repeated squaring, whose bits are the same on each call.
        for (int rest = count; rest != 0; rest >>>= 1) {
            if ((rest & 1) != 0) {
                multiplyByFactors(unbeatenWeights);
            }
            if (rest > 1) {
                multiplyByFactors(factors);
            }
        }
    }

    /** Returns whether a fix of {@code rival} dominates a fix with {@code criteria} at {@code squaredChord} from {@code pickup}. */
    static boolean dominatesAt(byte[] rival, Point pickup, long squaredChord, long criteria) {
        long rivalCriteria = TruckRecord.getCriteria(rival);
        return Criteria.isNoWorse(rivalCriteria, criteria)
                && Candidate.measureNearestFix(rival, pickup) + (rivalCriteria == criteria ? 1 : 0) <= squaredChord;
    }

    /** Returns the squared chord of the farthest live fix, or -1 if there is none. */
    long measureLiveFixes() {
        long farthest = -1;
        for (int fix = 0; fix < fixCount; fix++) {
            if (unbeatenWeights[fix] > NEGLIGIBLE_SHARE * totalWeight) {
                farthest = Math.max(farthest, chords[fix]);
            }
        }
        return farthest;
    }

    private void multiplyByFactors(double[] values) {
        for (int fix = 0; fix < fixCount; fix += DOUBLES.length()) {
            DoubleVector.fromArray(DOUBLES, values, fix)
                    .mul(DoubleVector.fromArray(DOUBLES, factors, fix))
                    .intoArray(values, fix);
        }
    }

    double getValue() {
        return sumWeights(unbeatenWeights, fixCount) / totalWeight;
    }

    private static double sumWeights(double[] weights, int count) {
        double sum = 0;
        for (int index = 0; index < count; index++) {
            sum += weights[index];
        }
        return sum;
    }
}
