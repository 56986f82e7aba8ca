package com.dellwyn.skyline.server.node;

import ch.qos.logback.classic.LoggerContext;
import com.dellwyn.skyline.server.runtime.SystemRuntime;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.slf4j.bridge.SLF4JBridgeHandler;

/** The output of a node process. No thread of the node waits for the reader of standard output or standard error. */
final class NodeLog {
    private static final String CONFIG_PROPERTY = "logback.configurationFile";
    private static final Duration PRINT_TIMEOUT = Duration.ofSeconds(1);

    private NodeLog() {}

    /** Must be called before the process creates its first logger. */
    static void configureProcess() {
        System.setProperty(CONFIG_PROPERTY, System.getProperty(CONFIG_PROPERTY, "skyline-node-logback.xml"));
        // gRPC logs through java.util.logging, whose default handler writes synchronously.
        SLF4JBridgeHandler.removeHandlersForRootLogger();
        SLF4JBridgeHandler.install();
    }

    /** Writes the queued entries, for up to the appender's {@code maxFlushTime}. Later entries are discarded. */
    static void stopLogging() {
        if (LoggerFactory.getILoggerFactory() instanceof LoggerContext context) {
            context.stop();
        }
    }

    /** Prints {@code message} to standard error, and waits for that at most {@link #PRINT_TIMEOUT}. */
    static void printError(@Nullable String message) {
        CompletableFuture<Boolean> printed = CompletableFuture.runAsync(
                        () -> System.err.println(message), SystemRuntime.INSTANCE::startVirtualThread)
                .thenApply(_ -> true);
        SystemRuntime.INSTANCE.completeOnTimeout(printed, false, PRINT_TIMEOUT).join();
    }
}
