package com.dellwyn.skyline.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.api.SkylineRequest;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.StatusRuntimeException;
import org.junit.jupiter.api.Test;

class ShutdownRaceInterceptorTest {
    @Test
    void callThatIsCancelledBeforeItsStartIsUnavailable() {
        Channel channel = new Channel() {
            @Override
            public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
                return new SimpleForwardingClientCall<>(null) {
                    @Override
                    public void start(Listener<R> listener, Metadata headers) {
                        throw new IllegalStateException("call was cancelled");
                    }
                };
            }

            @Override
            public String authority() {
                return "localhost";
            }
        };
        var stub = SkylineGrpc.newBlockingStub(channel).withInterceptors(new ShutdownRaceInterceptor());

        assertThatThrownBy(() -> stub.querySkyline(SkylineRequest.getDefaultInstance()))
                .isInstanceOf(StatusRuntimeException.class)
                .hasMessage("UNAVAILABLE: call was cancelled");
    }
}
