package com.dellwyn.skyline.server.security;

import java.util.Locale;

/** A kind of call that a token may allow. {@link #ADMIN} includes all others, and {@link #WRITE} includes {@link #CARRIER}. */
public enum Scope {
    QUERY,
    HOLD,
    CARRIER,
    WRITE,
    FEED,
    MONITOR,
    ADMIN;

    /** Returns the lower-case name that tokens and messages use. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
