package com.dellwyn.skyline.connectors.kafka;

import com.dellwyn.skyline.client.ClientOptions;
import com.dellwyn.skyline.client.SkylineClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.config.types.Password;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;

/** The settings with which both connectors reach a cluster. */
final class ConnectionSettings {
    /** The tasks retry without a limit. This bounds for how long a task can ignore its worker. */
    static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

    private static final String URLS = "skyline.urls";
    private static final String CA_FILE = "skyline.ca.file";
    private static final String TOKEN = "skyline.token";

    private ConnectionSettings() {}

    static String getVersion() {
        return Objects.requireNonNullElse(ConnectionSettings.class.getPackage().getImplementationVersion(), "unknown");
    }

    static ConfigDef createDefinition() {
        return new ConfigDef()
                .define(
                        URLS,
                        ConfigDef.Type.LIST,
                        ConfigDef.NO_DEFAULT_VALUE,
                        ConnectionSettings::validateUrls,
                        Importance.HIGH,
                        "The URLs of one or more gateways, such as https://a.example.com:7400.")
                .define(
                        CA_FILE,
                        ConfigDef.Type.STRING,
                        null,
                        ConnectionSettings::validateFile,
                        Importance.MEDIUM,
                        "The PEM file of the authority to trust. The default is the JVM's trust store.")
                .define(TOKEN, ConfigDef.Type.PASSWORD, null, Importance.MEDIUM, "The bearer token.");
    }

    static SkylineClient createClient(Map<String, String> properties, Duration timeout) {
        var config = new AbstractConfig(createDefinition(), properties, false);
        String caFile = config.getString(CA_FILE);
        Password token = config.getPassword(TOKEN);
        return new SkylineClient(new ClientOptions(config.getList(URLS))
                .setCaCertificate(caFile == null ? null : Path.of(caFile))
                .setToken(token == null ? null : token.value().strip())
                .setTimeout(timeout));
    }

    /** Fails the task if the error {@code code} refuses its token. */
    static void checkTokenAccepted(String code, @Nullable String message) {
        if (code.equals("PERMISSION_DENIED") || code.equals("UNAUTHENTICATED")) {
            throw new ConnectException("the cluster refuses skyline.token: " + message);
        }
    }

    private static void validateUrls(String name, @Nullable Object value) {
        try {
            if (value instanceof List<?> urls) {
                var unused =
                        new ClientOptions(urls.stream().map(Object::toString).toList());
            }
        } catch (IllegalArgumentException e) {
            throw new ConfigException(name, value, e.getMessage());
        }
    }

    private static void validateFile(String name, @Nullable Object value) {
        if (value != null && !Files.isReadable(Path.of(value.toString()))) {
            throw new ConfigException(name, value, "expected a file that the worker can read");
        }
    }
}
