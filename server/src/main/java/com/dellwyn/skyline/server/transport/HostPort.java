package com.dellwyn.skyline.server.transport;

import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;

/** An address of the form {@code host:port}. An IPv6 host is written in brackets. */
public record HostPort(String host, int port) {
    public static final int MAX_PORT = 65_535;

    public static HostPort parse(String address) {
        String message =
                "address '%s' must have the form host:port, with a port from 1 to %d".formatted(address, MAX_PORT);
        try {
            URI uri = new URI("tcp://" + address);
            if (uri.getHost() == null || uri.getPort() < 1 || uri.getPort() > MAX_PORT) {
                throw new IllegalArgumentException(message);
            }
            return new HostPort(uri.getHost(), uri.getPort());
        } catch (URISyntaxException e) {
            throw new IllegalArgumentException(message, e);
        }
    }

    public InetSocketAddress toSocketAddress() {
        return new InetSocketAddress(host, port);
    }

    @Override
    public String toString() {
        return (host.contains(":") && !host.startsWith("[") ? "[" + host + "]" : host) + ":" + port;
    }
}
