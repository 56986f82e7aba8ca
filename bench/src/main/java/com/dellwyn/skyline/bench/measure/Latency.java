package com.dellwyn.skyline.bench.measure;

/** The histograms of a run. A name in lower case is the prefix of its fields in the report. */
public enum Latency {
    END_TO_END,
    ACK,
    FRESHNESS,
    MOVE,
    SUBSCRIBE,
    ONE_SHOT,
    HOLD,
    /** From the subscription of a standing query, before the load, until its first answer. */
    INITIAL_SUBSCRIBE,
    /** From the scheduled time of an operation until the driver passes it to the transport. */
    DRIVER_LAG
}
