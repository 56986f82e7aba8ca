package com.dellwyn.skyline.cli;

import com.dellwyn.skyline.client.ClientOptions;
import com.dellwyn.skyline.client.SkylineClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that connects to a cluster. */
final class ConnectionOptions {
    @Option(
            names = "--url",
            paramLabel = "URL",
            split = ",",
            required = true,
            defaultValue = "${env:SKYLINE_URL}",
            description = "A gateway, or several for failover. Default: the SKYLINE_URL variable.")
    List<String> urls = List.of();

    @Option(
            names = "--ca",
            paramLabel = "FILE",
            defaultValue = "${env:SKYLINE_CA}",
            description = "The CA certificate for https URLs. Default: the SKYLINE_CA variable.")
    @Nullable
    Path caCertificate;

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            description = "A file that holds the access token. Default: the token in the SKYLINE_TOKEN variable.")
    @Nullable
    Path tokenFile;

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            converter = Seconds.class,
            description = "For how long to retry. Default: 10; for import 30.")
    @Nullable
    Duration timeout;

    Duration getTimeout() {
        return timeout == null ? Duration.ofSeconds(10) : timeout;
    }

    SkylineClient openClient() throws IOException {
        return new SkylineClient(createOptions().setTimeout(getTimeout()));
    }

    /** Returns options whose timeout is the library's default unless the user gave one. */
    ClientOptions createOptions() throws IOException {
        String token = tokenFile == null ? System.getenv("SKYLINE_TOKEN") : Files.readString(tokenFile);
        ClientOptions options = new ClientOptions(urls)
                .setCaCertificate(caCertificate)
                .setToken(token == null || token.isBlank() ? null : token.strip());
        return timeout == null ? options : options.setTimeout(timeout);
    }
}
