package com.dellwyn.skyline.connectors.kafka;

import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.Config;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.source.ExactlyOnceSupport;
import org.apache.kafka.connect.source.SourceConnector;

/** Publishes an export and then the change feed, keyed by truck. It has one task, because the feed has one order. */
public final class SkylineSourceConnector extends SourceConnector {
    static final String TOPIC = "topic";
    private static final String ALLOW_REPEATS = "skyline.allow.repeats";

    private Map<String, String> properties = Map.of();

    @Override
    public String version() {
        return ConnectionSettings.getVersion();
    }

    @Override
    public ConfigDef config() {
        return ConnectionSettings.createDefinition()
                .define(
                        TOPIC,
                        ConfigDef.Type.STRING,
                        ConfigDef.NO_DEFAULT_VALUE,
                        new ConfigDef.NonEmptyString(),
                        Importance.HIGH,
                        "The topic that gets the trucks.")
                .define(
                        ALLOW_REPEATS,
                        ConfigDef.Type.BOOLEAN,
                        false,
                        Importance.LOW,
                        "Runs without Kafka transactions. After a crash, old changes then follow newer ones in the topic.");
    }

    @Override
    public Config validate(Map<String, String> properties) {
        Config config = super.validate(properties);
        // A timed transaction can end within a page, whose offset is only in its last record.
        boolean isTransactional = "required".equalsIgnoreCase(properties.get("exactly.once.support"))
                && "poll".equalsIgnoreCase(properties.getOrDefault("transaction.boundary", "poll"));
        config.configValues().stream()
                .filter(value -> value.name().equals(ALLOW_REPEATS))
                .filter(value -> !isTransactional && !Boolean.TRUE.equals(value.value()))
                .forEach(value -> value.addErrorMessage("Set exactly.once.support=required and keep"
                        + " transaction.boundary=poll, so that no truck goes back in the topic after a crash. If the"
                        + " consumers skip old versions themselves, set " + ALLOW_REPEATS + "=true instead."));
        return config;
    }

    @Override
    public ExactlyOnceSupport exactlyOnceSupport(Map<String, String> properties) {
        return ExactlyOnceSupport.SUPPORTED;
    }

    @Override
    public void start(Map<String, String> properties) {
        this.properties = properties;
    }

    @Override
    public Class<? extends Task> taskClass() {
        return SkylineSourceTask.class;
    }

    @Override
    public List<Map<String, String>> taskConfigs(int maxTaskCount) {
        return List.of(properties);
    }

    @Override
    public void stop() {}
}
