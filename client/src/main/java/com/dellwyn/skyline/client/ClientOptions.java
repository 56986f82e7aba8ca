package com.dellwyn.skyline.client;

import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Settings of a {@link SkylineClient}, which copies them when it is constructed. */
public final class ClientOptions {
    final List<URI> urls;

    @Nullable
    Path caCertificate;

    @Nullable
    String token;

    @Nullable
    Callable<String> tokenProvider;

    Duration timeout = Duration.ofSeconds(30);
    Duration attemptTimeout = Duration.ofSeconds(5);
    Duration silenceTimeout = Duration.ofSeconds(3);
    Duration frameWaitTimeout = Duration.ofMillis(500);
    Duration maxFrameDelay = Duration.ofSeconds(1);
    Duration batchInterval = Duration.ofMillis(5);
    int maxPendingUpdates = 100_000;

    /** A stream that has left its first gateway tries to return after one to three times this. */
    Duration minReturnDelay = Duration.ofSeconds(20);

    // The clocks that measure the age of frames and answers.
    LongSupplier monotonicClockNanos = System::nanoTime;
    LongSupplier systemClockMs = System::currentTimeMillis;

    /** Takes the URLs of one or more gateways, such as {@code http://127.0.0.1:7400}. */
    public ClientOptions(List<String> urls) {
        if (urls.isEmpty()) {
            throw new IllegalArgumentException("urls is empty; expected at least one gateway URL");
        }
        this.urls = urls.stream().map(ClientOptions::parseUrl).toList();
    }

    ClientOptions(ClientOptions other) {
        urls = other.urls;
        caCertificate = other.caCertificate;
        token = other.token;
        tokenProvider = other.tokenProvider;
        timeout = other.timeout;
        attemptTimeout = other.attemptTimeout;
        silenceTimeout = other.silenceTimeout;
        frameWaitTimeout = other.frameWaitTimeout;
        maxFrameDelay = other.maxFrameDelay;
        batchInterval = other.batchInterval;
        maxPendingUpdates = other.maxPendingUpdates;
        minReturnDelay = other.minReturnDelay;
        monotonicClockNanos = other.monotonicClockNanos;
        systemClockMs = other.systemClockMs;
    }

    /** Sets the PEM file of the authority to trust for https URLs. Null selects the JVM's trust store. */
    public ClientOptions setCaCertificate(@Nullable Path caCertificate) {
        this.caCertificate = caCertificate;
        return this;
    }

    /** Sets the bearer token that every call carries, in place of a token provider. */
    public ClientOptions setToken(@Nullable String token) {
        this.token = token == null ? null : requireWellFormedToken(token);
        tokenProvider = null;
        return this;
    }

    /**
     * Sets the source of tokens that expire, in place of a fixed token. The client calls it before its first request, and
     * after a gateway has refused the last token, at most once a second. It may block, but needs its own timeout.
     */
    public ClientOptions setTokenProvider(Callable<String> tokenProvider) {
        this.tokenProvider = tokenProvider;
        token = null;
        return this;
    }

    static String requireWellFormedToken(@Nullable String token) {
        if (token == null || !token.matches("[!-~]+")) {
            throw new IllegalArgumentException("token is malformed; expected printable ASCII without spaces");
        }
        return token;
    }

    /** Sets for how long a call or an update is retried. */
    public ClientOptions setTimeout(Duration timeout) {
        this.timeout = requirePositive("timeout", timeout);
        return this;
    }

    /** Sets for how long one gateway may take before the next one is tried. */
    public ClientOptions setAttemptTimeout(Duration attemptTimeout) {
        this.attemptTimeout = requirePositive("attemptTimeout", attemptTimeout);
        return this;
    }

    /**
     * Sets for how long a watch stream may carry no message before it reconnects. A gateway that sends nothing at all
     * while another responds is left sooner.
     */
    public ClientOptions setSilenceTimeout(Duration silenceTimeout) {
        this.silenceTimeout = requirePositive("silenceTimeout", silenceTimeout);
        return this;
    }

    /** Sets for how long a frame may wait in this process. One that may have waited longer is delivered as stale. */
    public ClientOptions setFrameWaitTimeout(Duration frameWaitTimeout) {
        this.frameWaitTimeout = requirePositive("frameWaitTimeout", frameWaitTimeout);
        return this;
    }

    /**
     * Sets how long a frame may take from the gateway to its listener. One that may have taken longer is stale. So is an
     * answer whose latest frame is 1 s older than that, because its next frame is overdue.
     */
    public ClientOptions setMaxFrameDelay(Duration maxFrameDelay) {
        this.maxFrameDelay = requirePositive("maxFrameDelay", maxFrameDelay);
        return this;
    }

    /** Sets the least time between two update batches of a writer, unless a batch is full. */
    public ClientOptions setBatchInterval(Duration batchInterval) {
        this.batchInterval = requirePositive("batchInterval", batchInterval);
        return this;
    }

    /** Sets the number of updates without a result at which {@link UpdateWriter#submit} blocks. */
    public ClientOptions setMaxPendingUpdates(int maxPendingUpdates) {
        if (maxPendingUpdates < 1) {
            throw new IllegalArgumentException("maxPendingUpdates is " + maxPendingUpdates + "; expected at least 1");
        }
        this.maxPendingUpdates = maxPendingUpdates;
        return this;
    }

    private static Duration requirePositive(String name, Duration value) {
        if (value.compareTo(Duration.ZERO) <= 0) {
            throw new IllegalArgumentException(name + " is " + value + "; expected a positive duration");
        }
        return value;
    }

    private static URI parseUrl(String text) {
        String message = "url is \"" + text + "\"; expected http://HOST:PORT or https://HOST:PORT";
        try {
            URI url = new URI(text);
            boolean hasKnownScheme = "http".equals(url.getScheme()) || "https".equals(url.getScheme());
            if (!hasKnownScheme
                    || url.getHost() == null
                    || url.getPort() > 65_535
                    || url.getPath().length() > 1) {
                throw new IllegalArgumentException(message);
            }
            return url;
        } catch (URISyntaxException e) {
            throw new IllegalArgumentException(message, e);
        }
    }
}
