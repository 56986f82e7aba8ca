package com.dellwyn.skyline.cli.output;

import java.io.PrintWriter;
import java.util.concurrent.TimeUnit;

/** Progress on standard error: a bar on a terminal, otherwise a line every five seconds. Thread-safe. */
public final class ProgressBar implements AutoCloseable {
    private static final int WIDTH = 30;
    private static final String CLEAR_LINE = "\r\033[K";

    private final PrintWriter err;
    private final boolean onTerminal = Terminal.isStandardError();
    private final long intervalNanos = TimeUnit.MILLISECONDS.toNanos(onTerminal ? 100 : 5_000);
    private long lastDrawNanos = System.nanoTime();

    public ProgressBar(PrintWriter err) {
        this.err = err;
    }

    /** Reports {@code count} items of {@code unit}. {@code fraction} is in [0, 1], or NaN if the total is unknown. */
    public synchronized void showProgress(double fraction, long count, String unit) {
        long nowNanos = System.nanoTime();
        if (nowNanos - lastDrawNanos < intervalNanos) {
            return;
        }
        lastDrawNanos = nowNanos;
        String line = "%,d %s".formatted(count, unit);
        if (!Double.isNaN(fraction)) {
            double clamped = Math.clamp(fraction, 0, 1);
            int filledCount = (int) (WIDTH * clamped);
            line = "[%s%s] %3.0f%%  %s"
                    .formatted("#".repeat(filledCount), ".".repeat(WIDTH - filledCount), 100 * clamped, line);
        }
        err.print(onTerminal ? CLEAR_LINE + line : line + "\n");
        err.flush();
    }

    /** Prints {@code message} on a line of its own, above the bar. */
    public synchronized void printMessage(String message) {
        err.println((onTerminal ? CLEAR_LINE : "") + Terminal.escapeText(message));
    }

    @Override
    public synchronized void close() {
        err.print(onTerminal ? CLEAR_LINE : "");
        err.flush();
    }
}
