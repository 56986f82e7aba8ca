package com.dellwyn.skyline.cli;

import com.dellwyn.skyline.cli.output.Terminal;
import com.dellwyn.skyline.server.launch.OperatorSession;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/** Repeats a step of an operator's command until it succeeds, and prints what it waits for. */
final class AttemptRunner {
    private static final Duration PRINT_INTERVAL = Duration.ofSeconds(2);

    private final Duration timeout;
    private final PrintWriter progress;
    private String printedReason = "";
    private long nextPrintNs = System.nanoTime() + PRINT_INTERVAL.toNanos();

    AttemptRunner(Duration timeout, PrintWriter progress) {
        this.timeout = timeout;
        this.progress = progress;
    }

    /** {@code attempt} returns what it waits for, or empty at its end. Throws with its last result at the timeout. */
    void repeatAttempt(Supplier<Optional<String>> attempt) {
        OperatorSession.repeatAttempt(() -> attempt.get().map(this::printIfDue), timeout)
                .ifPresent(reason -> {
                    throw new IllegalStateException("--timeout has passed, and the command can be repeated. " + reason);
                });
    }

    private String printIfDue(String reason) {
        if (System.nanoTime() - nextPrintNs >= 0 && !reason.equals(printedReason)) {
            progress.println(Terminal.escapeText(reason));
            printedReason = reason;
            nextPrintNs = System.nanoTime() + PRINT_INTERVAL.toNanos();
        }
        return reason;
    }
}
