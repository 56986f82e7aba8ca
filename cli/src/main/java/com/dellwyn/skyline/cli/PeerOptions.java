package com.dellwyn.skyline.cli;

import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The options of the commands that call the peer ports of the nodes. */
final class PeerOptions {
    @Option(
            names = "--config",
            required = true,
            paramLabel = "FILE",
            description = "The JSON configuration of a node, for its seeds, cluster_name and security_dir.")
    Path configFile = Path.of("");

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            converter = Seconds.class,
            description = "How long to wait for the nodes. Default: 60.")
    Duration timeout = Duration.ofSeconds(60);
}
