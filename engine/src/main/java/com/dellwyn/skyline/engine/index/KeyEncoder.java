package com.dellwyn.skyline.engine.index;

import static com.dellwyn.skyline.engine.index.Quantizer.MAX_RANK;

import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Box;
import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.geometry.Plane;
import com.dellwyn.skyline.engine.model.Criteria;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Encodes static criteria and a box as the seven bytes of a {@link KeyTable} key: the ranks of the three costs and of
 * the two minima, and the reversed ranks of the two maxima. Ranks only merge values, so a search misses no truck.
 */
final class KeyEncoder {
    /** The columns of the costs and the minima. */
    static final int DIMENSION_COUNT = Criteria.COUNT + 2;

    private static final int U = Criteria.COUNT;
    private static final int V = U + 1;
    private static final int SAMPLE_COUNT = 4_000;

    /** The cosine of 25 degrees. A new plane costs a build of all certificates, so an old one is kept within this. */
    private static final double MIN_PLANE_COSINE = 0.9;

    private static final long COST_COLUMNS = 0xFF_FFFFL;
    private static final long ALL_MAX_RANKS = MAX_RANK * 0x01_0101_0101_0101L;

    final Plane plane;
    private final Quantizer[] quantizers = new Quantizer[DIMENSION_COUNT];

    /** Adapts the ranks, and if necessary the plane, to {@code trucks}. */
    KeyEncoder(TruckTable trucks, Plane previousPlane) {
        IntArrayList sample = new IntArrayList();
        int step = 1 + trucks.getTruckCount() / SAMPLE_COUNT;
        for (int slot = trucks.findNextSlot(0), count = 0; slot >= 0; slot = trucks.findNextSlot(slot + 1)) {
            if (count++ % step == 0) {
                sample.add(slot);
            }
        }
        Ball[] balls = sample.intStream().mapToObj(trucks::getBall).toArray(Ball[]::new);
        plane = selectPlane(balls, previousPlane);
        Box[] boxes = Arrays.stream(balls).map(plane::enclose).toArray(Box[]::new);
        for (int dimension = 0; dimension < DIMENSION_COUNT; dimension++) {
            float[] values = new float[boxes.length];
            for (int index = 0; index < values.length; index++) {
                values[index] = dimension < Criteria.COUNT
                        ? (float) Criteria.getCost(trucks.getCriteria(sample.getInt(index)), dimension)
                        : (dimension == U ? boxes[index].minU() : boxes[index].minV());
            }
            quantizers[dimension] = new Quantizer(values);
        }
    }

    long encodeKey(long criteria, Box box) {
        return quantizers[0].findRank((float) Criteria.getCost(criteria, 0))
                | (long) quantizers[1].findRank((float) Criteria.getCost(criteria, 1)) << 8
                | (long) quantizers[2].findRank((float) Criteria.getCost(criteria, 2)) << 16
                | encodeBox(box);
    }

    /**
     * Narrows a {@code bound} on reversed costs to the keys that are worse than both {@code first} and {@code second} wherever
     * those differ. Returns -1 if no key is.
     */
    long lowerCostBounds(long bound, long first, long second) {
        long narrowed = bound;
        for (int index = 0; index < Criteria.COUNT; index++) {
            int firstCost = Criteria.getCost(first, index);
            int secondCost = Criteria.getCost(second, index);
            if (firstCost != secondCost) {
                long column = MAX_RANK - quantizers[index].findRank((float) Math.max(firstCost, secondCost)) - 1L;
                narrowed = (narrowed & ~(0xFFL << (Byte.SIZE * index))) | column << (Byte.SIZE * index);
            }
        }
        return Math.max(-1, narrowed);
    }

    /** Returns {@code key} with another box. */
    long replaceBox(long key, Box box) {
        return (key & COST_COLUMNS) | encodeBox(box);
    }

    /** Returns a box that contains that of {@code key}. */
    Box decodeBox(long key) {
        return new Box(
                quantizers[U].getLowestValue(KeyTable.getColumn(key, U)),
                quantizers[U].getHighestValue(MAX_RANK - KeyTable.getColumn(key, U + 2)),
                quantizers[V].getLowestValue(KeyTable.getColumn(key, V)),
                quantizers[V].getHighestValue(MAX_RANK - KeyTable.getColumn(key, V + 2)));
    }

    /** Reverses the order of the costs, so that a search finds the trucks that are no better. */
    static long reverseCosts(long key) {
        return (key & ~COST_COLUMNS) | ((ALL_MAX_RANKS - key) & COST_COLUMNS);
    }

    /** Returns the bound for the keys whose costs are no higher than those of {@code key}, and whose boxes meet its. */
    static long convertToBound(long key) {
        long reversed = ALL_MAX_RANKS - key;
        return (key & COST_COLUMNS) | (reversed >>> 16 & 0xFFFFL << 24) | (reversed << 16 & 0xFFFFL << 40);
    }

    private long encodeBox(Box box) {
        return (long) quantizers[U].findRank(box.minU()) << 24
                | (long) quantizers[V].findRank(box.minV()) << 32
                | (long) (MAX_RANK - quantizers[U].findRank(box.maxU())) << 40
                | (long) (MAX_RANK - quantizers[V].findRank(box.maxV())) << 48;
    }

    private static Plane selectPlane(Ball[] balls, Plane previous) {
        // The previous normal keeps the sum off the origin.
        double x = previous.normal().x() / Math.PI;
        double y = previous.normal().y() / Math.PI;
        double z = previous.normal().z() / Math.PI;
        for (Ball ball : balls) {
            x += ball.x();
            y += ball.y();
            z += ball.z();
        }
        Direction middle = Direction.normalize(x, y, z);
        return middle.dot(previous.normal()) < MIN_PLANE_COSINE ? Plane.createTangent(middle) : previous;
    }
}
