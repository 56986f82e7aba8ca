package com.dellwyn.skyline.server.node;

import com.dellwyn.skyline.server.gateway.GatewayOptions;
import com.dellwyn.skyline.server.proto.JwtSettings;
import com.dellwyn.skyline.server.proto.NodeSettings;
import com.dellwyn.skyline.server.runtime.TaskGuard;
import com.dellwyn.skyline.server.security.Caller;
import com.dellwyn.skyline.server.security.JwksSource;
import com.dellwyn.skyline.server.security.JwtVerifier;
import com.dellwyn.skyline.server.security.PeerTls;
import com.dellwyn.skyline.server.security.SecurityDirectory;
import com.dellwyn.skyline.server.security.TokenVerifier;
import com.dellwyn.skyline.server.transport.HostPort;
import io.grpc.StatusRuntimeException;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/** Loads a node's certificates, tokens and JWT keys, and keeps them current. */
final class NodeSecurity implements AutoCloseable {
    private static final Duration FILE_POLL_INTERVAL = Duration.ofSeconds(1);

    /** With two threads, a slow identity provider does not delay the revocation of a static token. */
    private final ScheduledExecutorService timer = Executors.newScheduledThreadPool(
            2, Thread.ofPlatform().name("credentials-", 0).daemon().factory());

    private final NodeSettings settings;
    private final @Nullable SecurityDirectory directory;
    private final @Nullable JwtVerifier jwts;
    private final @Nullable JwksSource keys;

    /** Throws a {@link ConfigException} that names the setting, the file and the cause. */
    NodeSecurity(NodeConfig config) {
        settings = config.getSettings();
        directory = config.loadSecurityDirectory().orElse(null);
        JwtSettings jwt = settings.getJwt();
        jwts = settings.hasJwt() ? new JwtVerifier(jwt.getIssuer(), jwt.getAudience(), InstantSource.system()) : null;
        keys = jwts == null ? null : createKeySource(config, jwts);
        if (directory != null) {
            TaskGuard.repeatTask(timer, FILE_POLL_INTERVAL, directory::reloadChangedFiles);
        }
        if (keys != null) {
            TaskGuard.scheduleTask(timer, 0, () -> {
                TaskGuard.runLogged(keys.poll());
                TaskGuard.repeatTask(timer, keys.pollInterval(), keys.poll());
            });
        }
    }

    /** Returns null for plain text. */
    @Nullable
    PeerTls getPeerTls() {
        return directory == null ? null : directory.getPeerTls();
    }

    GatewayOptions createGatewayOptions() {
        HostPort address = HostPort.parse(settings.getPublicAddress());
        return new GatewayOptions(
                address.host(),
                address.port(),
                directory == null ? null : directory::getPublicKeyPair,
                createVerifier(),
                GatewayOptions.Limits.DEFAULT,
                Set.copyOf(settings.getAllowedOriginsList()),
                Duration.ofSeconds(settings.getIdleTimeoutSeconds()));
    }

    void registerMeters(MeterRegistry registry) {
        Gauge.builder("skyline.credentials.reload.failing", () -> isReloadFailing() ? 1 : 0)
                .register(registry);
        if (directory != null) {
            directory
                    .getExpiries()
                    .forEach((name, expiry) -> Gauge.builder("skyline.certificate.expiry.timestamp.seconds", expiry)
                            .tag("certificate", name)
                            .register(registry));
        }
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }

    private boolean isReloadFailing() {
        return (directory != null && directory.isReloadFailing())
                || (keys != null && keys.isFailing().getAsBoolean());
    }

    private @Nullable TokenVerifier createVerifier() {
        if (directory == null || jwts == null) {
            return directory == null ? jwts : directory;
        }
        return token -> verifyToken(token, directory, jwts);
    }

    /** A static token may be any text, so it can have the form of a JWT. */
    private static Caller verifyToken(String token, SecurityDirectory staticTokens, JwtVerifier jwts) {
        if (!JwtVerifier.hasJwtForm(token)) {
            return staticTokens.verifyToken(token);
        }
        try {
            return jwts.verifyToken(token);
        } catch (StatusRuntimeException jwtFailure) {
            try {
                return staticTokens.verifyToken(token);
            } catch (StatusRuntimeException _) {
                throw jwtFailure;
            }
        }
    }

    private static JwksSource createKeySource(NodeConfig config, JwtVerifier verifier) {
        JwtSettings jwt = config.getSettings().getJwt();
        try {
            return jwt.hasJwksFile()
                    ? JwksSource.watchFile(config.resolvePath(jwt.getJwksFile()), verifier)
                    : JwksSource.watchUrl(
                            URI.create(jwt.getJwksUrl()),
                            jwt.hasCaFile() ? config.resolvePath(jwt.getCaFile()) : null,
                            verifier);
        } catch (IOException e) {
            throw new ConfigException(
                    "%s is invalid: %s".formatted(jwt.hasJwksFile() ? "jwt.jwks_file" : "jwt.ca_file", e), e);
        }
    }
}
