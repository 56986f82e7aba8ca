package com.dellwyn.skyline.server.router;

import com.dellwyn.skyline.server.proto.partition.PartitionsGrpc;
import com.dellwyn.skyline.server.proto.partition.PartitionsGrpc.PartitionsBlockingStub;
import com.dellwyn.skyline.server.proto.partition.WallTimeRequest;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.transport.PeerChannels;
import com.dellwyn.skyline.server.transport.PeerChannels.Lane;
import com.dellwyn.skyline.server.transport.PeerHealth;
import com.google.common.util.concurrent.FutureCallback;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import io.grpc.Context;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Stubs for the partition service of each node. */
public final class Peers {
    private final NodeRuntime runtime;
    private final PeerChannels channels;

    public Peers(PeerChannels channels, NodeRuntime runtime) {
        this.runtime = runtime;
        this.channels = channels;
    }

    public NodeRuntime getRuntime() {
        return runtime;
    }

    public PartitionsBlockingStub createBlockingStub(int nodeId, Lane lane, Duration timeout) {
        return PartitionsGrpc.newBlockingStub(channels.getChannel(nodeId, lane))
                .withDeadline(runtime.createDeadline(timeout));
    }

    PeerHealth getHealth() {
        return channels.getPeerHealth();
    }

    PartitionsGrpc.PartitionsStub createUpdateStub(int nodeId) {
        return PartitionsGrpc.newStub(channels.getChannel(nodeId, Lane.UPDATES));
    }

    /** Passes the wall clock of {@code nodeId} to {@code callback}, unless the call fails. */
    public void readWallTime(int nodeId, Duration timeout, LongConsumer callback) {
        startCall(
                nodeId,
                timeout,
                stub -> stub.getWallTime(WallTimeRequest.getDefaultInstance()),
                response -> response.ifPresent(time -> callback.accept(time.getTimeMs())));
    }

    /** Starts a unary call. {@code callback} runs on a network thread, with an empty response after any failure. */
    public <T> void startCall(
            int nodeId,
            Duration timeout,
            Function<PartitionsGrpc.PartitionsFutureStub, ListenableFuture<T>> call,
            Consumer<Optional<T>> callback) {
        FutureCallback<T> adapter = new FutureCallback<>() {
            @Override
            public void onSuccess(@Nullable T response) {
                callback.accept(Optional.ofNullable(response));
            }

            @Override
            public void onFailure(Throwable failure) {
                callback.accept(Optional.empty());
            }
        };
        // The call must outlive the gRPC context of the request that happened to start it.
        Context.ROOT.run(() -> Futures.addCallback(
                call.apply(PartitionsGrpc.newFutureStub(channels.getChannel(nodeId, Lane.REQUESTS))
                        .withDeadline(runtime.createDeadline(timeout))),
                adapter,
                Runnable::run));
    }
}
