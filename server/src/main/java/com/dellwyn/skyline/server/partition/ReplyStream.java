package com.dellwyn.skyline.server.partition;

import com.dellwyn.skyline.server.partition.routing.Tasks;
import com.dellwyn.skyline.server.partition.state.Screenings;
import com.dellwyn.skyline.server.proto.partition.BatchReplies;
import com.dellwyn.skyline.server.proto.partition.BatchReply;
import com.dellwyn.skyline.server.proto.partition.BatchResult;
import com.dellwyn.skyline.server.proto.partition.Screening;
import com.dellwyn.skyline.server.proto.partition.UpdateBatch;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;

/**
 * Sends the final replies of one call in one message, unless a partition is slow: then each is sent when it is ready.
 */
final class ReplyStream {
    private static final Duration MAX_HOLD = Duration.ofMillis(50);

    private final StreamObserver<BatchReplies> observer;
    private final BatchReplies.Builder heldReplies = BatchReplies.newBuilder();
    private final Future<?> timer;
    private int pendingCount;
    private boolean isHolding = true;

    /** {@code replyCount} must be positive. */
    ReplyStream(ServerCallStreamObserver<BatchReplies> observer, int replyCount, ScheduledExecutorService executor) {
        this.observer = observer;
        this.pendingCount = replyCount;
        // With a handler, a write to a cancelled call is discarded instead of throwing.
        observer.setOnCancelHandler(() -> {});
        this.timer = Tasks.scheduleTask(executor, MAX_HOLD.toNanos(), this::stopHolding);
    }

    synchronized void addReply(BatchReply reply) {
        heldReplies.addReplies(reply);
        if (--pendingCount == 0) {
            timer.cancel(false);
            sendHeldReplies();
            observer.onCompleted();
        } else if (!isHolding) {
            sendHeldReplies();
        }
    }

    synchronized void addScreening(UpdateBatch batch, Screening screening) {
        BatchReply reply = createReply(batch).setScreening(screening).build();
        if (Screenings.withdrawsAll(batch, screening)) {
            addReply(reply);
        } else {
            heldReplies.addReplies(reply);
        }
    }

    synchronized void sendHeldReplies() {
        if (heldReplies.getRepliesCount() > 0) {
            observer.onNext(heldReplies.build());
            heldReplies.clear();
        }
    }

    private synchronized void stopHolding() {
        isHolding = false;
        sendHeldReplies();
    }

    static BatchReply createSuccess(UpdateBatch batch, BatchResult result) {
        return createReply(batch).setResult(result).build();
    }

    static BatchReply createFailure(UpdateBatch batch, Status status) {
        return createReply(batch)
                .setErrorCode(status.getCode().value())
                .setErrorMessage(Objects.requireNonNullElse(status.getDescription(), ""))
                .build();
    }

    private static BatchReply.Builder createReply(UpdateBatch batch) {
        return BatchReply.newBuilder().setPartition(batch.getPartition()).setNumber(batch.getNumber());
    }
}
