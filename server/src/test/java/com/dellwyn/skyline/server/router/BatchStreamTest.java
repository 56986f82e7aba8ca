package com.dellwyn.skyline.server.router;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.partition.TestUpdates;
import com.dellwyn.skyline.server.proto.partition.BatchReplies;
import com.dellwyn.skyline.server.proto.partition.BatchReply;
import com.dellwyn.skyline.server.proto.partition.Operation;
import com.dellwyn.skyline.server.proto.partition.Screening;
import com.dellwyn.skyline.server.proto.partition.UpdateBatch;
import com.dellwyn.skyline.server.runtime.SystemRuntime;
import com.dellwyn.skyline.server.transport.RecordingChannel;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class BatchStreamTest {
    private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

    private final ScheduledExecutorService executor = SystemRuntime.INSTANCE.createScheduler("test-router");
    private final List<Status.Code> replyCodes = new ArrayList<>();
    private final Peers peers = new Peers((_, _) -> new RecordingChannel(), SystemRuntime.INSTANCE);
    private final BatchStream stream = new BatchStream(
            1,
            peers,
            new Leaders(peers, () -> TestUpdates.createView(List.of(List.of(1)), 0)),
            new OwnerCache(),
            executor,
            (_, _, reply) ->
                    replyCodes.add(Status.fromCodeValue(reply.getErrorCode()).getCode()));
    private final PendingBatch batch = new PendingBatch(
            UpdateBatch.newBuilder()
                    .addOperations(Operation.getDefaultInstance())
                    .addOperations(Operation.getDefaultInstance())
                    .build(),
            List.of(),
            0);

    @AfterEach
    void closeExecutor() {
        executor.close();
    }

    @Test
    void eachAttemptOfABatchEndsOnce() {
        stream.addBatch(batch, 0);
        stream.addBatch(batch, 2 * SECOND_NANOS);
        receiveReply(BatchReply.newBuilder().setErrorCode(Status.Code.FAILED_PRECONDITION.value()));

        stream.checkTimeout(4 * SECOND_NANOS);
        assertThat(stream.isClosed()).isFalse();
        stream.checkTimeout(6 * SECOND_NANOS);
        receiveReply(BatchReply.newBuilder());

        assertThat(stream.isClosed()).isTrue();
        assertThat(replyCodes).containsExactly(Status.Code.FAILED_PRECONDITION, Status.Code.UNAVAILABLE);
    }

    @Test
    void screeningEndsAnAttemptOnlyIfItWithdrawsEveryOperation() {
        stream.addBatch(batch, 0);
        receiveReply(BatchReply.newBuilder().setScreening(Screening.newBuilder().addOperationIndices(0)));
        assertThat(stream.isIdle()).isFalse();

        receiveReply(
                BatchReply.newBuilder().setScreening(Screening.newBuilder().addAllOperationIndices(List.of(0, 1))));
        assertThat(stream.isIdle()).isTrue();
    }

    private void receiveReply(BatchReply.Builder reply) {
        stream.onNext(BatchReplies.newBuilder().addReplies(reply).build());
        CompletableFuture.runAsync(() -> {}, executor).join();
    }
}
