package com.dellwyn.skyline.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class ProxyNetworkTest {
    @Test
    void delaysEachDirectionAndKeepsEveryByte() throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        Duration delay = Duration.ofMillis(150);
        byte[] request = new byte[1 << 20];
        new Random(1).nextBytes(request);
        try (var network = new ProxyNetwork();
                var listener = new ServerSocket(0, 0, loopback)) {
            network.delayLink(1, 2, delay);
            network.delayLink(2, 1, delay);
            try (var first = new Socket(loopback, network.openProxy(1, 2, listener.getLocalPort()))) {
                long startNs = System.nanoTime();
                first.getOutputStream().write(request);
                try (Socket second = listener.accept()) {
                    assertThat(second.getInputStream().readNBytes(request.length))
                            .isEqualTo(request);
                    second.getOutputStream().write(2);
                }

                assertThat(first.getInputStream().readAllBytes()).containsExactly(2);
                assertThat(Duration.ofNanos(System.nanoTime() - startNs)).isGreaterThanOrEqualTo(delay.multipliedBy(2));
            }
        }
    }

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
