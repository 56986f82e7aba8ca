package com.dellwyn.skyline.cli;

import com.dellwyn.skyline.bench.CredentialOptions;
import com.dellwyn.skyline.client.ClientOptions;
import com.dellwyn.skyline.client.SkylineClient;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of every command that connects to a cluster. */
final class ConnectionOptions {
    /** The first query after a start waits until the whole fleet is indexed, which takes about 10 s for 2,000,000 trucks. */
    static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

    @Option(
            names = "--url",
            paramLabel = "URL",
            split = ",",
            required = true,
            defaultValue = "${env:SKYLINE_URL}",
            description = "A gateway, or several for failover. Default: the SKYLINE_URL variable.")
    List<String> urls = List.of();

    @Mixin
    CredentialOptions credentials = new CredentialOptions();

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            converter = Seconds.class,
            description = "For how long to retry. Default: 30; for status 10.")
    @Nullable
    Duration timeout;

    Duration getTimeout(Duration defaultTimeout) {
        return timeout == null ? defaultTimeout : timeout;
    }

    SkylineClient openClient(Duration defaultTimeout) {
        String token = credentials.readToken();
        ClientOptions options = new ClientOptions(urls)
                .setCaCertificate(credentials.getCaCertificate(urls))
                .setToken(token)
                .setTimeout(getTimeout(defaultTimeout));
        if (token != null && credentials.hasRegularTokenFile()) {
            // A long command continues if another program renews the file.
            options.setTokenProvider(() -> Objects.requireNonNull(credentials.readToken(), "--token-file is empty"));
        }
        return new SkylineClient(options);
    }
}
