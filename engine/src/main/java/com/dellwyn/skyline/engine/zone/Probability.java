package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.TruckRecord;

/**
 * Accumulates the exact chance that one truck is unbeaten, one rival at a time. A rival that dominates no fix changes
 * no bit of the result, and the result never rises. Mutable and reused.
 */
final class Probability {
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
        // With better static criteria, an equal distance dominates too.
        long tieBreak = TruckRecord.getCriteria(rival) == criteria ? 0 : 1;
        for (int fix = 0; fix < fixCount; fix++) {
            long limit = chords[fix] + tieBreak;
            double harmlessWeight = 0;
            for (int rivalFix = 0; rivalFix < rivalFixCount; rivalFix++) {
                long harmlessMask = ~((rivalChords[rivalFix] - limit) >> 63);
                harmlessWeight +=
                        Double.longBitsToDouble(Double.doubleToRawLongBits(rivalWeights[rivalFix]) & harmlessMask);
            }
            // Both sums run in the same order, so the factor is exactly 1 or 0 when no or every fix dominates.
            unbeatenWeights[fix] *= harmlessWeight / rivalWeight;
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
