package com.dellwyn.skyline.server.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.proto.RaftBatch;
import com.dellwyn.skyline.server.proto.RaftEmpty;
import com.dellwyn.skyline.server.proto.RaftEnvelope;
import com.dellwyn.skyline.server.replication.EventLoop;
import com.dellwyn.skyline.server.runtime.SystemRuntime;
import com.dellwyn.skyline.server.transport.RecordingChannel;
import com.dellwyn.skyline.server.transport.WindowedCall;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReplicationServiceTest {
    private static final int SENDER_NODE_ID = 2;

    private final EventLoop loop = new EventLoop(SystemRuntime.INSTANCE, "test-loop");
    private final PeerTimeouts timeouts = new PeerTimeouts();
    private final ReplicationService service =
            new ReplicationService(loop, timeouts, Map.of(), (senderNodeId, envelope) -> {});

    @Test
    void dropsTheLateFirstBatchOfAStreamFromBeforeARestart() {
        WindowedCall<RaftEmpty> oldCall = new WindowedCall<>();
        WindowedCall<RaftEmpty> newCall = new WindowedCall<>();
        StreamObserver<RaftBatch> oldStream = service.deliver(oldCall);
        StreamObserver<RaftBatch> newStream = service.deliver(newCall);

        newStream.onNext(createBatch(2000));
        oldStream.onNext(createBatch(1000));
        loop.start(() -> {});
        loop.stop();

        RaftBatch.Builder reply = RaftBatch.newBuilder();
        timeouts.stampBatch(SENDER_NODE_ID, reply, loop.getTimeMs());
        assertThat(reply.getEchoTimeMs()).isGreaterThanOrEqualTo(2000);
        assertThat(oldCall.errorCodes).containsExactly(Status.Code.ABORTED);
        assertThat(newCall.errorCodes).isEmpty();
    }

    @Test
    void senderHoldsItsBatchesUntilTheStreamIsAccepted() {
        RecordingChannel channel = new RecordingChannel();
        PeerStream stream = new PeerStream(RaftBatch::newBuilder, () -> channel, loop);

        stream.enqueue(RaftEnvelope.getDefaultInstance());
        stream.flush();
        assertThat(channel.messages).isEmpty();

        channel.sendResponse(RaftEmpty.getDefaultInstance());
        loop.start(() -> {});
        loop.stop();
        assertThat(channel.messages).hasSize(1);
    }

    private static RaftBatch createBatch(long senderTimeMs) {
        return RaftBatch.newBuilder()
                .setSenderNodeId(SENDER_NODE_ID)
                .setSenderTimeMs(senderTimeMs)
                .build();
    }
}
