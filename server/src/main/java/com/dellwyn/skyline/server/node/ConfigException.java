package com.dellwyn.skyline.server.node;

/** A configuration that a node cannot run with. The message is fit for the operator. */
public final class ConfigException extends RuntimeException {
    /** The exit code of a process that ends because of this exception. */
    public static final int EXIT_CODE = 2;

    public ConfigException(String message) {
        super(message);
    }

    public ConfigException(String message, Throwable cause) {
        super(message, cause);
    }
}
