package com.dellwyn.skyline.bench.replication;

import com.dellwyn.skyline.server.transport.PeerIdentity;
import com.dellwyn.skyline.server.transport.PeerNetwork;
import com.dellwyn.skyline.server.replication.raft.RaftHost;
import com.dellwyn.skyline.server.replication.Replica;
import com.dellwyn.skyline.server.replication.StateMachine;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The groups on the product's replication layer. */
final class RaftHostLogs implements ReplicatedLogs {
    private final int nodeId;
    private final List<Replica<Boolean>> replicas = new ArrayList<>();

    RaftHostLogs(int nodeId, Path directory, List<Integer> ports, List<LogDigest> digests) throws IOException {
        this.nodeId = nodeId;
        PeerNetwork network = new PeerNetwork(
                PeerIdentity.createUnbound("replication-bench", nodeId), id -> "127.0.0.1:" + ports.get(id), null);
        RaftHost host = new RaftHost(nodeId, directory, network, new SimpleMeterRegistry());
        network.startServer(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), ports.get(nodeId)), host.getServices());
        List<Integer> nodeIds = IntStream.range(0, ports.size()).boxed().toList();
        for (LogDigest digest : digests) {
            replicas.add(host.openReplica(replicas.size(), nodeIds, new DigestStateMachine(digest)));
        }
    }

    @Override
    public boolean isLeader(int group) {
        return replicas.get(group).getLeaderNodeId().orElse(-1) == nodeId;
    }

    @Override
    public CompletableFuture<?> append(int group, byte[] entry) {
        return replicas.get(group).propose(entry);
    }

    @Override
    public CompletableFuture<?> transferLeadership(int group, int targetNodeId) {
        return replicas.get(group).transferLeadership(targetNodeId);
    }

    private record DigestStateMachine(LogDigest digest) implements StateMachine<Boolean> {
        @Override
        public Boolean apply(long index, byte[] command) {
            digest.addEntry(ByteBuffer.wrap(command));
            return true;
        }

        @Override
        public Supplier<List<byte[]>> captureSnapshot() {
            List<byte[]> chunks = List.of(digest.encode());
            return () -> chunks;
        }

        @Override
        public void installSnapshot(List<byte[]> chunks) {
            digest.restore(chunks.getFirst());
        }

        @Override
        public void onLeadershipAcquired(long term) {}

        @Override
        public void onLeadershipLost() {}
    }
}
