package com.dellwyn.skyline.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.server.Server;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.factories.DefaultJWSSignerFactory;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.jwk.gen.OctetSequenceKeyGenerator;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import io.grpc.Status;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.Date;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JwtVerifierTest {
    private static final Instant START = Instant.parse("2027-01-01T00:00:00Z");
    private static final String ISSUER = "https://login.example.com";

    private static JWK rsaKey;
    private static JWK ecKey;

    private Instant now = START;
    private final JwtVerifier verifier = new JwtVerifier(ISSUER, "skyline", () -> now);

    @BeforeAll
    static void generateKeys() throws JOSEException {
        rsaKey = new RSAKeyGenerator(2048).keyID("rsa").generate();
        ecKey = new ECKeyGenerator(Curve.P_256).keyID("ec").generate();
    }

    @BeforeEach
    void setKeys() {
        verifier.setKeys(new JWKSet(List.of(rsaKey, ecKey)).toPublicJWKSet());
    }

    @Test
    void grantsTheKnownScopesOfBothAlgorithmsInEachSpelling() throws Exception {
        Caller expected = new Caller("jwt:alice", Set.of(Scope.QUERY, Scope.HOLD));

        assertThat(List.of(
                        signToken(createClaims(), rsaKey, JWSAlgorithm.RS256),
                        signToken(createClaims()),
                        signToken(createClaims().audience(List.of("other", "skyline"))),
                        signToken(createClaims().claim("scope", List.of("query", "hold", "administrator"))),
                        signToken(createClaims().claim("scope", null).claim("scp", "query hold")),
                        signToken(createClaims().notBeforeTime(Date.from(START.plusSeconds(30)))),
                        signToken(createClaims().claim("groups", "g".repeat(11_900)))))
                .map(verifier::verifyToken)
                .containsOnly(expected);
    }

    @Test
    void carrierScopeNeedsTheClaimOfItsCarrier() throws Exception {
        JWTClaimsSet.Builder claims = createClaims().claim("scope", "carrier");

        assertThat(verifier.verifyToken(signToken(claims.claim("carrier_id", "acme"))))
                .isEqualTo(new Caller("jwt:alice", Set.of(Scope.CARRIER), "acme"));
        for (Object carrierId : Arrays.asList(null, "", 7, List.of("acme"), "c".repeat(65))) {
            assertRefused(signToken(claims.claim("carrier_id", carrierId)), "carrier_id");
        }
    }

    @Test
    void refusesEachInvalidClaimAndNamesIt() throws Exception {
        assertRefused(signToken(createClaims().issuer(ISSUER + "/")), "iss");
        assertRefused(signToken(createClaims().issuer(null)), "iss");
        assertRefused(signToken(createClaims().audience("other")), "aud");
        assertRefused(signToken(createClaims().audience((String) null)), "aud");
        assertRefused(signToken(createClaims().subject(null)), "sub");
        assertRefused(signToken(createClaims().subject("")), "sub");
        assertRefused(signToken(createClaims().expirationTime(null)), "exp");
        assertRefused(signToken(createClaims().claim("scope", null)), "scope");
        assertRefused(signToken(createClaims().notBeforeTime(Date.from(START.plusSeconds(120)))), "before use time");
        assertRefused(signToken(createClaims().claim("groups", "g".repeat(12_300))), "at most 16384");
    }

    @Test
    void refusesATokenThatNoConfiguredKeyHasSignedWithAnAllowedAlgorithm() throws Exception {
        JWK otherKey = new ECKeyGenerator(Curve.P_256).keyID("ec").generate();
        JWK secret = new OctetSequenceKeyGenerator(256).keyID("rsa").generate();

        assertRefused(signToken(createClaims(), otherKey, JWSAlgorithm.ES256), "Invalid signature");
        assertRefused(signToken(createClaims(), secret, JWSAlgorithm.HS256), "algorithm");
        assertRefused(signToken(createClaims(), rsaKey, JWSAlgorithm.RS512), "algorithm");
        assertRefused(new PlainJWT(createClaims().build()).serialize(), "no signature");
        for (String token :
                List.of("a.b.c", "bnVsbA.bnVsbA.AA", "W10.W10.AA", "eyJhbGciOm51bGx9.e30.AA", "x.y.z.x.y")) {
            assertRefused(token, "malformed");
        }
    }

    @Test
    void cachedTokenExpiresAtItsTime() throws Exception {
        String token = signToken(createClaims());
        now = START.plusMillis(599_999);
        assertThat(verifier.verifyToken(token).subject()).isEqualTo("jwt:alice");

        now = START.plusSeconds(600);

        assertRefused(token, "expired at 2027-01-01T00:10:00Z");
    }

    @Test
    void cachedTokenOutlastsOtherKeysButNotAReplacementOfItsOwn() throws Exception {
        String token = signToken(createClaims());
        Caller caller = verifier.verifyToken(token);

        verifier.setKeys(new JWKSet(ecKey).toPublicJWKSet());
        assertThat(verifier.verifyToken(token)).isSameAs(caller);

        verifier.setKeys(new JWKSet(new ECKeyGenerator(Curve.P_256).keyID("ec").generate()).toPublicJWKSet());
        assertRefused(token, "Invalid signature");
    }

    @Test
    void cachedTokenEndsWithItsKeyInTheFile(@TempDir Path directory) throws Exception {
        Path file = Files.writeString(directory.resolve("jwks.json"), "{");
        assertThatIOException()
                .isThrownBy(() -> JwksSource.watchFile(file, verifier))
                .withMessageContaining("jwks.json is not a JSON Web Key Set");
        Files.writeString(file, new JWKSet(ecKey).toString());
        JwksSource source = JwksSource.watchFile(file, verifier);
        String token = signToken(createClaims());
        assertThat(verifier.verifyToken(token).subject()).isEqualTo("jwt:alice");

        Files.writeString(file, new JWKSet(rsaKey).toString());
        source.poll().run();
        source.poll().run();

        assertRefused(token, "no matching key");
    }

    @Test
    void keysOfAUrlOutlastItsFailuresAndFollowItsChanges() throws Exception {
        AtomicReference<String> body = new AtomicReference<>("<html>");
        JwtVerifier urlVerifier = new JwtVerifier(ISSUER, "skyline", () -> now);
        String token = signToken(createClaims());
        try (Server provider = Server.builder()
                .http(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0))
                .service(
                        "/jwks",
                        (_, _) -> body.get() == null
                                ? HttpResponse.of(503)
                                : HttpResponse.of(HttpStatus.OK, MediaType.JSON, body.get()))
                .build()) {
            provider.start().join();
            JwksSource source = JwksSource.watchUrl(
                    URI.create("http://127.0.0.1:" + provider.activeLocalPort() + "/jwks"), null, urlVerifier);
            source.poll().run();
            assertThatThrownBy(() -> urlVerifier.verifyToken(token)).hasMessageStartingWith("UNAVAILABLE");

            for (String nextBody : new String[] {new JWKSet(ecKey).toString(), null, "{}", "null"}) {
                body.set(nextBody);
                source.poll().run();
                assertThat(urlVerifier.verifyToken(token).subject()).isEqualTo("jwt:alice");
            }
            assertThat(source.isFailing().getAsBoolean()).isTrue();

            body.set(new JWKSet(rsaKey).toString());
            source.poll().run();
            assertThat(source.isFailing().getAsBoolean()).isFalse();
            assertThatThrownBy(() -> urlVerifier.verifyToken(token)).hasMessageStartingWith("UNAUTHENTICATED");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"{\"kty\": \"EC\", \"crv\": \"P-256\"}", "{\"kty\": \"RSA\"}", "{}", "null", "7", "[]"})
    void unusableEntryDoesNotKeepAWithdrawnKey(String entry, @TempDir Path directory) throws Exception {
        Path file = Files.writeString(directory.resolve("jwks.json"), new JWKSet(ecKey).toString());
        JwksSource source = JwksSource.watchFile(file, verifier);

        Files.writeString(file, "{\"keys\": [%s, %s]}".formatted(entry, rsaKey.toPublicJWK()));
        source.poll().run();
        source.poll().run();

        assertRefused(signToken(createClaims()), "no matching key");
        assertThat(verifier.verifyToken(signToken(createClaims(), rsaKey, JWSAlgorithm.RS256))
                        .subject())
                .isEqualTo("jwt:alice");
    }

    @Test
    void keyOnAnotherCurveDoesNotHideTheNextKey(@TempDir Path directory) throws Exception {
        JWK otherKey = new ECKeyGenerator(Curve.P_384).keyID("ec").generate();
        Path file = Files.writeString(directory.resolve("jwks.json"), new JWKSet(List.of(otherKey, ecKey)).toString());

        var _ = JwksSource.watchFile(file, verifier);

        assertThat(verifier.verifyToken(signToken(createClaims())).subject()).isEqualTo("jwt:alice");
    }

    @Test
    void timeThatOverflowsInMillisecondsIsRefused() throws Exception {
        assertRefused(signToken(createClaims().claim("exp", -10_000_000_000_000_000L)), "exp");
        assertRefused(signToken(createClaims().claim("nbf", 10_000_000_000_000_000L)), "nbf");
    }

    @Test
    void repeatedTokenIsRefusedWithoutAnotherCheckUntilItMayHaveBecomeValid() throws Exception {
        String token = signToken(createClaims().notBeforeTime(Date.from(START.plusSeconds(120))));
        Status first = Status.fromThrowable(catchThrowable(() -> verifier.verifyToken(token)));

        assertThat(Status.fromThrowable(catchThrowable(() -> verifier.verifyToken(token))))
                .isSameAs(first);
        now = START.plusSeconds(61);
        assertThat(verifier.verifyToken(token).subject()).isEqualTo("jwt:alice");
    }

    private void assertRefused(String token, String expectedCause) {
        assertThatThrownBy(() -> verifier.verifyToken(token))
                .hasMessageStartingWith("UNAUTHENTICATED")
                .hasMessageContaining(expectedCause)
                .hasMessageNotContaining(token);
    }

    private static JWTClaimsSet.Builder createClaims() {
        return new JWTClaimsSet.Builder()
                .issuer(ISSUER)
                .audience("skyline")
                .subject("alice")
                .expirationTime(Date.from(START.plusSeconds(600)))
                .claim("scope", "openid query hold ADMIN");
    }

    private static String signToken(JWTClaimsSet.Builder claims) throws JOSEException {
        return signToken(claims, ecKey, JWSAlgorithm.ES256);
    }

    private static String signToken(JWTClaimsSet.Builder claims, JWK key, JWSAlgorithm algorithm) throws JOSEException {
        SignedJWT token = new SignedJWT(
                new JWSHeader.Builder(algorithm).keyID(key.getKeyID()).build(), claims.build());
        token.sign(new DefaultJWSSignerFactory().createJWSSigner(key, algorithm));
        return token.serialize();
    }
}
