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
    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;

    private final long[] chords = new long[TruckRecord.MAX_FIX_COUNT];
    private final double[] unbeatenWeights = new double[TruckRecord.MAX_FIX_COUNT];
    private final long[] rivalChords = new long[TruckRecord.MAX_FIX_COUNT];
    private final double[] rivalWeights = new double[TruckRecord.MAX_FIX_COUNT];
    private Point pickup = new Point(0, 0, 0);
    private long criteria;
    private int fixCount;
    private double totalWeight;

    /** Starts with no rivals. Fixes beyond {@code maxSquaredChord} add nothing. */
    void reset(byte[] truck, Point newPickup, long maxSquaredChord) {
        pickup = newPickup;
        criteria = TruckRecord.getCriteria(truck);
        // The lanes after the last fix would otherwise shrink to subnormal numbers, which are slow.
        Arrays.fill(unbeatenWeights, 0, fixCount, 0);
        fixCount = Candidate.measureFixes(truck, pickup, chords, unbeatenWeights);
        totalWeight = sumWeights(unbeatenWeights, fixCount);
        for (int fix = 0; fix < fixCount; fix++) {
            if (chords[fix] > maxSquaredChord) {
                unbeatenWeights[fix] = 0;
            }
        }
    }

    /** Accounts for another truck, which must be no worse on the static criteria. */
    void addRival(byte[] rival) {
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
            DoubleVector.fromArray(DOUBLES, unbeatenWeights, fix)
                    .mul(harmlessWeights.div(rivalWeight))
                    .intoArray(unbeatenWeights, fix);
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
