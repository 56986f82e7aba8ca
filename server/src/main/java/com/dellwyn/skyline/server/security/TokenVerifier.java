package com.dellwyn.skyline.server.security;

/** Thread-safe and non-blocking. The result for one token can change at any time. */
@FunctionalInterface
public interface TokenVerifier {
    /** Throws a status if the bearer token is not valid now. Its message never quotes the token. */
    Caller verifyToken(String token);
}
