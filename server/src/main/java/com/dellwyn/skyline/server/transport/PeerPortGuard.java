package com.dellwyn.skyline.server.transport;

import com.dellwyn.skyline.server.runtime.SystemRuntime;
import com.dellwyn.skyline.server.runtime.TaskGuard;
import com.dellwyn.skyline.server.security.PeerTls;
import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelDuplexHandler;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelInboundHandlerAdapter;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import io.grpc.netty.shaded.io.netty.channel.ReflectiveChannelFactory;
import io.grpc.netty.shaded.io.netty.channel.ServerChannel;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/**
 * Charges each connection that the peer port accepts to an {@link AnonymousBudget} until it has shown a node
 * certificate. Without TLS there are no credentials, so its first bytes are enough. Closes a connection whose
 * authority is no longer trusted.
 */
final class PeerPortGuard extends ChannelInboundHandlerAdapter {
    /** The public port leaves a quarter of the file descriptors to the peers and the storage. */
    static final int MAX_ANONYMOUS_COUNT = Math.clamp(FileDescriptors.getMaxCount() / 16, 16, 512);

    /** Enough for a handshake, and for the call that tells the holder of a client certificate why it is refused. */
    private static final int MAX_ANONYMOUS_INPUT_BYTES = 32 << 10;

    /** What the unread responses to one byte of HTTP/2 frames can take. */
    private static final int HELD_BYTES_PER_INPUT_BYTE = 64;

    /** Well below the TLS handshake timeout, 10 s, of a peer that waits in the accept queue. */
    private static final Duration MAX_ACCEPT_DELAY = Duration.ofSeconds(3);

    private static final Duration TRUST_CHECK_INTERVAL = Duration.ofSeconds(1);

    private final AnonymousBudget budget = new AnonymousBudget(
            MAX_ANONYMOUS_COUNT,
            Integer.MAX_VALUE,
            Runtime.getRuntime().maxMemory() / 32,
            MAX_ACCEPT_DELAY,
            SystemRuntime.INSTANCE::getMonotonicNs);
    private final @Nullable PeerTls peerTls;

    private PeerPortGuard(@Nullable PeerTls peerTls) {
        this.peerTls = peerTls;
    }

    static ServerChannel createServerChannel(@Nullable PeerTls peerTls) {
        ServerChannel channel = new ReflectiveChannelFactory<>(EventLoops.getServerChannelType()).newChannel();
        channel.pipeline().addFirst(new PeerPortGuard(peerTls));
        return channel;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        Channel accepted = (Channel) message;
        ConnectionHandler handler = new ConnectionHandler(accepted, context.executor());
        accepted.pipeline().addFirst(handler);
        context.fireChannelRead(accepted);
        var _ = accepted.closeFuture().addListener(_ -> handler.account.onClosed());
        budget.limitConnections(context.executor(), context.channel().config()::setAutoRead);
    }

    /** The first handler of a connection's pipeline, until the connection is authenticated. */
    private final class ConnectionHandler extends ChannelDuplexHandler implements AnonymousBudget.Connection {
        private final Channel channel;
        private final AnonymousBudget.Account account;
        private long inputByteCount;

        /** The channel has no event loop yet, so the budget's calls start on {@code acceptorLoop}. */
        ConnectionHandler(Channel channel, ScheduledExecutorService acceptorLoop) {
            this.channel = channel;
            account =
                    budget.openAccount(((InetSocketAddress) channel.remoteAddress()).getAddress(), acceptorLoop, this);
        }

        @Override
        public void channelRegistered(ChannelHandlerContext context) {
            channel.config().setAutoRead(account.tryContinueReading());
            context.fireChannelRegistered();
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            int byteCount = ((ByteBuf) message).readableBytes();
            inputByteCount += byteCount;
            account.runCharged(byteCount, () -> context.fireChannelRead(message));
            SslHandler tls = channel.pipeline().get(SslHandler.class);
            boolean hasSession = tls != null && tls.handshakeFuture().isSuccess();
            boolean isNode = peerTls == null
                    || (hasSession && PeerVerifier.isNodeSession(tls.engine().getSession()));
            if (isNode && account.tryAuthenticate()) {
                channel.pipeline().remove(this);
                channel.config().setAutoRead(true);
                if (peerTls != null && tls != null) {
                    startTrustChecks(peerTls, tls.engine());
                }
            } else if (inputByteCount > MAX_ANONYMOUS_INPUT_BYTES) {
                var _ = context.close();
            } else {
                account.setHeldBytes(hasSession ? HELD_BYTES_PER_INPUT_BYTE * inputByteCount : inputByteCount);
                channel.config().setAutoRead(account.tryContinueReading());
            }
        }

        private void startTrustChecks(PeerTls trust, SSLEngine engine) {
            Future<?> checks = TaskGuard.repeatTask(channel.eventLoop(), TRUST_CHECK_INTERVAL, () -> {
                if (!trust.isTrusted(engine.getSession())) {
                    closeConnection();
                }
            });
            var _ = channel.closeFuture().addListener(_ -> checks.cancel(false));
        }

        /** A decoder asks for the rest of a partial record even while reading is paused. */
        @Override
        public void read(ChannelHandlerContext context) {
            if (channel.config().isAutoRead()) {
                context.read();
            }
        }

        /** Resets the socket below gRPC's handler, which would wait for its calls. */
        @Override
        public void closeConnection() {
            channel.eventLoop().execute(() -> {
                if (channel.isOpen()) {
                    channel.config().setOption(ChannelOption.SO_LINGER, 0);
                    channel.unsafe().close(channel.voidPromise());
                }
            });
        }

        @Override
        public void resumeReading() {
            channel.eventLoop().execute(() -> channel.config().setAutoRead(true));
        }
    }
}
