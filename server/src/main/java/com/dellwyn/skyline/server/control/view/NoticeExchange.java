package com.dellwyn.skyline.server.control.view;

import com.dellwyn.skyline.server.proto.CallerGeneration;
import com.dellwyn.skyline.server.proto.RecoveryNotice;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.protobuf.ProtoUtils;
import java.util.Optional;

/**
 * Spreads {@link RecoveryNotices} with peer calls, so that a node which has missed a recovery learns of it from any node
 * that it calls. A caller of another generation gets the notice in the trailers. A node that knows of a later generation
 * than its view's also sends it in the headers of its own calls. Thread-safe.
 */
final class NoticeExchange implements ServerInterceptor, ClientInterceptor {
    private static final Metadata.Key<RecoveryNotice> NOTICE_KEY =
            Metadata.Key.of("skyline-recovery-bin", ProtoUtils.metadataMarshaller(RecoveryNotice.getDefaultInstance()));

    private final RecoveryNotices notices;

    NoticeExchange(RecoveryNotices notices) {
        this.notices = notices;
    }

    @Override
    public <Q, R> ClientCall<Q, R> interceptCall(MethodDescriptor<Q, R> method, CallOptions callOptions, Channel next) {
        return new SimpleForwardingClientCall<>(next.newCall(method, callOptions)) {
            @Override
            public void start(ClientCall.Listener<R> listener, Metadata headers) {
                if (notices.findLaterNotice().isPresent()) {
                    headers.put(NOTICE_KEY, notices.createNotice());
                }
                super.start(
                        new SimpleForwardingClientCallListener<>(listener) {
                            @Override
                            public void onClose(Status status, Metadata trailers) {
                                readNotice(trailers);
                                super.onClose(status, trailers);
                            }
                        },
                        headers);
            }
        };
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        readNotice(headers);
        CallerGeneration caller = headers.get(GenerationFence.CALLER_KEY);
        return next.startCall(
                new SimpleForwardingServerCall<>(call) {
                    @Override
                    public void close(Status status, Metadata trailers) {
                        RecoveryNotice notice = notices.createNotice();
                        if (caller != null
                                && caller.getGenerationId()
                                        != notice.getGeneration().getId()) {
                            trailers.put(NOTICE_KEY, notice);
                        }
                        super.close(status, trailers);
                    }
                },
                headers);
    }

    private void readNotice(Metadata metadata) {
        Optional.ofNullable(metadata.get(NOTICE_KEY)).ifPresent(notices::recordNotice);
    }
}
