package com.dellwyn.skyline.engine.certificate;

import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Direction;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * By slot, the reach of a truck in each pair of its {@link Sectors}, rounded up to a byte. One read of this table shows for
 * most pruned trucks that their certificates need not be read.
 */
public final class ReachTable {
    private static final int PAIR_COUNT = Sectors.COUNT / 2;

    // A row has the bits of the centre's x, y and z and of the reach, and then the bytes.
    private static final int REACH = 3;
    private static final int SECTOR_REACHES = 4;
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
        rows[row + REACH] = Float.floatToRawIntBits(certificate.getReach());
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
        int keptCount = 0;
        for (int from = 0; from < slots.size(); from += GROUP_SIZE) {
            int to = Math.min(slots.size(), from + GROUP_SIZE);
            keptCount = retainGroup(elements, from, to, keptCount, first, second);
        }
        slots.size(keptCount);
    }

    /** Moves the kept part of {@code slots[from, to)} to {@code target}, and returns its end. */
    private int retainGroup(int[] slots, int from, int to, int target, Direction first, Direction second) {
        int sum = 0;
        for (int position = from; position < to; position++) {
            sum += rows[ROW_SIZE * slots[position]] + rows[ROW_SIZE * slots[position] + ROW_SIZE - 1];
        }
        prefetchedSum = sum;
        int nearEnd = target;
        for (int position = from; position < to; position++) {
            int slot = slots[position];
            slots[nearEnd] = slot;
            nearEnd += (measureExcess(ROW_SIZE * slot, first) | measureExcess(ROW_SIZE * slot, second)) >>> 31;
        }
        int keptEnd = target;
        for (int position = target; position < nearEnd; position++) {
            int slot = slots[position];
            slots[keptEnd] = slot;
            keptEnd +=
                    (measureSectorExcess(ROW_SIZE * slot, first) | measureSectorExcess(ROW_SIZE * slot, second)) >>> 31;
        }
        return keptEnd;
    }

    /** Returns a negative number if the pickup is within the truck's reach. */
    private int measureExcess(int row, Direction pickup) {
        float dx = (float) pickup.x() - getFloat(row);
        float dy = (float) pickup.y() - getFloat(row + 1);
        float dz = (float) pickup.z() - getFloat(row + 2);
        float reach = getFloat(row + REACH);
        return Float.floatToRawIntBits(dx * dx + dy * dy + dz * dz - reach * reach);
    }

    /** Returns a negative number if the pickup is within the reach of its pair of sectors. */
    private int measureSectorExcess(int row, Direction pickup) {
        Frame frame = new Frame();
        frame.centreOn(getFloat(row), getFloat(row + 1), getFloat(row + 2));
        float dx = (float) (pickup.x() - frame.centreX);
        float dy = (float) (pickup.y() - frame.centreY);
        float dz = (float) (pickup.z() - frame.centreZ);
        int pair = Sectors.findSectorPair(frame.projectOnFirstAxis(dx, dy, dz), frame.projectOnSecondAxis(dx, dy, dz));
        int code = rows[row + SECTOR_REACHES + (pair >>> 2)] >>> (Byte.SIZE * pair) & 0xFF;
        float reach = Float.intBitsToFloat((code + MIN_CODE) << DROPPED_BITS) + Ball.MARGIN;
        return Float.floatToRawIntBits(dx * dx + dy * dy + dz * dz - reach * reach);
    }

    private float getFloat(int offset) {
        return Float.intBitsToFloat(rows[offset]);
    }
}
