package com.dellwyn.skyline.client;

import com.dellwyn.skyline.api.ExportPage;
import com.dellwyn.skyline.api.ExportRequest;
import com.dellwyn.skyline.api.PackedFrames;
import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.SkylineResponse;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResponse;
import com.dellwyn.skyline.api.WatchCommand;
import com.google.protobuf.Int32Value;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/** A scripted gateway on a free loopback port. A handler that returns null never responds. */
class FakeGateway extends SkylineGrpc.SkylineImplBase implements AutoCloseable {
    volatile Function<UpdateRequest, UpdateResponse> updateHandler = _ -> null;
    volatile Function<SkylineRequest, SkylineResponse> queryHandler = _ -> null;
    volatile Function<ExportRequest, ExportPage> exportHandler = _ -> null;

    volatile Supplier<Int32Value> healthHandler = () -> HealthCheck.SERVING;
    volatile Int32Value partitionsHealth = HealthCheck.SERVING;

    /** The header of the latest call. */
    volatile String authorization;

    private final BlockingQueue<WatchCall> watchCalls;
    private final Server server;

    record WatchCall(BlockingQueue<WatchCommand> commands, StreamObserver<PackedFrames> frames, FakeGateway gateway) {
        WatchCommand takeCommand() throws InterruptedException {
            return takeElement(commands);
        }
    }

    FakeGateway() {
        this(new LinkedBlockingQueue<>());
    }

    /** Several gateways can share {@code watchCalls}, because a client starts at a random one. */
    FakeGateway(BlockingQueue<WatchCall> watchCalls) {
        this.watchCalls = watchCalls;
        try {
            server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                    .permitKeepAliveTime(1, TimeUnit.SECONDS)
                    .addService(this)
                    .intercept(new ServerInterceptor() {
                        @Override
                        public <Q, R> ServerCall.Listener<Q> interceptCall(
                                ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
                            authorization =
                                    headers.get(Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER));
                            return next.startCall(call, headers);
                        }
                    })
                    .addService(ServerServiceDefinition.builder(HealthCheck.METHOD.getServiceName())
                            .addMethod(HealthCheck.METHOD, ServerCalls.asyncUnaryCall((service, responses) -> {
                                responses.onNext(service.getValue().isEmpty() ? healthHandler.get() : partitionsHealth);
                                responses.onCompleted();
                            }))
                            .build())
                    .build()
                    .start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    String getUrl() {
        return "http://127.0.0.1:" + server.getPort();
    }

    WatchCall takeWatchCall() throws InterruptedException {
        return takeElement(watchCalls);
    }

    @Override
    public void applyUpdates(UpdateRequest request, StreamObserver<UpdateResponse> observer) {
        respond(updateHandler, request, observer);
    }

    @Override
    public void querySkyline(SkylineRequest request, StreamObserver<SkylineResponse> observer) {
        respond(queryHandler, request, observer);
    }

    @Override
    public void exportFleet(ExportRequest request, StreamObserver<ExportPage> observer) {
        respond(exportHandler, request, observer);
    }

    @Override
    public StreamObserver<WatchCommand> watchPacked(StreamObserver<PackedFrames> frames) {
        // With a handler, a frame for a cancelled call is dropped instead of throwing.
        ((ServerCallStreamObserver<PackedFrames>) frames).setOnCancelHandler(() -> {});
        var call = new WatchCall(new LinkedBlockingQueue<>(), frames, this);
        watchCalls.add(call);
        return new StreamObserver<>() {
            @Override
            public void onNext(WatchCommand command) {
                if (!command.hasSyncClock()) {
                    call.commands.add(command);
                }
            }

            @Override
            public void onError(Throwable error) {}

            @Override
            public void onCompleted() {}
        };
    }

    @Override
    public void close() {
        server.shutdownNow();
    }

    private static <T> T takeElement(BlockingQueue<T> queue) throws InterruptedException {
        return Objects.requireNonNull(queue.poll(60, TimeUnit.SECONDS), "nothing arrived within 60 s");
    }

    private static <Q, R> void respond(Function<Q, R> handler, Q request, StreamObserver<R> observer) {
        try {
            R response = handler.apply(request);
            if (response != null) {
                observer.onNext(response);
                observer.onCompleted();
            }
        } catch (StatusRuntimeException e) {
            observer.onError(e);
        }
    }
}
