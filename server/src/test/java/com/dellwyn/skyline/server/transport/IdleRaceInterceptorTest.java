package com.dellwyn.skyline.server.transport;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.server.proto.partition.LeadershipsRequest;
import com.dellwyn.skyline.server.proto.partition.PartitionsGrpc;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.StatusRuntimeException;
import org.junit.jupiter.api.Test;

class IdleRaceInterceptorTest {
    @Test
    void callThatStartsAsItsChannelBecomesIdleIsUnavailable() {
        Channel channel = new Channel() {
            @Override
            public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
                return new SimpleForwardingClientCall<>(null) {
                    @Override
                    public void start(Listener<R> listener, Metadata headers) {
                        throw new IllegalStateException("Resolution is pending");
                    }
                };
            }

            @Override
            public String authority() {
                return "localhost";
            }
        };
        var stub = PartitionsGrpc.newBlockingStub(channel).withInterceptors(new IdleRaceInterceptor());

        assertThatThrownBy(() -> stub.getLeaderships(LeadershipsRequest.getDefaultInstance()))
                .isInstanceOf(StatusRuntimeException.class)
                .hasMessage("UNAVAILABLE: Resolution is pending");
    }
}
