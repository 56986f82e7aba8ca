package com.dellwyn.skyline.engine.index;

import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.storage.Prefetcher;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;

/** The static criteria of trucks and the balls around their clouds, by slot. A row is usually one cache line. */
public final class TruckTable {
    private static final int ROW_SIZE = 3;

    private final BitSet isPresent = new BitSet();
    private final BitSet isPart = new BitSet();
    private final BitSet isOwnRival = new BitSet();
    private long[] rows = {};
    private int truckCount;

    public int getTruckCount() {
        return truckCount;
    }

    /** Returns a number above every slot in use. */
    public int getSlotLimit() {
        return rows.length / ROW_SIZE;
    }

    long countBytes() {
        return (long) rows.length * Long.BYTES;
    }

    public boolean contains(int slot) {
        return isPresent.get(slot);
    }

    /** Returns the first slot from {@code slot} on that holds a truck, or -1. */
    public int findNextSlot(int slot) {
        return isPresent.nextSetBit(slot);
    }

    public boolean hasParts() {
        return !isPart.isEmpty();
    }

    /** Returns whether the last row in {@code slot} was a {@link RowKind#PART}. */
    public boolean isPart(int slot) {
        return isPart.get(slot);
    }

    /** Returns the slots for which {@link #isPart} holds. Calls may be concurrent, which {@code BitSet.clone} forbids. */
    public BitSet copyPartSlots() {
        BitSet slots = new BitSet();
        slots.or(isPart);
        return slots;
    }

    /** Returns whether the last row in {@code slot} was {@link RowKind#EQUAL_TRUCKS}. */
    public boolean isOwnRival(int slot) {
        return isOwnRival.get(slot);
    }

    public long getCriteria(int slot) {
        return rows[slot * ROW_SIZE];
    }

    public Ball getBall(int slot) {
        long first = rows[slot * ROW_SIZE + 1];
        long second = rows[slot * ROW_SIZE + 2];
        return new Ball(getLow(first), getLow(first >>> 32), getLow(second), getLow(second >>> 32));
    }

    /** Prepares reads of the criteria and the balls of a group of {@code slots}, from {@code position} on. */
    public void prefetchRows(Prefetcher prefetcher, IntArrayList slots, int position) {
        prefetcher.prefetchRows(rows, ROW_SIZE, slots, position);
    }

    /** Returns the last word of a row, so that reading it brings the rest of the row into the cache. */
    long getRowEnd(int slot) {
        return rows[slot * ROW_SIZE + 2];
    }

    void setCriteria(int slot, long criteria) {
        rows[slot * ROW_SIZE] = criteria;
    }

    void put(int slot, long criteria, Ball ball, RowKind kind) {
        if (slot >= getSlotLimit()) {
            rows = Arrays.copyOf(rows, (slot + slot / 4 + 16) * ROW_SIZE);
        }
        truckCount += contains(slot) ? 0 : 1;
        isPresent.set(slot);
        isPart.set(slot, kind == RowKind.PART);
        isOwnRival.set(slot, kind == RowKind.EQUAL_TRUCKS);
        rows[slot * ROW_SIZE] = criteria;
        rows[slot * ROW_SIZE + 1] = packPair(ball.x(), ball.y());
        rows[slot * ROW_SIZE + 2] = packPair(ball.z(), ball.radius());
    }

    void remove(int slot) {
        truckCount -= contains(slot) ? 1 : 0;
        isPresent.clear(slot);
    }

    private static float getLow(long pair) {
        return Float.intBitsToFloat((int) pair);
    }

    private static long packPair(float low, float high) {
        return Integer.toUnsignedLong(Float.floatToRawIntBits(low)) | (long) Float.floatToRawIntBits(high) << 32;
    }
}
