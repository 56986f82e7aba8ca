package com.dellwyn.skyline.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.joran.JoranConfigurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.joran.spi.JoranException;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class NodeLogTest {
    @Test
    void replacesControlCharactersAndKeepsTheStackTrace() throws JoranException {
        LoggerContext context = new LoggerContext();
        JoranConfigurator configurator = new JoranConfigurator();
        configurator.setContext(context);
        configurator.doConfigure(NodeMain.class.getResource("/skyline-node-logback.xml"));
        Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
        LoggingEvent event =
                new LoggingEvent("", root, Level.WARN, "Zone {}", new IllegalStateException("a\u001bb"), new Object[] {
                    "\u001b[31m\r\nforged"
                });

        byte[] entry = ((ConsoleAppender<ILoggingEvent>) root.getAppender("console"))
                .getEncoder()
                .encode(event);

        assertThat(new String(entry, StandardCharsets.UTF_8))
                .contains("] ROOT: Zone ?[31m??forged\njava.lang.IllegalStateException: a?b\n\tat ")
                .doesNotContain("\u001b");
    }
}
