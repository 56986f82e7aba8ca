package com.dellwyn.skyline.server.gateway;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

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
    private static final int LOST_SEGMENTS_OFFSET = 32;
    private static final int UNSENT_BYTES_OFFSET = 144;
    private static final int INFO_BYTES = 148;

    private static final @Nullable MethodHandle GET_SOCKET_OPTION =
            System.getProperty("os.name").equals("Linux") ? linkGetSocketOption() : null;

    private record Buffers(MemorySegment info, MemorySegment length) {}

    private static final ThreadLocal<Buffers> BUFFERS = ThreadLocal.withInitial(() -> new Buffers(
            Arena.ofAuto().allocate(INFO_BYTES, Long.BYTES), Arena.ofAuto().allocate(JAVA_INT)));

    private TcpInfo() {}

    /** Returns whether the socket has unsent bytes or lost segments, or false if that cannot be read. */
    static boolean hasQueuedBytes(int fileDescriptor) {
        if (GET_SOCKET_OPTION == null) {
            return false;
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
        return result == 0
                && (buffers.info().get(JAVA_INT, UNSENT_BYTES_OFFSET) != 0
                        || buffers.info().get(JAVA_INT, LOST_SEGMENTS_OFFSET) != 0);
    }

    @SuppressWarnings("restricted")
    private static MethodHandle linkGetSocketOption() {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow("getsockopt"),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, ADDRESS));
    }
}
