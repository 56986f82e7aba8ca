package com.dellwyn.skyline.server.router;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.partition.TestUpdates;
import com.dellwyn.skyline.server.proto.ClusterLoad;
import com.dellwyn.skyline.server.runtime.SystemRuntime;
import com.dellwyn.skyline.server.transport.RecordingChannel;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class OutboxTest {
    private static final int LEADER_NODE_ID = 1;

    private final ClusterView view = TestUpdates.createView(List.of(List.of(LEADER_NODE_ID)), 0);
    private final Leaders leaders =
            new Leaders(new Peers((_, _) -> new RecordingChannel(), SystemRuntime.INSTANCE), () -> view);
    private final Outbox outbox = new Outbox(0, 1, 0);

    @Test
    void sendsAtEveryTickWhileACommitTakesHalfASecond() {
        for (int timeMs = 0; timeMs <= 500; timeMs += 50) {
            assertThat(addTruckAndSend(timeMs)).as("batches at %d ms", timeMs).hasSize(1);
        }
    }

    @Test
    void spacesSmallBatchesBetweenTicks() {
        assertThat(addTruckAndSend(0)).hasSize(1);
        assertThat(addTruckAndSend(100)).hasSize(1);
        assertThat(addTruckAndSend(101)).isEmpty();
    }

    private List<PendingBatch> addTruckAndSend(int timeMs) {
        UpdateRequest request = UpdateRequest.newBuilder()
                .addUpdates(TestUpdates.createPrice("T" + timeMs, 1))
                .build();
        new PendingRequest(request, SystemRuntime.INSTANCE).trucks.forEach(outbox::addTruck);
        long nowNanos = TimeUnit.MILLISECONDS.toNanos(timeMs);
        List<PendingBatch> batches =
                outbox.collectDueBatches(LEADER_NODE_ID, leaders, view, ClusterLoad.getDefaultInstance(), nowNanos);
        for (PendingBatch batch : batches) {
            batch.nodeId = LEADER_NODE_ID;
            batch.attemptNanos = nowNanos;
        }
        return batches;
    }
}
