package com.dellwyn.skyline.bench.fault;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * A loopback TCP proxy for each ordered pair of nodes. A blocked direction is silent, as if its packets were dropped:
 * no connection is closed, and the bytes arrive late unless the connection is reset first. Thread-safe.
 */
final class ProxyNetwork implements AutoCloseable {
    private static final int BUFFER_BYTES = 64 << 10;
    private static final long BLOCKED_POLL_MS = 10;

    private record Link(int fromNodeId, int toNodeId) {
        Link reverse() {
            return new Link(toNodeId, fromNodeId);
        }
    }

    private final Set<Link> blockedLinks = ConcurrentHashMap.newKeySet();
    private final Map<Link, Duration> delays = new ConcurrentHashMap<>();
    /** Each socket, with the direction of the bytes that are read from it. */
    private final Map<Socket, Link> sockets = new ConcurrentHashMap<>();

    private final List<ServerSocket> listeners = new CopyOnWriteArrayList<>();

    /** Returns the loopback port that {@code fromNodeId} dials instead of {@code targetPort}. */
    int openProxy(int fromNodeId, int toNodeId, int targetPort) throws IOException {
        var listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        listeners.add(listener);
        startThread(() -> acceptConnections(listener, new Link(fromNodeId, toNodeId), targetPort));
        return listener.getLocalPort();
    }

    /** Blocks what {@code fromNodeId} sends to {@code toNodeId}, whichever of them opened the connection. */
    void blockLink(int fromNodeId, int toNodeId) {
        blockedLinks.add(new Link(fromNodeId, toNodeId));
    }

    /** Delays what {@code fromNodeId} sends to {@code toNodeId} on the connections that are opened from now on. */
    void delayLink(int fromNodeId, int toNodeId, Duration delay) {
        delays.put(new Link(fromNodeId, toNodeId), delay);
    }

    /** With {@code resetsConnections}, the delayed bytes are lost with their connections. */
    void healLinks(boolean resetsConnections) {
        sockets.forEach((socket, link) -> {
            if (resetsConnections && blockedLinks.contains(link)) {
                closeQuietly(socket);
            }
        });
        blockedLinks.clear();
    }

    @Override
    public void close() {
        listeners.forEach(this::closeQuietly);
        sockets.keySet().forEach(this::closeQuietly);
        blockedLinks.clear();
    }

    private void acceptConnections(ServerSocket listener, Link link, int targetPort) {
        try {
            while (true) {
                Socket client = listener.accept();
                sockets.put(client, link);
                startThread(() -> connectTarget(client, link, targetPort));
            }
        } catch (IOException e) {
            closeQuietly(listener);
        }
    }

    private void connectTarget(Socket client, Link link, int targetPort) {
        // A handshake needs both directions.
        while (blockedLinks.contains(link) || blockedLinks.contains(link.reverse())) {
            Waits.sleepMs(BLOCKED_POLL_MS);
        }
        try {
            var target = new Socket(InetAddress.getLoopbackAddress(), targetPort);
            sockets.put(target, link.reverse());
            startThread(() -> copyBytes(target, client, link.reverse()));
            copyBytes(client, target, link);
        } catch (IOException e) {
            closeQuietly(client);
        }
    }

    private void copyBytes(Socket source, Socket target, Link link) {
        byte[] buffer = new byte[BUFFER_BYTES];
        Duration delay = delays.get(link);
        try (InputStream delayed = delay == null ? null : new DelayedSource(source.getInputStream(), delay)) {
            InputStream input = delayed == null ? source.getInputStream() : delayed;
            target.setTcpNoDelay(true);
            for (int length; (length = input.read(buffer)) >= 0; ) {
                waitUntilUnblocked(link);
                if (source.isClosed()) {
                    break;
                }
                target.getOutputStream().write(buffer, 0, length);
            }
        } catch (IOException e) {
            closeQuietly(source);
        }
        // The end of a connection does not cross a blocked link either.
        waitUntilUnblocked(link);
        closeQuietly(source);
        closeQuietly(target);
    }

    private void waitUntilUnblocked(Link link) {
        while (blockedLinks.contains(link)) {
            Waits.sleepMs(BLOCKED_POLL_MS);
        }
    }

    private static void startThread(Runnable task) {
        Thread.ofPlatform().daemon().name("fault-proxy").start(task);
    }

    private void closeQuietly(Closeable socket) {
        if (socket instanceof Socket connection) {
            sockets.remove(connection);
        }
        try {
            socket.close();
        } catch (IOException _) {
            // The socket is unusable either way.
        }
    }
}
