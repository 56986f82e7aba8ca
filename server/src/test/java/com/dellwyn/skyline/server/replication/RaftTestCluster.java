package com.dellwyn.skyline.server.replication;

import com.dellwyn.skyline.server.replication.raft.RaftHost;
import com.dellwyn.skyline.server.runtime.SystemRuntime;
import com.dellwyn.skyline.server.transport.PeerChannels;
import io.grpc.BindableService;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ClientInterceptors;
import io.grpc.ForwardingClientCall;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntFunction;

/** Runs the {@link RaftHost}s of several nodes in this process, over loopback gRPC and real files. */
public final class RaftTestCluster implements AutoCloseable {
    private record Node(RaftHost host, Server server, MeterRegistry registry) {}

    private record Link(int fromNodeId, int toNodeId) {}

    private final Path directory;
    private final IntFunction<StorageOptions> options;
    private final Map<Integer, Node> nodes = new ConcurrentHashMap<>();
    private final Map<Integer, ManagedChannel> channels = new ConcurrentHashMap<>();
    private final Set<Link> blockedLinks = ConcurrentHashMap.newKeySet();
    /** The nodes that have been started, which is what an operator lists in the configuration. */
    private final Set<Integer> seedNodeIds = ConcurrentHashMap.newKeySet();

    private final ManagedChannel closedChannel = createChannel(1).shutdownNow();

    public RaftTestCluster(Path directory) {
        this(directory, nodeId -> StorageOptions.DEFAULT);
    }

    RaftTestCluster(Path directory, IntFunction<StorageOptions> options) {
        this.directory = directory;
        this.options = options;
    }

    /** Starts or restarts a node, without replicas. */
    public RaftHost startNode(int nodeId) {
        return startNode(nodeId, host -> List.of());
    }

    /** Starts or restarts a node whose peer port also serves what {@code createServices} returns. */
    public RaftHost startNode(int nodeId, Function<RaftHost, List<BindableService>> createServices) {
        MeterRegistry registry = new SimpleMeterRegistry();
        RaftHost host = new RaftHost(
                nodeId,
                getDataDirectory(nodeId),
                getChannels(nodeId),
                registry,
                options.apply(nodeId),
                SystemRuntime.INSTANCE);
        seedNodeIds.add(nodeId);
        host.setSeedNodeIds(List.copyOf(seedNodeIds));
        NettyServerBuilder builder = NettyServerBuilder.forAddress(
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .directExecutor()
                .maxInboundMessageSize(PeerChannels.MAX_MESSAGE_BYTES);
        host.getServices().forEach(builder::addService);
        createServices.apply(host).forEach(builder::addService);
        try {
            Server server = builder.build().start();
            nodes.put(nodeId, new Node(host, server, registry));
            channels.put(nodeId, createChannel(server.getPort()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return host;
    }

    /** Stops a node without handing over its leaderships. */
    public void stopNode(int nodeId) {
        Node node = nodes.remove(nodeId);
        channels.remove(nodeId).shutdownNow();
        node.server().shutdownNow();
        node.host().close();
    }

    /** Leaves a stopped node out of the configuration of later starts. */
    void removeSeed(int nodeId) {
        seedNodeIds.remove(nodeId);
    }

    public RaftHost getHost(int nodeId) {
        return nodes.get(nodeId).host();
    }

    public MeterRegistry getRegistry(int nodeId) {
        return nodes.get(nodeId).registry();
    }

    public Path getDataDirectory(int nodeId) {
        return directory.resolve("node-" + nodeId);
    }

    /** Returns the channels from a node, which need not be running, to all others. */
    public PeerChannels getChannels(int fromNodeId) {
        return (toNodeId, lane) -> ClientInterceptors.intercept(
                channels.getOrDefault(toNodeId, closedChannel), new LinkInterceptor(new Link(fromNodeId, toNodeId)));
    }

    /** Drops the requests that one node sends to another, until {@link #healLinks}. */
    public void blockLink(int fromNodeId, int toNodeId) {
        blockedLinks.add(new Link(fromNodeId, toNodeId));
    }

    /** Blocks the links in both directions between a node and all running nodes. */
    public void isolateNode(int nodeId) {
        for (int otherNodeId : nodes.keySet()) {
            if (otherNodeId != nodeId) {
                blockLink(nodeId, otherNodeId);
                blockLink(otherNodeId, nodeId);
            }
        }
    }

    public void healLink(int fromNodeId, int toNodeId) {
        blockedLinks.remove(new Link(fromNodeId, toNodeId));
    }

    public void healLinks() {
        blockedLinks.clear();
    }

    @Override
    public void close() {
        List.copyOf(nodes.keySet()).forEach(this::stopNode);
    }

    private static ManagedChannel createChannel(int port) {
        return NettyChannelBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), port))
                .usePlaintext()
                .directExecutor()
                .maxInboundMessageSize(PeerChannels.MAX_MESSAGE_BYTES)
                .build();
    }

    private final class LinkInterceptor implements ClientInterceptor {
        private final Link link;

        LinkInterceptor(Link link) {
            this.link = link;
        }

        @Override
        public <Q, A> ClientCall<Q, A> interceptCall(
                MethodDescriptor<Q, A> method, CallOptions callOptions, Channel next) {
            return new ForwardingClientCall.SimpleForwardingClientCall<>(next.newCall(method, callOptions)) {
                @Override
                public void sendMessage(Q message) {
                    if (!blockedLinks.contains(link)) {
                        super.sendMessage(message);
                    }
                }
            };
        }
    }
}
