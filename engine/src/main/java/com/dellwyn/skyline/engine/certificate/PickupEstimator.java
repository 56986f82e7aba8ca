package com.dellwyn.skyline.engine.certificate;

import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.index.TruckTable;
import com.dellwyn.skyline.engine.model.Criteria;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Predicts from its static criteria how many pickups a truck reaches, before it has a certificate or the zone has queries. If a share
 * {@code f} of the zone's trucks are its rivals, its region holds about {@code 1 / f} trucks, and pickups lie where trucks are. A wrong
 * prediction costs only time, until the truck's next build. See journal/first-builds.md. Reads may be concurrent.
 */
final class PickupEstimator {
    private static final int MAX_SAMPLE_SIZE = 2_048;

    /** The trucks of a zone for each standing query, in the fleets for which the engine is sized. */
    private static final int TRUCKS_PER_PICKUP = 64;

    /** Measured: {@link CertifiedFleet.Listener#countReachedPickups} for each pickup among the {@code 1 / f} trucks. */
    private static final int COUNT_PER_PICKUP = 4;

    /** A count of rivals is precise enough from this value on. */
    private static final int SUFFICIENT_RIVAL_COUNT = 32;

    private static final int CHUNK_SIZE = 128;

    /** A prime above any number of sampled trucks. Its multiples permute them, so that each chunk covers the whole zone. */
    private static final int SCATTER_FACTOR = 1_000_003;

    private final Scope scope;

    /** The criteria of some of the trucks in the zone. */
    private long[] sample = {};

    private double pickupsPerTruck;

    PickupEstimator(Scope scope) {
        this.scope = scope;
    }

    /** Replaces the sample with one of {@code trucks}. */
    void sampleTrucks(TruckTable trucks) {
        LongArrayList criteria = new LongArrayList();
        int step = 1 + trucks.getTruckCount() / (2 * MAX_SAMPLE_SIZE);
        for (int slot = trucks.findNextSlot(0); slot >= 0; slot = trucks.findNextSlot(slot + step)) {
            Ball ball = trucks.getBall(slot);
            if (scope.area().measureDepth(ball.x(), ball.y(), ball.z()) >= 0) {
                criteria.add(trucks.getCriteria(slot));
            }
        }
        double zoneTruckCount = Math.max(1.0, (double) step * criteria.size());
        pickupsPerTruck = Math.max(1.0 / TRUCKS_PER_PICKUP, scope.limits().minExpectedPickupCount() / zoneTruckCount);
        sample = new long[Math.min(criteria.size(), MAX_SAMPLE_SIZE)];
        for (int index = 0; index < sample.length; index++) {
            sample[index] = criteria.getLong((int) ((long) index * SCATTER_FACTOR % criteria.size()));
        }
    }

    /** Returns the expected {@link CertifiedFleet.Listener#countReachedPickups} of a truck with {@code criteria}. */
    int estimatePickupCount(long criteria) {
        if (sample.length == 0) {
            return Integer.MAX_VALUE;
        }
        int rivalCount = 0;
        int testedCount = 0;
        while (testedCount < sample.length && rivalCount < SUFFICIENT_RIVAL_COUNT) {
            int end = Math.min(sample.length, testedCount + CHUNK_SIZE);
            for (int index = testedCount; index < end; index++) {
                rivalCount += Criteria.isNoWorse(sample[index], criteria) ? 1 : 0;
            }
            testedCount = end;
        }
        return (int) (COUNT_PER_PICKUP * pickupsPerTruck * testedCount / (rivalCount + 1));
    }

    long countBytes() {
        return (long) Long.BYTES * sample.length;
    }
}
