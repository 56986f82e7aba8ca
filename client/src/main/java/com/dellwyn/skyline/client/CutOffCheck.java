package com.dellwyn.skyline.client;

import com.dellwyn.skyline.client.HealthCheck.Reachability;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Marks a gateway as cut off while it does not reach a partition that another gateway reaches. In an outage of the
 * partition itself a reconnect would gain nothing. See journal/silent-failures.md.
 */
final class CutOffCheck implements Runnable {
    private static final long MAX_INTERVAL_MS = 1_000;

    private final Gateway gateway;
    private final Supplier<List<Gateway>> alternatives;
    private final Function<Gateway, Reachability> prober;

    CutOffCheck(Gateway gateway, Supplier<List<Gateway>> alternatives, Function<Gateway, Reachability> prober) {
        this.gateway = gateway;
        this.alternatives = alternatives;
        this.prober = prober;
    }

    /** Blocks until the gateway reaches every partition or does not respond, or until it is interrupted. */
    @Override
    public void run() {
        try {
            for (long intervalMs = SilenceDetector.TICK_MS; checkGateway(); ) {
                Thread.sleep(intervalMs);
                intervalMs = Math.min(MAX_INTERVAL_MS, intervalMs * 3 / 2);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns whether the gateway needs another check. */
    boolean checkGateway() {
        Reachability own = prober.apply(gateway);
        gateway.isCutOff = own == Reachability.INCOMPLETE
                && alternatives.get().stream().anyMatch(other -> prober.apply(other) == Reachability.COMPLETE);
        return own == Reachability.INCOMPLETE || own == Reachability.UNSETTLED;
    }
}
