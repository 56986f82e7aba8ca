package com.dellwyn.skyline.server.transport;

import com.dellwyn.skyline.server.proto.LivenessGrpc;
import com.dellwyn.skyline.server.proto.PingMessage;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;

/** Shows a peer that this node runs and is reachable, however busy its roles are. */
public final class LivenessService extends LivenessGrpc.LivenessImplBase {
    @Override
    public StreamObserver<PingMessage> echoPings(StreamObserver<PingMessage> responses) {
        // Without a handler, a response to a cancelled call throws.
        ((ServerCallStreamObserver<PingMessage>) responses).setOnCancelHandler(() -> {});
        return new StreamObserver<>() {
            @Override
            public void onNext(PingMessage ping) {
                responses.onNext(ping);
            }

            @Override
            public void onError(Throwable error) {}

            @Override
            public void onCompleted() {
                responses.onCompleted();
            }
        };
    }
}
