package com.dellwyn.skyline.engine.certificate;

import static com.dellwyn.skyline.engine.geometry.Species.INTS;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.XOR;

import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Direction;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;

/**
 * By slot, the reach of a truck in each pair of its {@link Sectors}, rounded up to a byte. One read of this table shows for
 * most pruned trucks that their certificates need not be read.
 */
public final class ReachTable {
    private static final int PAIR_COUNT = Sectors.COUNT / 2;

    private static final float TANGENT = (float) StrictMath.tan(2 * Math.PI / PAIR_COUNT);

    // A row has the bits of the centre's x, y and z, and then the bytes.
    private static final int SECTOR_REACHES = 3;
    private static final int ROW_SIZE = SECTOR_REACHES + PAIR_COUNT / Integer.BYTES;

    /** A byte is the exponent and the three highest mantissa bits of a float, counted from MIN_CODE. */
    private static final int DROPPED_BITS = 20;

    private static final int MIN_CODE = (Float.floatToRawIntBits(Sectors.UNBOUNDED) >>> DROPPED_BITS) - 250;

    /** The rows of this many trucks stay in the L1 cache. */
    private static final int GROUP_SIZE = 192;

    private int[] rows = {};

    /** Keeps the compiler from removing the prefetching reads. Concurrent writes are harmless. */
    int prefetchedSum;

    public void reserveSlots(int slotLimit) {
        rows = Arrays.copyOf(rows, ROW_SIZE * slotLimit);
    }

    /** Must follow each build of a certificate that is not closed. Calls for different slots may be concurrent. */
    public void put(int slot, Certificate certificate) {
        int row = ROW_SIZE * slot;
        rows[row] = Float.floatToRawIntBits(certificate.frame.centreX);
        rows[row + 1] = Float.floatToRawIntBits(certificate.frame.centreY);
        rows[row + 2] = Float.floatToRawIntBits(certificate.frame.centreZ);
        for (int first = 0; first < PAIR_COUNT; first += Integer.BYTES) {
            int codes = 0;
            for (int index = 0; index < Integer.BYTES; index++) {
                int code =
                        (Float.floatToRawIntBits(certificate.getSectorPairReach(first + index)) >>> DROPPED_BITS) + 1;
                codes |= Math.max(0, code - MIN_CODE) << (Byte.SIZE * index);
            }
            rows[row + SECTOR_REACHES + first / Integer.BYTES] = codes;
        }
    }

    /** Removes from {@code slots} most trucks that are pruned for both pickups. Calls may be concurrent. */
    public void retainReaching(IntArrayList slots, Direction first, Direction second) {
        int[] elements = slots.elements();
        int[] offsets = new int[GROUP_SIZE];
        int[] codeOffsets = new int[INTS.length()];
        boolean hasSecond = !second.equals(first);
        int keptCount = 0;
        for (int from = 0; from < slots.size(); from += GROUP_SIZE) {
            int count = Math.min(slots.size() - from, GROUP_SIZE);
            int sum = 0;
            for (int index = 0; index < count; index++) {
                offsets[index] = ROW_SIZE * elements[from + index];
                sum += rows[offsets[index]] + rows[offsets[index] + ROW_SIZE - 1];
            }
            prefetchedSum = sum;
            for (int index = 0; index < count; index += INTS.length()) {
                long lanes = matchReaching(offsets, index, first, codeOffsets);
                lanes |= hasSecond ? matchReaching(offsets, index, second, codeOffsets) : 0;
                for (int lane = 0; lane < Math.min(INTS.length(), count - index); lane++) {
                    elements[keptCount] = elements[from + index + lane];
                    keptCount += (int) (lanes >>> lane) & 1;
                }
            }
        }
        slots.size(keptCount);
    }

    /** Returns a bit for each of one vector of rows that has {@code pickup} within the reach of its pair of sectors. */
    private long matchReaching(int[] offsets, int index, Direction pickup, int[] codeOffsets) {
        FloatVector x = IntVector.fromArray(INTS, rows, 0, offsets, index).reinterpretAsFloats();
        FloatVector y = IntVector.fromArray(INTS, rows, 1, offsets, index).reinterpretAsFloats();
        FloatVector z = IntVector.fromArray(INTS, rows, 2, offsets, index).reinterpretAsFloats();
        // The second summand is what the pickup loses as a float.
        FloatVector dx = x.neg().add((float) pickup.x()).add((float) (pickup.x() - (float) pickup.x()));
        FloatVector dy = y.neg().add((float) pickup.y()).add((float) (pickup.y() - (float) pickup.y()));
        FloatVector dz = z.neg().add((float) pickup.z()).add((float) (pickup.z() - (float) pickup.z()));
        // The projections on the axes of a Frame.
        FloatVector drop = x.mul(dx).add(y.mul(dy)).div(z.abs().add(1)).add(dz.blend(dz.neg(), z.lt(0)));
        FloatVector u = dx.sub(x.mul(drop));
        FloatVector v = dy.sub(y.mul(drop));
        FloatVector across = u.abs();
        FloatVector up = v.abs();
        IntVector pair = across.mul(TANGENT)
                .sub(up)
                .reinterpretAsInts()
                .lanewise(LSHR, 31)
                .add(across.sub(up).reinterpretAsInts().lanewise(LSHR, 31))
                .add(across.sub(up.mul(TANGENT)).reinterpretAsInts().lanewise(LSHR, 31))
                .lanewise(XOR, u.reinterpretAsInts().lanewise(ASHR, 31).and(PAIR_COUNT / 2 - 1))
                .lanewise(XOR, v.reinterpretAsInts().lanewise(ASHR, 31).and(PAIR_COUNT - 1));
        pair.lanewise(LSHR, 2).add(IntVector.fromArray(INTS, offsets, index)).intoArray(codeOffsets, 0);
        FloatVector reach = IntVector.fromArray(INTS, rows, SECTOR_REACHES, codeOffsets, 0)
                .lanewise(LSHR, pair.lanewise(LSHL, 3))
                .and(0xFF)
                .add(MIN_CODE)
                .lanewise(LSHL, DROPPED_BITS)
                .reinterpretAsFloats()
                .add(Ball.MARGIN);
        return dx.mul(dx).add(dy.mul(dy)).add(dz.mul(dz)).lt(reach.mul(reach)).toLong();
    }
}
