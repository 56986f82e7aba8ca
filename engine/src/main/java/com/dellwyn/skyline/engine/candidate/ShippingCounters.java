package com.dellwyn.skyline.engine.candidate;

/** Counts the candidate changes of a partition and its work, snapshots aside. */
public final class ShippingCounters {
    long shippedCount;
    long filteredCount;
    long reviewCount;
    long searchCount;
    long filterTestCount;

    /** Returns how often a truck was tested against its witnesses. */
    public long getReviewCount() {
        return reviewCount;
    }

    /** Returns how many of those tests searched the index. */
    public long getSearchCount() {
        return searchCount;
    }

    /** Returns how often a truck was tested against the filters of one zone. */
    public long getFilterTestCount() {
        return filterTestCount;
    }

    /** Returns the number of changes sent to zones. */
    public long getShippedCount() {
        return shippedCount;
    }

    /** Returns the number of truck changes that local pruning would have sent, but a filter hid. */
    public long getFilteredCount() {
        return filteredCount;
    }
}
