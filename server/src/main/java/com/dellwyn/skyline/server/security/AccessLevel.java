package com.dellwyn.skyline.server.security;

import java.util.Locale;

/** What a token permits. Each level includes the levels before it. */
public enum AccessLevel {
    READ,
    WRITE,
    ADMIN;

    /** Returns the lower-case name that files and messages use. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
