package com.dellwyn.skyline.bench.fault;

import java.io.BufferedWriter;
import java.io.IOException;
import java.time.Duration;

/** Takes 90% of the time from a process, by stopping it for 450 ms of every 500 ms. */
final class SlowProcess {
    private static final long STOPPED_MS = 450;
    private static final long RUNNING_MS = 50;

    /** One shell sends all signals, because the start of a process per signal can take longer than {@code RUNNING_MS}. */
    private static final String SIGNAL_SCRIPT =
            "while read -r signal; do kill -s \"$signal\" \"$0\" || exit 1; echo; done; kill -s CONT \"$0\"";

    private SlowProcess() {}

    /** Blocks for {@code duration}, and returns the measured share of it for which {@code pid} was stopped, in percent. */
    static long throttleProcess(long pid, Duration duration) throws IOException {
        Process shell = new ProcessBuilder("sh", "-c", SIGNAL_SCRIPT, Long.toString(pid)).start();
        long startNs = System.nanoTime();
        long stoppedNs = 0;
        try (BufferedWriter _ = shell.outputWriter()) {
            while (System.nanoTime() - startNs < duration.toNanos()) {
                long stopNs = sendSignal(shell, "STOP");
                Waits.sleepMs(STOPPED_MS);
                stoppedNs += sendSignal(shell, "CONT") - stopNs;
                Waits.sleepMs(RUNNING_MS);
            }
        }
        return Math.round(100.0 * stoppedNs / (System.nanoTime() - startNs));
    }

    /** Returns the time at which the shell has confirmed the signal. */
    private static long sendSignal(Process shell, String signal) throws IOException {
        shell.outputWriter().append(signal).append('\n').flush();
        if (shell.inputReader().readLine() == null) {
            throw new IllegalStateException("SIG%s to the slow node failed: %s"
                    .formatted(signal, shell.errorReader().readAllAsString().strip()));
        }
        return System.nanoTime();
    }
}
