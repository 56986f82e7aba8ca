package com.dellwyn.skyline.server.replication.raft;

import com.dellwyn.skyline.server.proto.RaftBatch;
import com.dellwyn.skyline.server.transport.AdaptiveTimeout;
import java.util.HashMap;
import java.util.Map;

/**
 * The leader timeout for each peer, learned from the silences of its stream and from the round trip between the two
 * event loops, which includes their queues. For the event loop only.
 */
final class PeerTimeouts {
    /** The batches that a longer silence held back are late because of that outage, not because the peer is slow. */
    private static final long OUTAGE_SILENCE_MS = 4 * RaftTiming.LEADER_TIMEOUT_MS;

    /** The longest interval between the heartbeats of a healthy leader. */
    private static final long MAX_SEND_INTERVAL_MS = RaftTiming.LEADER_TIMEOUT_MS / 3;

    /** With a longer round trip to a leader, a gateway cannot confirm a cut within the freshness bound. */
    private static final long SLOW_ROUND_TRIP_MS = 300;

    private static final long MIN_SLOW_DURATION_MS = 5_000;

    /** The messages of an election on slow links give few samples. */
    private static final long ELECTION_SAMPLE_AGE_MS = 10_000;

    private static final class Peer {
        final AdaptiveTimeout timeout = new AdaptiveTimeout(RaftTiming.LEADER_TIMEOUT_MS);
        long connectedSinceMs;
        long lastBatchTimeMs;
        long lastSenderTimeMs;

        /** An exponential moving average. */
        long roundTripMs;

        long sampleTimeMs = -OUTAGE_SILENCE_MS;

        /** Every later sample was slow. */
        long slowSinceMs;

        Peer(long nowMs) {
            connectedSinceMs = nowMs;
            lastBatchTimeMs = nowMs;
        }

        void recordRoundTrip(long sampleMs, long nowMs) {
            boolean isFirst = !hasRecentSample(nowMs);
            if (isFirst || sampleMs < SLOW_ROUND_TRIP_MS) {
                slowSinceMs = nowMs;
            }
            roundTripMs = isFirst ? sampleMs : (7 * roundTripMs + sampleMs) / 8;
            sampleTimeMs = nowMs;
            timeout.recordDelay(sampleMs, nowMs);
        }

        boolean hasRecentSample(long nowMs) {
            return nowMs - sampleTimeMs < OUTAGE_SILENCE_MS;
        }
    }

    /** The peers with an open stream to this node. */
    private final Map<Integer, Peer> peers = new HashMap<>();

    private final Map<Integer, Long> nextProbeTimesMs = new HashMap<>();

    void stampBatch(int receiverNodeId, RaftBatch.Builder batch, long nowMs) {
        batch.setSenderTimeMs(nowMs);
        Peer peer = peers.get(receiverNodeId);
        if (peer != null) {
            batch.setEchoTimeMs(peer.lastSenderTimeMs + nowMs - peer.lastBatchTimeMs);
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
        if (batch.getEchoTimeMs() > peer.connectedSinceMs) {
            peer.recordRoundTrip(nowMs - batch.getEchoTimeMs(), nowMs);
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

    /** Returns whether every round trip to {@code nodeId} has been slow for {@link #MIN_SLOW_DURATION_MS}. */
    boolean isSlow(int nodeId, long nowMs) {
        Peer peer = peers.get(nodeId);
        return peer != null
                && peer.hasRecentSample(nowMs)
                && peer.sampleTimeMs - peer.slowSinceMs >= MIN_SLOW_DURATION_MS;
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

    /** Returns true at most once per {@link #MAX_SEND_INTERVAL_MS} and peer, so that all groups share one probe. */
    boolean tryStartProbe(int nodeId, long nowMs) {
        if (nowMs < nextProbeTimesMs.getOrDefault(nodeId, nowMs)) {
            return false;
        }
        nextProbeTimesMs.put(nodeId, nowMs + MAX_SEND_INTERVAL_MS);
        return true;
    }

    long getTimeoutMs(int nodeId, long nowMs) {
        Peer peer = peers.get(nodeId);
        return peer == null ? RaftTiming.LEADER_TIMEOUT_MS : peer.timeout.getTimeoutMs(nowMs);
    }
}
