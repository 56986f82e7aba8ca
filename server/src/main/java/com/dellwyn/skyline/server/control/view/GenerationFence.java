package com.dellwyn.skyline.server.control.view;

import com.dellwyn.skyline.engine.certificate.CertifiedFleet.Listener;
import com.dellwyn.skyline.server.proto.CallerGeneration;
import com.dellwyn.skyline.server.proto.Generation;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.protobuf.ProtoUtils;
import java.util.Objects;

/**
 * Keeps the nodes of different {@link Generation}s apart. A call from another generation is refused. A stream from
 * before a recovery delivers no further message of a node that the recovery has declared lost, which may only have been
 * paused. Thread-safe.
 */
final class GenerationFence implements ServerInterceptor {
    static final Metadata.Key<CallerGeneration> CALLER_KEY = Metadata.Key.of(
            "skyline-generation-bin", ProtoUtils.metadataMarshaller(CallerGeneration.getDefaultInstance()));

    private final int nodeId;
    private final ViewStore views;

    GenerationFence(int nodeId, ViewStore views) {
        this.nodeId = nodeId;
        this.views = views;
    }

    /** Returns the interceptor of this node's calls to {@code peerId}. */
    ClientInterceptor createClientInterceptor(int peerId) {
        return new ClientInterceptor() {
            @Override
            public <Q, R> ClientCall<Q, R> interceptCall(
                    MethodDescriptor<Q, R> method, CallOptions callOptions, Channel next) {
                return new SimpleForwardingClientCall<>(next.newCall(method, callOptions)) {
                    @Override
                    public void start(Listener<R> listener, Metadata headers) {
                        long generationId = getGeneration().getId();
                        headers.put(
                                CALLER_KEY,
                                CallerGeneration.newBuilder()
                                        .setNodeId(nodeId)
                                        .setGenerationId(generationId)
                                        .build());
                        super.start(
                                method.getType().serverSendsOneMessage()
                                        ? listener
                                        : filterResponses(listener, peerId, generationId),
                                headers);
                    }
                };
            }
        };
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        CallerGeneration caller =
                Objects.requireNonNullElse(headers.get(CALLER_KEY), CallerGeneration.getDefaultInstance());
        if (caller.getGenerationId() != getGeneration().getId()) {
            call.close(
                    Status.UNAVAILABLE.withDescription("Node %d or node %d has missed a recovery of the cluster"
                            .formatted(nodeId, caller.getNodeId())),
                    new Metadata());
            return new ServerCall.Listener<>() {};
        }
        ServerCall.Listener<Q> listener = next.startCall(call, headers);
        if (call.getMethodDescriptor().getType().clientSendsOneMessage()) {
            return listener;
        }
        return new SimpleForwardingServerCallListener<>(listener) {
            @Override
            public void onMessage(Q message) {
                if (!isLost(caller.getNodeId(), caller.getGenerationId())) {
                    super.onMessage(message);
                }
            }
        };
    }

    private <R> ClientCall.Listener<R> filterResponses(ClientCall.Listener<R> listener, int peerId, long generationId) {
        return new SimpleForwardingClientCallListener<>(listener) {
            @Override
            public void onMessage(R message) {
                if (!isLost(peerId, generationId)) {
                    super.onMessage(message);
                }
            }
        };
    }

    private boolean isLost(int peerId, long streamGenerationId) {
        Generation generation = getGeneration();
        return generation.getId() != streamGenerationId
                && generation.getLostNodeIdsList().contains(peerId);
    }

    private Generation getGeneration() {
        return views.get().getState().getGeneration();
    }
}
