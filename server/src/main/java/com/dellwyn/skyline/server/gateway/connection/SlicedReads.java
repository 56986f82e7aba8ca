package com.dellwyn.skyline.server.gateway.connection;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelConfig;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Bounds the time for which one connection's requests occupy an event loop. Netty's bound is 1 MB, which can be thousands
 * of calls, and no timer runs until all are dispatched. Here the rest of a backlog stays in the socket until the next pass.
 * Each connection has its own instance. See journal/cold-gateways.md.
 */
@SuppressWarnings("deprecation") // ExtendedHandle inherits its methods from the deprecated Handle.
public final class SlicedReads implements RecvByteBufAllocator {
    static final long SLICE_NS = TimeUnit.MILLISECONDS.toNanos(20);
    static final int MIN_READ_BYTES = 1 << 10;

    /** Netty's default for a socket. */
    private static final int MAX_READS_PER_PASS = 16;

    private final RecvByteBufAllocator allocator =
            new AdaptiveRecvByteBufAllocator().maxMessagesPerRead(MAX_READS_PER_PASS);
    private final LongSupplier nanoClock;
    private long expiredSliceCount;

    public SlicedReads(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    /** Returns how often reading has ended for lack of time. It keeps rising while the socket has a backlog. */
    long getExpiredSliceCount() {
        return expiredSliceCount;
    }

    @Override
    public ExtendedHandle newHandle() {
        return new SlicedHandle((ExtendedHandle) allocator.newHandle());
    }

    /** The state of one connection. Confined to its event loop. */
    private final class SlicedHandle extends DelegatingHandle implements ExtendedHandle {
        private final ExtendedHandle handle;

        /** The dispatch of one read cannot be interrupted, so its size follows the time that the last one took. */
        private int maxReadBytes = MIN_READ_BYTES;

        private long sliceStartNs;
        private long readStartNs;

        SlicedHandle(ExtendedHandle handle) {
            super(handle);
            this.handle = handle;
        }

        @Override
        public void reset(ChannelConfig config) {
            sliceStartNs = nanoClock.getAsLong();
            readStartNs = sliceStartNs;
            handle.reset(config);
        }

        @Override
        public int guess() {
            return Math.min(handle.guess(), maxReadBytes);
        }

        @Override
        public ByteBuf allocate(ByteBufAllocator buffers) {
            return buffers.ioBuffer(guess());
        }

        @Override
        public boolean continueReading() {
            return finishRead() && handle.continueReading();
        }

        @Override
        public boolean continueReading(UncheckedBooleanSupplier mayHaveMoreData) {
            return finishRead() && handle.continueReading(mayHaveMoreData);
        }

        /** Adjusts {@link #maxReadBytes}, and returns whether the slice has time left. */
        private boolean finishRead() {
            long nowNs = nanoClock.getAsLong();
            long readNs = nowNs - readStartNs;
            readStartNs = nowNs;
            if (readNs > SLICE_NS) {
                maxReadBytes = Math.clamp(lastBytesRead() * SLICE_NS / readNs, MIN_READ_BYTES, maxReadBytes);
            } else if (2 * readNs <= SLICE_NS && lastBytesRead() >= maxReadBytes) {
                maxReadBytes *= 2;
            }
            boolean isExpired = nowNs - sliceStartNs >= SLICE_NS;
            expiredSliceCount += isExpired ? 1 : 0;
            return !isExpired;
        }
    }
}
