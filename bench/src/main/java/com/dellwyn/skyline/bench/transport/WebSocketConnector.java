package com.dellwyn.skyline.bench.transport;

import com.dellwyn.skyline.server.security.Credentials;
import com.linecorp.armeria.common.util.EventLoopGroups;
import com.linecorp.armeria.common.util.TransportType;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Opens watch sockets on a few shared event loops. The JDK's client passes each message through several threads, and
 * cannot read 6,000 sockets beside a cluster.
 */
final class WebSocketConnector implements AutoCloseable {
    private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(30);
    private static final int MAX_RESPONSE_BYTES = 64 << 10;

    private final EventLoopGroup group = EventLoopGroups.newEventLoopGroup(
            Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 4), "bench-websocket", true);
    private final HttpHeaders headers = new DefaultHttpHeaders();
    private final SslContext sslContext;

    WebSocketConnector(Endpoints endpoints) {
        if (endpoints.token() != null) {
            headers.set(HttpHeaderNames.AUTHORIZATION, "Bearer " + endpoints.token());
        }
        try {
            SslContextBuilder builder = SslContextBuilder.forClient();
            if (endpoints.caCertificate() != null) {
                builder.trustManager(Credentials.createTrustManager(endpoints.caCertificate()));
            }
            sslContext = builder.build();
        } catch (IOException e) {
            throw new IllegalArgumentException(e.getMessage(), e);
        }
    }

    /** Returns at once. {@code handler} receives whole messages, in the compact encoding. */
    ChannelFuture connectSocket(String baseUrl, ChannelHandler handler) {
        URI url = URI.create(baseUrl.replaceFirst("^http", "ws")).resolve("/v1/watch?encoding=compact");
        boolean usesTls = url.getScheme().equals("wss");
        int defaultPort = usesTls ? 443 : 80;
        int port = url.getPort() < 0 ? defaultPort : url.getPort();
        WebSocketClientProtocolConfig config = WebSocketClientProtocolConfig.newBuilder()
                .webSocketUri(url)
                .customHeaders(headers)
                .generateOriginHeader(false)
                .handleCloseFrames(false)
                .withUTF8Validator(false)
                .maxFramePayloadLength(Integer.MAX_VALUE)
                .handshakeTimeoutMillis(HANDSHAKE_TIMEOUT.toMillis())
                .build();
        return new Bootstrap()
                .group(group)
                .channel(TransportType.socketChannelType(group))
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (usesTls) {
                            var tls = sslContext.newHandler(channel.alloc(), url.getHost(), port);
                            tls.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT.toMillis());
                            channel.pipeline().addLast(tls);
                        }
                        channel.pipeline()
                                .addLast(
                                        new HttpClientCodec(),
                                        new HttpObjectAggregator(MAX_RESPONSE_BYTES),
                                        new WebSocketClientProtocolHandler(config),
                                        new WebSocketFrameAggregator(Integer.MAX_VALUE),
                                        handler);
                    }
                })
                .connect(url.getHost(), port);
    }

    @Override
    public void close() {
        var _ = group.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
}
