package com.dellwyn.skyline.server.security;

import com.dellwyn.skyline.engine.model.TruckLabels;
import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.base.Utf8;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKMatcher;
import com.nimbusds.jose.jwk.JWKSelector;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.source.ImmutableJWKSet;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.nio.charset.StandardCharsets;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.Collections;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Verifies the signed JWTs of one issuer. A signature takes up to a millisecond, so each is checked once while its key
 * lasts, and later requests check only the expiry. Thread-safe.
 */
public final class JwtVerifier implements TokenVerifier {
    public static final int MAX_TOKEN_LENGTH = 16 << 10;

    /** The limit of OpenID Connect. */
    private static final int MAX_SUBJECT_LENGTH = 255;

    /** A cause may quote a claim, and a status must fit in the client's limit on headers. */
    private static final int MAX_CAUSE_LENGTH = 300;

    private static final double MAX_TIME_SECONDS = 9e15;

    /** A refusal is not permanent, because nbf may pass. */
    private static final Duration REFUSAL_LIFETIME = Duration.ofSeconds(1);

    private static final long MAX_CACHED_CHARACTER_COUNT =
            Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 64);

    private static final Set<JWSAlgorithm> ALGORITHMS = Set.of(JWSAlgorithm.RS256, JWSAlgorithm.ES256);

    /** One of {@code possibleKeys} has signed the token. */
    private record VerifiedToken(Caller caller, Instant expiry, List<JWK> possibleKeys) {}

    private record RefusedToken(Status status, Instant checkTime) {}

    /** The caches are replaced with the keys, so that no token outlives the key that signed it. */
    private record KeyState(
            JWKSet keys,
            DefaultJWTProcessor<SecurityContext> processor,
            Cache<String, VerifiedToken> cache,
            Cache<String, RefusedToken> refusals) {}

    private final String issuer;
    private final String audience;
    private final InstantSource clock;
    private volatile @Nullable KeyState state;

    public JwtVerifier(String issuer, String audience, InstantSource clock) {
        this.issuer = issuer;
        this.audience = audience;
        this.clock = clock;
    }

    /** Returns whether {@code token} has the three parts of a signed JWT. */
    public static boolean hasJwtForm(String token) {
        return token.indexOf('.') != token.lastIndexOf('.');
    }

    void setKeys(JWKSet keys) {
        KeyState current = state;
        if (current != null && Set.copyOf(current.keys().getKeys()).equals(Set.copyOf(keys.getKeys()))) {
            return;
        }
        DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();
        processor.setJWSTypeVerifier(new DefaultJOSEObjectTypeVerifier<>(
                JOSEObjectType.JWT, new JOSEObjectType("at+jwt"), new JOSEObjectType("application/at+jwt"), null));
        processor.setJWSKeySelector(new JWSVerificationKeySelector<>(ALGORITHMS, new ImmutableJWKSet<>(keys)));
        // Its allowance of 60 s for clock skew remains for nbf only, because verifyToken checks exp without one.
        processor.setJWTClaimsSetVerifier(
                new DefaultJWTClaimsVerifier<>(
                        Collections.singleton(audience),
                        new JWTClaimsSet.Builder().issuer(issuer).build(),
                        Set.of("sub", "exp"),
                        null) {
                    @Override
                    protected Date currentTime() {
                        return Date.from(clock.instant());
                    }
                });
        Cache<String, VerifiedToken> cache = CacheBuilder.newBuilder()
                .maximumWeight(MAX_CACHED_CHARACTER_COUNT)
                .<String, VerifiedToken>weigher((token, _) -> token.length())
                .build();
        if (current != null) {
            // Otherwise a new key would make the event loops verify the tokens of all streams within one second.
            cache.putAll(Maps.filterValues(
                    current.cache().asMap(), verified -> keys.getKeys().containsAll(verified.possibleKeys())));
        }
        // A separate cache, because anyone can fill it.
        Cache<String, RefusedToken> refusals = CacheBuilder.newBuilder()
                .maximumWeight(MAX_CACHED_CHARACTER_COUNT / 8)
                .<String, RefusedToken>weigher((token, _) -> token.length() + 2 * MAX_CAUSE_LENGTH)
                .build();
        state = new KeyState(keys, processor, cache, refusals);
    }

    @Override
    public Caller verifyToken(String token) {
        KeyState current = state;
        if (current == null) {
            throw Status.UNAVAILABLE
                    .withDescription("the gateway has not yet obtained the keys of jwt.jwks_url; its log has the cause")
                    .asRuntimeException();
        }
        VerifiedToken verified = current.cache().getIfPresent(token);
        if (verified == null) {
            verified = parseUnlessRefused(token, current);
            current.cache().put(token, verified);
        }
        if (!clock.instant().isBefore(verified.expiry())) {
            throw createRefusal("it expired at " + verified.expiry());
        }
        return verified.caller();
    }

    private VerifiedToken parseUnlessRefused(String token, KeyState current) {
        Instant now = clock.instant();
        RefusedToken refused = current.refusals().getIfPresent(token);
        if (refused != null && Duration.between(refused.checkTime(), now).abs().compareTo(REFUSAL_LIFETIME) < 0) {
            throw refused.status().asRuntimeException();
        }
        try {
            return parseToken(token, current);
        } catch (StatusRuntimeException e) {
            current.refusals().put(token, new RefusedToken(e.getStatus(), now));
            throw e;
        }
    }

    private static VerifiedToken parseToken(String token, KeyState state) {
        if (token.length() > MAX_TOKEN_LENGTH) {
            throw createRefusal(
                    "it has %d characters, but must have at most %d".formatted(token.length(), MAX_TOKEN_LENGTH));
        }
        SignedJWT jwt;
        JWTClaimsSet claims;
        try {
            jwt = SignedJWT.parse(token);
            claims = state.processor().process(jwt, null);
        } catch (ParseException | RuntimeException e) {
            // The parser throws an unchecked exception for a null.
            throw createRefusal("it is malformed, or has no signature");
        } catch (BadJOSEException | JOSEException e) {
            throw createRefusal(String.valueOf(e.getMessage()));
        }
        String subject = claims.getSubject();
        if (subject == null || subject.isEmpty() || subject.length() > MAX_SUBJECT_LENGTH) {
            throw createRefusal("sub must be text of 1 to %d characters".formatted(MAX_SUBJECT_LENGTH));
        }
        if (claims.getExpirationTime() == null) {
            throw createRefusal("exp must be a number");
        }
        requireTimesInRange(jwt);
        Set<Scope> scopes = parseScopes(claims);
        return new VerifiedToken(
                new Caller("jwt:" + subject, scopes, scopes.contains(Scope.CARRIER) ? parseCarrierId(claims) : ""),
                claims.getExpirationTime().toInstant(),
                new JWKSelector(JWKMatcher.forJWSHeader(jwt.getHeader())).select(state.keys()));
    }

    /** The parser converts the times to milliseconds without a check for overflow. */
    private static void requireTimesInRange(SignedJWT jwt) {
        Map<String, Object> payload = jwt.getPayload().toJSONObject();
        for (String name : List.of("exp", "nbf")) {
            if (payload.get(name) instanceof Number seconds && Math.abs(seconds.doubleValue()) > MAX_TIME_SECONDS) {
                throw createRefusal("%s is %s, but must be a Unix time in seconds".formatted(name, seconds));
            }
        }
    }

    private static String parseCarrierId(JWTClaimsSet claims) {
        if (claims.getClaim("carrier_id") instanceof String carrierId
                && !carrierId.isEmpty()
                && StandardCharsets.UTF_8.newEncoder().canEncode(carrierId)
                && Utf8.encodedLength(carrierId) <= TruckLabels.MAX_CARRIER_BYTES) {
            return carrierId;
        }
        throw createRefusal("the scope carrier requires the claim carrier_id, as text of 1 to %d bytes"
                .formatted(TruckLabels.MAX_CARRIER_BYTES));
    }

    /** Ignores the scopes of other applications. Some providers name the claim scp, or write it as a list. */
    private static Set<Scope> parseScopes(JWTClaimsSet claims) {
        Object claim = claims.getClaims().getOrDefault("scope", claims.getClaim("scp"));
        List<?> names = switch (claim) {
            case String text -> Splitter.on(' ').splitToList(text);
            case List<?> list -> list;
            case null, default -> throw createRefusal("scope must be text or a list");
        };
        return Arrays.stream(Scope.values())
                .filter(scope -> names.contains(scope.toString()))
                .collect(ImmutableSet.toImmutableSet());
    }

    private static StatusRuntimeException createRefusal(String cause) {
        return Status.UNAUTHENTICATED
                .withDescription("the JWT is not valid: " + Ascii.truncate(cause, MAX_CAUSE_LENGTH, "..."))
                .asRuntimeException();
    }
}
