package com.dellwyn.skyline.bench.overload;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;

/** Pauses the nodes for a share of every 100 ms, as a CPU quota does. */
record SlowNodes(int pausedPercent, List<Long> nodePids) implements Overload.Scenario {
    private static final int PERIOD_MS = 100;

    /** Sends each signal that it reads. The end of its input resumes the nodes, however this process ends. */
    private static final String SIGNAL_SCRIPT =
            "while read -r signal; do kill -$signal \"$@\"; done; kill -CONT \"$@\"";

    SlowNodes {
        if (pausedPercent >= PERIOD_MS) {
            throw new IllegalArgumentException(
                    "--overload-size is %d, but must be below 100 for slow-nodes".formatted(pausedPercent));
        }
    }

    @Override
    public void runUntilInterrupted() throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of("sh", "-c", SIGNAL_SCRIPT, "sh"));
        nodePids.forEach(pid -> command.add(pid.toString()));
        try (PrintWriter signals =
                new PrintWriter(new ProcessBuilder(command).start().outputWriter(), true)) {
            while (!signals.checkError()) {
                signals.println("STOP");
                Thread.sleep(pausedPercent);
                signals.println("CONT");
                Thread.sleep(PERIOD_MS - pausedPercent);
            }
        }
        throw new IOException("the shell that pauses the nodes has ended");
    }
}
