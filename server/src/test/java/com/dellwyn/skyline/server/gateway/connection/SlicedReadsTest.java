package com.dellwyn.skyline.server.gateway.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelConfig;
import io.netty.channel.RecvByteBufAllocator.ExtendedHandle;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

final class SlicedReadsTest {
    private static final long SLOW_NS_PER_BYTE = 5_000;

    private long nowNs;
    private final ChannelConfig config = new EmbeddedChannel().config();
    private final ExtendedHandle handle = new SlicedReads(() -> nowNs).newHandle();

    @Test
    void backlogOfExpensiveCallsIsReadInSlices() {
        for (int pass = 0; pass < 10; pass++) {
            assertThat(runPass(SLOW_NS_PER_BYTE) * SLOW_NS_PER_BYTE)
                    .isBetween(SlicedReads.SLICE_NS, 2 * SlicedReads.SLICE_NS);
        }
    }

    @Test
    void cheapBytesAreReadAtNettysFullRate() {
        runPass(1);

        assertThat(runPass(1)).isEqualTo(1 << 20);
    }

    @Test
    void readSizeFallsAfterOneSlowReadAndRecovers() {
        runPass(1);
        runPass(SlicedReads.SLICE_NS);

        assertThat(runPass(SlicedReads.SLICE_NS)).isEqualTo(SlicedReads.MIN_READ_BYTES);
        runPass(1);
        assertThat(runPass(1)).isEqualTo(1 << 20);
    }

    /** Runs Netty's read loop on a socket with an unlimited backlog, and returns the number of bytes read. */
    @SuppressWarnings("deprecation") // ExtendedHandle inherits its methods from the deprecated Handle.
    private long runPass(long nsPerByte) {
        long byteCount = 0;
        handle.reset(config);
        do {
            ByteBuf buffer = handle.allocate(UnpooledByteBufAllocator.DEFAULT);
            handle.attemptedBytesRead(buffer.writableBytes());
            handle.lastBytesRead(buffer.writableBytes());
            handle.incMessagesRead(1);
            buffer.release();
            byteCount += handle.lastBytesRead();
            nowNs += handle.lastBytesRead() * nsPerByte;
        } while (handle.continueReading());
        handle.readComplete();
        return byteCount;
    }
}
