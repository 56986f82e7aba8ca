package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.model.Candidate;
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

    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;

    private final long[] chords = new long[TruckRecord.MAX_FIX_COUNT];
    private final double[] unbeatenWeights = new double[TruckRecord.MAX_FIX_COUNT];
    private final long[] rivalChords = new long[TruckRecord.MAX_FIX_COUNT];
    private final double[] rivalWeights = new double[TruckRecord.MAX_FIX_COUNT];
    private final double[] groupFactors = new double[TruckRecord.MAX_FIX_COUNT];
    private Point pickup = new Point(0, 0, 0);
    private long criteria;
    private int fixCount;
    private double totalWeight;
    private int work;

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
        fixCount = TruckRecord.getFixCount(truck);
        Candidate.measureFixes(truck, pickup, chords, unbeatenWeights);
        if (fixCount == 1) {
            // Trucks that differ only in this weight count as equal, so it must not change even the rounding.
            unbeatenWeights[0] = 1;
        }
        totalWeight = sumWeights(unbeatenWeights, fixCount);
        work += 2 * fixCount + 16;
        for (int fix = 0; fix < fixCount; fix++) {
            if (chords[fix] > maxSquaredChord || (fixMask >>> fix & 1) == 0) {
                unbeatenWeights[fix] = 0;
            }
        }
    }

    /** After a reset, takes over the rivals that {@code source} has applied to the fixes of {@code fixMask} in {@code lane}. */
    void copyLane(BlockProbability source, int lane, int fixMask) {
        for (int fix = 0; fix < fixCount; fix++) {
            unbeatenWeights[fix] = (fixMask >>> fix & 1) == 0 ? 0 : source.getUnbeatenWeight(fix, lane);
        }
    }

    /** Accounts for another truck, which must be no worse on the static criteria. */
    void addRival(byte[] rival) {
        addRivals(rival, 1);
    }

    /** The same for {@code count} equal trucks. */
    void addRivals(byte[] rival, int count) {
        int rivalFixCount = TruckRecord.getFixCount(rival);
        double rivalWeight = Candidate.measureFixes(rival, pickup, rivalChords, rivalWeights);
        work += rivalFixCount * (2 + fixCount / 8) + 8;
        // With equal static criteria, an equal distance is harmless too.
        long tieBreak = TruckRecord.getCriteria(rival) == criteria ? 1 : 0;
        for (int fix = 0; fix < fixCount; fix += DOUBLES.length()) {
            LongVector ownChords = LongVector.fromArray(LONGS, chords, fix);
            DoubleVector harmlessWeights = DoubleVector.zero(DOUBLES);
            for (int rest = Candidate.maskFixes(rival), rivalFix = 0; rest != 0; rest >>>= 1, rivalFix++) {
                harmlessWeights = harmlessWeights.add(
                        rivalWeights[rivalFix],
                        ownChords.lt(rivalChords[rivalFix] + tieBreak).cast(DOUBLES));
            }
            // Both sums run in the same order, so the factor is exactly 1 or 0 when no or every fix dominates.
            DoubleVector factors = harmlessWeights.div(rivalWeight);
            if (count == 1) {
                DoubleVector.fromArray(DOUBLES, unbeatenWeights, fix)
                        .mul(factors)
                        .intoArray(unbeatenWeights, fix);
            } else {
                factors.intoArray(groupFactors, fix);
            }
        }
        for (int fix = 0; fix < fixCount && count != 1; fix++) {
            unbeatenWeights[fix] *= raiseToPower(groupFactors[fix], count);
        }
    }

    /** Unlike {@link Math#pow}, repeated squaring gives the same bits on each call. */
    static double raiseToPower(double base, int exponent) {
        double power = 1;
        double square = base;
        for (int rest = exponent; rest != 0; rest >>>= 1) {
            power *= (rest & 1) != 0 ? square : 1;
            square *= square;
        }
        return power;
    }

    /**
     * Returns the least squared chord from {@code pickup} at which {@code rival} dominates a fix with {@code criteria}. The
     * rival must be no worse on those.
     */
    static long measureNearestDominated(byte[] rival, Point pickup, long criteria) {
        return Candidate.measureNearestFix(rival, pickup) + (TruckRecord.getCriteria(rival) == criteria ? 1 : 0);
    }

    /** Returns the squared chord of the farthest fix that adds more than {@code share} to the value, or -1 if there is none. */
    long measureFarthestFix(double share) {
        long farthest = -1;
        for (int fix = 0; fix < fixCount; fix++) {
            if (unbeatenWeights[fix] > share * totalWeight) {
                farthest = Math.max(farthest, chords[fix]);
            }
        }
        return farthest;
    }

    /** Returns the least squared chord of a fix above {@code squaredChord}, or {@link Long#MAX_VALUE}. */
    long measureNextFix(long squaredChord) {
        long next = Long.MAX_VALUE;
        for (int fix = 0; fix < fixCount; fix++) {
            next = Math.min(next, chords[fix] > squaredChord ? chords[fix] : Long.MAX_VALUE);
        }
        return next;
    }

    int getFixCount() {
        return fixCount;
    }

    /** Returns the work since the last call, in units of about 2 ns. */
    int takeWork() {
        int result = work;
        work = 0;
        return result;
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
