package com.dellwyn.skyline.server.coordinator;

import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.memory.HeapLedger;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.transport.PeerChannels;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * What a coordinator takes from its node.
 *
 * @param zonePool runs the zones that clients wait for
 * @param loadingPool runs the zones that load from the partitions, or prepare a planned move
 * @param coldStartPool runs the serial steps of the loads that clients wait for while the node has no live zone
 * @param coreCount the node's share of its machine's cores
 */
public record ZoneServices(
        int nodeId,
        NodeRuntime runtime,
        PeerChannels channels,
        Supplier<ClusterView> views,
        Executor zonePool,
        Executor loadingPool,
        Executor coldStartPool,
        HeapLedger ledger,
        MeterRegistry meters,
        int coreCount) {}
