package com.dellwyn.skyline.connectors.kafka;

import com.dellwyn.skyline.api.SkylineGrpc;
import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;

/** Serves the methods that a test overrides, on loopback. */
abstract class FakeGateway extends SkylineGrpc.SkylineImplBase implements AutoCloseable {
    private final Server server = NettyServerBuilder.forAddress(
                    new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .addService(this)
            .build();

    /** Returns the URL. */
    String startServer() {
        try {
            return "http://127.0.0.1:" + server.start().getPort();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        server.shutdownNow();
    }

    static <T> void sendResponse(StreamObserver<T> observer, T response) {
        observer.onNext(response);
        observer.onCompleted();
    }
}
