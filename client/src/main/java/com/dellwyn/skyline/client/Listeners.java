package com.dellwyn.skyline.client;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Calls the user's code, whose failure must not end a thread of this library. */
final class Listeners {
    private static final Logger LOGGER = LoggerFactory.getLogger(Listeners.class);

    private Listeners() {}

    /** Returns false if {@code call} has thrown, and logs that with the {@code consequence}. */
    static boolean tryCall(Runnable call, String consequence) {
        try {
            call.run();
            return true;
        } catch (Throwable failure) {
            try {
                LOGGER.error("A listener threw an exception. {}", consequence, failure);
            } catch (Throwable e) {
                // The failure's getMessage is the listener's code too.
                LOGGER.error("A listener threw a {}. {}", failure.getClass().getName(), consequence);
            }
            return false;
        }
    }
}
