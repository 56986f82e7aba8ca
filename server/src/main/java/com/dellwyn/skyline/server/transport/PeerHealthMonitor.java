package com.dellwyn.skyline.server.transport;

import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.TaskGuard;
import com.dellwyn.skyline.server.runtime.TickSchedule.Tick;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;

/**
 * Runs the failure detectors of the peers that some role polls, on a thread of its own. Only an unanswered ping counts
 * against a peer, so the limit on pings can delay a verdict but never cause one. See journal/liveness.md.
 */
final class PeerHealthMonitor implements PeerHealth {
    static final Duration PERIOD = Duration.ofMillis(100);
    static final int MAX_PINGS_PER_PERIOD = 10;

    /** How long an outage counts as just ended. The zones of a node need about half of this to catch up at the full load. */
    static final Duration CATCH_UP_DURATION = Duration.ofSeconds(6);

    private final PeerChannels channels;
    private final NodeRuntime runtime;
    private final RoundTrips roundTrips = new RoundTrips();
    private final ScheduledExecutorService executor;
    private final Map<Integer, MonitoredPeer> peers = new ConcurrentHashMap<>();
    /** The same peers, the least recently pinged first. Confined to the executor, whose timer runs unless it is empty. */
    private final SequencedMap<Integer, MonitoredPeer> pingOrder = new LinkedHashMap<>();

    private volatile long catchUpEndNs;

    PeerHealthMonitor(PeerChannels channels, NodeRuntime runtime) {
        this.channels = channels;
        this.runtime = runtime;
        catchUpEndNs = runtime.getMonotonicNs();
        executor = runtime.createUrgentScheduler("liveness");
    }

    @Override
    public boolean isUnreachable(int nodeId) {
        MonitoredPeer peer = peers.get(nodeId);
        if (peer != null) {
            return peer.pollUnreachable();
        }
        MonitoredPeer added = new MonitoredPeer(
                nodeId, channels.getChannel(nodeId, PeerChannels.Lane.CONSENSUS), executor, this::onOutageEnded);
        if (peers.putIfAbsent(nodeId, added) == null) {
            executor.execute(() -> {
                if (pingOrder.isEmpty()) {
                    scheduleTimer();
                }
                pingOrder.put(nodeId, added);
            });
        }
        return false;
    }

    @Override
    public boolean isUnresponsive(int nodeId) {
        MonitoredPeer peer = peers.get(nodeId);
        boolean isPingLate = peer != null && peer.pollUnresponsive();
        return isUnreachable(nodeId) || isPingLate;
    }

    @Override
    public boolean hasOutageJustEnded() {
        return runtime.getMonotonicNs() - catchUpEndNs < 0;
    }

    @Override
    public void recordMessage(int nodeId) {
        MonitoredPeer peer = peers.get(nodeId);
        if (peer != null) {
            peer.recordMessage();
        }
    }

    @Override
    public void recordRoundTrip(int nodeId, long startNanos, long endNanos) {
        roundTrips.recordResponse(nodeId, startNanos, endNanos);
    }

    @Override
    public void recordFailedCall(int nodeId) {
        roundTrips.recordFailure(nodeId);
    }

    @Override
    public long getExcessRoundTripNanos(Collection<Integer> nodeIds) {
        return roundTrips.getExcessNanos(nodeIds);
    }

    @Override
    public Duration scaleTimeout(Duration baseTimeout, Collection<Integer> nodeIds) {
        return roundTrips.scaleTimeout(baseTimeout, nodeIds);
    }

    void close() {
        executor.execute(() -> pingOrder.values().forEach(MonitoredPeer::closeStream));
        executor.shutdown();
    }

    private void onOutageEnded() {
        catchUpEndNs = runtime.getMonotonicNs() + CATCH_UP_DURATION.toNanos();
    }

    private void scheduleTimer() {
        long startMs = runtime.getMonotonicMs();
        TaskGuard.scheduleTask(executor, new Tick(PERIOD, Duration.ZERO).computeDelayNanos(runtime), () -> {
            if (runtime.getMonotonicMs() - startMs >= MonitoredPeer.MIN_OUTAGE_MS) {
                onOutageEnded();
            }
            TaskGuard.runLogged(this::onTimer);
            if (!pingOrder.isEmpty()) {
                scheduleTimer();
            }
        });
    }

    /** Each run counts as one period however late it is, so a pause of this node is not attributed to its peers. */
    private void onTimer() {
        // With long ticks, a busy peer is silent for longer between its messages.
        long allowanceMs = runtime.getTickSchedule().ageAllowance().toMillis();
        int pingCount = 0;
        for (Map.Entry<Integer, MonitoredPeer> entry : List.copyOf(pingOrder.entrySet())) {
            Integer nodeId = entry.getKey();
            MonitoredPeer peer = entry.getValue();
            peer.advanceClock(PERIOD.toMillis());
            if (peer.isExpired()) {
                pingOrder.remove(nodeId);
                peers.remove(nodeId);
                peer.closeStream();
            } else if (peer.isPingDue(allowanceMs) && pingCount++ < MAX_PINGS_PER_PERIOD) {
                pingOrder.putLast(nodeId, peer);
                peer.sendPing();
            }
        }
    }
}
