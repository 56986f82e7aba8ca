package com.dellwyn.skyline.server.gateway.watch;

import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.memory.BytePool;
import com.dellwyn.skyline.server.router.Fleet;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.transport.PeerChannels;
import java.util.function.Supplier;

/** The thread-safe collaborators that all event loops of a gateway share. */
record WatchServices(
        int nodeId,
        NodeRuntime runtime,
        PeerChannels channels,
        Fleet fleet,
        Supplier<ClusterView> views,
        FreshnessMonitor freshness,
        Readiness readiness,
        WatchMetrics metrics,
        SelectorQuota selectorQuota,
        StreamBudget streamBudget,
        BytePool queryMemory,
        BytePool frameMemory,
        int maxQueriesPerStream) {
    long getMonotonicNs() {
        return runtime.getMonotonicNs();
    }
}
