package com.dellwyn.skyline.server.partition;

import com.dellwyn.skyline.server.proto.partition.BatchReplies;
import com.dellwyn.skyline.server.proto.partition.BatchReply;
import com.dellwyn.skyline.server.proto.partition.BatchResult;
import com.dellwyn.skyline.server.proto.partition.Screening;
import com.dellwyn.skyline.server.proto.partition.UpdateBatch;
import com.dellwyn.skyline.server.runtime.TickSchedule;
import com.dellwyn.skyline.server.runtime.TickSchedule.Tick;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;

/**
 * Sends the replies to one gateway. Those that the groups' thread adds before it reaches the queued send, or before their tick, share a
 * message, so a slow partition delays no other. Thread-safe.
 */
final class ReplyStream {
    private final StreamObserver<BatchReplies> call;
    private final Executor groupExecutor;
    private final ProposalBatcher batcher;
    private final BatchReplies.Builder unsentReplies = BatchReplies.newBuilder();
    private boolean isClosed;

    ReplyStream(ServerCallStreamObserver<BatchReplies> call, Executor groupExecutor, ProposalBatcher batcher) {
        this.batcher = batcher;
        this.call = call;
        this.groupExecutor = groupExecutor;
        // With a handler, a write to a cancelled call is discarded instead of throwing.
        call.setOnCancelHandler(() -> {});
    }

    synchronized void addReply(BatchReply reply) {
        if (unsentReplies.addReplies(reply).getRepliesCount() == 1) {
            try {
                groupExecutor.execute(() -> batcher.runAtTick(ReplyStream::getReplyTick, this::sendReplies));
            } catch (RejectedExecutionException exception) {
                sendReplies();
            }
        }
    }

    /** The hints leave with the next reply. */
    synchronized void addHints(long[] hints) {
        for (long hint : hints) {
            unsentReplies.addOwnerHints(hint);
        }
    }

    /** Replies leave at their tick. Those of a late commit wait only half a period. */
    private static Tick getReplyTick(TickSchedule schedule) {
        return new Tick(schedule.reply().period().dividedBy(2), schedule.reply().phase());
    }

    private synchronized void sendReplies() {
        if (!isClosed) {
            call.onNext(unsentReplies.build());
        }
        unsentReplies.clear();
    }

    synchronized void closeStream(Status status) {
        if (!isClosed) {
            isClosed = true;
            call.onError(status.asRuntimeException());
        }
    }

    static BatchReply createScreening(UpdateBatch batch, Screening screening) {
        return createReply(batch).setScreening(screening).build();
    }

    static BatchReply createSuccess(UpdateBatch batch, BatchResult result, long clockTimeMs, String clockProblem) {
        return createReply(batch)
                .setResult(result)
                .setClockTimeMs(clockTimeMs)
                .setClockProblem(clockProblem)
                .build();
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
