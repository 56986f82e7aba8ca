package com.dellwyn.skyline.server.security;

import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.util.JSONObjectUtils;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.ParseException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
        KeyParser parser = new KeyParser(file);
        WatchedFiles<JWKSet> keys =
                new WatchedFiles<>(List.of(file), () -> parser.parseKeys(Files.readString(file)), verifier::setKeys);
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
        KeyParser parser = new KeyParser(url);
        AtomicBoolean isFailing = new AtomicBoolean();
        Runnable poll = () -> {
            try {
                verifier.setKeys(parser.parseKeys(fetchBody(client, url)));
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

    private static String fetchBody(HttpClient client, URI url) throws IOException, InterruptedException {
        CompletableFuture<HttpResponse<String>> call = client.sendAsync(
                HttpRequest.newBuilder(url).build(),
                HttpResponse.BodyHandlers.limiting(HttpResponse.BodyHandlers.ofString(), MAX_BODY_BYTES));
        try {
            // A request's own timeout ends with the response's headers.
            HttpResponse<String> response = call.get(FETCH_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
            if (response.statusCode() != 200) {
                throw new IOException("the HTTP status is %d, but must be 200".formatted(response.statusCode()));
            }
            return response.body();
        } catch (ExecutionException | TimeoutException e) {
            throw new IOException(Objects.requireNonNullElse(e.getCause(), e).toString(), e);
        } finally {
            call.cancel(true);
        }
    }

    /** Reads the successive key sets of one source. */
    private static final class KeyParser {
        private final Object source;
        private List<String> loggedProblems = List.of();

        KeyParser(Object source) {
            this.source = source;
        }

        /** Skips an entry that is no valid key, as RFC 7517 requires, so that the removal of other keys still applies. */
        JWKSet parseKeys(String json) throws IOException {
            List<Object> entries = parseEntries(json);
            List<JWK> keys = new ArrayList<>();
            List<String> problems = new ArrayList<>();
            for (int index = 0; index < entries.size(); index++) {
                try {
                    keys.add(JWK.parse(JSONObjectUtils.getJSONObject(Map.of("entry", entries.get(index)), "entry")));
                } catch (ParseException | RuntimeException e) {
                    problems.add("keys[%d]: %s".formatted(index, e.getMessage()));
                }
            }
            if (!problems.isEmpty() && !problems.equals(loggedProblems)) {
                LOG.warn(
                        "Ignoring {} of the {} entries of {}. The first is {}",
                        problems.size(),
                        entries.size(),
                        source,
                        problems.getFirst());
            }
            loggedProblems = problems;
            // The verifier would fail at a key on another curve before it has tried the next key.
            keys.removeIf(key -> key instanceof ECKey ecKey && !ecKey.getCurve().equals(Curve.P_256));
            return new JWKSet(keys).toPublicJWKSet();
        }

        private List<Object> parseEntries(String json) throws IOException {
            try {
                return Objects.requireNonNull(
                        JSONObjectUtils.getJSONArray(JSONObjectUtils.parse(json), "keys"), "keys is missing");
            } catch (ParseException | RuntimeException e) {
                // The parser throws an unchecked exception for a null.
                throw new IOException("%s is not a JSON Web Key Set: %s".formatted(source, e.getMessage()), e);
            }
        }
    }
}
