package com.dellwyn.skyline.engine.dense;

import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.geometry.Point;
import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * A square of a fixed quadtree over the cube faces, with a ball around its pickups. It also has each dense truck's
 * <em>ceiling</em> in one byte: a proven bound on its probability for all pickups in the ball. A new query therefore
 * finds the trucks that may be its members without reading any of the others.
 */
final class Cell {
    /** The squares of the last level are about a decimetre wide. */
    static final int MAX_LEVEL = 27;

    /** A column's length is a multiple of this. */
    static final int COLUMN_STEP = Long.SIZE;

    private static final VectorSpecies<Byte> BYTES =
            ByteVector.SPECIES_PREFERRED.length() > COLUMN_STEP ? ByteVector.SPECIES_512 : ByteVector.SPECIES_PREFERRED;

    private static final long EVEN_BITS = 0x5555_5555_5555_5555L >>> (Long.SIZE - 2 * MAX_LEVEL);

    /** Covers the rounding of a pickup to centimetres. */
    private static final double MARGIN_CM = 2;

    /** A code keeps the exponent and four more bits of a float, and the code of 1 is {@code NO_CEILING - 1}. */
    private static final int CODE_SHIFT = 19;

    private static final byte NO_CEILING = Byte.MAX_VALUE;
    private static final int CODE_BASE = (Float.floatToRawIntBits(1) >> CODE_SHIFT) - (NO_CEILING - 1);

    final double x;
    final double y;
    final double z;
    final double radius;

    /** By the index of a dense truck. It is empty once the cell is evicted, and a truck beyond its end has no ceiling. */
    private byte[] ceilings = {};

    /** Creates the cell of {@code level} that contains the position with {@code path}. */
    Cell(long path, int level) {
        int face = (int) (path >>> (2 * MAX_LEVEL));
        double side = 2.0 / (1 << level);
        double u = (double) (Long.compress(path, EVEN_BITS) >> (MAX_LEVEL - level)) * side - 1;
        double v = (double) (Long.compress(path, EVEN_BITS << 1) >> (MAX_LEVEL - level)) * side - 1;
        Direction centre = new FacePoint(face, u + side / 2, v + side / 2).toDirection();
        double chord = 0;
        for (int corner = 0; corner < 4; corner++) {
            Direction direction = new FacePoint(face, u + side * (corner & 1), v + side * (corner >> 1)).toDirection();
            chord = Math.max(chord, direction.computeChord(centre.x(), centre.y(), centre.z()));
        }
        x = centre.x() * Point.EARTH_RADIUS_CM;
        y = centre.y() * Point.EARTH_RADIUS_CM;
        z = centre.z() * Point.EARTH_RADIUS_CM;
        radius = chord * Point.EARTH_RADIUS_CM + MARGIN_CM;
    }

    /** Returns the face of {@code pickup}, followed by two bits per level that select its square. */
    static long computePath(Point pickup) {
        FacePoint point = FacePoint.project(pickup.toDirection());
        return ((long) point.face() << (2 * MAX_LEVEL))
                | Long.expand(quantize(point.u()), EVEN_BITS)
                | Long.expand(quantize(point.v()), EVEN_BITS << 1);
    }

    /** Returns a number that is the same for exactly the paths in one cell of {@code level}, and differs between levels. */
    static long computeKey(long path, int level) {
        int shift = 2 * (MAX_LEVEL - level);
        return (((path >>> shift) << 1) | 1) << shift;
    }

    void reserveTrucks(int columnLength) {
        int oldLength = ceilings.length;
        if (oldLength < columnLength) {
            ceilings = Arrays.copyOf(ceilings, columnLength);
            Arrays.fill(ceilings, oldLength, columnLength, NO_CEILING);
        }
    }

    void dropCeilings() {
        ceilings = new byte[0];
    }

    /** An infinite {@code ceiling} removes it. Calls for different trucks may be concurrent. */
    void setCeiling(int truckIndex, float ceiling) {
        if (truckIndex < ceilings.length) {
            int roundedUp = Math.ceilDiv(Float.floatToRawIntBits(ceiling), 1 << CODE_SHIFT) - CODE_BASE;
            ceilings[truckIndex] = (byte) Math.clamp(roundedUp, Byte.MIN_VALUE, NO_CEILING);
        }
    }

    /** Sets the bits of the trucks whose ceiling is at most {@code cutoff}, which is at most 1. */
    void markExcluded(double cutoff, long[] isExcluded) {
        int code = (Float.floatToRawIntBits(Math.nextDown((float) cutoff)) >> CODE_SHIFT) - CODE_BASE;
        for (int first = 0; first < ceilings.length && code >= Byte.MIN_VALUE; first += BYTES.length()) {
            isExcluded[first / Long.SIZE] |= ByteVector.fromArray(BYTES, ceilings, first)
                            .compare(VectorOperators.LE, (byte) code)
                            .toLong()
                    << first;
        }
    }

    private static long quantize(double coordinate) {
        return Math.clamp((long) ((coordinate + 1) * (1 << (MAX_LEVEL - 1))), 0, (1L << MAX_LEVEL) - 1);
    }
}
