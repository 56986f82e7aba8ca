package com.dellwyn.skyline.server.node;

import com.google.common.io.Resources;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.config.MeterFilter;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Properties;

/** Gives each of the product's meters its help text from metric-descriptions.properties. */
final class MeterDescriptions implements MeterFilter {
    private static final String PREFIX = "skyline.";

    private final Properties descriptions = new Properties();

    MeterDescriptions() {
        try (InputStream input = Resources.getResource(MeterDescriptions.class, "/metric-descriptions.properties")
                .openStream()) {
            descriptions.load(input);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public Meter.Id map(Meter.Id id) {
        String description = id.getName().startsWith(PREFIX)
                ? descriptions.getProperty(id.getName().substring(PREFIX.length()))
                : null;
        return description == null
                ? id
                : new Meter.Id(id.getName(), Tags.of(id.getTags()), id.getBaseUnit(), description, id.getType());
    }
}
