package com.dellwyn.skyline.bench.replication;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.GroupManagementRequest;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;

/** The groups on Apache Ratis over gRPC. Entries go straight to the local server, with no client in between. */
final class RatisLogs implements ReplicatedLogs {
    private static final long TRANSFER_TIMEOUT_MS = 2_000;
    private static final String SERVER_SETTINGS = """
            rpc.timeout.min=250ms
            rpc.timeout.max=400ms
            rpc.first-election.timeout.min=600ms
            rpc.first-election.timeout.max=1200ms
            log.appender.wait-time.min=5ms
            log.appender.buffer.byte-limit=1MB
            log.write.buffer.size=2MB
            log.segment.size.max=4MB
            log.preallocated.size=4MB
            log.segment.cache.num.max=2
            log.segment.cache.size.max=8MB
            log.log-metadata.enabled=false
            retrycache.expirytime=5s
            threadpool.server.cached=false
            threadpool.server.size=1
            threadpool.client.cached=false
            threadpool.client.size=1
            """;

    private final ClientId clientId = ClientId.randomId();
    private final AtomicLong callId = new AtomicLong();
    private final List<RaftPeer> peers = new ArrayList<>();
    private final List<RaftServer.Division> divisions = new ArrayList<>();
    private final RaftServer server;

    RatisLogs(int nodeId, Path directory, List<Integer> ports, List<LogDigest> digests) throws IOException {
        for (int port : ports) {
            peers.add(RaftPeer.newBuilder()
                    .setId("node" + peers.size())
                    .setAddress("127.0.0.1:" + port)
                    .build());
        }
        RaftProperties properties = new RaftProperties();
        SERVER_SETTINGS
                .lines()
                .map(line -> line.split("=", 2))
                .forEach(setting -> properties.set("raft.server." + setting[0], setting[1]));
        RaftServerConfigKeys.setStorageDir(properties, List.of(directory.toFile()));
        GrpcConfigKeys.Server.setHost(properties, "127.0.0.1");
        GrpcConfigKeys.Server.setPort(properties, ports.get(nodeId));
        server = RaftServer.newBuilder()
                .setServerId(peers.get(nodeId).getId())
                .setProperties(properties)
                .setStateMachineRegistry(groupId -> new DigestStateMachine(
                        digests.get((int) groupId.getUuid().getLeastSignificantBits())))
                .build();
        server.start();
        for (int group = 0; group < digests.size(); group++) {
            RaftGroupId groupId = RaftGroupId.valueOf(new UUID(1, group));
            checkReply(server.groupManagement(GroupManagementRequest.newAdd(
                    clientId, server.getId(), callId.incrementAndGet(), RaftGroup.valueOf(groupId, peers), true)));
            divisions.add(server.getDivision(groupId));
        }
    }

    @Override
    public boolean isLeader(int group) {
        return divisions.get(group).getInfo().isLeaderReady();
    }

    @Override
    public CompletableFuture<?> append(int group, byte[] entry) {
        RaftClientRequest request = RaftClientRequest.newBuilder()
                .setClientId(clientId)
                .setServerId(server.getId())
                .setGroupId(getGroupId(group))
                .setCallId(callId.incrementAndGet())
                .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(entry)))
                .setType(RaftClientRequest.writeRequestType())
                .build();
        try {
            return server.submitClientRequestAsync(request).thenAccept(RatisLogs::checkReply);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public CompletableFuture<?> transferLeadership(int group, int nodeId) {
        try {
            return server.transferLeadershipAsync(new TransferLeadershipRequest(
                    clientId,
                    server.getId(),
                    getGroupId(group),
                    callId.incrementAndGet(),
                    peers.get(nodeId).getId(),
                    TRANSFER_TIMEOUT_MS));
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private RaftGroupId getGroupId(int group) {
        return divisions.get(group).getMemberId().getGroupId();
    }

    private static void checkReply(RaftClientReply reply) {
        if (!reply.isSuccess()) {
            throw new CompletionException(reply.getException());
        }
    }

    private static final class DigestStateMachine extends BaseStateMachine {
        private final LogDigest digest;

        DigestStateMachine(LogDigest digest) {
            this.digest = digest;
        }

        @Override
        public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
            LogEntryProto entry = transaction.getLogEntry();
            digest.addEntry(entry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer());
            updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
            return CompletableFuture.completedFuture(Message.EMPTY);
        }
    }
}
