package com.dellwyn.skyline.server.gateway.connection;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/** Reads Linux's {@code struct tcp_info}. Netty's copy of it ends before {@code tcpi_notsent_bytes}. Thread-safe. */
final class TcpInfo {
    private static final int IPPROTO_TCP = 6;
    private static final int TCP_INFO = 11;
    private static final int SEGMENT_BYTES_OFFSET = 16;
    private static final int UNACKNOWLEDGED_SEGMENTS_OFFSET = 24;
    private static final int LOST_SEGMENTS_OFFSET = 32;
    private static final int ACKNOWLEDGED_BYTES_OFFSET = 120;
    private static final int UNSENT_BYTES_OFFSET = 144;
    private static final int SENT_BYTES_OFFSET = 200;
    private static final int RETRANSMITTED_BYTES_OFFSET = 208;
    private static final int PEER_WINDOW_OFFSET = 228;
    private static final int INFO_BYTES = 232;

    private static final @Nullable MethodHandle GET_SOCKET_OPTION =
            System.getProperty("os.name").equals("Linux") ? linkGetSocketOption() : null;

    private record Buffers(MemorySegment info, MemorySegment length) {}

    private static final ThreadLocal<Buffers> BUFFERS = ThreadLocal.withInitial(() -> new Buffers(
            Arena.ofAuto().allocate(INFO_BYTES, Long.BYTES), Arena.ofAuto().allocate(JAVA_INT)));

    private TcpInfo() {}

    /**
     * Returns how many more bytes the peer's receive window admits, or 0 if the socket has unsent bytes or lost segments.
     * Unlimited if that cannot be read. Linux reports the window from version 5.4 on.
     */
    static int getWindowBytes(int fileDescriptor) {
        if (GET_SOCKET_OPTION == null) {
            return Integer.MAX_VALUE;
        }
        Buffers buffers = BUFFERS.get();
        buffers.length().set(JAVA_INT, 0, INFO_BYTES);
        int result;
        try {
            result = (int) GET_SOCKET_OPTION.invokeExact(
                    fileDescriptor, IPPROTO_TCP, TCP_INFO, buffers.info(), buffers.length());
        } catch (Throwable e) {
            throw new IllegalStateException("getsockopt failed for file descriptor " + fileDescriptor, e);
        }
        if (result != 0) {
            return Integer.MAX_VALUE;
        }
        MemorySegment info = buffers.info();
        if (info.get(JAVA_INT, UNSENT_BYTES_OFFSET) != 0 || info.get(JAVA_INT, LOST_SEGMENTS_OFFSET) != 0) {
            return 0;
        }
        return buffers.length().get(JAVA_INT, 0) < INFO_BYTES
                ? Integer.MAX_VALUE
                : Math.clamp(info.get(JAVA_INT, PEER_WINDOW_OFFSET) - countBytesInFlight(info), 0, Integer.MAX_VALUE);
    }

    /** The total of sent bytes also counts segments that this machine dropped, so the segment count bounds the result. */
    private static long countBytesInFlight(MemorySegment info) {
        return Math.clamp(
                info.get(JAVA_LONG, SENT_BYTES_OFFSET)
                        - info.get(JAVA_LONG, RETRANSMITTED_BYTES_OFFSET)
                        - info.get(JAVA_LONG, ACKNOWLEDGED_BYTES_OFFSET),
                0,
                (long) info.get(JAVA_INT, UNACKNOWLEDGED_SEGMENTS_OFFSET) * info.get(JAVA_INT, SEGMENT_BYTES_OFFSET));
    }

    @SuppressWarnings("restricted")
    private static MethodHandle linkGetSocketOption() {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow("getsockopt"),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, ADDRESS));
    }
}
