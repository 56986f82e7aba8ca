package com.dellwyn.skyline.server.node;

import static java.util.Objects.requireNonNull;

import com.dellwyn.skyline.server.control.plan.Planner;
import com.dellwyn.skyline.server.partition.state.Formats;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/** The versions of this program. */
public final class Versions {
    /** Raise it in a release that changes a peer message incompatibly. 0.1.0 has protocol 1, and 0.2.0 to 0.4.0 have 3 to 5. */
    private static final int PEER_PROTOCOL = 7;

    private Versions() {}

    /** Returns the release, followed by {@code +} and the commit if the build knew it. */
    public static String getBuildVersion() {
        try (InputStream input = requireNonNull(Versions.class.getResourceAsStream("/skyline-version.txt"))) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8).strip();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Includes the replicated formats, so a change of one separates old and new nodes by itself. */
    public static String getPeerProtocol() {
        return "peer protocol %d, partition format %d, control format %d"
                .formatted(PEER_PROTOCOL, Formats.VERSION, Planner.FORMAT_VERSION);
    }
}
