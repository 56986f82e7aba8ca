package com.dellwyn.skyline.bench.simulation.cluster;

import com.dellwyn.skyline.bench.history.History;
import com.dellwyn.skyline.server.proto.ZoneLogRecord;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Identifies the answers that a lost node gave to clients, but could not log to a standby. No zone waits for its standby, so
 * such an answer cannot be resumed.
 */
final class UnloggedAnswers {
    /** A zone that has just loaded for a query needs two ticks for its checkpoint, and the client one flush to reach that cut. */
    private static final long QUERY_LOG_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(350);

    private final int nodeId;
    private final long maxLatencyNs;

    /** When the node last began to send each cut to a standby. */
    private final Map<List<Long>, Long> sendTimesNs = new HashMap<>();

    UnloggedAnswers(Simulation simulation, SimulatedCluster cluster, int nodeId) {
        this.nodeId = nodeId;
        maxLatencyNs = cluster.settings.maxLatency().toNanos();
        cluster.network.setObserver((fromNodeId, _, message) -> {
            if (fromNodeId == nodeId && message instanceof ZoneLogRecord record) {
                sendTimesNs.put(record.getCutList(), simulation.getTimeNs());
            }
        });
    }

    /** Returns whether the cut or the query that preceded {@code reset} was lost with the node at the start of {@code event}. */
    boolean explainsReset(WatchedQuery.Reset reset, History.Interval event) {
        long lossNs = event.startNs();
        if (reset.timeNs() < lossNs || reset.timeNs() > event.endNs()) {
            return false;
        }
        WatchedQuery.FirstAnswer answer = reset.firstAnswer();
        boolean isQueryLost = answer.timeNs() > lossNs - QUERY_LOG_DELAY_NS
                && (answer.timeNs() < lossNs + 2 * maxLatencyNs || answer.gatewayId() == nodeId);
        return isQueryLost || sendTimesNs.getOrDefault(reset.heldCut(), 0L) > lossNs - maxLatencyNs;
    }
}
