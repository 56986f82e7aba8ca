package com.dellwyn.skyline.server.security;

import java.util.Set;

/**
 * The owner of a valid token.
 *
 * @param subject is the same on every gateway, and never reveals the token. Its prefix names the kind of token, so that no
 *     identity provider can issue the subject of a static token.
 * @param carrierId whose trucks the scope {@code carrier} may update. It is empty without that scope.
 */
public record Caller(String subject, Set<Scope> scopes, String carrierId) {
    /** Every client of a gateway without tokens. */
    public static final Caller ANONYMOUS = new Caller("anonymous", Set.of(Scope.ADMIN));

    public Caller(String subject, Set<Scope> scopes) {
        this(subject, scopes, "");
    }

    public boolean allows(Scope scope) {
        return scopes.contains(scope)
                || scopes.contains(Scope.ADMIN)
                || (scope == Scope.CARRIER && scopes.contains(Scope.WRITE));
    }
}
