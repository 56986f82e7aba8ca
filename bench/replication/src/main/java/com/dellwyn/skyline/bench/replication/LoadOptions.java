package com.dellwyn.skyline.bench.replication;

import picocli.CommandLine.Option;

/** The options that the benchmark passes on to its nodes. */
final class LoadOptions {
    enum Library {
        RAFT_HOST,
        RATIS
    }

    @Option(names = "--library", description = "${COMPLETION-CANDIDATES}; default ${DEFAULT-VALUE}")
    Library library = Library.RAFT_HOST;

    @Option(names = "--groups", description = "default ${DEFAULT-VALUE}")
    int groupCount = 40;

    @Option(names = "--updates-per-second", description = "110 bytes each; default ${DEFAULT-VALUE}")
    int updatesPerSecond = 60_000;

    @Option(names = "--batch-ms", description = "the mean interval between a group's entries; default ${DEFAULT-VALUE}")
    int batchIntervalMs = 30;

    @Option(
            names = "--unaligned",
            description =
                    "each group has its own random schedule; by default a node proposes to all its groups at once, as the partition role does")
    boolean unaligned;

    @Option(names = "--warmup-seconds", description = "default ${DEFAULT-VALUE}")
    int warmupSeconds = 25;

    @Option(names = "--seconds", description = "default ${DEFAULT-VALUE}")
    int measuredSeconds = 20;

    @Option(names = "--seed", description = "default ${DEFAULT-VALUE}")
    long seed = 1;
}
