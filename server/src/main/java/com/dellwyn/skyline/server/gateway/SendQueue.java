package com.dellwyn.skyline.server.gateway;

import com.linecorp.armeria.server.ServiceRequestContext;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2RemoteFlowController;
import io.netty.handler.codec.http2.Http2Stream;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The state of the queues below Armeria in which a response's bytes can wait. Confined to the event loop. */
final class SendQueue {
    private record FlowControl(Http2RemoteFlowController controller, Http2Stream connection, Http2Stream stream) {}

    private final Channel channel;
    private final @Nullable FlowControl flowControl;

    /** Must be called while the request's headers are handled, because its stream is then the newest. */
    SendQueue(ServiceRequestContext context) {
        channel = Objects.requireNonNull(context.log().partial().channel());
        flowControl = context.sessionProtocol().isMultiplex() ? findFlowControl(channel) : null;
    }

    /** Returns how many bytes HTTP/2 flow control admits now. */
    int getWindowBytes() {
        return flowControl == null
                ? Integer.MAX_VALUE
                : Math.min(
                        flowControl.controller().windowSize(flowControl.connection()),
                        flowControl.controller().windowSize(flowControl.stream()));
    }

    /** Returns false on a system other than Linux. */
    boolean isCongested() {
        return channel instanceof UnixChannel socket
                && socket.isOpen()
                && TcpInfo.hasQueuedBytes(socket.fd().intValue());
    }

    /** Closes an HTTP/1 connection without waiting for its queue, which Armeria's abort of the response would do. */
    void resetExclusiveConnection() {
        if (flowControl == null && channel.isOpen()) {
            channel.config().setOption(ChannelOption.SO_LINGER, 0);
            var _ = channel.close();
        }
    }

    private static FlowControl findFlowControl(Channel channel) {
        Http2Connection connection =
                channel.pipeline().get(Http2ConnectionHandler.class).connection();
        return new FlowControl(
                connection.remote().flowController(),
                connection.connectionStream(),
                Objects.requireNonNull(connection.stream(connection.remote().lastStreamCreated())));
    }
}
