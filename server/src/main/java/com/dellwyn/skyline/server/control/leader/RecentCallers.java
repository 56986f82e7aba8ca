package com.dellwyn.skyline.server.control.leader;

import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.google.common.collect.Maps;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** The nodes that have recently called this one. A recovery must find them even if no view lists them. Thread-safe. */
public final class RecentCallers {
    /** A node without a control leader reports to each of its candidates in turn, and a call can take 1.5 s. */
    private static final long RETENTION_MS = 30_000;

    private record Caller(String peerAddress, long expiryMs) {}

    private final NodeRuntime runtime;
    private final Map<Integer, Caller> callersByNode = new ConcurrentSkipListMap<>();

    RecentCallers(NodeRuntime runtime) {
        this.runtime = runtime;
    }

    void recordCaller(int nodeId, String peerAddress) {
        callersByNode.put(nodeId, new Caller(peerAddress, runtime.getMonotonicMs() + RETENTION_MS));
    }

    public Map<Integer, String> getAddressesByNode() {
        callersByNode.values().removeIf(caller -> runtime.getMonotonicMs() >= caller.expiryMs());
        return new TreeMap<>(Maps.transformValues(callersByNode, Caller::peerAddress));
    }
}
