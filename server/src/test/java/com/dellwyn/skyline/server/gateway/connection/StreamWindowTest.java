package com.dellwyn.skyline.server.gateway.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2RemoteFlowController;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2RemoteFlowController;
import io.netty.handler.codec.http2.Http2Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class StreamWindowTest {
    private static final int WINDOW_BYTES = Http2CodecUtil.DEFAULT_WINDOW_SIZE;
    private static final int RESERVE_BYTES = WINDOW_BYTES / 4;

    private final Http2Connection connection = new DefaultHttp2Connection(true);
    private final Http2RemoteFlowController controller = new DefaultHttp2RemoteFlowController(connection);
    private Http2Stream watchStream;
    private StreamWindow window;
    private Payload export;

    @BeforeEach
    void exhaustSharedWindow() throws Http2Exception {
        connection.remote().flowController(controller);
        controller.channelHandlerContext(new EmbeddedChannel(new ChannelInboundHandlerAdapter())
                .pipeline()
                .firstContext());
        watchStream = connection.remote().createStream(1, false);
        window = new StreamWindow(connection, watchStream, true, 0);
        export = writePayload(createStream(), WINDOW_BYTES);
    }

    @Test
    void listingsPassQueuedResponsesWithinTheGrantedWindow() throws Http2Exception {
        for (int index = 0; index < 10; index++) {
            Payload response = writePayload(createStream(), 100);
            window.updateReserve(index);
            window.prepareWrite(100);

            assertThat(writePayload(watchStream, 100).size()).isZero();
            assertThat(response.size()).isEqualTo(100);
        }
        assertThat(export.size()).isEqualTo(RESERVE_BYTES);
        assertThat(window.getSharedBytes()).isZero();
        assertThat(window.getWindowBytes()).isEqualTo(RESERVE_BYTES - 1_000);

        window.prepareWrite(RESERVE_BYTES);
        assertThat(writePayload(watchStream, RESERVE_BYTES).size()).isEqualTo(1_000);
    }

    @Test
    void reserveIsRefilledAfterAWindowUpdate() throws Http2Exception {
        window.prepareWrite(100);
        writePayload(watchStream, 100);
        controller.incrementWindowSize(connection.connectionStream(), RESERVE_BYTES + 300);
        controller.writePendingBytes();

        window.updateReserve(1);

        assertThat(window.getSharedBytes()).isEqualTo(200);
        assertThat(window.getWindowBytes()).isEqualTo(RESERVE_BYTES + 200);
    }

    @Test
    void clientThatSendsNoWindowUpdateGetsItsWholeWindowAfterTheTimeout() throws Http2Exception {
        window.updateReserve(StreamWindow.EXHAUSTION_TIMEOUT_NS);
        controller.writePendingBytes();

        assertThat(export.size()).isZero();
        assertThat(window.getWindowBytes()).isZero();
    }

    @Test
    void updateIsDueBelowHalfOfTheWindowUntilAClientProvesToGrantLater() throws Http2Exception {
        assertThat(window.isUpdateDue()).isTrue();
        controller.incrementWindowSize(connection.connectionStream(), WINDOW_BYTES / 2);
        assertThat(window.isUpdateDue()).isFalse();

        writePayload(createStream(), RESERVE_BYTES / 2);
        window.updateReserve(StreamWindow.EXHAUSTION_TIMEOUT_NS - 1);
        assertThat(window.isUpdateDue()).isTrue();

        window.updateReserve(StreamWindow.EXHAUSTION_TIMEOUT_NS);
        assertThat(window.isUpdateDue()).isFalse();
        assertThat(window.getSharedBytes()).as("the reserve stays").isLessThan(RESERVE_BYTES);
    }

    private Http2Stream createStream() throws Http2Exception {
        return connection.remote().createStream(connection.remote().lastStreamCreated() + 2, false);
    }

    private Payload writePayload(Http2Stream stream, int byteCount) throws Http2Exception {
        Payload payload = new Payload(byteCount);
        controller.addFlowControlled(stream, payload);
        controller.writePendingBytes();
        return payload;
    }

    private static final class Payload implements Http2RemoteFlowController.FlowControlled {
        private int unwrittenByteCount;

        Payload(int byteCount) {
            unwrittenByteCount = byteCount;
        }

        @Override
        public int size() {
            return unwrittenByteCount;
        }

        @Override
        public void write(ChannelHandlerContext context, int allowedBytes) {
            unwrittenByteCount -= Math.min(allowedBytes, unwrittenByteCount);
        }

        @Override
        public boolean merge(ChannelHandlerContext context, Http2RemoteFlowController.FlowControlled next) {
            return false;
        }

        @Override
        public void error(ChannelHandlerContext context, Throwable cause) {
            throw new AssertionError(cause);
        }

        @Override
        public void writeComplete() {}
    }
}
