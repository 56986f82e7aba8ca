package com.dellwyn.skyline.engine.zone;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.function.IntConsumer;

/** The candidates for which a zone will try to design a filter, because their certificates show them pruned. */
final class OfferQueue {
    private static final int BASE_OFFERS_PER_CUT = 4_000;
    private static final int SUSPENDED_CUT_COUNT = 100;

    private final IntArrayList slots = new IntArrayList();
    private final BitSet isQueued = new BitSet();
    private boolean isEnabled;
    private int suspendedCutCount;

    OfferQueue(boolean isEnabled) {
        this.isEnabled = isEnabled;
    }

    void addSlot(int slot) {
        if (isEnabled && !isQueued.get(slot)) {
            isQueued.set(slot);
            slots.add(slot);
        }
    }

    /** Returns whether more slots wait than one cut takes. */
    boolean hasBacklog() {
        return slots.size() >= BASE_OFFERS_PER_CUT && suspendedCutCount == 0;
    }

    boolean isOffering() {
        return isEnabled && suspendedCutCount == 0;
    }

    /** Offers nothing for a while. */
    void suspendOffers() {
        suspendedCutCount = SUSPENDED_CUT_COUNT;
    }

    void disableOffers() {
        isEnabled = false;
        slots.clear();
    }

    /** Passes one cut's share of the slots to {@code consumer}. */
    void takeSlots(IntConsumer consumer) {
        if (suspendedCutCount > 0) {
            suspendedCutCount--;
            return;
        }
        for (int count = Math.min(slots.size(), BASE_OFFERS_PER_CUT + slots.size() / 4); count > 0; count--) {
            int slot = slots.popInt();
            isQueued.clear(slot);
            consumer.accept(slot);
        }
        slots.trim(BASE_OFFERS_PER_CUT);
    }
}
