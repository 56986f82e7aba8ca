package com.dellwyn.skyline.server.security;

import com.google.common.collect.ImmutableSet;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;

/** The named sets of scopes that a static token can have. */
public enum AccessLevel {
    DISPATCHER(Scope.QUERY, Scope.HOLD),
    READ(Scope.QUERY, Scope.FEED, Scope.MONITOR),
    WRITE(Scope.QUERY, Scope.HOLD, Scope.WRITE, Scope.FEED, Scope.MONITOR),
    MONITOR(Scope.MONITOR),
    ADMIN(Scope.ADMIN);

    private final ImmutableSet<Scope> scopes;

    AccessLevel(Scope... scopes) {
        this.scopes = ImmutableSet.copyOf(scopes);
    }

    static Optional<AccessLevel> findByName(String name) {
        return Arrays.stream(values())
                .filter(level -> level.toString().equals(name))
                .findFirst();
    }

    public ImmutableSet<Scope> getScopes() {
        return scopes;
    }

    /** Returns the lower-case name that files and messages use. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
