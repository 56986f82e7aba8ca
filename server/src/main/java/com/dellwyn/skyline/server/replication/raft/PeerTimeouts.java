package com.dellwyn.skyline.server.replication.raft;

import com.dellwyn.skyline.server.proto.RaftBatch;
import com.dellwyn.skyline.server.transport.AdaptiveTimeout;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * The leader timeout for each peer, learned from the silences of its stream and from the round trip between the two
 * event loops, which includes their queues, and the current delay by which peers are compared. For the event loop only.
 */
final class PeerTimeouts {
    /** The batches that a longer silence held back are late because of that outage, not because the peer is slow. */
    private static final long OUTAGE_SILENCE_MS = 4 * RaftTiming.LEADER_TIMEOUT_MS;

    /** The longest interval between the heartbeats of a healthy leader. */
    private static final long MAX_SEND_INTERVAL_MS = RaftTiming.LEADER_TIMEOUT_MS / 3;

    /** A shorter delay is cheaper to wait for than an election. */
    private static final long MIN_LAG_MS = 250;

    /** A delay that all nodes share, as in an overload, must cause no election. */
    private static final int MIN_LAG_RATIO = 4;

    /** The send times of unacknowledged batches are recorded at most this often. */
    private static final long MIN_SEND_SPACING_MS = 20;

    private static final int MAX_SEND_TIME_COUNT = 256;

    /** The messages of an election on slow links give few samples. */
    private static final long ELECTION_SAMPLE_AGE_MS = 10_000;

    private static final class Peer {
        final AdaptiveTimeout timeout = new AdaptiveTimeout(RaftTiming.LEADER_TIMEOUT_MS);

        /** Another peer lags behind this one only beyond this, which grows with this peer's recent round trips. */
        final AdaptiveTimeout lagLimit = new AdaptiveTimeout(MIN_LAG_MS);

        long connectedSinceMs;
        long lastBatchTimeMs;
        long lastSenderTimeMs;

        /** An exponential moving average. */
        long roundTripMs;

        long sampleTimeMs = -OUTAGE_SILENCE_MS;

        Peer(long nowMs) {
            connectedSinceMs = nowMs;
            lastBatchTimeMs = nowMs;
        }

        void recordRoundTrip(long sampleMs, long nowMs) {
            boolean isFirst = !hasRecentSample(nowMs);
            roundTripMs = isFirst ? sampleMs : (7 * roundTripMs + sampleMs) / 8;
            sampleTimeMs = nowMs;
            timeout.recordDelay(sampleMs, nowMs);
            lagLimit.recordDelay(sampleMs, nowMs);
        }

        boolean hasRecentSample(long nowMs) {
            return nowMs - sampleTimeMs < OUTAGE_SILENCE_MS;
        }
    }

    /** The peers with an open stream to this node. */
    private final Map<Integer, Peer> peers = new HashMap<>();

    /** By peer, when the batches were sent that none of its own has echoed yet. */
    private final Map<Integer, Deque<Long>> unechoedTimesMs = new HashMap<>();

    /** Starts the delay of {@code nodeId}, also if its stream accepts no batch. */
    void recordSend(int nodeId, long nowMs) {
        Deque<Long> timesMs = unechoedTimesMs.computeIfAbsent(nodeId, _ -> new ArrayDeque<>());
        if (timesMs.isEmpty()
                || (nowMs - timesMs.getLast() >= MIN_SEND_SPACING_MS && timesMs.size() < MAX_SEND_TIME_COUNT)) {
            timesMs.add(nowMs);
        }
    }

    void stampBatch(int receiverNodeId, RaftBatch.Builder batch, long nowMs) {
        batch.setSenderTimeMs(nowMs);
        recordSend(receiverNodeId, nowMs);
        Peer peer = peers.get(receiverNodeId);
        if (peer != null) {
            batch.setEchoTimeMs(peer.lastSenderTimeMs).setEchoDelayMs(nowMs - peer.lastBatchTimeMs);
        }
    }

    void onBatch(RaftBatch batch, long nowMs) {
        Peer peer = peers.computeIfAbsent(batch.getSenderNodeId(), _ -> new Peer(nowMs));
        long silenceMs = nowMs - peer.lastBatchTimeMs;
        // The sender's clock skips its stalls, so a longer interval on it was a time with nothing to send.
        long idleMs = Math.max(0, batch.getSenderTimeMs() - peer.lastSenderTimeMs - MAX_SEND_INTERVAL_MS);
        peer.timeout.recordDelay(silenceMs - idleMs, nowMs);
        if (silenceMs > OUTAGE_SILENCE_MS) {
            peer.connectedSinceMs = nowMs;
        }
        long virtualSendTimeMs = batch.getEchoTimeMs() + batch.getEchoDelayMs();
        if (virtualSendTimeMs > peer.connectedSinceMs) {
            peer.recordRoundTrip(nowMs - virtualSendTimeMs, nowMs);
        }
        Deque<Long> timesMs = unechoedTimesMs.get(batch.getSenderNodeId());
        while (timesMs != null && !timesMs.isEmpty() && timesMs.getFirst() <= batch.getEchoTimeMs()) {
            timesMs.removeFirst();
        }
        peer.lastBatchTimeMs = nowMs;
        peer.lastSenderTimeMs = batch.getSenderTimeMs();
    }

    /** The messages of an election are too far apart for {@link #onBatch} to measure a round trip. */
    void recordVoteDelay(int nodeId, long delayMs, long nowMs) {
        peers.computeIfAbsent(nodeId, _ -> new Peer(nowMs)).timeout.recordDelay(delayMs, nowMs);
    }

    /** The end of a process closes its stream, so a killed node is always replaced after the minimum timeout. */
    void onStreamEnded(int nodeId) {
        peers.remove(nodeId);
    }

    /** Returns the age of the oldest batch that {@code nodeId} has not echoed. A peer without traffic echoes only probes. */
    long getDelayMs(int nodeId, long nowMs) {
        Deque<Long> timesMs = unechoedTimesMs.get(nodeId);
        return timesMs == null || timesMs.isEmpty() ? 0 : nowMs - timesMs.getFirst();
    }

    long getSilenceMs(int nodeId, long nowMs) {
        Peer peer = peers.get(nodeId);
        return peer == null ? Long.MAX_VALUE : nowMs - peer.lastBatchTimeMs;
    }

    /**
     * Returns whether the delay of {@code nodeId} exceeds {@code allowanceMs} by far more than the current and recent ones of
     * {@code otherNodeId}. A peer's own delays never raise its limit, so they protect no gray node.
     */
    boolean lagsBehind(int nodeId, int otherNodeId, long allowanceMs, long nowMs) {
        Peer other = peers.get(otherNodeId);
        long lagMs = getDelayMs(nodeId, nowMs) - allowanceMs;
        return other != null
                && other.hasRecentSample(nowMs)
                && lagMs > other.lagLimit.getTimeoutMs(nowMs)
                && lagMs > MIN_LAG_RATIO * Math.max(other.roundTripMs, getDelayMs(otherNodeId, nowMs));
    }

    /** Returns the recent mean round trip to {@code nodeId}, or {@link Long#MAX_VALUE} if it is unknown. */
    long getRoundTripMs(int nodeId, long nowMs) {
        Peer peer = peers.get(nodeId);
        return peer != null && peer.hasRecentSample(nowMs) ? peer.roundTripMs : Long.MAX_VALUE;
    }

    /** Returns the shortest recent round trip to any peer, or 0. No election can be faster. */
    long getMinRoundTripMs(long nowMs) {
        return peers.values().stream()
                .filter(peer -> nowMs - peer.sampleTimeMs < ELECTION_SAMPLE_AGE_MS)
                .mapToLong(peer -> peer.roundTripMs)
                .min()
                .orElse(0);
    }

    long getTimeoutMs(int nodeId, long nowMs) {
        Peer peer = peers.get(nodeId);
        return peer == null ? RaftTiming.LEADER_TIMEOUT_MS : peer.timeout.getTimeoutMs(nowMs);
    }
}
