package com.dellwyn.skyline.server.partition.routing;

import static java.util.Objects.requireNonNull;

import com.dellwyn.skyline.server.proto.partition.BatchReplies;
import com.dellwyn.skyline.server.proto.partition.BatchReply;
import com.dellwyn.skyline.server.proto.partition.UpdateBatches;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;

/** One call with the batches for one node. It passes each batch's reply, or the call's failure, to a listener. */
final class BatchCall implements StreamObserver<BatchReplies> {
    interface Listener {
        void onReply(int nodeId, PendingBatch batch, BatchReply reply);
    }

    private record BatchKey(int partition, long number) {}

    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    /** A call that breaks leaves the outcome unknown, whatever its status. */
    private static final BatchReply UNKNOWN_OUTCOME = BatchReply.newBuilder()
            .setErrorCode(Status.Code.UNAVAILABLE.value())
            .build();

    private final int nodeId;
    private final ScheduledExecutorService executor;
    private final Listener listener;
    private final UpdateBatches.Builder request = UpdateBatches.newBuilder();
    private final Map<BatchKey, PendingBatch> unansweredBatches = new HashMap<>();

    /** {@code listener} runs on {@code executor}, whose thread must also make all other calls. */
    BatchCall(int nodeId, ScheduledExecutorService executor, Listener listener) {
        this.nodeId = nodeId;
        this.executor = executor;
        this.listener = listener;
    }

    void addBatch(PendingBatch batch, long nowNanos) {
        batch.nodeId = nodeId;
        batch.attemptNanos = nowNanos;
        batch.openAttemptCount++;
        request.addBatches(
                ++batch.attemptCount == 1
                        ? batch.message
                        : batch.message.toBuilder().setResent(true).build());
        unansweredBatches.put(new BatchKey(batch.message.getPartition(), batch.message.getNumber()), batch);
    }

    void startCall(Peers peers) {
        peers.createAsyncStub(nodeId, TIMEOUT).applyBatches(request.build(), this);
    }

    @Override
    public void onNext(BatchReplies replies) {
        Tasks.scheduleTask(executor, 0, () -> {
            for (BatchReply reply : replies.getRepliesList()) {
                BatchKey key = new BatchKey(reply.getPartition(), reply.getNumber());
                PendingBatch batch = reply.hasScreening() ? unansweredBatches.get(key) : unansweredBatches.remove(key);
                listener.onReply(nodeId, requireNonNull(batch), reply);
            }
        });
    }

    @Override
    public void onError(Throwable failure) {
        Tasks.scheduleTask(
                executor,
                0,
                () -> unansweredBatches.values().forEach(batch -> listener.onReply(nodeId, batch, UNKNOWN_OUTCOME)));
    }

    @Override
    public void onCompleted() {}
}
