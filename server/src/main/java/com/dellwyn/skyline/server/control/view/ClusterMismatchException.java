package com.dellwyn.skyline.server.control.view;

/** The node's configuration contradicts its cluster or its data directory, so the node must not run. */
public final class ClusterMismatchException extends RuntimeException {
    public ClusterMismatchException(String message) {
        super(message);
    }
}
