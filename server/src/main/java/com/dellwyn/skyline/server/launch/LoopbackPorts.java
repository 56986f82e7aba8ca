package com.dellwyn.skyline.server.launch;

import com.dellwyn.skyline.server.transport.HostPort;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Selects and checks the ports of a local cluster. */
public final class LoopbackPorts {
    /** Below the ephemeral range, so that no outgoing connection takes the port of a stopped node. */
    private static final int MIN_PORT = 10_000;

    private static final int MAX_PORT = 32_000;
    private static final int MAX_ATTEMPT_COUNT = 100;

    private LoopbackPorts() {}

    /** Returns the first of {@code portCount} consecutive free ports. */
    public static int findFreeRange(int portCount) {
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            int firstPort = ThreadLocalRandom.current().nextInt(MIN_PORT, MAX_PORT - portCount);
            if (IntStream.range(firstPort, firstPort + portCount).allMatch(port -> isFree(formatAddress(port)))) {
                return firstPort;
            }
        }
        throw new LaunchException(
                "Found no %d consecutive free ports from %d to %d".formatted(portCount, MIN_PORT, MAX_PORT));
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
