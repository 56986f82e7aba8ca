package com.dellwyn.skyline.bench.driver;

import java.util.Locale;

/** What one process of a run does. */
public enum DriverRole {
    /** Generates a shard's load. Shard 0 also verifies answers. */
    ALL,
    /** Generates a shard's load, and leaves the verification to another process. */
    LOAD,
    /** Only verifies answers; see {@link VerifierRun}. */
    VERIFY;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
