package com.dellwyn.skyline.server.simulation;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;
import org.slf4j.helpers.FormattingTuple;
import org.slf4j.helpers.MessageFormatter;

/** Takes the log messages of a simulation. An error is a violation unless it is expected. */
final class LogMonitor extends TurboFilter {

    private static final List<String> EXPECTED_ERRORS = List.of(
            SimulatedDisk.FULL_DISK_MESSAGE,
            // MicroRaft's timer of a transfer that has ended, which then does nothing.
            "no leadership transfer state for target",
            // Unlike POSIX, the file system in memory deletes no open file.
            "file still open");

    /** Static, because SLF4J returns a substitute to other threads during its initialization. */
    private static final LoggerContext LOGGERS = (LoggerContext) LoggerFactory.getILoggerFactory();

    /** The monitor of the simulation to which a thread belongs. */
    private static final InheritableThreadLocal<LogMonitor> THREAD_MONITOR = new InheritableThreadLocal<>();

    private final List<String> expectedErrors = new ArrayList<>(EXPECTED_ERRORS);
    private final Simulation simulation;
    private final Thread driverThread = Thread.currentThread();

    LogMonitor(Simulation simulation) {
        this.simulation = simulation;
        THREAD_MONITOR.set(this);
        start();
        LOGGERS.addTurboFilter(this);
    }

    void expectError(String text) {
        expectedErrors.add(text);
    }

    void uninstall() {
        THREAD_MONITOR.remove();
        LOGGERS.getTurboFilterList().remove(this);
    }

    @Override
    public FilterReply decide(
            @Nullable Marker marker,
            Logger logger,
            Level level,
            @Nullable String format,
            Object @Nullable [] arguments,
            @Nullable Throwable thrown) {
        Thread thread = Thread.currentThread();
        if (THREAD_MONITOR.get() != this
                || (thread != driverThread && !thread.getName().startsWith(SimulatedProcess.THREAD_PREFIX))) {
            return FilterReply.NEUTRAL;
        }
        if (format != null
                && (level == Level.ERROR || (Simulation.isVerbose() && level.isGreaterOrEqual(Level.INFO)))) {
            FormattingTuple message = MessageFormatter.arrayFormat(format, arguments);
            Throwable cause = thrown != null ? thrown : message.getThrowable();
            simulation.log("%s %s %s %s", thread.getName(), level, message.getMessage(), cause == null ? "" : cause);
            if (level == Level.ERROR && expectedErrors.stream().noneMatch((message.getMessage() + cause)::contains)) {
                simulation.reportViolation(thread.getName() + " logged: " + message.getMessage() + ": " + cause, cause);
            }
        }
        return FilterReply.DENY;
    }
}
