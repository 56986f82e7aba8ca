package com.dellwyn.skyline.server.coordinator;

import com.dellwyn.skyline.server.peer.PeerChannels;
import com.dellwyn.skyline.server.proto.CoordinatorGrpc;
import com.dellwyn.skyline.server.proto.ProbeMessage;
import io.grpc.Context;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * A fallback's own check of the coordinator that a gateway has left. An overloaded gateway leaves healthy coordinators
 * too, and loading their zones would spread the overload. Thread-safe.
 */
final class OwnerProbe implements StreamObserver<ProbeMessage> {
    enum Result {
        PENDING,
        ALIVE,
        SILENT,
        REFUSED
    }

    private static final long TIMEOUT_MS = 400;

    private final Consumer<StreamObserver<ProbeMessage>> sender;
    private final AtomicBoolean isInFlight = new AtomicBoolean();
    private volatile Result result = Result.PENDING;

    OwnerProbe(Consumer<StreamObserver<ProbeMessage>> sender) {
        this.sender = sender;
    }

    static OwnerProbe createProbe(PeerChannels channels, int nodeId) {
        // The probe outlives the gateway's call in whose context it may start.
        return new OwnerProbe(observer ->
                Context.ROOT.run(() -> CoordinatorGrpc.newStub(channels.getChannel(nodeId, PeerChannels.Lane.REQUESTS))
                        .withDeadlineAfter(TIMEOUT_MS, TimeUnit.MILLISECONDS)
                        .probe(ProbeMessage.getDefaultInstance(), observer)));
    }

    /** Sends a probe unless one is in flight, since an owner that has answered can still fail. */
    void sendIfIdle() {
        if (isInFlight.compareAndSet(false, true)) {
            sender.accept(this);
        }
    }

    /** Returns the result of the last probe that has ended. */
    Result getResult() {
        return result;
    }

    @Override
    public void onNext(ProbeMessage response) {
        result = Result.ALIVE;
    }

    @Override
    public void onError(Throwable error) {
        result =
                Status.fromThrowable(error).getCode() == Status.Code.DEADLINE_EXCEEDED ? Result.SILENT : Result.REFUSED;
        isInFlight.set(false);
    }

    @Override
    public void onCompleted() {
        isInFlight.set(false);
    }
}
