package com.dellwyn.skyline.connectors.kafka;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.Config;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.sink.SinkConnector;

/** Applies the records of topics as updates. */
public final class SkylineSinkConnector extends SinkConnector {
    private Map<String, String> properties = Map.of();

    @Override
    public String version() {
        return ConnectionSettings.getVersion();
    }

    @Override
    public ConfigDef config() {
        return SinkSettings.createDefinition();
    }

    @Override
    public Config validate(Map<String, String> properties) {
        Config config = super.validate(properties);
        // The worker validates its own settings, so their errors are reported under one of this connector's.
        config.configValues().stream()
                .filter(value -> value.name().equals(SinkSettings.ALLOW_UNCOMMITTED))
                .forEach(value -> SinkSettings.findErrors(properties).forEach(value::addErrorMessage));
        return config;
    }

    @Override
    public void start(Map<String, String> properties) {
        this.properties = properties;
    }

    @Override
    public Class<? extends Task> taskClass() {
        return SkylineSinkTask.class;
    }

    @Override
    public List<Map<String, String>> taskConfigs(int maxTaskCount) {
        return Collections.nCopies(maxTaskCount, properties);
    }

    @Override
    public void stop() {}
}
