package com.dellwyn.skyline.engine.zone;

import static com.dellwyn.skyline.engine.model.TruckRecord.MAX_FIX_COUNT;

import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.TruckRecord;

/** The fixes of one truck in the form that {@link ProductKernel} reads. Mutable and reused. */
final class DecodedFixes {
    /** A row of {@link #rows} has x, y, z and the squared length plus the bias. */
    static final int ROW_SIZE = 4;

    final long[] rows = new long[ROW_SIZE * MAX_FIX_COUNT];

    /** They add up to about 1. */
    final double[] weights = new double[MAX_FIX_COUNT];

    Ball ball = new Ball(0, 0, 0, 0);

    /** One bit per fix; see {@link Candidate#maskFixes}. */
    int fixMask;

    /** Decodes a rival of a truck with {@code criteria}. With equal static criteria, an equal distance is harmless too. */
    void loadRival(byte[] rival, long criteria) {
        loadTruck(rival, TruckRecord.getCriteria(rival) == criteria ? 1 : 0);
    }

    void loadTruck(byte[] truck, long bias) {
        ball = Candidate.getBall(truck);
        fixMask = Candidate.maskFixes(truck);
        double totalWeight = 0;
        for (int rest = fixMask, fix = 0; rest != 0; rest >>>= 1, fix++) {
            Point point = Candidate.getPoint(truck, fix);
            rows[ROW_SIZE * fix] = point.x();
            rows[ROW_SIZE * fix + 1] = point.y();
            rows[ROW_SIZE * fix + 2] = point.z();
            rows[ROW_SIZE * fix + 3] = point.computeSquaredChord(0, 0, 0) + bias;
            weights[fix] = TruckRecord.getWeight(truck, fix);
            totalWeight += weights[fix];
        }
        for (int rest = fixMask, fix = 0; rest != 0; rest >>>= 1, fix++) {
            weights[fix] /= totalWeight;
        }
    }
}
