package com.dellwyn.skyline.server.transport;

import com.dellwyn.skyline.server.runtime.NodeRuntime;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ClientInterceptors;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;

/** Adds a node's {@link PeerHealth} to its channels. Every peer must serve {@link LivenessService}. */
public final class MonitoredChannels implements PeerChannels, AutoCloseable {
    private final PeerChannels channels;
    private final PeerHealthMonitor monitor;

    public MonitoredChannels(PeerChannels channels, NodeRuntime runtime) {
        this.channels = channels;
        monitor = new PeerHealthMonitor(channels, runtime);
    }

    @Override
    public Channel getChannel(int nodeId, Lane lane) {
        return ClientInterceptors.intercept(channels.getChannel(nodeId, lane), new ResponseRecorder(nodeId, monitor));
    }

    @Override
    public PeerHealth getPeerHealth() {
        return monitor;
    }

    @Override
    public void close() {
        monitor.close();
    }

    private record ResponseRecorder(int nodeId, PeerHealth health) implements ClientInterceptor {
        @Override
        public <Q, R> ClientCall<Q, R> interceptCall(MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
            return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
                @Override
                public void start(Listener<R> listener, Metadata headers) {
                    super.start(
                            new SimpleForwardingClientCallListener<>(listener) {
                                @Override
                                public void onMessage(R response) {
                                    health.recordMessage(nodeId);
                                    super.onMessage(response);
                                }
                            },
                            headers);
                }
            };
        }
    }
}
