package com.dellwyn.skyline.server.replication.raft;

import com.dellwyn.skyline.server.proto.RaftBatch;
import com.dellwyn.skyline.server.proto.RaftSnapshotHeader;
import com.dellwyn.skyline.server.proto.RaftSnapshotPart;
import com.dellwyn.skyline.server.proto.RaftSnapshotRequest;
import com.dellwyn.skyline.server.proto.ReplicationGrpc;
import com.dellwyn.skyline.server.replication.EventLoop;
import com.dellwyn.skyline.server.replication.snapshot.Snapshot;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.transport.PeerChannels;
import io.grpc.Context;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The calls that a host makes to the hosts of other nodes. For the event loop only, where its futures complete. */
final class PeerClient {
    private static final int MAX_CONCURRENT_DOWNLOADS = 3;

    /** Concurrent downloads take at most this part of the heap. Each is held twice for a moment. */
    private static final int DOWNLOAD_HEAP_DIVISOR = 32;

    private static final Duration DOWNLOAD_TIMEOUT = Duration.ofMinutes(5);

    private final int localNodeId;
    private final PeerChannels channels;
    private final EventLoop loop;
    private final PeerTimeouts timeouts;
    private final NodeRuntime runtime;
    private final Map<Integer, PeerStream> streams = new HashMap<>();
    private int downloadCount;

    /** The size of the last downloaded snapshot, or a guess before the first. */
    private long expectedSnapshotBytes = 32 << 20;

    PeerClient(int localNodeId, PeerChannels channels, EventLoop loop, PeerTimeouts timeouts, NodeRuntime runtime) {
        this.runtime = runtime;
        this.localNodeId = localNodeId;
        this.channels = channels;
        this.loop = loop;
        this.timeouts = timeouts;
    }

    PeerStream getStream(int nodeId) {
        return streams.computeIfAbsent(
                nodeId,
                unused -> new PeerStream(
                        () -> createBatch(nodeId),
                        () -> channels.getChannel(nodeId, PeerChannels.Lane.CONSENSUS),
                        loop));
    }

    void flushStreams() {
        streams.values().forEach(PeerStream::flush);
    }

    /** Snapshots pass through the heap, so only a few are downloaded at once. */
    boolean canDownloadSnapshot() {
        return downloadCount
                < Math.clamp(
                        runtime.getMaxHeapBytes() / DOWNLOAD_HEAP_DIVISOR / expectedSnapshotBytes,
                        1,
                        MAX_CONCURRENT_DOWNLOADS);
    }

    /** Fetches the latest snapshot of a group from a node. Cancelling the future cancels the call. */
    CompletableFuture<Snapshot> downloadSnapshot(int nodeId, int groupId) {
        CompletableFuture<List<RaftSnapshotPart>> parts = new CompletableFuture<>();
        Context.CancellableContext context = Context.ROOT.withCancellation();
        context.run(() -> ReplicationGrpc.newStub(channels.getChannel(nodeId, PeerChannels.Lane.BULK))
                .withDeadline(runtime.createDeadline(DOWNLOAD_TIMEOUT))
                .fetchSnapshot(
                        RaftSnapshotRequest.newBuilder().setGroupId(groupId).build(), collectResponses(parts)));
        downloadCount++;
        CompletableFuture<Snapshot> snapshot = parts.thenApply(PeerClient::assembleSnapshot);
        var unused = snapshot.whenComplete((result, error) -> {
            downloadCount--;
            expectedSnapshotBytes = error == null ? Math.max(1, result.getSizeBytes()) : expectedSnapshotBytes;
            context.close();
        });
        return snapshot;
    }

    void close() {
        streams.values().forEach(PeerStream::close);
    }

    private RaftBatch.Builder createBatch(int receiverNodeId) {
        RaftBatch.Builder batch = RaftBatch.newBuilder().setSenderNodeId(localNodeId);
        timeouts.stampBatch(receiverNodeId, batch, loop.getTimeMs());
        return batch;
    }

    private static Snapshot assembleSnapshot(List<RaftSnapshotPart> parts) {
        RaftSnapshotHeader header = parts.getFirst().getHeader();
        List<byte[]> chunks = parts.stream()
                .skip(1)
                .map(part -> part.getChunk().toByteArray())
                .toList();
        if (chunks.size() != header.getChunkCount()) {
            throw new IllegalStateException(
                    "received " + chunks.size() + " chunks, expected " + header.getChunkCount());
        }
        return new Snapshot(header, chunks);
    }

    private <T> StreamObserver<T> collectResponses(CompletableFuture<List<T>> future) {
        List<T> responses = new ArrayList<>();
        return new StreamObserver<>() {
            @Override
            public void onNext(T response) {
                responses.add(response);
            }

            @Override
            public void onError(Throwable error) {
                loop.tryExecute(() -> future.completeExceptionally(error));
            }

            @Override
            public void onCompleted() {
                loop.tryExecute(() -> future.complete(responses));
            }
        };
    }
}
