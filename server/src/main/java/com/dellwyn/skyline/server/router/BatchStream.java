package com.dellwyn.skyline.server.router;

import com.dellwyn.skyline.server.partition.state.Screenings;
import com.dellwyn.skyline.server.proto.partition.BatchReplies;
import com.dellwyn.skyline.server.proto.partition.BatchReply;
import com.dellwyn.skyline.server.proto.partition.UpdateBatches;
import com.dellwyn.skyline.server.runtime.TaskGuard;
import com.google.common.collect.LinkedListMultimap;
import io.grpc.Status;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;

/**
 * The stream on which a gateway sends batches to one node. It passes the replies to each attempt, or the stream's
 * failure, to a listener.
 */
final class BatchStream implements StreamObserver<BatchReplies> {
    interface Listener {
        void onReply(int nodeId, PendingBatch batch, BatchReply reply);
    }

    private record BatchKey(int partition, long number) {}

    private record Attempt(PendingBatch batch, long startNanos) {}

    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    /** For this long after the timeout, a result still counts. On a slow disk it precedes that of the resent batch. */
    private static final Duration LATE_RESULT_TIMEOUT = Duration.ofSeconds(2);

    /** A stream that breaks leaves the outcome unknown, whatever its status. */
    private static final BatchReply UNKNOWN_OUTCOME = BatchReply.newBuilder()
            .setErrorCode(Status.Code.UNAVAILABLE.value())
            .build();

    private final int nodeId;
    private final Leaders leaders;
    private final OwnerCache owners;
    private final ScheduledExecutorService executor;
    private final Listener listener;
    private final ClientCallStreamObserver<UpdateBatches> call;
    private final UpdateBatches.Builder unsentBatches = UpdateBatches.newBuilder();

    /** Oldest first. A batch has several attempts here if its presumed leader changed and changed back. */
    private final LinkedListMultimap<BatchKey, Attempt> unansweredAttempts = LinkedListMultimap.create();

    /** The batches that were unanswered when the stream closed. */
    private final Map<BatchKey, PendingBatch> lateBatches = new HashMap<>();

    private boolean isClosed;

    /** {@code listener} runs on {@code executor}, whose thread must also make all other calls. */
    BatchStream(
            int nodeId,
            Peers peers,
            Leaders leaders,
            OwnerCache owners,
            ScheduledExecutorService executor,
            Listener listener) {
        this.owners = owners;
        this.nodeId = nodeId;
        this.leaders = leaders;
        this.executor = executor;
        this.listener = listener;
        call = (ClientCallStreamObserver<UpdateBatches>)
                peers.createUpdateStub(nodeId).applyBatches(this);
    }

    boolean isClosed() {
        return isClosed;
    }

    boolean isIdle() {
        return unansweredAttempts.isEmpty();
    }

    void addBatch(PendingBatch batch, long nowNanos) {
        batch.nodeId = nodeId;
        batch.attemptNanos = nowNanos;
        batch.openAttemptCount++;
        unsentBatches.addBatches(
                ++batch.attemptCount == 1
                        ? batch.message
                        : batch.message.toBuilder().setResent(true).build());
        unansweredAttempts.put(
                new BatchKey(batch.message.getPartition(), batch.message.getNumber()), new Attempt(batch, nowNanos));
    }

    /** Sends the added batches in one message. */
    void sendBatches() {
        if (unsentBatches.getBatchesCount() > 0) {
            UpdateBatches message = unsentBatches.build();
            unsentBatches.clear();
            call.onNext(message);
        }
    }

    /** Closes the stream if its oldest attempt has timed out. */
    void checkTimeout(long nowNanos) {
        if (isIdle()) {
            return;
        }
        Attempt oldest = unansweredAttempts.values().getFirst();
        Duration timeout = leaders.scaleTimeout(TIMEOUT, oldest.batch().message.getPartition());
        if (nowNanos - oldest.startNanos() > timeout.toNanos()) {
            closeStream();
            TaskGuard.scheduleTask(executor, LATE_RESULT_TIMEOUT.toNanos(), this::cancelCall);
        }
    }

    void cancelCall() {
        call.cancel("the gateway closed the stream", null);
    }

    /** Reports an unknown outcome for each unanswered attempt. */
    private void closeStream() {
        if (!isClosed) {
            isClosed = true;
            unansweredAttempts.forEach((key, attempt) -> lateBatches.put(key, attempt.batch()));
            List<Attempt> attempts = List.copyOf(unansweredAttempts.values());
            unansweredAttempts.clear();
            attempts.forEach(attempt -> listener.onReply(nodeId, attempt.batch(), UNKNOWN_OUTCOME));
        }
    }

    @Override
    public void onNext(BatchReplies replies) {
        TaskGuard.scheduleTask(executor, 0, () -> {
            replies.getRepliesList().forEach(isClosed ? this::onLateReply : this::onReply);
            for (int index = 0; index < replies.getOwnerHintsCount(); index++) {
                owners.putHint(replies.getOwnerHints(index));
            }
        });
    }

    @Override
    public void onError(Throwable failure) {
        onCompleted();
    }

    @Override
    public void onCompleted() {
        TaskGuard.scheduleTask(executor, 0, () -> {
            cancelCall();
            closeStream();
        });
    }

    private void onLateReply(BatchReply reply) {
        PendingBatch batch = lateBatches.get(new BatchKey(reply.getPartition(), reply.getNumber()));
        if (batch != null && reply.hasResult()) {
            listener.onReply(nodeId, batch, reply);
        }
    }

    private void onReply(BatchReply reply) {
        List<Attempt> attempts = unansweredAttempts.get(new BatchKey(reply.getPartition(), reply.getNumber()));
        PendingBatch batch = attempts.getFirst().batch();
        if (!reply.hasScreening() || Screenings.withdrawsAll(batch.message, reply.getScreening())) {
            attempts.removeFirst();
        }
        listener.onReply(nodeId, batch, reply);
    }
}
