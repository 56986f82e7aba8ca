package com.dellwyn.skyline.client;

import com.google.protobuf.Int32Value;
import com.google.protobuf.StringValue;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.MethodDescriptor;
import io.grpc.StatusRuntimeException;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ClientCalls;

/** gRPC's standard health check, which a gateway answers on its event loop and without a token. */
final class HealthCheck {
    /** These well-known types have the wire format of the service's messages, which spares a dependency. */
    static final MethodDescriptor<StringValue, Int32Value> METHOD = MethodDescriptor.newBuilder(
                    ProtoUtils.marshaller(StringValue.getDefaultInstance()),
                    ProtoUtils.marshaller(Int32Value.getDefaultInstance()))
            .setType(MethodDescriptor.MethodType.UNARY)
            .setFullMethodName("grpc.health.v1.Health/Check")
            .build();

    static final Int32Value SERVING = Int32Value.of(1);

    static final Int32Value NOT_SERVING = Int32Value.of(2);
    private static final StringValue PARTITIONS_SERVICE = StringValue.of("skyline.partitions");

    /** Whether a gateway reaches the leaders of all partitions. */
    enum Reachability {
        COMPLETE,
        UNSETTLED,
        INCOMPLETE,
        /** The gateway did not respond, or has version 0.1.0. */
        UNKNOWN
    }

    private HealthCheck() {}

    static Reachability probeReachability(Channel channel, CallOptions options) {
        try {
            Int32Value status = ClientCalls.blockingUnaryCall(channel, METHOD, options, PARTITIONS_SERVICE);
            if (status.equals(SERVING)) {
                return Reachability.COMPLETE;
            }
            return status.equals(NOT_SERVING) ? Reachability.INCOMPLETE : Reachability.UNSETTLED;
        } catch (StatusRuntimeException e) {
            return Reachability.UNKNOWN;
        }
    }

    /** Returns whether the gateway is ready, which implies that it reaches every partition. Throws without a response. */
    static boolean isServing(Channel channel, CallOptions options) {
        return ClientCalls.blockingUnaryCall(channel, METHOD, options, StringValue.getDefaultInstance())
                .equals(SERVING);
    }
}
