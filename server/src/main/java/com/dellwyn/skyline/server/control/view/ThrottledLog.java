package com.dellwyn.skyline.server.control.view;

import com.dellwyn.skyline.server.runtime.NodeRuntime;
import org.slf4j.Logger;

/**
 * Logs a recurring problem at intervals, and stays silent about one that ends within a few seconds. One thread only.
 */
public final class ThrottledLog {
    private static final long FIRST_DELAY_MS = 8000;
    private static final long REPEAT_INTERVAL_MS = 30_000;

    private final NodeRuntime runtime;
    private final Logger logger;
    private boolean hasProblem;
    private long nextLogMs;

    public ThrottledLog(Logger logger, NodeRuntime runtime) {
        this.runtime = runtime;
        this.logger = logger;
    }

    public void warn(String message) {
        long nowMs = runtime.getMonotonicMs();
        if (!hasProblem) {
            hasProblem = true;
            nextLogMs = nowMs + FIRST_DELAY_MS;
        } else if (nowMs >= nextLogMs) {
            nextLogMs = nowMs + REPEAT_INTERVAL_MS;
            logger.warn("{}", message);
        }
    }

    public void clearProblem() {
        hasProblem = false;
    }
}
