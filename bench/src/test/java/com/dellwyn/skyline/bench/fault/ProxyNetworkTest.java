package com.dellwyn.skyline.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import org.junit.jupiter.api.Test;

final class ProxyNetworkTest {
    @Test
    void blocksOneDirectionUntilHealed() throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (var network = new ProxyNetwork();
                var listener = new ServerSocket(0, 0, loopback);
                var first = new Socket(loopback, network.openProxy(1, 2, listener.getLocalPort()));
                Socket second = listener.accept()) {
            network.blockLink(2, 1);
            second.getOutputStream().write(2);
            first.getOutputStream().write(1);
            assertThat(second.getInputStream().read()).isEqualTo(1);
            first.setSoTimeout(200);
            assertThatExceptionOfType(SocketTimeoutException.class).isThrownBy(first.getInputStream()::read);

            network.healLinks(false);
            first.setSoTimeout(0);
            assertThat(first.getInputStream().read()).isEqualTo(2);

            network.blockLink(2, 1);
            second.getOutputStream().write(3);
            network.healLinks(true);
            assertThat(first.getInputStream().read()).isEqualTo(-1);
        }
    }
}
