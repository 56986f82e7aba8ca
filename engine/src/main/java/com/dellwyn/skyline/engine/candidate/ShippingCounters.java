package com.dellwyn.skyline.engine.candidate;

/** Counts the candidate changes of a partition, snapshots aside. */
public final class ShippingCounters {
    long shippedCount;
    long filteredCount;

    /** Returns the number of changes sent to zones. */
    public long getShippedCount() {
        return shippedCount;
    }

    /** Returns the number of truck changes that local pruning would have sent, but a filter hid. */
    public long getFilteredCount() {
        return filteredCount;
    }
}
