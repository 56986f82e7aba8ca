package com.dellwyn.skyline.server.transport;

import io.grpc.BindableService;
import io.grpc.Channel;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.inprocess.AnonymousInProcessSocketAddress;
import io.grpc.inprocess.InProcessChannelBuilder;
import io.grpc.inprocess.InProcessServerBuilder;
import java.io.IOException;
import java.net.SocketAddress;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * One lane from a node to its own services. Messages are passed as objects, without serialization or system calls. See
 * journal/tick-lengths.md.
 */
final class LocalConnection {
    private final Server server;
    private final ManagedChannel channel;

    /** The callbacks of both ends run on {@code executor}, so a sender never runs its receiver under its own locks. */
    LocalConnection(List<BindableService> services, Executor executor) throws IOException {
        SocketAddress address = new AnonymousInProcessSocketAddress();
        InProcessServerBuilder builder =
                InProcessServerBuilder.forAddress(address).executor(executor);
        services.forEach(builder::addService);
        server = builder.build().start();
        channel = InProcessChannelBuilder.forAddress(address)
                .executor(executor)
                .disableRetry()
                .build();
    }

    Channel getChannel() {
        return channel;
    }

    void close() {
        server.shutdownNow();
        channel.shutdownNow();
    }
}
