package com.dellwyn.skyline.connectors.kafka;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.common.config.ConfigException;

/**
 * The sink's settings, and those of its consumer and converter whose defaults would give wrong updates. A connector can neither
 * set these nor see the worker's values, so it requires them in its own configuration.
 */
final class SinkSettings {
    static final String ALLOW_UNCOMMITTED = "skyline.allow.uncommitted";

    private static final String ISOLATION_LEVEL = "consumer.override.isolation.level";
    private static final String VALUE_CONVERTER = "value.converter";
    private static final String REPLACE_NULL = "value.converter.replace.null.with.default";
    private static final Set<String> JSON_CONVERTER_NAMES =
            Set.of("org.apache.kafka.connect.json.JsonConverter", "JsonConverter", "Json");

    private SinkSettings() {}

    static ConfigDef createDefinition() {
        return ConnectionSettings.createDefinition()
                .define(
                        ALLOW_UNCOMMITTED,
                        ConfigDef.Type.BOOLEAN,
                        false,
                        Importance.LOW,
                        "Runs without " + ISOLATION_LEVEL + "=read_committed. The sink then applies aborted"
                                + " transactions, unless the worker sets that level for all of its consumers.");
    }

    static List<String> findErrors(Map<String, String> properties) {
        List<String> errors = new ArrayList<>();
        if (!hasValue(properties, ISOLATION_LEVEL, "read_committed")
                && !hasValue(properties, ALLOW_UNCOMMITTED, "true")) {
            errors.add("Set " + ISOLATION_LEVEL + "=read_committed, so that the sink skips aborted transactions. If the"
                    + " worker forbids overrides and sets that level itself, set " + ALLOW_UNCOMMITTED
                    + "=true instead.");
        }
        if (properties.get(VALUE_CONVERTER) == null) {
            errors.add("Set " + VALUE_CONVERTER + ", because the sink cannot see which converter the worker has."
                    + " org.apache.kafka.connect.converters.ByteArrayConverter reads JSON.");
        } else if (usesJsonConverter(properties) && !hasValue(properties, REPLACE_NULL, "false")) {
            errors.add("Set " + REPLACE_NULL + "=false, so that a schema's default does not overwrite a stored field.");
        }
        return errors;
    }

    /** The worker does not validate a stored configuration again when it restarts. */
    static void checkSettings(Map<String, String> properties) {
        List<String> errors = findErrors(properties);
        if (!errors.isEmpty()) {
            throw new ConfigException(String.join(" ", errors));
        }
    }

    static boolean usesJsonConverter(Map<String, String> properties) {
        return JSON_CONVERTER_NAMES.stream().anyMatch(name -> hasValue(properties, VALUE_CONVERTER, name));
    }

    private static boolean hasValue(Map<String, String> properties, String name, String expectedValue) {
        String value = properties.get(name);
        return value != null && value.strip().equalsIgnoreCase(expectedValue);
    }
}
