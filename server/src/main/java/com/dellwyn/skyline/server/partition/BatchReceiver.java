package com.dellwyn.skyline.server.partition;

import com.dellwyn.skyline.server.cluster.RowLimits;
import com.dellwyn.skyline.server.partition.state.Formats;
import com.dellwyn.skyline.server.partition.state.Screenings;
import com.dellwyn.skyline.server.proto.partition.BatchReplies;
import com.dellwyn.skyline.server.proto.partition.Operation;
import com.dellwyn.skyline.server.proto.partition.Screening;
import com.dellwyn.skyline.server.proto.partition.UpdateBatch;
import com.dellwyn.skyline.server.proto.partition.UpdateBatches;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;

/** Receives the batches of one gateway, screens them, and submits the operations that need a log entry. */
final class BatchReceiver implements StreamObserver<UpdateBatches> {
    private final Map<Integer, HostedPartition> partitions;
    private final ProposalBatcher batcher;
    private final Executor groupExecutor;
    private final ReplyStream replies;
    private final OwnerHints hints;
    private final OwnerHints.Cursor hintCursor;
    private final long heapBytes;

    /** Must be called in the service method that received {@code call}. */
    BatchReceiver(
            ServerCallStreamObserver<BatchReplies> call,
            Map<Integer, HostedPartition> partitions,
            ProposalBatcher batcher,
            OwnerHints hints,
            Executor groupExecutor,
            long heapBytes) {
        this.heapBytes = heapBytes;
        this.partitions = partitions;
        this.batcher = batcher;
        this.groupExecutor = groupExecutor;
        this.replies = new ReplyStream(call, groupExecutor, batcher);
        this.hints = hints;
        hintCursor = hints.openCursor(replies::addHints);
    }

    @Override
    public void onNext(UpdateBatches message) {
        try {
            message.getBatchesList().forEach(Formats::checkBatch);
            groupExecutor.execute(() -> submitBatches(message));
        } catch (IllegalArgumentException exception) {
            replies.closeStream(Status.INVALID_ARGUMENT.withDescription(exception.getMessage()));
        } catch (RejectedExecutionException exception) {
            replies.closeStream(Status.UNAVAILABLE.withDescription(exception.getMessage()));
        }
    }

    @Override
    public void onError(Throwable failure) {
        onCompleted();
    }

    @Override
    public void onCompleted() {
        replies.closeStream(Status.CANCELLED);
    }

    /** The gateway learns of a full node through control, which takes a second and may have no leader. */
    private void submitBatches(UpdateBatches message) {
        long rowBytes = 0;
        for (HostedPartition hosted : partitions.values()) {
            rowBytes += hosted.getRowByteCount();
        }
        boolean refusesGrowth = RowLimits.refusesGrowth(rowBytes, heapBytes);
        for (UpdateBatch batch : message.getBatchesList()) {
            screenAndSubmit(
                    refusesGrowth ? batch.toBuilder().setForbidsGrowth(true).build() : batch);
        }
    }

    private void screenAndSubmit(UpdateBatch batch) {
        HostedPartition hosted = partitions.get(batch.getPartition());
        if (hosted == null || !hosted.isServing()) {
            replies.addReply(ReplyStream.createFailure(
                    batch, HostedPartition.createNotLeader(batch.getPartition()).getStatus()));
            return;
        }
        Screening screening = batch.getResent() ? Screening.getDefaultInstance() : hosted.screenBatch(batch);
        if (screening.getOperationIndicesCount() > 0) {
            replies.addReply(ReplyStream.createScreening(batch, screening));
        }
        if (!Screenings.withdrawsAll(batch, screening)) {
            UpdateBatch remaining = Screenings.withdrawOperations(batch, screening);
            batcher.submitBatch(hosted, remaining, replies::addReply);
            for (Operation operation : remaining.getOperationsList()) {
                // Only an operation with a grant can create its truck.
                if (operation.hasGrant()) {
                    hints.addArrival(operation.getTruckId(), batch.getPartition());
                }
            }
        }
        hintCursor.sendHints(hosted, batch.getOperationsCount());
    }
}
