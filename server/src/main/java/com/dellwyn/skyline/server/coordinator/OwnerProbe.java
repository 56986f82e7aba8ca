package com.dellwyn.skyline.server.coordinator;

import com.dellwyn.skyline.server.peer.PeerChannels;
import com.dellwyn.skyline.server.proto.CoordinatorGrpc;
import com.dellwyn.skyline.server.proto.ProbeMessage;
import io.grpc.Context;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.TimeUnit;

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

    private volatile Result result = Result.PENDING;

    private OwnerProbe() {}

    static OwnerProbe startProbe(PeerChannels channels, int nodeId) {
        OwnerProbe probe = new OwnerProbe();
        // The probe outlives the gateway's call in whose context it may start.
        Context.ROOT.run(() -> CoordinatorGrpc.newStub(channels.getChannel(nodeId, PeerChannels.Lane.REQUESTS))
                .withDeadlineAfter(TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .probe(ProbeMessage.getDefaultInstance(), probe));
        return probe;
    }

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
    }

    @Override
    public void onCompleted() {}
}
