package com.dellwyn.skyline.client;

import com.google.protobuf.Empty;
import com.google.protobuf.Int32Value;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.MethodDescriptor;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ClientCalls;

/** gRPC's standard health check, which a gateway answers on its event loop and without a token. */
final class HealthCheck {
    /** These well-known types have the wire format of the service's messages, which spares a dependency. */
    static final MethodDescriptor<Empty, Int32Value> METHOD = MethodDescriptor.newBuilder(
                    ProtoUtils.marshaller(Empty.getDefaultInstance()),
                    ProtoUtils.marshaller(Int32Value.getDefaultInstance()))
            .setType(MethodDescriptor.MethodType.UNARY)
            .setFullMethodName("grpc.health.v1.Health/Check")
            .build();

    static final Int32Value SERVING = Int32Value.of(1);

    private HealthCheck() {}

    /** Returns whether the gateway is ready, which implies that it reaches every partition. Throws without a response. */
    static boolean isServing(Channel channel, CallOptions options) {
        return ClientCalls.blockingUnaryCall(channel, METHOD, options, Empty.getDefaultInstance())
                .equals(SERVING);
    }
}
