package com.dellwyn.skyline.engine.dense;

import static com.dellwyn.skyline.engine.geometry.Species.LONGS;

import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.TruckRecord;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.stream.LongStream;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import org.jspecify.annotations.Nullable;

/**
 * The criteria and fixes of a truck in columns, with a ball around the fixes. Lengths are in centimetres. Threads may
 * share an instance.
 */
final class Cloud {
    /** Weights are multiples of the inverse of this, so that every sum of them is exact and their total is 1. */
    static final long WEIGHT_SCALE = 1L << 52;

    private static final long[] FIX_INDICES =
            LongStream.range(0, TruckRecord.MAX_FIX_COUNT).toArray();

    final long criteria;
    final int fixCount;
    final int centreX;
    final int centreY;
    final int centreZ;
    final float radius;

    /** Three columns of {@code fixCount} values: x and y in one, z, and the weight times {@link #WEIGHT_SCALE}. */
    private final long[] columns;

    /** The last result of {@link RingTiles#getTerms}, which replaces it under this cloud's lock. */
    volatile RingTiles.@Nullable Terms terms;

    /** Reads a {@link Candidate}. */
    Cloud(byte[] truck) {
        criteria = TruckRecord.getCriteria(truck);
        fixCount = TruckRecord.getFixCount(truck);
        columns = new long[2 * fixCount + Math.max(fixCount, LONGS.length())];
        System.arraycopy(scaleWeights(truck), 0, columns, 2 * fixCount, fixCount);
        for (int fix = 0; fix < fixCount; fix++) {
            Point point = Candidate.getPoint(truck, fix);
            columns[fix] = (long) point.y() << Integer.SIZE | Integer.toUnsignedLong(point.x());
            columns[fixCount + fix] = point.z();
        }
        centreX = findMiddle(this::getX);
        centreY = findMiddle(this::getY);
        centreZ = findMiddle(this::getZ);
        Point centre = new Point(centreX, centreY, centreZ);
        long farthest = 0;
        for (int fix = 0; fix < fixCount; fix++) {
            farthest = Math.max(farthest, centre.computeSquaredChord(getX(fix), getY(fix), getZ(fix)));
        }
        radius = Math.nextUp((float) Math.sqrt((double) farthest));
    }

    int getX(int fix) {
        return (int) columns[fix];
    }

    int getY(int fix) {
        return (int) (columns[fix] >> Integer.SIZE);
    }

    int getZ(int fix) {
        return (int) columns[fixCount + fix];
    }

    Point getPoint(int fix) {
        return new Point(getX(fix), getY(fix), getZ(fix));
    }

    long getScaledWeight(int fix) {
        return columns[2 * fixCount + fix];
    }

    /** Sets {@code result} to each fix's squared chord to {@code pickup}, plus {@code bias}. The last vector is padded with -1. */
    void computeSquaredChords(Point pickup, long bias, long[] result) {
        for (int fix = 0; fix < fixCount; fix += LONGS.length()) {
            LongVector packed = LongVector.fromArray(LONGS, columns, fix);
            LongVector x = packed.lanewise(VectorOperators.LSHL, Integer.SIZE)
                    .lanewise(VectorOperators.ASHR, Integer.SIZE)
                    .sub(pickup.x());
            LongVector y = packed.lanewise(VectorOperators.ASHR, Integer.SIZE).sub(pickup.y());
            LongVector z = LongVector.fromArray(LONGS, columns, fixCount + fix).sub(pickup.z());
            x.mul(x)
                    .add(y.mul(y))
                    .add(z.mul(z).add(bias))
                    .blend(-1, LongVector.fromArray(LONGS, FIX_INDICES, fix).compare(VectorOperators.GE, fixCount))
                    .intoArray(result, fix);
        }
    }

    double getWeight(int fix) {
        return (double) getScaledWeight(fix) * (1.0 / WEIGHT_SCALE);
    }

    boolean hasSameFixes(Cloud other) {
        return Arrays.equals(columns, other.columns);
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

    private int findMiddle(IntUnaryOperator coordinates) {
        int min = Integer.MAX_VALUE;
        int max = Integer.MIN_VALUE;
        for (int fix = 0; fix < fixCount; fix++) {
            min = Math.min(min, coordinates.applyAsInt(fix));
            max = Math.max(max, coordinates.applyAsInt(fix));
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
