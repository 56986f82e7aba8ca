package com.dellwyn.skyline.engine.dense;

import java.util.function.IntConsumer;

/** Names the trucks that a row of the truck index stands for. Calls may be concurrent. */
public interface RowSlots {
    /**
     * Visits up to {@code maxCount} trucks of {@code row}, the same on each call, and returns the number of all. The trucks
     * of a row have equal criteria, fixes and weights, and are dense only if they are alone. A truck may have several rows.
     */
    int visitSlots(int row, int maxCount, IntConsumer visitor);
}
