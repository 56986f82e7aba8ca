package com.dellwyn.skyline.server.security;

import java.util.Locale;

/** A kind of call that a token may allow. Only {@link #ADMIN} includes other scopes. */
public enum Scope {
    QUERY,
    HOLD,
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
