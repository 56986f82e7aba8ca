package com.dellwyn.skyline.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The CA certificate and the token of every command that connects to a cluster. */
public final class CredentialOptions {
    @Option(
            names = "--ca",
            paramLabel = "FILE",
            description = "The CA certificate for https URLs. Default: the SKYLINE_CA variable.")
    @Nullable
    Path caCertificate;

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            description = "A file that holds the access token. Default: the token in the SKYLINE_TOKEN variable.")
    @Nullable
    Path tokenFile;

    /** Refuses {@code --ca} if all of {@code urls} are plain text, because the user expects TLS. */
    public @Nullable Path getCaCertificate(List<String> urls) {
        if (caCertificate == null) {
            String file = System.getenv("SKYLINE_CA");
            return file == null ? null : Path.of(file);
        }
        if (urls.stream().allMatch(url -> url.startsWith("http://"))) {
            throw new IllegalArgumentException(
                    "--ca has no effect with the URLs %s; expected an https URL".formatted(urls));
        }
        return caCertificate;
    }

    /** Unlike a pipe, such a file can be read again. */
    public boolean hasRegularTokenFile() {
        return tokenFile != null && Files.isRegularFile(tokenFile);
    }

    /** Returns null if the token is absent or blank. */
    public @Nullable String readToken() {
        String token = tokenFile == null ? System.getenv("SKYLINE_TOKEN") : readTokenFile(tokenFile);
        return token == null || token.isBlank() ? null : token.strip();
    }

    private static String readTokenFile(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException e) {
            throw new IllegalArgumentException(
                    "--token-file is %s; expected a readable file in UTF-8 (%s)"
                            .formatted(file, e.getClass().getSimpleName()),
                    e);
        }
    }
}
