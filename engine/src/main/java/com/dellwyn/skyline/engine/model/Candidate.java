package com.dellwyn.skyline.engine.model;

import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Point;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/**
 * A truck as the engine holds and ships it: its {@link TruckRecord}, then the {@link Point} of each fix, then a
 * {@link Ball} around them, in one byte array. The partition pays for the trigonometry once. The accessors ignore bytes
 * after the ball.
 */
public final class Candidate {
    private static final int POINT_BYTES = 3 * Integer.BYTES;
    private static final int BALL_BYTES = 4 * Float.BYTES;

    public static final int MAX_BYTE_COUNT =
            TruckRecord.MAX_BYTE_COUNT + TruckRecord.MAX_FIX_COUNT * POINT_BYTES + BALL_BYTES;

    private Candidate() {}

    public static byte[] fromRecord(byte[] record) {
        Point[] points = new Point[TruckRecord.getFixCount(record)];
        int offset = TruckRecord.getByteCount(record);
        byte[] truck = Arrays.copyOf(record, offset + points.length * POINT_BYTES + BALL_BYTES);
        for (int index = 0; index < points.length; index++, offset += POINT_BYTES) {
            points[index] = Point.fromE7(TruckRecord.getLatE7(record, index), TruckRecord.getLonE7(record, index));
            Bytes.INT.set(truck, offset, points[index].x());
            Bytes.INT.set(truck, offset + 4, points[index].y());
            Bytes.INT.set(truck, offset + 8, points[index].z());
        }
        Ball ball = Ball.enclose(points);
        Bytes.FLOAT.set(truck, offset, ball.x());
        Bytes.FLOAT.set(truck, offset + 4, ball.y());
        Bytes.FLOAT.set(truck, offset + 8, ball.z());
        Bytes.FLOAT.set(truck, offset + 12, ball.radius());
        return truck;
    }

    public static Ball getBall(byte[] truck) {
        int offset = TruckRecord.getByteCount(truck) + TruckRecord.getFixCount(truck) * POINT_BYTES;
        return new Ball(
                (float) Bytes.FLOAT.get(truck, offset),
                (float) Bytes.FLOAT.get(truck, offset + 4),
                (float) Bytes.FLOAT.get(truck, offset + 8),
                (float) Bytes.FLOAT.get(truck, offset + 12));
    }

    public static Point getPoint(byte[] truck, int fixIndex) {
        int offset = TruckRecord.getByteCount(truck) + fixIndex * POINT_BYTES;
        return new Point((int) Bytes.INT.get(truck, offset), (int) Bytes.INT.get(truck, offset + 4), (int)
                Bytes.INT.get(truck, offset + 8));
    }

    /** Returns whether two trucks have the same fixes in the same order, and the same weights unless they have one fix. */
    public static boolean hasSameFixes(byte[] left, byte[] right) {
        return compareFixes(left, right) == 0;
    }

    private static int compareFixes(byte[] left, byte[] right) {
        return Arrays.compare(
                left,
                TruckRecord.getFixOffset(left, 0),
                getComparedEnd(left),
                right,
                TruckRecord.getFixOffset(right, 0),
                getComparedEnd(right));
    }

    /** Orders trucks by what {@link #hashCriteriaAndFixes} covers. */
    public static int compareCriteriaAndFixes(byte[] left, byte[] right) {
        int order = Long.compare(TruckRecord.getCriteria(left), TruckRecord.getCriteria(right));
        return order != 0 ? order : compareFixes(left, right);
    }

    /** Returns a hash of the criteria and of what {@link #hasSameFixes} compares. */
    public static int hashCriteriaAndFixes(byte[] truck) {
        long hash = TruckRecord.getCriteria(truck);
        int end = getComparedEnd(truck);
        for (int offset = TruckRecord.getFixOffset(truck, 0); offset < end; offset += Long.BYTES) {
            hash = HashCommon.mix(hash) + (long) Bytes.LONG.get(truck, offset);
        }
        return (int) HashCommon.murmurHash3(hash);
    }

    /** The weight of a fix ends it, and that of a single fix changes no probability. */
    private static int getComparedEnd(byte[] truck) {
        return TruckRecord.getByteCount(truck) - (TruckRecord.getFixCount(truck) == 1 ? Double.BYTES : 0);
    }

    /** Returns the lowest squared chord from {@code pickup} to a fix. */
    public static long measureNearestFix(byte[] truck, Point pickup) {
        long nearest = Long.MAX_VALUE;
        int offset = TruckRecord.getByteCount(truck);
        for (int rest = maskFixes(truck); rest != 0; rest >>>= 1, offset += POINT_BYTES) {
            // No branch: its outcome would be random.
            long excess = measurePoint(truck, offset, pickup) - nearest;
            nearest += excess & (excess >> 63);
        }
        return nearest;
    }

    /** Returns one bit per fix. The JIT does not unroll a loop over bits, which for so few iterations only adds branches. */
    public static int maskFixes(byte[] truck) {
        return -1 >>> (Integer.SIZE - TruckRecord.getFixCount(truck));
    }

    private static long measurePoint(byte[] truck, int offset, Point pickup) {
        long pair = (long) Bytes.LONG.get(truck, offset);
        return pickup.computeSquaredChord(
                (int) pair, (int) (pair >> Integer.SIZE), (int) Bytes.INT.get(truck, offset + 8));
    }

    /** Fills the squared chord from {@code pickup} and the weight of each fix, and returns the sum of the weights. */
    public static double measureFixes(byte[] truck, Point pickup, long[] squaredChords, double[] weights) {
        int offset = TruckRecord.getByteCount(truck);
        int weightOffset = TruckRecord.getFixOffset(truck, 1) - Double.BYTES;
        double totalWeight = 0;
        for (int rest = maskFixes(truck), index = 0; rest != 0; rest >>>= 1, index++) {
            double weight = (double) Bytes.DOUBLE.get(truck, weightOffset + index * TruckRecord.FIX_BYTES);
            squaredChords[index] = measurePoint(truck, offset + index * POINT_BYTES, pickup);
            weights[index] = weight;
            totalWeight += weight;
        }
        return totalWeight;
    }

    /** Returns the weighted mean of the great-circle distances from {@code pickup} to the fixes. */
    public static double computeExpectedMiles(byte[] truck, Point pickup) {
        long[] squaredChords = new long[TruckRecord.getFixCount(truck)];
        double[] weights = new double[squaredChords.length];
        double totalWeight = measureFixes(truck, pickup, squaredChords, weights);
        double weightedMiles = 0;
        for (int index = 0; index < weights.length; index++) {
            // Dividing first gives trucks with the same single fix the same result, whatever its weight.
            weightedMiles += weights[index] / totalWeight * Point.convertToMiles(squaredChords[index]);
        }
        return weightedMiles;
    }
}
