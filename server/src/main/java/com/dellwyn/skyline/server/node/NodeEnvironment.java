package com.dellwyn.skyline.server.node;

import com.dellwyn.skyline.server.replication.StorageOptions;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.transport.PeerChannels;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** What the roles of a node take from its process and machine. The simulation supplies its own. */
public record NodeEnvironment(
        NodeRuntime runtime,
        PeerChannels channels,
        StorageOptions storage,
        MeterRegistry registry,
        Supplier<Map<String, Double>> metricSummary,
        BooleanSupplier isWarmingUp) {}
