package com.dellwyn.skyline.server.replication.raft;

import com.dellwyn.skyline.server.proto.RaftBatch;
import com.dellwyn.skyline.server.proto.RaftEmpty;
import com.dellwyn.skyline.server.proto.RaftEnvelope;
import com.dellwyn.skyline.server.proto.ReplicationGrpc;
import com.dellwyn.skyline.server.replication.EventLoop;
import io.grpc.Channel;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.ClientResponseObserver;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The stream on which all groups send to one peer. Messages arrive in order or are dropped, and Raft repeats what
 * matters. For the event loop only.
 */
final class PeerStream {
    private static final int MAX_QUEUED_BYTES = Math.clamp(Runtime.getRuntime().maxMemory() / 32, 4 << 20, 32 << 20);
    private static final int MAX_BATCH_BYTES = 1 << 20;
    private static final long RECONNECT_DELAY_MS = 50;
    private static final long MIN_ACCEPT_TIMEOUT_MS = 1_000;
    private static final long MAX_ACCEPT_TIMEOUT_MS = 8_000;

    private final Supplier<RaftBatch.Builder> batchFactory;
    private final Supplier<Channel> channel;
    private final EventLoop loop;
    private final Queue<RaftEnvelope> queue = new ArrayDeque<>();
    private long queuedBytes;
    private @Nullable ClientCallStreamObserver<RaftBatch> call;

    /** Whether the receiver has numbered the call, which orders it after all calls of this node's earlier processes. */
    private boolean isAccepted;

    private long acceptTimeoutMs = MIN_ACCEPT_TIMEOUT_MS;
    private long acceptDeadlineMs;
    private long reconnectTimeMs;

    PeerStream(Supplier<RaftBatch.Builder> batchFactory, Supplier<Channel> channel, EventLoop loop) {
        this.batchFactory = batchFactory;
        this.channel = channel;
        this.loop = loop;
    }

    /** Returns whether {@link #enqueue} would drop a message now. */
    boolean isDropping() {
        return queuedBytes >= MAX_QUEUED_BYTES || loop.getTimeMs() < reconnectTimeMs;
    }

    void enqueue(RaftEnvelope envelope) {
        if (!isDropping()) {
            queue.add(envelope);
            queuedBytes += envelope.getSerializedSize();
        }
    }

    void flush() {
        if (queue.isEmpty()) {
            return;
        }
        if (call == null) {
            var unused = ReplicationGrpc.newStub(channel.get()).deliver(new CallObserver());
            acceptDeadlineMs = loop.getTimeMs() + acceptTimeoutMs;
        } else if (!isAccepted && loop.getTimeMs() >= acceptDeadlineMs) {
            // Nothing is sent until then, so only the keep-alive would reveal a peer that lost power and has restarted.
            acceptDeadlineMs = Long.MAX_VALUE;
            acceptTimeoutMs = Math.min(2 * acceptTimeoutMs, MAX_ACCEPT_TIMEOUT_MS);
            call.cancel("the peer has not accepted the stream", null);
        }
        while (isAccepted && call != null && call.isReady() && !queue.isEmpty()) {
            RaftBatch.Builder batch = batchFactory.get();
            long minQueuedBytes = queuedBytes - MAX_BATCH_BYTES;
            while (!queue.isEmpty() && queuedBytes > minQueuedBytes) {
                RaftEnvelope envelope = queue.remove();
                queuedBytes -= envelope.getSerializedSize();
                batch.addEnvelopes(envelope);
            }
            call.onNext(batch.build());
        }
    }

    void close() {
        if (call != null) {
            call.cancel("the replica host is closed", null);
        }
    }

    private void onCallAccepted() {
        isAccepted = true;
        acceptTimeoutMs = MIN_ACCEPT_TIMEOUT_MS;
        flush();
    }

    private void onCallEnded() {
        call = null;
        isAccepted = false;
        queue.clear();
        queuedBytes = 0;
        reconnectTimeMs = loop.getTimeMs() + RECONNECT_DELAY_MS;
    }

    private final class CallObserver implements ClientResponseObserver<RaftBatch, RaftEmpty> {
        @Override
        public void beforeStart(ClientCallStreamObserver<RaftBatch> requests) {
            call = requests;
            requests.setOnReadyHandler(() -> loop.tryExecute(PeerStream.this::flush));
        }

        @Override
        public void onNext(RaftEmpty response) {
            loop.tryExecute(PeerStream.this::onCallAccepted);
        }

        @Override
        public void onError(Throwable error) {
            onCompleted();
        }

        @Override
        public void onCompleted() {
            loop.tryExecute(PeerStream.this::onCallEnded);
        }
    }
}
