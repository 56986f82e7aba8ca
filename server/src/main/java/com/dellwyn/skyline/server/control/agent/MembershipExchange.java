package com.dellwyn.skyline.server.control.agent;

import com.dellwyn.skyline.server.proto.Membership;
import com.dellwyn.skyline.server.proto.MembershipRequest;
import com.dellwyn.skyline.server.proto.MembershipsGrpc;
import com.dellwyn.skyline.server.replication.Replica;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.transport.PeerChannels;
import com.google.common.util.concurrent.ListenableFuture;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** Asks other nodes for the committed membership of a group, and answers their requests. Thread-safe. */
final class MembershipExchange extends MembershipsGrpc.MembershipsImplBase {
    static final Duration CALL_TIMEOUT = Duration.ofMillis(1500);

    private final IntFunction<Optional<Replica<?>>> replicaFinder;
    private final PeerChannels channels;
    private final NodeRuntime runtime;

    /** {@code replicaFinder} throws {@link StatusRuntimeException} for a group that is stored but not open. */
    MembershipExchange(IntFunction<Optional<Replica<?>>> replicaFinder, PeerChannels channels, NodeRuntime runtime) {
        this.replicaFinder = replicaFinder;
        this.channels = channels;
        this.runtime = runtime;
    }

    ListenableFuture<Membership> fetchMembership(int nodeId, int groupId) {
        return MembershipsGrpc.newFutureStub(channels.getChannel(nodeId, PeerChannels.Lane.REQUESTS))
                .withDeadline(runtime.createDeadline(CALL_TIMEOUT))
                .getMembership(
                        MembershipRequest.newBuilder().setGroupId(groupId).build());
    }

    @Override
    public void getMembership(MembershipRequest request, StreamObserver<Membership> observer) {
        var unused = CompletableFuture.completedFuture(request.getGroupId())
                .thenCompose(this::readMembership)
                .whenComplete((membership, error) -> {
                    if (error == null) {
                        observer.onNext(membership);
                        observer.onCompleted();
                    } else {
                        observer.onError(Status.fromThrowable(error).asRuntimeException());
                    }
                });
    }

    private CompletableFuture<Membership> readMembership(int groupId) {
        return replicaFinder
                .apply(groupId)
                .map(replica -> replica.readLinearizable(() -> describeMembership(replica, true))
                        .exceptionally(_ -> describeMembership(replica, false)))
                .orElseGet(() -> CompletableFuture.completedFuture(Membership.getDefaultInstance()));
    }

    static Membership describeMembership(Replica<?> replica, boolean isConfirmed) {
        return Membership.newBuilder()
                .setLogIndex(replica.getMembershipIndex().orElseThrow(Status.UNAVAILABLE::asRuntimeException))
                .addAllVoterNodeIds(replica.getMemberNodeIds())
                .setConfirmed(isConfirmed)
                .build();
    }
}
