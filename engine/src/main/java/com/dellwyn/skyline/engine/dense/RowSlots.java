package com.dellwyn.skyline.engine.dense;

import java.util.function.IntConsumer;

/** Names the trucks that a row of the truck index stands for. Calls may be concurrent. */
public interface RowSlots {
    /** A row may stand for several trucks, and a truck may have several rows. */
    void visitSlots(int row, IntConsumer visitor);
}
