package com.dellwyn.skyline.engine.certificate;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * The events of one batch that may affect a certificate. An event is a {@code long}: the affected slot, the rival's slot,
 * and whether the rival may leave or enter the list.
 */
final class EventQueue {
    private static final int MAY_LEAVE = 1;
    private static final int MAY_ENTER = 2;
    private static final int FLAG_BITS = 2;
    private static final int RETAINED_CAPACITY = 1 << 15;

    /** After {@link #groupBySlot}, the affected slots. */
    final IntArrayList slots = new IntArrayList();

    private final LongArrayList events = new LongArrayList();
    private final IntArrayList firstIndices = new IntArrayList();

    static int getRivalSlot(long event) {
        return (int) event >>> FLAG_BITS;
    }

    static boolean mayLeave(long event) {
        return (event & MAY_LEAVE) != 0;
    }

    static boolean mayEnter(long event) {
        return (event & MAY_ENTER) != 0;
    }

    void addEvent(int slot, int rivalSlot, boolean mayLeave, boolean mayEnter) {
        events.add(
                (long) slot << 32 | rivalSlot << FLAG_BITS | (mayLeave ? MAY_LEAVE : 0) | (mayEnter ? MAY_ENTER : 0));
    }

    void moveTo(EventQueue target) {
        target.events.addElements(target.events.size(), events.elements(), 0, events.size());
        clear();
    }

    void groupBySlot() {
        Arrays.sort(events.elements(), 0, events.size());
        for (int index = 0, previousSlot = -1; index < events.size(); index++) {
            int slot = (int) (events.getLong(index) >> 32);
            if (slot != previousSlot) {
                previousSlot = slot;
                slots.add(slot);
                firstIndices.add(index);
            }
        }
        firstIndices.add(events.size());
    }

    /** The events of the slot at {@code position} end where those of the next position start. */
    int getFirstIndex(int position) {
        return firstIndices.getInt(position);
    }

    long getEvent(int index) {
        return events.getLong(index);
    }

    void clear() {
        slots.clear();
        events.clear();
        firstIndices.clear();
        slots.trim(RETAINED_CAPACITY);
        events.trim(RETAINED_CAPACITY);
        firstIndices.trim(RETAINED_CAPACITY);
    }
}
