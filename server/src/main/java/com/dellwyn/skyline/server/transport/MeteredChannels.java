package com.dellwyn.skyline.server.transport;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ClientInterceptors;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Counts the messages of the calls that this node starts, by method. The sum over all nodes covers every message. */
public final class MeteredChannels implements PeerChannels {
    private record MethodCounters(Counter requests, Counter responses) {}

    private final PeerChannels channels;
    private final MeterRegistry registry;
    private final Map<String, MethodCounters> countersByMethod = new ConcurrentHashMap<>();
    private final ClientInterceptor interceptor = new MessageCounter();

    public MeteredChannels(PeerChannels channels, MeterRegistry registry) {
        this.channels = channels;
        this.registry = registry;
    }

    @Override
    public Channel getChannel(int nodeId, Lane lane) {
        return ClientInterceptors.intercept(channels.getChannel(nodeId, lane), interceptor);
    }

    private MethodCounters createCounters(String methodName) {
        return new MethodCounters(
                registry.counter("skyline.peer.messages", "method", methodName, "kind", "request"),
                registry.counter("skyline.peer.messages", "method", methodName, "kind", "response"));
    }

    private final class MessageCounter implements ClientInterceptor {
        @Override
        public <Q, R> ClientCall<Q, R> interceptCall(MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
            MethodCounters counters = countersByMethod.computeIfAbsent(
                    String.valueOf(method.getBareMethodName()), MeteredChannels.this::createCounters);
            return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
                @Override
                public void start(Listener<R> listener, Metadata headers) {
                    super.start(
                            new SimpleForwardingClientCallListener<>(listener) {
                                @Override
                                public void onMessage(R response) {
                                    counters.responses().increment();
                                    super.onMessage(response);
                                }
                            },
                            headers);
                }

                @Override
                public void sendMessage(Q request) {
                    counters.requests().increment();
                    super.sendMessage(request);
                }
            };
        }
    }
}
