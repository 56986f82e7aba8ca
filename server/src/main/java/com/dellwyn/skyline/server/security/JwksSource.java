package com.dellwyn.skyline.server.security;

import com.nimbusds.jose.jwk.JWKSet;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.ParseException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link JwtVerifier}'s keys current. While the source fails, the last keys stay in use. It polls instead of
 * fetching for an unknown key id, so that a removed key is noticed, and no request waits for the identity provider.
 *
 * @param poll must be run by one thread, with {@code pollInterval} between runs
 */
public record JwksSource(Runnable poll, Duration pollInterval, BooleanSupplier isFailing) {
    private static final Logger LOG = LoggerFactory.getLogger(JwksSource.class);
    private static final Duration FILE_INTERVAL = Duration.ofSeconds(1);
    private static final Duration URL_INTERVAL = Duration.ofSeconds(5);
    private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(4);
    private static final int MAX_BODY_BYTES = 1 << 20;

    /** Reads the file now, and throws if it is invalid. */
    public static JwksSource watchFile(Path file, JwtVerifier verifier) throws IOException {
        WatchedFiles<JWKSet> keys =
                new WatchedFiles<>(List.of(file), () -> parseKeys(Files.readString(file), file), verifier::setKeys);
        return new JwksSource(keys::reloadIfChanged, FILE_INTERVAL, keys::isFailing);
    }

    /** {@code caFile} replaces the JDK's authorities. The first poll is the first fetch. */
    public static JwksSource watchUrl(URI url, @Nullable Path caFile, JwtVerifier verifier) throws IOException {
        HttpClient.Builder builder =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(FETCH_TIMEOUT);
        if (caFile != null) {
            builder.sslContext(Credentials.createClientContext(caFile));
        }
        HttpClient client = builder.build();
        AtomicBoolean isFailing = new AtomicBoolean();
        Runnable poll = () -> {
            try {
                verifier.setKeys(fetchKeys(client, url));
                if (isFailing.getAndSet(false)) {
                    LOG.info("jwt.jwks_url {} answers again", url);
                }
            } catch (IOException e) {
                if (!isFailing.getAndSet(true)) {
                    LOG.warn("Cannot read jwt.jwks_url {}, so any earlier keys stay in use: {}", url, e.getMessage());
                }
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        };
        return new JwksSource(poll, URL_INTERVAL, isFailing::get);
    }

    private static JWKSet fetchKeys(HttpClient client, URI url) throws IOException, InterruptedException {
        CompletableFuture<HttpResponse<String>> call = client.sendAsync(
                HttpRequest.newBuilder(url).build(),
                HttpResponse.BodyHandlers.limiting(HttpResponse.BodyHandlers.ofString(), MAX_BODY_BYTES));
        try {
            // A request's own timeout ends with the response's headers.
            HttpResponse<String> response = call.get(FETCH_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
            if (response.statusCode() != 200) {
                throw new IOException("the HTTP status is %d, but must be 200".formatted(response.statusCode()));
            }
            return parseKeys(response.body(), url);
        } catch (ExecutionException | TimeoutException e) {
            throw new IOException(Objects.requireNonNullElse(e.getCause(), e).toString(), e);
        } finally {
            call.cancel(true);
        }
    }

    private static JWKSet parseKeys(String json, Object source) throws IOException {
        try {
            return JWKSet.parse(json).toPublicJWKSet();
        } catch (ParseException | RuntimeException e) {
            // The parser throws an unchecked exception for a null.
            throw new IOException("%s is not a JSON Web Key Set: %s".formatted(source, e.getMessage()), e);
        }
    }
}
