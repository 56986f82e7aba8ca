package com.dellwyn.skyline.server.replication.snapshot;

import com.dellwyn.skyline.server.proto.RaftSnapshotPart;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.stub.ServerCallStreamObserver;
import java.util.ArrayDeque;
import java.util.Queue;

/** Streams one snapshot as fast as its receiver reads. gRPC would otherwise copy all of it to direct memory. */
public final class SnapshotSender {
    private final ServerCallStreamObserver<RaftSnapshotPart> call;
    private final Queue<RaftSnapshotPart> unsentParts = new ArrayDeque<>();

    /** Must be called in the service method that received {@code call}. */
    public SnapshotSender(ServerCallStreamObserver<RaftSnapshotPart> call) {
        this.call = call;
        // With a handler, a write to a cancelled call is discarded instead of throwing.
        call.setOnCancelHandler(() -> {});
        call.setOnReadyHandler(this::sendParts);
    }

    /** Starts to send {@code snapshot}. The call completes after its last chunk. */
    public synchronized void sendSnapshot(Snapshot snapshot) {
        unsentParts.add(
                RaftSnapshotPart.newBuilder().setHeader(snapshot.header()).build());
        for (byte[] chunk : snapshot.chunks()) {
            unsentParts.add(RaftSnapshotPart.newBuilder()
                    .setChunk(UnsafeByteOperations.unsafeWrap(chunk))
                    .build());
        }
        sendParts();
    }

    private synchronized void sendParts() {
        while (!unsentParts.isEmpty() && call.isReady()) {
            RaftSnapshotPart part = unsentParts.remove();
            boolean isLast = unsentParts.isEmpty();
            call.onNext(part);
            if (isLast) {
                call.onCompleted();
            }
        }
    }
}
