package com.dellwyn.skyline.server.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.proto.RaftBatch;
import org.junit.jupiter.api.Test;

class PeerTimeoutsTest {
    private static final int NODE_ID = 2;

    private final PeerTimeouts timeouts = new PeerTimeouts();
    private long nowMs;

    @Test
    void keepsTheMinimumForRegularHeartbeatsAndAfterAnOutage() {
        receiveBatches(50, 200);
        assertThat(getTimeoutMs()).isEqualTo(600);

        receiveBatches(1, 10_000);
        assertThat(getTimeoutMs()).isEqualTo(600);
    }

    @Test
    void raisesTheTimeoutOfOnlyASlowPeerUpToALimitAndThenDecays() {
        receiveBatches(2, 500);
        assertThat(getTimeoutMs()).isEqualTo(1_500);
        assertThat(timeouts.getTimeoutMs(NODE_ID + 1, nowMs)).isEqualTo(600);

        receiveBatches(5, 4_000);
        assertThat(getTimeoutMs()).isEqualTo(4_800);

        receiveBatches(150, 100);
        assertThat(getTimeoutMs()).isEqualTo(600);
    }

    @Test
    void keepsTheMinimumAfterAPeerHadNothingToSend() {
        receiveBatches(1, 100);
        nowMs += 1_500;
        timeouts.onBatch(
                RaftBatch.newBuilder()
                        .setSenderNodeId(NODE_ID)
                        .setSenderTimeMs(1_500)
                        .build(),
                nowMs);

        assertThat(getTimeoutMs()).isEqualTo(600);
    }

    @Test
    void returnsToTheMinimumWhenTheStreamEnds() {
        receiveBatches(2, 1_000);
        timeouts.onStreamEnded(NODE_ID);

        assertThat(getTimeoutMs()).isEqualTo(600);
    }

    @Test
    void learnsARoundTripThatCausesNoSilence() {
        receiveBatches(1, 100);
        PeerTimeouts remote = new PeerTimeouts();
        long clockOffsetMs = 1_000_000;
        RaftBatch.Builder request = RaftBatch.newBuilder().setSenderNodeId(1);
        timeouts.stampBatch(NODE_ID, request, nowMs);
        remote.onBatch(request.build(), clockOffsetMs);
        RaftBatch.Builder response = RaftBatch.newBuilder().setSenderNodeId(NODE_ID);
        remote.stampBatch(1, response, clockOffsetMs + 300);

        receiveBatches(10, 100);
        timeouts.onBatch(response.build(), nowMs);
        assertThat(getTimeoutMs()).isEqualTo(3 * (1_000 - 300));
    }

    @Test
    void ignoresTheRoundTripsOfBatchesThatAnOutageHeldBack() {
        receiveBatches(1, 100);
        receiveBatches(1, 5_000);
        timeouts.onBatch(
                RaftBatch.newBuilder()
                        .setSenderNodeId(NODE_ID)
                        .setEchoTimeMs(nowMs - 1_000)
                        .build(),
                nowMs);

        assertThat(getTimeoutMs()).isEqualTo(600);
    }

    private void receiveBatches(int batchCount, long intervalMs) {
        for (int index = 0; index < batchCount; index++) {
            nowMs += intervalMs;
            timeouts.onBatch(RaftBatch.newBuilder().setSenderNodeId(NODE_ID).build(), nowMs);
        }
    }

    private long getTimeoutMs() {
        return timeouts.getTimeoutMs(NODE_ID, nowMs);
    }
}
