package com.dellwyn.skyline.server.node;

import com.sun.management.OperatingSystemMXBean;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A node's meter registry, with the meters of its process. */
final class NodeMetrics implements AutoCloseable {
    private static final Path PROCESS_STATUS_FILE = Path.of("/proc/self/status");

    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final JvmGcMetrics gcMetrics = new JvmGcMetrics();

    NodeMetrics() {
        registry.config().meterFilter(new MeterDescriptions());
        // An alert on the increase of a counter misses the first event unless the counter exists before it.
        List.of("skyline.candidate.restarts", "skyline.refetches", "skyline.zone.events")
                .forEach(registry::counter);
        FunctionCounter.builder("skyline.process.cpu.seconds", system, bean -> bean.getProcessCpuTime() / 1e9)
                .register(registry);
        Gauge.builder("skyline.process.rss.bytes", NodeMetrics::readResidentBytes)
                .register(registry);
        Gauge.builder("skyline.build.info", () -> 1)
                .tag("version", Versions.getBuildVersion())
                .register(registry);
        new JvmMemoryMetrics().bindTo(registry);
        gcMetrics.bindTo(registry);
    }

    PrometheusMeterRegistry getRegistry() {
        return registry;
    }

    /** Returns the product's counters and gauges by their Prometheus names, each summed over its tags. */
    Map<String, Double> summarizeMeters() {
        Map<String, Double> values = new HashMap<>();
        for (Meter meter : registry.getMeters()) {
            String name = meter.getId().getConventionName(registry.config().namingConvention());
            if (name.startsWith("skyline_")) {
                String counterName = name.endsWith("_total") ? name : name + "_total";
                switch (meter) {
                    case Counter counter -> values.merge(counterName, counter.count(), Double::sum);
                    case FunctionCounter counter -> values.merge(counterName, counter.count(), Double::sum);
                    case Gauge gauge -> values.merge(name, gauge.value(), Double::sum);
                    default -> {}
                }
            }
        }
        values.values().removeIf(value -> !Double.isFinite(value));
        return values;
    }

    @Override
    public void close() {
        gcMetrics.close();
        registry.close();
    }

    /** Returns NaN on a system without procfs. */
    private static double readResidentBytes() {
        try {
            return Files.readAllLines(PROCESS_STATUS_FILE).stream()
                    .filter(line -> line.startsWith("VmRSS:"))
                    .mapToDouble(line -> Long.parseLong(line.replaceAll("\\D", "")) * 1024.0)
                    .findFirst()
                    .orElse(Double.NaN);
        } catch (IOException e) {
            return Double.NaN;
        }
    }
}
