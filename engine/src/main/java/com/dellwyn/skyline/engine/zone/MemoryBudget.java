package com.dellwyn.skyline.engine.zone;

/** Observes the heap usage of a zone, also during a batch, so that a zone that cannot fit fails before the process does. */
public interface MemoryBudget {
    MemoryBudget UNLIMITED = _ -> {};

    /**
     * The heap usage of a zone.
     *
     * @param truckBytes candidates, indices, certificates and kept products
     * @param queryBytes stored values, watches and dense proofs
     * @param batchBytes the pending changes of the current batch, with their encoded form
     */
    record Usage(long truckBytes, long queryBytes, long batchBytes) {
        public static final Usage NONE = new Usage(0, 0, 0);

        public long getTotalBytes() {
            return truckBytes + queryBytes + batchBytes;
        }
    }

    /** Called on the zone's thread after each bounded step of work. If it throws, the zone must be discarded. */
    void checkUsage(Usage usage);

    /**
     * The same before a step after which the zone holds up to {@code byteCount} bytes beyond the last usage. Reservations are not
     * added, so a later one must include an earlier one that no usage has followed.
     */
    default void reserveBytes(long byteCount) {}

    /** Returns how much the zone may use for state that only saves time. It releases such state if that exceeds the result by half. */
    default long getCacheLimitBytes() {
        return Long.MAX_VALUE;
    }

    /** Reserves {@code otherBytes} and one array of {@code arrayBytes}, which needs contiguous memory. */
    default void reserveArray(long arrayBytes, long otherBytes) {
        reserveBytes(arrayBytes + otherBytes);
    }
}
