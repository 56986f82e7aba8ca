package com.dellwyn.skyline.server.node;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/** The release of this program. */
public final class Versions {
    private Versions() {}

    /** Returns the release, followed by {@code +} and the commit if the build knew it. */
    public static String getBuildVersion() {
        try (InputStream input = requireNonNull(Versions.class.getResourceAsStream("/skyline-version.txt"))) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8).strip();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
