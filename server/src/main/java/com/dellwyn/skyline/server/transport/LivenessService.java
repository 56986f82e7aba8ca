package com.dellwyn.skyline.server.transport;

import com.dellwyn.skyline.server.proto.LivenessGrpc;
import com.dellwyn.skyline.server.proto.PingMessage;
import io.grpc.stub.StreamObserver;

/** Shows a peer that this node runs and is reachable, however busy its roles are. */
public final class LivenessService extends LivenessGrpc.LivenessImplBase {
    @Override
    public void ping(PingMessage request, StreamObserver<PingMessage> responses) {
        responses.onNext(request);
        responses.onCompleted();
    }
}
