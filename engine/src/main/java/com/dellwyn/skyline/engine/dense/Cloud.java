package com.dellwyn.skyline.engine.dense;

import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.TruckRecord;
import java.util.Arrays;

/**
 * The criteria and fixes of a truck in columns, with a ball around the fixes. Lengths are in centimetres. Immutable, so
 * threads may share an instance without synchronization.
 */
final class Cloud {
    /** Weights are multiples of the inverse of this, so that every sum of them is exact and their total is 1. */
    static final long WEIGHT_SCALE = 1L << 52;

    final long criteria;
    final int fixCount;
    final int centreX;
    final int centreY;
    final int centreZ;
    final float radius;

    /** Three columns of {@code fixCount} values: x, y and z. */
    final int[] columns;

    /** The normalized weights times {@link #WEIGHT_SCALE}. */
    final long[] scaledWeights;

    /** Reads a {@link Candidate}. */
    Cloud(byte[] truck) {
        criteria = TruckRecord.getCriteria(truck);
        fixCount = TruckRecord.getFixCount(truck);
        columns = new int[3 * fixCount];
        scaledWeights = scaleWeights(truck);
        for (int fix = 0; fix < fixCount; fix++) {
            Point point = Candidate.getPoint(truck, fix);
            columns[fix] = point.x();
            columns[fixCount + fix] = point.y();
            columns[2 * fixCount + fix] = point.z();
        }
        centreX = findMiddle(0);
        centreY = findMiddle(1);
        centreZ = findMiddle(2);
        Point centre = new Point(centreX, centreY, centreZ);
        long farthest = 0;
        for (int fix = 0; fix < fixCount; fix++) {
            farthest = Math.max(farthest, centre.computeSquaredChord(getX(fix), getY(fix), getZ(fix)));
        }
        radius = Math.nextUp((float) Math.sqrt((double) farthest));
    }

    int getX(int fix) {
        return columns[fix];
    }

    int getY(int fix) {
        return columns[fixCount + fix];
    }

    int getZ(int fix) {
        return columns[2 * fixCount + fix];
    }

    double getWeight(int fix) {
        return (double) scaledWeights[fix] * (1.0 / WEIGHT_SCALE);
    }

    boolean hasSameFixes(Cloud other) {
        return Arrays.equals(columns, other.columns) && Arrays.equals(scaledWeights, other.scaledWeights);
    }

    /** Returns the distance from the centre to a point. */
    double measureDistance(double x, double y, double z) {
        return Lengths.computeLength(x - centreX, y - centreY, z - centreZ);
    }

    /** Returns false only if every fix is farther than {@code distance} from a point. */
    boolean mayLieWithin(double distance, double x, double y, double z) {
        double limit = distance + radius + 1;
        return Lengths.computeSquaredLength(x - centreX, y - centreY, z - centreZ) <= limit * limit;
    }

    private int findMiddle(int column) {
        int min = Integer.MAX_VALUE;
        int max = Integer.MIN_VALUE;
        for (int index = column * fixCount; index < (column + 1) * fixCount; index++) {
            min = Math.min(min, columns[index]);
            max = Math.max(max, columns[index]);
        }
        return (min + max) / 2;
    }

    private static long[] scaleWeights(byte[] truck) {
        long[] weights = new long[TruckRecord.getFixCount(truck)];
        double total = 0;
        for (int fix = 0; fix < weights.length; fix++) {
            total += TruckRecord.getWeight(truck, fix);
        }
        long remainder = WEIGHT_SCALE;
        int heaviest = 0;
        for (int fix = 0; fix < weights.length; fix++) {
            weights[fix] = Math.round(TruckRecord.getWeight(truck, fix) / total * WEIGHT_SCALE);
            remainder -= weights[fix];
            heaviest = weights[fix] > weights[heaviest] ? fix : heaviest;
        }
        weights[heaviest] += remainder;
        return weights;
    }
}
