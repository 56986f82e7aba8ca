package com.dellwyn.skyline.server.launch;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.dellwyn.skyline.server.transport.HostPort;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.NoSuchElementException;
import java.util.Scanner;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Selects and checks the ports of a local cluster. */
public final class LoopbackPorts {
    private static final Path EPHEMERAL_RANGE_FILE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");

    private static final Path CURSOR_FILE = Path.of(
            System.getProperty("java.io.tmpdir"),
            "skyline-ports-"
                    + Integer.toHexString(System.getProperty("user.name").hashCode()));

    /** Covers the default ephemeral ranges of Linux, macOS and Windows. */
    private static final Range<Integer> DEFAULT_EPHEMERAL_RANGE = Range.closedOpen(32_768, HostPort.MAX_PORT + 1);

    private static final Range<Integer> PREFERRED_RANGE = Range.closedOpen(10_000, 32_000);
    private static final Range<Integer> UNPRIVILEGED_RANGE = Range.closedOpen(1024, HostPort.MAX_PORT + 1);
    /** The unprivileged ports to which browsers and {@code fetch} refuse to connect. */
    private static final Set<Integer> BLOCKED_PORTS = Set.of(
            1719, 1720, 1723, 2049, 3659, 4045, 4190, 5060, 5061, 6000, 6566, 6665, 6666, 6667, 6668, 6669, 6679, 6697,
            10080);

    private static final int MIN_RANGE_SIZE = 500;
    private static final int MAX_ATTEMPT_COUNT = 1_000;

    private LoopbackPorts() {}

    /**
     * Returns the first of {@code portCount} consecutive free ports. A port is free until its node has started, and while that is
     * stopped, so the user's processes take their ranges in turn from one cursor.
     */
    public static int findFreeRange(int portCount) {
        return findFreeRange(portCount, selectRange(readEphemeralRange(EPHEMERAL_RANGE_FILE)), CURSOR_FILE);
    }

    static int findFreeRange(int portCount, Range<Integer> range, Path cursorFile) {
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            int firstPort = advanceCursor(portCount, range, cursorFile);
            if (IntStream.range(firstPort, firstPort + portCount)
                    .allMatch(port -> !BLOCKED_PORTS.contains(port) && isFree(formatAddress(port)))) {
                return firstPort;
            }
        }
        throw new LaunchException("Found no %d consecutive free ports from %d to %d"
                .formatted(portCount, range.lowerEndpoint(), range.upperEndpoint() - 1));
    }

    /** Synchronized, because a file lock excludes only other processes. Without a usable file, the range is random. */
    private static synchronized int advanceCursor(int portCount, Range<Integer> range, Path cursorFile) {
        int randomPort = ThreadLocalRandom.current().nextInt(range.lowerEndpoint(), range.upperEndpoint() - portCount);
        try (FileChannel channel = FileChannel.open(cursorFile, CREATE, READ, WRITE, NOFOLLOW_LINKS);
                FileLock _ = channel.lock()) {
            ByteBuffer cursor = ByteBuffer.allocate(Integer.BYTES);
            int nextPort = channel.read(cursor, 0) == Integer.BYTES ? cursor.getInt(0) : randomPort;
            int firstPort = range.contains(nextPort) && range.contains(nextPort + portCount - 1)
                    ? nextPort
                    : range.lowerEndpoint();
            channel.write(cursor.clear().putInt(0, firstPort + portCount), 0);
            return firstPort;
        } catch (IOException e) {
            return randomPort;
        }
    }

    /** Avoids {@code ephemeralRange} if it leaves room, so that no outgoing connection takes the port of a stopped node. */
    static Range<Integer> selectRange(Range<Integer> ephemeralRange) {
        return Stream.of(PREFERRED_RANGE, UNPRIVILEGED_RANGE)
                .flatMap(range ->
                        ImmutableRangeSet.of(ephemeralRange)
                                .complement()
                                .subRangeSet(range)
                                .asDescendingSetOfRanges()
                                .stream())
                .filter(range -> range.upperEndpoint() - range.lowerEndpoint() >= MIN_RANGE_SIZE)
                .findFirst()
                .orElse(PREFERRED_RANGE);
    }

    static Range<Integer> readEphemeralRange(Path file) {
        // Buffered, because the kernel returns nothing after a partial first read of this file.
        try (Scanner scanner = new Scanner(Files.newBufferedReader(file))) {
            return Range.closedOpen(scanner.nextInt(), scanner.nextInt() + 1);
        } catch (IOException | NoSuchElementException e) {
            return DEFAULT_EPHEMERAL_RANGE;
        }
    }

    public static String formatAddress(int port) {
        return "127.0.0.1:" + port;
    }

    static boolean isFree(String address) {
        InetSocketAddress socketAddress = HostPort.parse(address).toSocketAddress();
        try (ServerSocket socket = new ServerSocket()) {
            socket.setReuseAddress(true);
            socket.bind(socketAddress);
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
