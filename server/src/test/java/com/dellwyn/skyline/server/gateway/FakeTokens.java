package com.dellwyn.skyline.server.gateway;

import com.dellwyn.skyline.server.security.AccessLevel;
import com.dellwyn.skyline.server.security.Caller;
import com.dellwyn.skyline.server.security.Scope;
import com.dellwyn.skyline.server.security.TokenVerifier;
import io.grpc.Status;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** The tokens r, w and a have the levels read, write and admin, and the name of each scope is a token with only that scope. */
final class FakeTokens implements TokenVerifier {
    final Map<String, Set<Scope>> scopesByToken = new ConcurrentHashMap<>(Map.of(
            "r", AccessLevel.READ.getScopes(), "w", AccessLevel.WRITE.getScopes(), "a", AccessLevel.ADMIN.getScopes()));

    final AtomicInteger checkCount = new AtomicInteger();

    FakeTokens() {
        for (Scope scope : Scope.values()) {
            scopesByToken.put(scope.toString(), Set.of(scope));
        }
    }

    GatewayOptions createOptions() {
        return new GatewayOptions(GatewayFixture.HOST, 0, null, this, GatewayOptions.Limits.DEFAULT);
    }

    @Override
    public Caller verifyToken(String token) {
        Set<Scope> scopes = scopesByToken.get(token);
        checkCount.incrementAndGet();
        if (scopes == null) {
            throw Status.UNAUTHENTICATED.withDescription("the token is unknown").asRuntimeException();
        }
        return new Caller("owner of " + scopes, scopes);
    }
}
