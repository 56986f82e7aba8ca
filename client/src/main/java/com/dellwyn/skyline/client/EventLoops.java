package com.dellwyn.skyline.client;

import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.MultiThreadIoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.epoll.Epoll;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollIoHandler;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollSocketChannel;
import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioSocketChannel;
import io.grpc.netty.shaded.io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** The network threads of one client, which start at their first use. Thread-safe. */
final class EventLoops implements AutoCloseable {
    private static final long TICK_MS = 50;

    private final EventLoopGroup group = new MultiThreadIoEventLoopGroup(
            Math.max(2, Runtime.getRuntime().availableProcessors() / 2),
            new DefaultThreadFactory("skyline-client", true),
            Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    private final Map<EventLoop, Loop> loops = new ConcurrentHashMap<>();

    /** One thread. It tells a gateway that is late from a client that is busy or was paused. */
    static final class Loop {
        private final EventLoop eventLoop;
        private long lastTickNanos = System.nanoTime();
        private volatile long previousTickNanos = lastTickNanos;

        private Loop(EventLoop eventLoop) {
            this.eventLoop = eventLoop;
            var unused = eventLoop.scheduleWithFixedDelay(this::onTick, TICK_MS, TICK_MS, TimeUnit.MILLISECONDS);
        }

        /** Returns a time before which all input has been read. The thread polls its sockets between two ticks. */
        long getReadUntilNanos() {
            return previousTickNanos;
        }

        /** Runs {@code task} on this thread: at once if the caller is on it. */
        void runTask(Runnable task) {
            if (eventLoop.inEventLoop()) {
                task.run();
            } else {
                eventLoop.execute(task);
            }
        }

        NettyChannelBuilder configureChannel(NettyChannelBuilder builder) {
            return builder.eventLoopGroup(eventLoop)
                    .channelType(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class);
        }

        private void onTick() {
            previousTickNanos = lastTickNanos;
            lastTickNanos = System.nanoTime();
        }
    }

    Loop selectLoop() {
        return loops.computeIfAbsent(group.next(), Loop::new);
    }

    /** Returns for how long input may have been unread on any thread. */
    long computeMaxLagNanos() {
        long nowNanos = System.nanoTime();
        return loops.values().stream()
                .mapToLong(loop -> nowNanos - loop.getReadUntilNanos())
                .max()
                .orElse(0);
    }

    /** Returns at once. The threads end when the channels on them have closed. */
    @Override
    public void close() {
        var unused = group.shutdownGracefully();
    }
}
