package com.dellwyn.skyline.server.replication.raft;

import com.dellwyn.skyline.server.proto.RaftBatch;
import com.dellwyn.skyline.server.proto.RaftEmpty;
import com.dellwyn.skyline.server.proto.RaftEnvelope;
import com.dellwyn.skyline.server.proto.RaftSnapshotPart;
import com.dellwyn.skyline.server.proto.RaftSnapshotRequest;
import com.dellwyn.skyline.server.proto.ReplicationGrpc;
import com.dellwyn.skyline.server.replication.EventLoop;
import com.dellwyn.skyline.server.replication.snapshot.SnapshotSender;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/** Passes the calls of other nodes to the local replicas, on the event loop. */
final class ReplicationService extends ReplicationGrpc.ReplicationImplBase {
    /** Bounds the batches of one peer that wait for the event loop. */
    private static final int BATCH_WINDOW = 32;

    private final EventLoop loop;
    private final PeerTimeouts timeouts;
    private final Map<Integer, RaftReplica<?>> replicas;
    private final BiConsumer<Integer, RaftEnvelope> unknownGroupHandler;
    private final Map<Integer, InboundStream> currentStreams = new HashMap<>();
    private long acceptedStreamCount;

    /** {@code unknownGroupHandler} receives the sender and the message if its group is not open. */
    ReplicationService(
            EventLoop loop,
            PeerTimeouts timeouts,
            Map<Integer, RaftReplica<?>> replicas,
            BiConsumer<Integer, RaftEnvelope> unknownGroupHandler) {
        this.loop = loop;
        this.timeouts = timeouts;
        this.unknownGroupHandler = unknownGroupHandler;
        this.replicas = replicas;
    }

    @Override
    public StreamObserver<RaftBatch> deliver(StreamObserver<RaftEmpty> responses) {
        ServerCallStreamObserver<RaftEmpty> call = (ServerCallStreamObserver<RaftEmpty>) responses;
        call.setOnCancelHandler(() -> {});
        call.disableAutoRequest();
        InboundStream stream = new InboundStream(call);
        if (!loop.tryExecute(stream::acceptCall)) {
            call.onError(Status.UNAVAILABLE
                    .withDescription("the replica host is closed")
                    .asRuntimeException());
        }
        return stream;
    }

    @Override
    public void fetchSnapshot(RaftSnapshotRequest request, StreamObserver<RaftSnapshotPart> responses) {
        SnapshotSender sender = new SnapshotSender((ServerCallStreamObserver<RaftSnapshotPart>) responses);
        RaftReplica<?> replica = replicas.get(request.getGroupId());
        if (replica == null) {
            responses.onError(
                    RaftFailures.createNotLeader("group " + request.getGroupId() + " is not open on this node"));
            return;
        }
        var unused = replica.readSnapshot().thenAccept(sender::sendSnapshot).exceptionally(error -> {
            responses.onError(RaftFailures.translate(error));
            return null;
        });
    }

    private final class InboundStream implements StreamObserver<RaftBatch> {
        private final ServerCallStreamObserver<RaftEmpty> call;
        private long number;
        private int batchesSinceRequest;
        private boolean ended;

        InboundStream(ServerCallStreamObserver<RaftEmpty> call) {
            this.call = call;
        }

        @Override
        public void onNext(RaftBatch batch) {
            loop.tryExecute(() -> deliverBatch(batch));
        }

        @Override
        public void onError(Throwable error) {
            loop.tryExecute(this::forgetSender);
        }

        @Override
        public void onCompleted() {
            loop.tryExecute(this::forgetSender);
            loop.tryExecute(this::endCall);
        }

        /**
         * A sender waits for the response. So a stream with batches from before its restart has a lower number than all
         * of its later streams, however late those batches arrive.
         */
        private void acceptCall() {
            number = ++acceptedStreamCount;
            call.onNext(RaftEmpty.getDefaultInstance());
            call.request(BATCH_WINDOW);
        }

        /** Rejoin relies on order: nothing that a node sent before a restart may follow what it sends after. */
        private void deliverBatch(RaftBatch batch) {
            InboundStream current = currentStreams.getOrDefault(batch.getSenderNodeId(), this);
            if (current != this) {
                (current.number < number ? current : this).endCall();
            }
            if (ended) {
                return;
            }
            currentStreams.put(batch.getSenderNodeId(), this);
            timeouts.onBatch(batch, loop.getTimeMs());
            if (++batchesSinceRequest == BATCH_WINDOW / 2) {
                call.request(batchesSinceRequest);
                batchesSinceRequest = 0;
            }
            for (RaftEnvelope envelope : batch.getEnvelopesList()) {
                RaftReplica<?> replica = replicas.get(envelope.getGroupId());
                if (replica != null) {
                    replica.onMessage(batch.getSenderNodeId(), envelope);
                } else {
                    unknownGroupHandler.accept(batch.getSenderNodeId(), envelope);
                }
            }
        }

        private void forgetSender() {
            currentStreams.forEach((nodeId, stream) -> {
                if (stream == this) {
                    timeouts.onStreamEnded(nodeId);
                    replicas.values().forEach(replica -> replica.onStreamEnded(nodeId));
                }
            });
        }

        private void endCall() {
            if (!ended) {
                ended = true;
                call.onError(Status.ABORTED
                        .withDescription("the stream is replaced or complete")
                        .asRuntimeException());
            }
        }
    }
}
