package com.dellwyn.skyline.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.joran.JoranConfigurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.classic.util.LogbackMDCAdapter;
import ch.qos.logback.core.Appender;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.joran.spi.JoranException;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class NodeLogTest {
    private final LoggerContext context = new LoggerContext();

    @BeforeEach
    void configureLog() throws JoranException {
        context.setMDCAdapter(new LogbackMDCAdapter());
        JoranConfigurator configurator = new JoranConfigurator();
        configurator.setContext(context);
        configurator.doConfigure(NodeMain.class.getResource("/skyline-node-logback.xml"));
    }

    @AfterEach
    void stopLog() {
        context.stop();
    }

    @Test
    void blockedOutputBlocksNoLoggingThread() {
        ByteArrayOutputStream written =
                logWhileBlocked(index -> context.getLogger("test").error("entry {}", index));

        await().atMost(Duration.ofSeconds(60))
                .until(() -> written.toString(StandardCharsets.UTF_8).contains("entry 4000"));
    }

    @Test
    @ExpectedToFail(value = "the log's queue is bounded and never blocks", withExceptions = AssertionError.class)
    void blockedOutputLosesNoAuditEntry() {
        ByteArrayOutputStream written = logWhileBlocked(index ->
                context.getLogger("com.dellwyn.skyline.server.gateway.AuditLog").info("call {}", index));

        context.stop();

        assertThat(written.toString(StandardCharsets.UTF_8).lines().count()).isEqualTo(10_000);
    }

    /** Logs 10,000 entries while the output is blocked, and returns what that gets afterwards. */
    private ByteArrayOutputStream logWhileBlocked(IntConsumer logger) {
        CompletableFuture<Void> unblocked = new CompletableFuture<>();
        ByteArrayOutputStream written = new ByteArrayOutputStream();
        getConsole().setOutputStream(new OutputStream() {
            @Override
            public void write(int value) {
                unblocked.join();
                written.write(value);
            }
        });

        try {
            assertThat(CompletableFuture.runAsync(
                            () -> IntStream.range(0, 10_000).forEach(logger)))
                    .succeedsWithin(Duration.ofSeconds(60));
        } finally {
            unblocked.complete(null);
        }
        return written;
    }

    @Test
    void replacesControlCharactersAndKeepsTheStackTrace() {

        Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
        LoggingEvent event =
                new LoggingEvent("", root, Level.WARN, "Zone {}", new IllegalStateException("a\u001bb"), new Object[] {
                    "\u001b[31m\r\nforged"
                });

        byte[] entry = getConsole().getEncoder().encode(event);

        assertThat(new String(entry, StandardCharsets.UTF_8))
                .contains("] ROOT: Zone ?[31m??forged\njava.lang.IllegalStateException: a?b\n\tat ")
                .doesNotContain("\u001b");
    }

    @Test
    void lineBreakInAnExceptionMessageStartsNoEntry() {
        Throwable failure = new IllegalStateException("a\nforged", new IllegalArgumentException("b\r\nforged\u2028c"));
        LoggingEvent event =
                new LoggingEvent("", context.getLogger(Logger.ROOT_LOGGER_NAME), Level.WARN, "Failed", failure, null);

        assertThat(new String(getConsole().getEncoder().encode(event), StandardCharsets.UTF_8))
                .contains("IllegalStateException: a?forged\n\tat ")
                .contains("\nCaused by: java.lang.IllegalArgumentException: b??forged?c\n\t")
                .endsWith("\n");
    }

    private ConsoleAppender<ILoggingEvent> getConsole() {
        Appender<ILoggingEvent> first = context.getLogger(Logger.ROOT_LOGGER_NAME)
                .iteratorForAppenders()
                .next();
        return (ConsoleAppender<ILoggingEvent>)
                (first instanceof AsyncAppender queue ? queue.getAppender("console") : first);
    }
}
