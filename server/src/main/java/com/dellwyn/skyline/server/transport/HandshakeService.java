package com.dellwyn.skyline.server.transport;

import com.dellwyn.skyline.server.proto.HandshakeGrpc;
import com.dellwyn.skyline.server.proto.IdentityRequest;
import com.dellwyn.skyline.server.proto.NodeIdentity;
import io.grpc.stub.StreamObserver;

/** Tells any node which cluster and version this one has. */
final class HandshakeService extends HandshakeGrpc.HandshakeImplBase {
    private final PeerIdentity identity;

    HandshakeService(PeerIdentity identity) {
        this.identity = identity;
    }

    @Override
    public void getIdentity(IdentityRequest request, StreamObserver<NodeIdentity> observer) {
        observer.onNext(identity.toMessage());
        observer.onCompleted();
    }
}
