package com.dellwyn.skyline.server.launch;

/** A local cluster could not be started, opened or stopped. The message is fit for the user. */
public final class LaunchException extends RuntimeException {
    LaunchException(String message) {
        super(message);
    }

    LaunchException(String message, Throwable cause) {
        super(message, cause);
    }
}
