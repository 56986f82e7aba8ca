package com.dellwyn.skyline.server.transport;

import static java.util.Objects.requireNonNull;

import com.dellwyn.skyline.server.transport.PeerChannels.Lane;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelFuture;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.IoHandlerFactory;
import io.grpc.netty.shaded.io.netty.channel.MultiThreadIoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.ServerChannel;
import io.grpc.netty.shaded.io.netty.channel.epoll.Epoll;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollIoHandler;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollServerSocketChannel;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollSocketChannel;
import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioServerSocketChannel;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioSocketChannel;
import io.grpc.netty.shaded.io.netty.util.concurrent.DefaultThreadFactory;
import io.grpc.netty.shaded.io.netty.util.concurrent.EventExecutor;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The network threads of a node. Callbacks run on them, so connections that share a thread delay each other. Each lane
 * has its own threads for outbound connections. The lane of an inbound connection is unknown when it is accepted, so
 * each gets the thread with the fewest connections: in a small cluster, one of its own. Threads start at first use.
 */
final class EventLoops {
    private static final int MAX_LANE_THREAD_COUNT = 4;

    /** With one core, more threads would only add context switches. */
    private static final int SERVER_THREAD_COUNT = Runtime.getRuntime().availableProcessors() == 1 ? 2 : 16;

    private final Map<Lane, EventLoopGroup> clientGroups = new EnumMap<>(Lane.class);
    private final EventLoopGroup serverGroup = new LeastLoadedGroup();

    EventLoops() {
        int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_LANE_THREAD_COUNT);
        for (Lane lane : Lane.values()) {
            clientGroups.put(
                    lane,
                    new MultiThreadIoEventLoopGroup(
                            lane == Lane.CONSENSUS || lane == Lane.UPDATES ? 1 : threadCount,
                            new DefaultThreadFactory(
                                    "peer-" + lane.name().toLowerCase(Locale.ROOT),
                                    true,
                                    lane == Lane.CONSENSUS ? Thread.MAX_PRIORITY : Thread.NORM_PRIORITY),
                            createHandlerFactory()));
        }
    }

    static Class<? extends ServerChannel> getServerChannelType() {
        return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
    }

    static Class<? extends Channel> getClientChannelType() {
        return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
    }

    EventLoopGroup getClientGroup(Lane lane) {
        return requireNonNull(clientGroups.get(lane));
    }

    EventLoopGroup getServerGroup() {
        return serverGroup;
    }

    void close() {
        Stream.concat(clientGroups.values().stream(), Stream.of(serverGroup))
                .map(group -> group.shutdownGracefully(20, 1000, TimeUnit.MILLISECONDS))
                .toList()
                .forEach(termination -> termination.awaitUninterruptibly(2, TimeUnit.SECONDS));
    }

    private static IoHandlerFactory createHandlerFactory() {
        return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    private static final class LeastLoadedGroup extends MultiThreadIoEventLoopGroup {
        private final Multiset<EventExecutor> channelCounts = ConcurrentHashMultiset.create();

        LeastLoadedGroup() {
            super(SERVER_THREAD_COUNT, new DefaultThreadFactory("peer-server", true), createHandlerFactory());
        }

        @Override
        public ChannelFuture register(Channel channel) {
            EventLoop loop = (EventLoop) Streams.stream(this)
                    .min(Comparator.comparingInt(channelCounts::count))
                    .orElseThrow();
            channelCounts.add(loop);
            return loop.register(channel).addListener(_ -> {
                var unused = channel.closeFuture().addListener(_ -> channelCounts.remove(loop));
            });
        }
    }
}
