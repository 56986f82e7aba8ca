package com.dellwyn.skyline.bench.verify;

import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.bench.oracle.Oracle;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Rebuilds the fleet at a rising series of cuts. One thread advances it. */
public interface FleetHistory {
    /** Receives each update of the driver before it is sent. Called by any one thread. */
    default void onUpdateSubmitted(Update update, CompletableFuture<UpdateResult> result) {}

    /** Establishes the first state, after the fleet is loaded. */
    void initializeFleet();

    /** Returns the cut of the current state. */
    long[] getCut();

    /**
     * Advances to {@code cut}, which includes {@link #getCut}.
     *
     * @return the fleet at {@code cut}, or empty if an update with an unknown outcome leaves it undetermined
     */
    Optional<Oracle> advanceTo(long[] cut);
}
