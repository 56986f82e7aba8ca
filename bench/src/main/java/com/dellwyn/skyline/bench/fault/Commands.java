package com.dellwyn.skyline.bench.fault;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;

/** Runs the programs that inject faults. */
final class Commands {
    private Commands() {}

    static void runCommand(String... command) {
        runCommand(Map.of(), command);
    }

    /** Throws if the program fails. */
    static void runCommand(Map<String, String> environment, String... command) {
        try {
            ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
            builder.environment().putAll(environment);
            Process process = builder.start();
            List<String> output = process.inputReader().lines().toList();
            if (process.onExit().join().exitValue() != 0) {
                throw new IllegalStateException("%s failed: %s".formatted(List.of(command), output));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
