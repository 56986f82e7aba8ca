package com.dellwyn.skyline.bench.simulation.cluster;

import com.dellwyn.skyline.api.PackedFrames;
import com.dellwyn.skyline.api.WatchCommand;
import com.dellwyn.skyline.server.gateway.watch.ClientStream;
import com.dellwyn.skyline.server.gateway.watch.PackedEncoder;
import com.dellwyn.skyline.server.gateway.watch.QueryService;
import com.dellwyn.skyline.server.gateway.watch.WatchSession;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.google.common.base.Suppliers;
import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;

/** Connects a watch call to its session. The socket's window is random, so some messages are written in parts. */
final class SimulatedWatchStream implements StreamObserver<WatchCommand>, ClientStream {
    private static final int GRPC_PREFIX_BYTES = 5;

    private final NodeRuntime runtime;
    private final Executor eventLoop;
    private final ServerCallStreamObserver<PackedFrames> responses;
    private final Supplier<WatchSession> session;
    private boolean isEnded;

    SimulatedWatchStream(
            NodeRuntime runtime,
            QueryService queries,
            ScheduledExecutorService eventLoop,
            ServerCallStreamObserver<PackedFrames> responses) {
        this.runtime = runtime;
        this.eventLoop = eventLoop;
        this.responses = responses;
        session = Suppliers.memoize(() -> queries.openSession(eventLoop, new PackedEncoder(), this));
        responses.setOnCancelHandler(() -> eventLoop.execute(() -> session.get().close()));
    }

    @Override
    public void onNext(WatchCommand command) {
        eventLoop.execute(() -> session.get().onCommand(command));
    }

    @Override
    public void onError(Throwable failure) {}

    @Override
    public void onCompleted() {}

    @Override
    public int getWindowBytes() {
        return responses.isReady() ? 1 << runtime.getRandom().nextInt(10, 20) : 0;
    }

    @Override
    public int getSocketWindowBytes() {
        return responses.isReady() ? Integer.MAX_VALUE : 0;
    }

    @Override
    public void writeBytes(byte[] message, int startOffset, int endOffset) {
        if (endOffset == message.length && !isEnded) {
            try {
                responses.onNext(
                        PackedFrames.parser().parseFrom(message, GRPC_PREFIX_BYTES, endOffset - GRPC_PREFIX_BYTES));
            } catch (InvalidProtocolBufferException e) {
                throw new AssertionError("the gateway wrote a malformed message", e);
            }
        }
    }

    @Override
    public void abort(Status status) {
        if (!isEnded) {
            isEnded = true;
            responses.onError(status.asRuntimeException());
        }
    }

    @Override
    public void reset() {
        abort(Status.UNAVAILABLE);
    }
}
