package com.dellwyn.skyline.server.transport;

import com.dellwyn.skyline.server.runtime.TaskGuard;
import com.dellwyn.skyline.server.security.PeerTls;
import com.dellwyn.skyline.server.security.TlsFiles;
import io.grpc.BindableService;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ChannelCredentials;
import io.grpc.ClientCall;
import io.grpc.InsecureChannelCredentials;
import io.grpc.InsecureServerCredentials;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** One node's peer server and its lazily created channels. */
public final class PeerNetwork implements PeerChannels, AutoCloseable {
    private static final int FLOW_CONTROL_WINDOW_BYTES = 16 << 20;
    private static final int CONNECT_TIMEOUT_MS = 1000;
    private static final long RECONNECT_INTERVAL_MS = 100;

    /** gRPC silently raises a shorter interval to this one, in servers too. */
    private static final long KEEP_ALIVE_INTERVAL_SECONDS = 10;

    /** A channel resumes its TLS session, and so its certificate, at each reconnection. A new identity needs a new channel. */
    private record ConnectionKey(int nodeId, Lane lane, String address, int identityCount) {}

    private final PeerIdentity identity;
    private final IntFunction<@Nullable String> addressResolver;
    private final @Nullable PeerTls tls;
    private final ChannelCredentials channelCredentials;
    private final EventLoops eventLoops = new EventLoops();
    private final Map<ConnectionKey, PeerConnection> connections = new ConcurrentHashMap<>();
    private final Map<Lane, LocalConnection> localConnections = new ConcurrentHashMap<>();
    private final List<Server> servers = new CopyOnWriteArrayList<>();
    private final Future<?> reconnectTask;
    private volatile boolean closed;
    private int previousIdentityCount;

    /**
     * Creates a network without a server.
     *
     * @param addressResolver returns the current {@code host:port} of a node, or null if the node is unknown
     * @param tls null for plain text
     */
    public PeerNetwork(PeerIdentity identity, IntFunction<@Nullable String> addressResolver, @Nullable PeerTls tls) {
        this.identity = identity;
        this.addressResolver = addressResolver;
        this.tls = tls;
        this.channelCredentials = tls == null ? InsecureChannelCredentials.create() : tls.createChannelCredentials();
        this.reconnectTask = TaskGuard.repeatTask(
                eventLoops.getClientGroup(Lane.CONSENSUS),
                Duration.ofMillis(RECONNECT_INTERVAL_MS),
                this::maintainConnections);
    }

    /** Serves {@code services} until {@link #close}, and returns the port, which is a free one if port 0 was given. */
    public int startServer(InetSocketAddress bindAddress, List<BindableService> services) throws IOException {
        NettyServerBuilder builder = NettyServerBuilder.forAddress(
                        bindAddress, tls == null ? InsecureServerCredentials.create() : tls.createServerCredentials())
                .bossEventLoopGroup(eventLoops.getClientGroup(Lane.CONSENSUS))
                .workerEventLoopGroup(eventLoops.getServerGroup())
                .channelFactory(() -> PeerPortGuard.createServerChannel(tls))
                .withOption(ChannelOption.SO_REUSEADDR, true)
                .directExecutor()
                .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
                .maxInboundMessageSize(MAX_MESSAGE_BYTES)
                .keepAliveTime(KEEP_ALIVE_INTERVAL_SECONDS, TimeUnit.SECONDS)
                .keepAliveTimeout(5, TimeUnit.SECONDS)
                .permitKeepAliveTime(1, TimeUnit.SECONDS)
                .permitKeepAliveWithoutCalls(true)
                .intercept(new PeerVerifier(identity, tls))
                .addService(new HandshakeService(identity));
        services.forEach(builder::addService);
        Server server = builder.build().start();
        servers.add(server);
        return server.getPort();
    }

    /** From now on, the node's calls to itself reach {@code services} without the network. */
    public void serveLocally(List<BindableService> services) throws IOException {
        for (Lane lane : Lane.values()) {
            localConnections.put(
                    lane,
                    new LocalConnection(
                            services, eventLoops.getClientGroup(lane).next()));
        }
    }

    /** The returned channel may be kept: each call goes to the node's address at that time. */
    @Override
    public Channel getChannel(int nodeId, Lane lane) {
        return new ResolvingChannel(nodeId, lane);
    }

    @Override
    public void close() {
        closed = true;
        reconnectTask.cancel(false);
        servers.forEach(Server::shutdownNow);
        connections.values().forEach(connection -> connection.getChannel().shutdownNow());
        localConnections.values().forEach(LocalConnection::close);
        eventLoops.close();
    }

    /** Shuts a channel of an earlier identity down one interval late, when no call is about to start on it. Its calls continue. */
    private void maintainConnections() {
        connections.forEach((key, connection) -> {
            if (key.identityCount() >= previousIdentityCount) {
                connection.reconnectIfBroken();
            } else if (connection.getChannel().shutdown().isTerminated()) {
                connections.remove(key, connection);
            }
        });
        previousIdentityCount = getIdentityCount();
    }

    private int getIdentityCount() {
        return tls == null ? 0 : tls.getIdentityCount();
    }

    private PeerConnection createConnection(ConnectionKey key) {
        HostPort address = HostPort.parse(key.address());
        ManagedChannel channel = NettyChannelBuilder.forAddress(address.host(), address.port(), channelCredentials)
                .overrideAuthority(TlsFiles.NODE_NAME)
                .proxyDetector(_ -> null)
                .eventLoopGroup(eventLoops.getClientGroup(key.lane()))
                .channelType(EventLoops.getClientChannelType())
                .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
                .directExecutor()
                .disableRetry()
                .disableServiceConfigLookUp()
                .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
                .maxInboundMessageSize(MAX_MESSAGE_BYTES)
                .keepAliveTime(KEEP_ALIVE_INTERVAL_SECONDS, TimeUnit.SECONDS)
                // Also sets TCP_USER_TIMEOUT, which replaces a connection before TCP's own back-off grows long.
                .keepAliveTimeout(4, TimeUnit.SECONDS)
                .idleTimeout(1, TimeUnit.MINUTES)
                .intercept(PeerVerifier.createHeaderWriter(identity, key.nodeId()))
                .intercept(new IdleRaceInterceptor())
                .build();
        return new PeerConnection(channel);
    }

    private final class ResolvingChannel extends Channel {
        private final int nodeId;
        private final Lane lane;

        ResolvingChannel(int nodeId, Lane lane) {
            this.nodeId = nodeId;
            this.lane = lane;
        }

        @Override
        public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
            String address = addressResolver.apply(nodeId);
            if (closed || address == null) {
                String cause = closed ? "The peer network is closed" : "Node " + nodeId + " has no known address";
                return new FailedCall<>(Status.UNAVAILABLE.withDescription(cause), options);
            }
            LocalConnection local = nodeId == identity.nodeId() ? localConnections.get(lane) : null;
            if (local != null) {
                return local.getChannel().newCall(method, options);
            }
            return connections
                    .computeIfAbsent(
                            new ConnectionKey(nodeId, lane, address, getIdentityCount()),
                            PeerNetwork.this::createConnection)
                    .getChannel()
                    .newCall(method, options);
        }

        @Override
        public String authority() {
            return TlsFiles.NODE_NAME;
        }
    }
}
